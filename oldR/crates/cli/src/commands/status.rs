//! `flotilla status` and `flotilla locate`: how the cluster is, and where a partition lives.

use std::time::Duration;

use bytesize::ByteSize;
use comfy_table::{Table, presets};
use flotilla_proto::v1::{CatchUp, ClusterStatus, NodeStatus};
use flotilla_types::WallTime;

use crate::ClientOptions;

/// A smaller difference between clocks is harmless, and may be only the time that an answer took.
const NOTABLE_SKEW_MS: u64 = 5000;

#[derive(clap::Args)]
pub struct StatusArgs {
    #[command(flatten)]
    client: ClientOptions,
}

#[derive(clap::Args)]
pub struct LocateArgs {
    partition: String,

    #[command(flatten)]
    client: ClientOptions,
}

pub async fn status(StatusArgs { client }: StatusArgs) -> anyhow::Result<()> {
    let status = client.admin().status().await?;
    let summary = summary(&status) + &skew_from_here(&status).unwrap_or_default();
    client.print(&status, format_args!("{summary}\n\n{}", table(&status).trim_fmt()))
}

pub async fn locate(LocateArgs { partition, client }: LocateArgs) -> anyhow::Result<()> {
    let location = client.admin().locate(partition.into()).await?;
    let mut text = format!("shard {} is on nodes {:?}", location.shard, location.replicas);
    match location.leader {
        Some(leader) => text += &format!(", led by node {leader} in term {}", location.term),
        None => text += ", and has no leader",
    }
    if !location.learners.is_empty() {
        text += &format!("; it is being copied to {:?}", location.learners);
    }
    client.print(&location, text)
}

fn summary(status: &ClusterStatus) -> String {
    let ClusterStatus {
        cluster, map_version, shards, leaderless, under_replicated, moving, ..
    } = status;
    let up = status.nodes.iter().filter(|node| node.up).count();
    let directory = match status.directory_leader {
        Some(leader) => format!("the directory is led by node {leader}"),
        None => "the directory has no leader".into(),
    };
    let mut text = format!(
        "cluster {cluster}, map version {map_version}: {up} of {} nodes up; {directory}\n\
         {shards} shards: {leaderless} leaderless, {under_replicated} under-replicated, {moving} moving",
        status.nodes.len(),
    );
    let lacks_of_room = [
        (status.unplaced, "wait for a node with room for a replica: add nodes or disk"),
        (status.crowded, "have too many replicas in one rack: add nodes to the smaller racks"),
    ];
    for (shards, problem) in lacks_of_room.into_iter().filter(|&(shards, _)| shards > 0) {
        text += &format!("\n{shards} shards {problem}");
    }
    text
}

fn table(status: &ClusterStatus) -> Table {
    let mut table = Table::new();
    table.load_style(presets::NOTHING);
    table.set_header([
        "ID",
        "ADDRESS",
        "RACK",
        "STATE",
        "REPLICAS",
        "LEADERS",
        "NEIGHBOURS",
        "NOTES",
    ]);
    for node in &status.nodes {
        let state = match (node.state.as_str(), node.up) {
            ("active", true) => "up".into(),
            ("active", false) => "DOWN".into(),
            (state, true) => state.into(),
            (state, false) => format!("{state}, DOWN"),
        };
        table.add_row([
            node.id.to_string(),
            node.addr.clone(),
            node.rack.clone(),
            state,
            node.replicas.to_string(),
            node.leaders.to_string(),
            node.neighbours.to_string(),
            notes(node),
        ]);
    }
    table
}

fn notes(node: &NodeStatus) -> String {
    let notes = [
        node.disk_full.then(|| "disk nearly full".into()),
        node.disk_stalled.then(|| "disk stalled".into()),
        node.disk_damaged.then(|| "disk damaged".into()),
        node.leadership.as_ref().and_then(|it| {
            let reason = it.limited_by.as_ref()?;
            Some(format!("leader capacity {}/16 ({reason})", it.capacity_sixteenths))
        }),
        (node.stopped_replicas > 0).then(|| format!("{} replicas stopped", node.stopped_replicas)),
        (node.log_only_replicas > 0)
            .then(|| format!("{} replicas log-only", node.log_only_replicas)),
        skew(node.clock_skew_ms).map(|skew| format!("clock {skew} its neighbours'")),
        (node.replicas != node.target_replicas)
            .then(|| format!("moving to {} replicas", node.target_replicas)),
        (node.quarantined_replicas > 0)
            .then(|| format!("{} replicas in quarantine", node.quarantined_replicas)),
        node.catch_up.as_ref().map(catch_up),
    ];
    notes.into_iter().flatten().collect::<Vec<String>>().join("; ")
}

/// Nodes whose clocks are all wrong see no skew among themselves.
fn skew_from_here(status: &ClusterStatus) -> Option<String> {
    let mut clocks: Vec<_> = status.nodes.iter().filter(|it| it.up).map(|it| it.clock_ms).collect();
    clocks.sort_unstable();
    let median = clocks.get(clocks.len() / 2)?;
    let skew = skew(median.wrapping_sub(WallTime::now().0) as i64)?;
    Some(format!("\nthe nodes' clocks are {skew} this machine's"))
}

fn skew(lead_ms: i64) -> Option<String> {
    let size =
        humantime::format_duration(Duration::from_secs((lead_ms.unsigned_abs() + 500) / 1000));
    let direction = if lead_ms > 0 { "ahead of" } else { "behind" };
    (lead_ms.unsigned_abs() >= NOTABLE_SKEW_MS).then(|| format!("{size} {direction}"))
}

fn catch_up(progress: &CatchUp) -> String {
    // A sender goes by what a shard takes on its disk, which a compressible one outlasts.
    if progress.bytes_left == 0 {
        let rate = ByteSize(progress.bytes_per_s);
        return format!("catching up: {} shards at {rate}/s", progress.shards_left);
    }
    let left =
        format!("catching up: {} shards, {}", progress.shards_left, ByteSize(progress.bytes_left));
    let Some(seconds) = progress.seconds_left else { return left };
    let time = humantime::format_duration(Duration::from_secs(seconds));
    format!("{left} at {}/s, about {time} left", ByteSize(progress.bytes_per_s))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_catch_up_that_has_outlasted_its_estimate_is_not_said_to_have_nothing_left() {
        let progress =
            CatchUp { shards_left: 2, bytes_left: 0, bytes_per_s: 100, seconds_left: Some(0) };
        assert_eq!(catch_up(&progress), "catching up: 2 shards at 100 B/s");
    }
}
