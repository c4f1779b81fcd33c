//! Reads the whole change feed: see benchmarks/changes.
//!
//! Usage: feed ADDR,... [I/N]. Each second, and when it has caught up, it prints how many changes it has had, the
//! bytes of their names and values, and how many shards are behind.

use std::error::Error;
use std::time::{Duration, Instant};

use flotilla_client::{Client, FeedOptions, Options};

#[tokio::main(flavor = "multi_thread", worker_threads = 3)]
async fn main() -> Result<(), Box<dyn Error>> {
    let addrs = std::env::args().nth(1).ok_or("see the usage")?;
    let client = Client::connect(&Vec::from_iter(addrs.split(',')), Options::default()).await?;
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
