//! `flotilla drain`, `resume` and `decommission`: taking nodes out of service, and back.
//!
//! The cluster does the work. A command only starts it and shows its progress, so it can be
//! interrupted and run again.

use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use flotilla_control::Admin;
use flotilla_proto::v1::change_nodes_request::Action;
use flotilla_proto::v1::{ClusterStatus, NodeStatus};
use flotilla_types::NodeId;
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;

use crate::ClientOptions;
use crate::exit::Failure;
use crate::options::parse_wait;

const LOOK_EVERY: Duration = Duration::from_millis(300);

#[derive(clap::Args)]
pub struct Args {
    /// Node ids or addresses
    #[arg(value_name = "NODE", required = true)]
    nodes: Vec<String>,

    /// Start the change, and do not wait for it to finish
    #[arg(long)]
    no_wait: bool,

    /// Stop waiting after this long without progress; the change itself goes on
    #[arg(long, default_value = "10m", value_parser = parse_wait)]
    patience: Duration,

    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(action: Action, args: Args) -> anyhow::Result<()> {
    let status = args.client.admin().status().await?;
    let nodes = resolve(&status, &args.nodes)?;
    // A decommissioned node stops, and it may be the only one that we were told of.
    let others = status.nodes.iter().filter(|node| node.up && !nodes.contains(&NodeId(node.id)));
    let addrs = others.map(|node| node.addr.clone()).chain(args.client.addr.to_vec());
    let admin = args.client.admin_at(addrs.collect());

    let version = admin.change_nodes(action, &nodes).await?;
    let (started, done, unit) = match action {
        Action::Drain => ("draining", "drained, and safe to stop", "leaders"),
        Action::Decommission => ("leaving", "removed", "replicas"),
        Action::Resume | Action::Unspecified => ("active", "active", ""),
    };
    if !args.no_wait {
        wait(&admin, version, args.patience, unit, |node| match action {
            _ if !nodes.contains(&NodeId(node.id)) => Ok(0),
            Action::Drain if node.state == "drained" => leaders_left(node, version),
            Action::Decommission if node.state == "leaving" => Ok(node.moving_off.max(1)),
            Action::Resume => Ok(0),
            _ => bail!("node {} has been made {} meanwhile", node.id, node.state),
        })
        .await?;
    }
    if action == Action::Drain && !args.no_wait {
        for node in status.nodes.iter().filter(|node| nodes.contains(&NodeId(node.id))) {
            let context = || format!("node {} is drained, but not safe to stop", node.id);
            admin.await_stoppable(&node.addr).await.with_context(context)?;
        }
    }
    let state = if args.no_wait { started } else { done };
    let lines: Vec<_> = nodes.iter().map(|node| format!("node {node} is {state}")).collect();
    args.client.print_done(&json!({ "nodes": nodes, "map_version": version }), lines.join("\n"))
}

/// A node that has not heard of the drain may yet be given leadership.
fn leaders_left(node: &NodeStatus, version: u64) -> anyhow::Result<u32> {
    if !node.up {
        bail!("node {} does not answer, so it may still lead shards; run this again", node.id);
    }
    Ok(node.leaders.max(u32::from(node.map_version < version)))
}

/// Turns ids and addresses into ids.
pub(super) fn resolve(status: &ClusterStatus, names: &[String]) -> Result<Vec<NodeId>, Failure> {
    let resolve = |name: &String| {
        let by_addr = status.nodes.iter().find(|node| node.addr == *name).map(|node| node.id);
        let id = by_addr.or(name.parse().ok()).map(NodeId);
        id.ok_or_else(|| Failure::NotFound(format!("no node is at {name}; see `flotilla status`")))
    };
    names.iter().map(resolve).collect()
}

/// Waits until no node has any `work_left` under a map of at least `version`.
async fn wait(
    admin: &Admin,
    version: u64,
    patience: Duration,
    unit: &'static str,
    work_left: impl Fn(&NodeStatus) -> anyhow::Result<u32>,
) -> anyhow::Result<()> {
    let style = ProgressStyle::with_template("{bar:40} {pos}/{len} {msg} moved, {eta} left")?;
    let bar = ProgressBar::new(0).with_style(style).with_message(unit);
    let (mut most, mut least, mut progressed) = (0, u32::MAX, Instant::now());
    while progressed.elapsed() < patience {
        let status = admin.status().await?;
        if status.map_version >= version {
            let left = status.nodes.iter().map(&work_left).sum::<anyhow::Result<u32>>()?;
            if left == 0 {
                bar.finish_and_clear();
                return Ok(());
            }
            if left < least {
                least = left;
                progressed = Instant::now();
                if bar.is_hidden() {
                    say!("{left} {unit} left to move");
                }
            }
            most = most.max(left);
            bar.set_length(most.into());
            bar.set_position((most - left).into());
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
    bail!("nothing has moved for {}; see `flotilla status`", humantime::format_duration(patience))
}
