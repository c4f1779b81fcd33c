//! Reads the whole change feed: see benchmarks/changes.
//!
//! Usage: feed [--group] ADDR,... [I/N]. Each second, and when it has caught up, it prints how many changes it has had, the
//! bytes of their names and values, and how many shards are behind. With `--group` it is a member of a consumer
//! group, and the last number is 1 while the group lags by over 3 s.

use std::error::Error;
use std::time::{Duration, Instant};

use flotilla_client::{Client, FeedOptions, GroupOptions, Options};

#[tokio::main(flavor = "multi_thread", worker_threads = 3)]
async fn main() -> Result<(), Box<dyn Error>> {
    let addrs = std::env::args().skip(1).find(|it| it != "--group").ok_or("see the usage")?;
    let client = Client::connect(&Vec::from_iter(addrs.split(',')), Options::default()).await?;
    if std::env::args().any(|it| it == "--group") {
        return read_as_a_member(&client).await;
    }
    let slice = std::env::args().nth(2).as_deref().unwrap_or("0/1").parse()?;
    let mut feed = client.changes(FeedOptions { slice, ..FeedOptions::default() });
    let (mut changes, mut bytes, mut printed_at, mut was_live) = (0, 0, Instant::now(), false);
    loop {
        let batch = feed.next().await?;
        for change in &batch.changes {
            changes += 1u64;
            bytes += change.partition.len() + change.name.len() + change.value.len();
        }
        let has_caught_up = batch.shards_behind == 0 && !std::mem::replace(&mut was_live, true);
        if has_caught_up || printed_at.elapsed() > Duration::from_secs(1) {
            println!("{changes} {bytes} {}", batch.shards_behind);
            printed_at = Instant::now();
        }
    }
}

async fn read_as_a_member(client: &Client) -> Result<(), Box<dyn Error>> {
    let mut member = client.group("bench", GroupOptions { from_now: true, ..Default::default() });
    let (mut changes, mut bytes, mut printed_at) = (0, 0, Instant::now());
    loop {
        for change in member.next().await? {
            changes += 1u64;
            bytes += change.partition.len() + change.name.len() + change.value.len();
        }
        member.acknowledge().await;
        if printed_at.elapsed() > Duration::from_secs(3) {
            println!("{changes} {bytes} {}", u8::from(client.groups().await?[0].lag_ms > 3000));
            printed_at = Instant::now();
        }
    }
}
