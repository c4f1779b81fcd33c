//! `flotilla hold` and `release`: no replica moves while the disks' snapshots are taken.

use std::time::{Duration, Instant};

use anyhow::bail;
use flotilla_control::LONGEST_HOLD;
use flotilla_proto::v1::ClusterStatus;
use humantime::format_duration;
use serde_json::json;

use crate::ClientOptions;
use crate::options::{parse_duration, parse_wait};

const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct HoldArgs {
    /// How long moves are put off if `release` is never run, at most a day
    #[arg(long = "for", default_value = "1h", value_name = "TIME", value_parser = parse_length)]
    length: Duration,

    /// Fail if the moves that are under way make no progress for this long
    #[arg(long, default_value = "10m", value_parser = parse_wait)]
    patience: Duration,

    #[command(flatten)]
    client: ClientOptions,
}

#[derive(clap::Args)]
pub struct ReleaseArgs {
    /// The number that `hold` printed
    #[arg(required_unless_present = "abandon")]
    ticket: Option<u64>,

    /// End any hold, with no verdict on its snapshots
    #[arg(long, conflicts_with = "ticket")]
    abandon: bool,

    #[command(flatten)]
    client: ClientOptions,
}

fn parse_length(text: &str) -> Result<Duration, String> {
    let length = parse_duration(text)?;
    let is_allowed = (Duration::from_secs(1)..=LONGEST_HOLD).contains(&length);
    is_allowed.then_some(length).ok_or_else(|| "a hold lasts from 1s to 1day".into())
}

pub async fn hold(HoldArgs { length, patience, client }: HoldArgs) -> anyhow::Result<()> {
    let admin = client.admin();
    let (mut least, mut progressed) = (u32::MAX, Instant::now());
    loop {
        let reply = admin.hold(length).await?;
        if let Some(ticket) = reply.ticket {
            say!(
                "replicas are held. Take a snapshot of every node, and then run `flotilla release {ticket}`"
            );
            return client.print_done(&json!({ "ticket": ticket }), ticket);
        }
        say!("waiting for {} shards to finish moving", reply.moving);
        // Each hold is a change of the map, so the wait only looks.
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let moving = admin.status().await?.moving;
            if moving < least {
                (least, progressed) = (moving, Instant::now());
            } else if progressed.elapsed() >= patience {
                bail!(
                    "nothing has moved for {}; see `flotilla status`. Further moves are still held, \
                     until `flotilla release --abandon`",
                    format_duration(patience)
                );
            }
            if moving == 0 {
                break;
            }
        }
    }
}

pub async fn release(ReleaseArgs { ticket, client, .. }: ReleaseArgs) -> anyhow::Result<()> {
    client.admin().release(ticket).await?;
    let text = match ticket {
        Some(_) => "released. No replica moved during the hold",
        None => "no hold is in force now",
    };
    client.print_done(&json!({ "ticket": ticket }), text)
}

/// For `status`.
pub fn summary(status: &ClusterStatus) -> String {
    let Some(left_ms) = status.held_for_ms else { return String::new() };
    let left = format_duration(Duration::from_secs(left_ms.div_ceil(1000)));
    format!(
        "\nreplicas are held for snapshots: joins and moves wait for {left}, or for `flotilla release`"
    )
}
