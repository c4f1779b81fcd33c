//! Lets the suite in `faults/shipped`, which defines its input and output, drive the Rust client.

use bytes::Bytes;
use flotilla_client::{
    Answer, Client, Condition, Error, Followed, Guard, Item, LogRange, Mutation, Options, Query,
    RequestId, Write,
};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let addrs = std::env::args().nth(1).ok_or("no addresses")?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let addrs: Vec<_> = addrs.split(',').collect();
    println!();
    let client = runtime.block_on(Client::connect(&addrs, Options::default()))?;
    for line in std::io::stdin().lines() {
        let (client, line) = (client.clone(), line?);
        runtime.spawn(async move {
            let words: Vec<_> = line.split(' ').collect();
            if let Err(error) = serve(&client, &words).await {
                let outcome = if error.is_outcome_unknown() { "unknown" } else { "failed" };
                println!("{} {outcome} {error}", words[0]);
            }
        });
    }
    Ok(())
}

async fn serve(client: &Client, words: &[&str]) -> Result<(), Error> {
    let (partition, log) = (Bytes::from(words[2].to_string()), Bytes::from("log"));
    let answer = |position: u64, value: &[u8]| {
        println!("{} ok {position} {}", words[0], String::from_utf8_lossy(value).trim_matches('.'));
    };
    match words[1..] {
        ["append", _, label, size, puts] => {
            let mut value = label.as_bytes().to_vec();
            value.resize(size.parse().expect("a size"), b'.');
            let value = Bytes::from(value);
            let put =
                |key: u32| Mutation::Put { key: key.to_string().into(), value: value.clone() };
            let puts = (0..puts.parse().expect("a count")).map(put);
            let append = Mutation::Append { log, record: value.clone() };
            let mutations = [append].into_iter().chain(puts).collect();
            let write = Write { id: RequestId::generate(), partition, guards: vec![], mutations };
            answer(client.write(write).await?.effects[0].version, b"-");
        }
        ["latest", _] => match &client.read(partition, log, LogRange::LATEST, 1).await?.records[..]
        {
            [record] => answer(record.position, &record.value),
            _ => answer(0, b"-"),
        },
        ["step", _, kind, last] => answer(
            take_step(client, partition, kind, last.parse().expect("a version")).await?,
            b"-",
        ),
        _ => {
            let mut follower = client.follow(partition, log, 0);
            while let Followed::Record(record) = follower.next().await? {
                answer(record.position, &record.value);
            }
        }
    }
    Ok(())
}

async fn take_step(client: &Client, room: Bytes, kind: &str, last: u64) -> Result<u64, Error> {
    let version = |item: Option<&Item>| item.map_or(0, |it| it.version);
    Ok(match kind {
        "put" => client.put(room, "key", "").await?,
        "get" => version(client.get(room, "key").await?.as_ref()),
        "put-if" => client.put_if(room, "key", "", Condition::Version(last)).await?,
        "scan" => version(client.scan(room, "", None, 0).await?.items.first()),
        "scan-back" => version(client.reverse_scan(room, "", None, 0).await?.items.first()),
        "get-many" => {
            let get = Query::Get { partition: room, key: "key".into() };
            match client.read_many([get]).await.remove(0)? {
                Answer::Item(item) => version(item.as_ref()),
                _ => 0,
            }
        }
        "count-if" => {
            let guards = vec![Guard { key: "key".into(), condition: Condition::Exists }];
            let mutations = [Mutation::Increment { key: "count".into(), delta: 1 }].into();
            let write = Write { id: RequestId::generate(), partition: room, guards, mutations };
            client.write(write).await?.effects[0].counter.unwrap_or(0) as u64
        }
        "add" => client.append(room, "notes", "").await?,
        "read-log" => {
            let page = client.read_log(room, "notes", LogRange::LATEST, 1, false).await?;
            page.records.first().map_or(0, |it| it.position)
        }
        "logs" => client.list_logs(room, None, 0).await?.names.len() as u64,
        "partitions" => {
            let (mut count, mut cursor) = (0, None);
            loop {
                let page = client.list_partitions(room.clone(), cursor, 0).await?;
                (count, cursor) = (count + page.names.len() as u64, page.next);
                if cursor.is_none() {
                    break count;
                }
            }
        }
        "erase" => client.erase(room, "notes", last).await?,
        _ => client.drop_partition(room).await.map(|()| 0)?,
    })
}
