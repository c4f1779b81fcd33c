//! Giving every key a value, and some rooms a history, before the load begins.
//!
//! Nothing of it is remembered: each value proves its own place, and every key is known to have one.

use std::time::{Duration, Instant};

use anyhow::Context;
use flotilla_client::Client;
use flotilla_types::{Error, Mutation, WallTime, Write};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use rand::rngs::SmallRng;

use crate::rooms::Rooms;
use crate::traffic::new_write;
use crate::value::{HISTORY, Place, Slot, Stamp, room_name};
use crate::workload::{History, Preload, Values, Workload};

const BATCH_BYTES: usize = 128 << 10;
const BATCH_KEYS: usize = 1000;
/// Every room gets this many records before any gets more. So a room's history lies in many places on
/// the disk, as one does that has grown over months.
const RECORDS_AT_ONCE: usize = 20;
const BYTES_IN_FLIGHT: usize = 8 << 20;
const MOST_IN_FLIGHT: usize = 4096;
/// How long one batch is retried, as a cluster may refuse writes until its merges catch up.
const PATIENCE: Duration = Duration::from_secs(120);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

struct Loader<'a> {
    client: &'a Client,
    values: Values,
    bar: ProgressBar,
}

pub async fn run(client: &Client, workload: &Workload, shares: &[Rooms]) -> anyhow::Result<()> {
    let spec = &workload.rooms;
    let mut rooms: Vec<u32> =
        shares.iter().flat_map(|share| share.below(spec.count, spec)).copied().collect();
    // A share may be one node's, and all nodes should work at once.
    rooms.sort_unstable();
    let style = ProgressStyle::with_template("preloading [{bar:30}] {bytes} of {total_bytes}");
    let bytes = workload.preloaded_bytes() / u64::from(spec.count) * rooms.len() as u64;
    let bar = ProgressBar::new(bytes)
        .with_style(style.expect("the template is valid").progress_chars("=> "));
    let loader = Loader { client, values: workload.values, bar };
    if let Some(history) = workload.history {
        loader.histories(history, &rooms).await.context("cannot preload the history")?;
    }
    if let Some(Preload { size }) = workload.preload {
        loader.keys(spec.keys, size, &rooms).await.context("cannot preload")?;
    }
    Ok(())
}

impl Loader<'_> {
    async fn keys(&self, count: u16, size: usize, rooms: &[u32]) -> Result<(), Error> {
        let (keys, mut rng): (Vec<u16>, SmallRng) = ((0..count).collect(), rand::make_rng());
        let at_once = (BATCH_BYTES / size).clamp(1, BATCH_KEYS.min(keys.len()));
        let batch = |(room, keys): (u32, &[u16])| {
            let put = |&key| {
                let (place, stamp) = (Place { room, slot: Slot::Key(key) }, Stamp::PRELOADED);
                let value = place.make_value(stamp, size, self.values, &mut rng);
                Mutation::Put { key: place.name(stamp), value }
            };
            (room, keys.iter().map(put).collect())
        };
        let batches = rooms.iter().flat_map(|&room| keys.chunks(at_once).map(move |it| (room, it)));
        self.send_all(batches.map(batch), at_once * size).await
    }

    /// A room's next batch is not sent until its last has been acknowledged, so its records are in order.
    async fn histories(&self, spec: History, rooms: &[u32]) -> Result<(), Error> {
        let (size, mut rng): (usize, SmallRng) = (spec.size.mean() as usize, rand::make_rng());
        let at_once = (BATCH_BYTES / size).clamp(1, RECORDS_AT_ONCE);
        for first in (0..spec.records).step_by(at_once) {
            let batch = |&room| {
                let append = |number: u32| {
                    let (place, bytes) =
                        (Place { room, slot: Slot::History }, spec.size.draw(&mut rng));
                    let record =
                        place.make_value(Stamp(number.into()), bytes, self.values, &mut rng);
                    Mutation::Append { log: HISTORY, record }
                };
                (room, (first..spec.records).take(at_once).map(append).collect())
            };
            let batches = rooms.iter().filter(|&&room| spec.covers(room)).map(batch);
            self.send_all(batches, at_once * size).await?;
        }
        Ok(())
    }

    /// Each batch has a room, and values of about `bytes`.
    async fn send_all(
        &self,
        batches: impl Iterator<Item = (u32, Vec<Mutation>)>,
        bytes: usize,
    ) -> Result<(), Error> {
        let mut rng: SmallRng = rand::make_rng();
        stream::iter(batches)
            .map(|(room, mutations)| {
                let write = new_write(room_name(room), mutations, WallTime::now(), &mut rng);
                async move { self.send(write).await.map(|()| self.bar.inc(bytes as u64)) }
            })
            .buffer_unordered((BYTES_IN_FLIGHT / bytes).min(MOST_IN_FLIGHT))
            .try_collect()
            .await
    }

    async fn send(&self, write: Write) -> Result<(), Error> {
        let give_up = Instant::now() + PATIENCE;
        loop {
            match self.client.write(write.clone()).await {
                Err(error) if error.is_retryable() && Instant::now() < give_up => {
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
                result => return result.map(drop),
            }
        }
    }
}
