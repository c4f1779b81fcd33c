//! The driver of benchmarks/operations for this client: timing ADDR
//!
//! It answers each line `OPERATION ROOM SIZE AT` with `SECONDS RESULT`. `features.py` there says what they mean.

use std::time::{Duration, Instant};

use flotilla_client::feed::Kind;
use flotilla_client::{
    Answer, Client, Condition, Error, Event, FeedOptions, Guard, LogRange, Mutation, Options,
    Query, RequestId, WallTime, Write,
};

const HOUR: Duration = Duration::from_secs(3600);

struct Order {
    room: String,
    size: usize,
    at: u64,
    /// An operation that has something to prepare sets it again.
    began: Instant,
}

async fn write(client: &Client, operation: &str, order: &Order) -> Result<u64, Error> {
    let &Order { size, at, .. } = order;
    let (room, value) = (order.room.clone(), vec![b'x'; size]);
    let batch = |guards, mutations| {
        let (id, partition) = (RequestId::generate(), order.room.clone().into());
        client.write(Write { id, partition, guards, mutations })
    };
    match operation {
        "put" => client.put(room, "value", value).await,
        "put-if" => client.put_if(room, "value", value, Condition::Exists).await,
        "put-ttl" => client.put_with_ttl(room, "online", value, HOUR).await,
        "delete" => client.delete(room, "online").await.map(|()| 1),
        "increment" => client.increment(room, "count", 1).await.map(|count| count as u64),
        "append" => client.append(room, "log", value).await,
        "append-if" => {
            let guard = Guard { key: "log".into(), condition: Condition::LogEndsAt(at) };
            let append = Mutation::Append { log: "log".into(), record: value.into() };
            Ok(batch(vec![guard], [append].into()).await?.effects[0].version)
        }
        "batch" => {
            let put = |n| Mutation::Put { key: format!("batch/{n}").into(), value: "x".into() };
            Ok(batch(Vec::new(), (0..size).map(put).collect()).await?.effects.len() as u64)
        }
        "replace" => client.replace(room, "log", at, value).await,
        "erase" => client.erase(room, "log", at).await,
        "trim" => client.trim(room, "log", at).await,
        "max-age" => client.set_max_age(room, "log", Some(HOUR)).await.map(|()| 1),
        "drop-keys" => client.drop_keys(room, "").await.map(|()| 1),
        "drop-log" => client.drop_log(room, "log").await.map(|()| 1),
        "drop" => client.drop_partition(room).await.map(|()| 1),
        _ => Err(Error::Invalid(format!("there is no operation {operation}"))),
    }
}

/// Counts what was read, or else makes a write.
async fn perform(client: &Client, operation: &str, order: &mut Order) -> Result<u64, Error> {
    let (room, size, at, limit) = (order.room.clone(), order.size, order.at, order.size as u32);
    let page = async |range| client.read_log(order.room.clone(), "log", range, limit, false).await;
    let count = match operation {
        "get" => client.get(room, "value").await?.map_or(0, |item| item.value.len()),
        "latest" => client.read(room, "log", LogRange::LATEST, limit).await?.records.len(),
        "before" => page(LogRange::Before(at)).await?.records.len(),
        "from" => page(LogRange::From(at)).await?.records.len(),
        "since" => page(LogRange::Since(WallTime(at))).await?.records.len(),
        "scan" => client.scan(room, "", None, limit).await?.items.len(),
        "scan-back" => client.reverse_scan(room, "", None, limit).await?.items.len(),
        "logs" => client.list_logs(room, None, 0).await?.names.len(),
        "read-many" => {
            let latest = |rank| Query::Read {
                partition: format!("{room}{rank}").into(),
                log: "log".into(),
                range: LogRange::LATEST,
                limit: 1,
            };
            let answers = client.read_many((0..size).map(latest)).await;
            answers
                .iter()
                .filter(|it| matches!(it, Ok(Answer::Log(it)) if it.records.len() == 1))
                .count()
        }
        "partitions" => {
            let (mut cursor, mut count) = (Some(Default::default()), 0);
            while cursor.is_some() {
                let page = client.list_partitions(room.clone(), cursor, 0).await?;
                (cursor, count) = (page.next, count + page.names.len());
            }
            count
        }
        "follow" | "watch" | "changes" | "deliver" => stream(client, operation, order).await?,
        _ => return write(client, operation, order).await,
    };
    Ok(count as u64)
}

async fn stream(client: &Client, operation: &str, order: &mut Order) -> Result<usize, Error> {
    let (room, mut count) = (order.room.clone(), 0);
    match operation {
        "watch" => {
            let mut keys = client.watch_prefix(room, "key/");
            while count < order.size {
                count += usize::from(matches!(keys.next().await?, Event::Item(_)));
            }
        }
        "changes" => {
            let mut feed =
                client.changes(FeedOptions { prefix: room.into(), ..Default::default() });
            while count < order.size {
                let changes = feed.next().await?.changes.into_iter();
                count +=
                    changes.filter(|it| matches!(it.kind, Kind::Put | Kind::Record(_))).count();
            }
        }
        _ => {
            let mut records = client.follow(room.clone(), "log", order.at);
            if operation == "deliver" {
                records.next().await?;
                order.began = Instant::now();
                client.append(room, "log", vec![b'x'; order.size]).await?;
                return records.next().await.map(|_| 1);
            }
            while count < order.size {
                count += records.next().await.map(|_| 1)?;
            }
        }
    }
    Ok(count)
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let addr = std::env::args().nth(1).ok_or("see the usage")?;
    let client = Client::connect(&[addr], Options::default()).await?;
    for line in std::io::stdin().lines() {
        let line = line?;
        let [operation, room, size, at] = line.split(' ').collect::<Vec<_>>()[..] else {
            return Err("an order has four words".into());
        };
        let (room, size, at) = (room.into(), size.parse()?, at.parse()?);
        let mut order = Order { room, size, at, began: Instant::now() };
        let result = perform(&client, operation, &mut order).await?;
        println!("{} {result}", order.began.elapsed().as_secs_f64());
    }
    Ok(())
}
