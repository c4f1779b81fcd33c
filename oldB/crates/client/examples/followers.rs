//! Follows many rooms, and says ten times a second how far it has got: see benchmarks/subscriptions.
//!
//! Usage: followers ADDR,... ROOMS now|start. The first line on standard input has it subscribe, the second
//! append to rooms at random, and the third stop that. It prints how many have caught up, the appends that were
//! acknowledged, the records heard, and errors.

use std::collections::HashMap;
use std::error::Error;
use std::time::Duration;

use flotilla_client::{Client, Event, Options, Start, Subscription};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::sync::mpsc;

const APPENDS_PER_TICK: usize = 200;

/// With the log's name, 30 bytes.
fn room(number: u32) -> String {
    format!("followed-room-{number:08}")
}

#[tokio::main(flavor = "multi_thread", worker_threads = 2)]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [addrs, rooms, start] = &arguments[..] else { return Err("see the usage".into()) };
    let (addrs, rooms) = (Vec::from_iter(addrs.split(',')), rooms.parse::<u32>()?);
    let start = if start == "now" { Start::Now } else { Start::Beginning };
    let client = Client::connect(&addrs, Options::default()).await?;
    let (lines, mut orders) = mpsc::unbounded_channel();
    std::thread::spawn(move || std::io::stdin().lines().try_for_each(|_| lines.send(())));
    println!("0 0 0 0");
    orders.recv().await;

    let mut all = client.subscriptions();
    for number in 0..rooms {
        all.add(Subscription { start, ..Subscription::log(room(number), "messages", 0) }, number);
    }
    let (mut caught_up, mut acknowledged, mut heard, mut errors) = (0, 0, 0, 0);
    let (mut last_positions, mut appends) = (HashMap::new(), FuturesUnordered::new());
    let (mut ticks, mut writes) = (tokio::time::interval(Duration::from_millis(100)), false);
    loop {
        tokio::select! {
            events = all.next() => for (key, number, event) in events {
                match event {
                    Event::CaughtUp { .. } => caught_up += 1,
                    Event::Record(record) => {
                        assert!(last_positions.insert(number, record.position) < Some(record.position));
                        heard += 1;
                    }
                    _ => {
                        errors += 1;
                        all.resume(key);
                    }
                }
            },
            Some(position) = appends.next() => match position {
                Ok(_) => acknowledged += 1,
                Err(_) => errors += 1,
            },
            order = orders.recv() => match order {
                Some(()) => writes = !writes,
                None => return Ok(()),
            },
            _ = ticks.tick() => {
                println!("{caught_up} {acknowledged} {heard} {errors}");
                let append = |_| client.append(room(rand::random_range(0..rooms)), "messages", "Ahoy");
                appends.extend((0..if writes { APPENDS_PER_TICK } else { 0 }).map(append));
            }
        }
    }
}
