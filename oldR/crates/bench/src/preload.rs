//! Giving every key a value before the load begins, as fast as the cluster takes them.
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
use crate::value::{Place, Slot, Stamp, room_name};
use crate::workload::{Preload, RoomSpec};

const BATCH_BYTES: usize = 128 << 10;
const BATCH_KEYS: usize = 1000;
const BYTES_IN_FLIGHT: usize = 8 << 20;
const MOST_IN_FLIGHT: usize = 4096;
/// How long one batch is retried, as a cluster may refuse writes until its merges catch up.
const PATIENCE: Duration = Duration::from_secs(120);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

pub async fn run(
    client: &Client,
    Preload { size }: Preload,
    spec: &RoomSpec,
    shares: &[Rooms],
) -> anyhow::Result<()> {
    let mut rooms: Vec<u32> =
        shares.iter().flat_map(|share| share.below(spec.count, spec)).copied().collect();
    // A share may be one node's, and all nodes should work at once.
    rooms.sort_unstable();
    let keys: Vec<u16> = (0..spec.keys).collect();
    let batch_keys = (BATCH_BYTES / size).clamp(1, BATCH_KEYS.min(keys.len()));
    let style = ProgressStyle::with_template("preloading [{bar:30}] {bytes} of {total_bytes}");
    let bar = &ProgressBar::new((rooms.len() * keys.len() * size) as u64)
        .with_style(style.expect("the template is valid").progress_chars("=> "));

    let mut rng: SmallRng = rand::make_rng();
    let batches =
        rooms.iter().flat_map(|&room| keys.chunks(batch_keys).map(move |keys| (room, keys)));
    stream::iter(batches)
        .map(|(room, keys)| {
            let write = batch(room, keys, size, &mut rng);
            async move { send(client, write).await.map(|()| bar.inc((keys.len() * size) as u64)) }
        })
        .buffer_unordered((BYTES_IN_FLIGHT / (batch_keys * size)).min(MOST_IN_FLIGHT))
        .try_collect()
        .await
        .context("cannot preload")
}

fn batch(room: u32, keys: &[u16], size: usize, rng: &mut SmallRng) -> Write {
    let put = |&key| {
        let (place, stamp) = (Place { room, slot: Slot::Key(key) }, Stamp::PRELOADED);
        Mutation::Put { key: place.name(stamp), value: place.make_value(stamp, size, rng) }
    };
    let puts: Vec<Mutation> = keys.iter().map(put).collect();
    new_write(room_name(room), puts, WallTime::now(), rng)
}

async fn send(client: &Client, write: Write) -> Result<(), Error> {
    let give_up = Instant::now() + PATIENCE;
    loop {
        match client.write(write.clone()).await {
            Err(error) if error.is_retryable() && Instant::now() < give_up => {
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            result => return result.map(drop),
        }
    }
}
