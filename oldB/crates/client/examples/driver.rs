//! Lets the suite in `faults/shipped`, which defines its input and output, drive the Rust client.

use bytes::Bytes;
use flotilla_client::{Client, Error, Followed, LogRange, Mutation, Options, RequestId, Write};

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
        _ => {
            let mut follower = client.follow(partition, log, 0);
            while let Followed::Record(record) = follower.next().await? {
                answer(record.position, &record.value);
            }
        }
    }
    Ok(())
}
