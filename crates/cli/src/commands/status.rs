//! `flotilla status` and `flotilla locate`: how the cluster is, and where a partition lives.

use std::time::{Duration, Instant};

use bytesize::ByteSize;
use comfy_table::{Table, presets};
use flotilla_control::Outlook;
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
    let deadline = Instant::now() + client.timeout;
    let status = client.admin().status().await?;
    let outlook = Outlook::widen(status, &client.dialer(), &client.addr, deadline).await;
    let remarks = [partition(&outlook), skew_from_here(&outlook.status)];
    let summary = summary(&outlook.status) + &remarks.into_iter().flatten().collect::<String>();
    client.print(&outlook, format_args!("{summary}\n\n{}", table(&outlook).trim_fmt()))
}

/// Keeps an operator from recovering shards that only seem to have no leader.
fn partition(Outlook { status, cut_off }: &Outlook) -> Option<String> {
    if !cut_off.is_empty() {
        return Some(format!(
            "\nnodes {cut_off:?} run, but are cut off from others, and what they lead is not \
             counted: mend the network"
        ));
    }
    let is_in_doubt = status.leaderless > 0 && status.nodes.iter().any(|node| !node.up);
    let doubt = "\nnodes that are DOWN may only be out of reach from here, and still be serving";
    is_in_doubt.then(|| doubt.into())
}

pub async fn locate(LocateArgs { partition, client }: LocateArgs) -> anyhow::Result<()> {
    let location = client.admin().locate(partition.into()).await?;
    let mut text = format!("shard {} is on nodes {:?}", location.shard, location.replicas);
    match location.leader {
        Some(leader) => text += &format!(", led by node {leader} in term {}", location.term),
        None => text += ", and has no leader",
    }
    if !location.learners.is_empty() {
        text += &format!(
            "; nodes {:?} have learners, which are being filled or are its standby",
            location.learners
        );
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
    if !status.name.is_empty() {
        text += &format!("\nits name is {}, and its address is {}", status.name, status.address);
    }
    let problems = [
        (status.unplaced, "wait for a node with room for a replica: add nodes or disk"),
        (status.crowded, "have too many replicas in one rack: add nodes to the smaller racks"),
        (
            status.restoring,
            "serve nothing until `flotilla restore` has finished: if it has stopped, run it again",
        ),
    ];
    for (shards, problem) in problems.into_iter().filter(|&(shards, _)| shards > 0) {
        text += &format!("\n{shards} shards {problem}");
    }
    for (stall, shards) in std::collections::BTreeMap::from_iter(&status.stalls) {
        text += &format!("\n{shards} shards wait for {stall}");
    }
    if status.max_ages_unconfirmed {
        text += &format!("\n{}", flotilla_control::UNCONFIRMED);
    }
    text += &super::racks::summary(status);
    text += &super::hold::summary(status);
    text += &super::safeguards::summary(status);
    text += &format!("\n{}", super::upgrade::summary(status));
    text + "\n" + &super::purge::summary(status) + &super::vouch::advice(status)
}

fn table(Outlook { status, cut_off }: &Outlook) -> Table {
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
    let build = super::upgrade::note(status);
    for node in &status.nodes {
        let absence = if cut_off.contains(&node.id) { "CUT OFF" } else { "DOWN" };
        let state = match (node.state.as_str(), node.up) {
            ("active", true) => "up".into(),
            ("active", false) => absence.into(),
            (state, true) => state.into(),
            (state, false) => format!("{state}, {absence}"),
        };
        table.add_row([
            node.id.to_string(),
            node.addr.clone(),
            node.rack.clone(),
            state,
            node.replicas.to_string(),
            node.leaders.to_string(),
            node.neighbours.to_string(),
            notes(node, build(node)),
        ]);
    }
    table
}

fn notes(node: &NodeStatus, build: Option<String>) -> String {
    let notes = [
        node.other_name.as_ref().map(|name| {
            let name = if name.is_empty() { "unnamed" } else { name };
            format!("runs on a disk of another history ({name}): empty it if that was given up")
        }),
        node.about_to_stop.then(|| "about to stop".into()),
        // A node of release 0.3 gives no weights.
        (![0.0, 1.0].contains(&node.weight)).then(|| format!("weight {}", node.weight)),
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
        (node.rejoining_replicas > 0)
            .then(|| format!("{} replicas unconfirmed", node.rejoining_replicas)),
        skew(node.clock_skew_ms).map(|skew| format!("clock {skew} its neighbours'")),
        (node.replicas != node.target_replicas)
            .then(|| format!("moving to {} replicas", node.target_replicas)),
        (node.quarantined_replicas > 0)
            .then(|| format!("{} replicas in quarantine", node.quarantined_replicas)),
        node.catch_up.as_ref().map(catch_up),
        super::purge::note(node),
        build,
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
