//! The part of benchmarks/operations for this client.
//!
//! Usage: timing ADDR ROOM... It prints medians in milliseconds, and drops the rooms.

use std::time::{Duration, Instant};

use flotilla_client::{
    Answer, Client, Condition, Error, Guard, LogRange, Mutation, Options, Query, RequestId, Write,
};

const CALLS: usize = 40;
const PAGE: u32 = 50;

/// Times calls that each return whether their answer was right.
async fn report(name: &str, count: usize, mut call: impl AsyncFnMut(usize) -> Result<bool, Error>) {
    let mut times = Vec::new();
    for n in 0..count {
        let began = Instant::now();
        assert_eq!(call(n).await, Ok(true), "{name}");
        times.push(began.elapsed());
    }
    times.sort();
    print!(" {name}={:.2}", times[count / 2].as_secs_f64() * 1e3);
}

async fn time_room(client: &Client, room: &'static str) -> Result<(), Error> {
    print!("{room}");
    let page = client.read_log(room, "log", LogRange::From(0), PAGE, false).await?;
    let (records, mut end) = (page.records, page.end.unwrap_or(0));
    report("back", CALLS, async |_| {
        Ok(client.reverse_scan(room, "", None, PAGE).await?.items.len() == PAGE as usize)
    })
    .await;
    report("since", CALLS, async |n| {
        let since = LogRange::Since(records[n].time);
        Ok(client.read_log(room, "log", since, PAGE, false).await?.records[0] == records[n])
    })
    .await;
    report("logs", CALLS, async |_| Ok(client.list_logs(room, None, 0).await?.names == ["log"]))
        .await;
    let hour = Duration::from_secs(3600);
    report("ttl", CALLS, async |_| Ok(client.put_with_ttl(room, "online", "", hour).await? > 0))
        .await;
    report("exists", CALLS, async |_| {
        Ok(client.put_if(room, "online", "", Condition::Exists).await? > 0)
    })
    .await;
    report("ends", CALLS, async |_| {
        let guards = vec![Guard { key: "log".into(), condition: Condition::LogEndsAt(end) }];
        let mutations = [Mutation::Append { log: "log".into(), record: "new".into() }].into();
        let id = RequestId::generate();
        end = client.write(Write { id, partition: room.into(), guards, mutations }).await?.effects
            [0]
        .version;
        Ok(true)
    })
    .await;
    let at = |n: usize| records[n].position;
    report("replace", CALLS, async |n| Ok(client.replace(room, "log", at(n), "new").await? > end))
        .await;
    report("erase", CALLS, async |n| Ok(client.erase(room, "log", at(n)).await? > end)).await;
    report("drop-keys", 1, async |_| client.drop_keys(room, "").await.map(|()| true)).await;
    report("then-scan", 1, async |_| Ok(client.scan(room, "", None, 1).await?.items.is_empty()))
        .await;
    report("drop-log", 1, async |_| client.drop_log(room, "log").await.map(|()| true)).await;
    report("then-read", 1, async |_| {
        Ok(client.read(room, "log", LogRange::LATEST, 1).await?.records.is_empty())
    })
    .await;
    report("drop", 1, async |_| client.drop_partition(room).await.map(|()| true)).await;
    println!();
    Ok(())
}

async fn time_many_rooms(client: &Client) {
    print!("rust");
    let latest = |rank| Query::Read {
        partition: format!("room/1000/{rank}").into(),
        log: "log".into(),
        range: LogRange::LATEST,
        limit: 1,
    };
    report("sidebar", CALLS, async |_| {
        let answers = client.read_many((0..200).map(latest)).await;
        Ok(answers.iter().all(|it| matches!(it, Ok(Answer::Log(it)) if it.records.len() == 1)))
    })
    .await;
    report("partitions", 1, async |_| {
        let (mut cursor, mut count) = (Some(Default::default()), 0);
        while cursor.is_some() {
            let page = client.list_partitions("room/1000/", cursor, 0).await?;
            (cursor, count) = (page.next, count + page.names.len());
        }
        Ok(count == 1000)
    })
    .await;
    println!();
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let addr = std::env::args().nth(1).ok_or("see the usage")?;
    let client = Client::connect(&[addr], Options::default()).await?;
    for room in std::env::args().skip(2) {
        time_room(&client, room.leak()).await?;
    }
    time_many_rooms(&client).await;
    Ok(())
}
