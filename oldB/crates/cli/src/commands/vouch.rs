//! `flotilla vouch`: an operator's word that rebooted nodes were not rolled back.

use std::collections::BTreeSet;

use anyhow::Context;
use flotilla_proto::v1::{ClusterStatus, NodeStatus};
use serde_json::json;

use super::retire::resolve;
use crate::ClientOptions;
use crate::exit::Failure;

const RISK: &str = "vouch only for a node whose disk is the very one that it last ran on. If it was \
    restored from an image or a snapshot, or is a clone, acknowledged writes are lost for good and old \
    values are served. Bringing the absent node back is always safe. To go ahead, pass --yes";

#[derive(clap::Args)]
pub struct Args {
    /// Ids or addresses of the nodes that have rebooted, and not of the one that is absent
    #[arg(value_name = "NODE", required = true)]
    nodes: Vec<String>,

    /// Do it. If one of them was rolled back or cloned, acknowledged writes may be lost
    #[arg(long)]
    yes: bool,

    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(Args { nodes, yes, client }: Args) -> anyhow::Result<()> {
    if !yes {
        return Err(Failure::Usage(RISK.into()).into());
    }
    let admin = client.admin();
    let status = admin.status().await?;
    let ids = resolve(&status, &nodes)?;
    let find = |id: u32| match status.nodes.iter().find(|it| it.id == id) {
        None => {
            Err(Failure::NotFound(format!("there is no node {id}; see `flotilla status`")).into())
        }
        Some(node) if !node.up => Err(anyhow::anyhow!(
            "node {id} does not answer. Name the running nodes that wait, as `flotilla status` does"
        )),
        Some(node) => Ok(node),
    };
    let nodes: Vec<_> = ids.iter().map(|id| find(id.0)).collect::<anyhow::Result<_>>()?;
    let mut lines = Vec::new();
    for NodeStatus { id, addr, unproved, .. } in nodes {
        let vouched = admin.vouch(*id, addr).await;
        vouched.with_context(|| format!("cannot vouch for node {id}"))?;
        lines.push(match unproved {
            true => format!("node {id} now counts without its peers' word"),
            false => format!("node {id} was not in doubt"),
        });
    }
    client.print(&json!({ "nodes": ids }), lines.join("\n"))
}

/// For `status`: which nodes wait for which, and the way out.
pub fn advice(status: &ClusterStatus) -> String {
    let advise = |is_restored: bool| {
        let waits = |it: &&NodeStatus| !it.waits_for.is_empty() && it.restored == is_restored;
        let waiting = || status.nodes.iter().filter(waits);
        let absent: BTreeSet<_> = waiting().flat_map(|it| &it.waits_for).collect();
        let absent = Vec::from_iter(absent.iter().map(|id| format!("node {id}"))).join(", ");
        let ids = Vec::from_iter(waiting().map(|it| it.id.to_string()));
        (!ids.is_empty()).then(|| match is_restored {
            false => format!(
                "\nrebooted nodes ({}) wait for {absent} to confirm their disks: bring that back, or \
                 if they were not rolled back, run `flotilla vouch {}`",
                ids.join(", "),
                ids.join(" ")
            ),
            true => format!(
                "\nrestored nodes ({}) wait for {absent}: bring that back. Their disks are old, so \
                 `flotilla vouch` is refused, and the only other way out is `flotilla recover`",
                ids.join(", ")
            ),
        })
    };
    [false, true].into_iter().filter_map(advise).collect()
}
