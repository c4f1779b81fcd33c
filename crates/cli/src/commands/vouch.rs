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
    values are served. Bringing an absent node back with its disk is always safe. To go ahead, pass --yes";

#[derive(clap::Args)]
pub struct Args {
    /// Ids or addresses of the nodes that have rebooted, and not of the one that is absent or emptied
    #[arg(value_name = "NODE", required = true)]
    nodes: Vec<String>,

    /// Do it. If one of them was rolled back or cloned, acknowledged writes may be lost
    #[arg(long)]
    yes: bool,

    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(Args { nodes, yes, client }: Args) -> anyhow::Result<()> {
    let admin = client.admin();
    let status = admin.status().await;
    if !yes {
        let signs = match &status {
            Ok(status) => {
                let ids = resolve(status, &nodes)?;
                let named = status.nodes.iter().filter(|it| ids.iter().any(|id| id.0 == it.id));
                named.filter_map(warn_of_a_torn_log).collect()
            }
            Err(error) => format!("\nthe nodes could not be asked for signs of damage: {error}"),
        };
        return Err(Failure::Usage(format!("{RISK}{signs}")).into());
    }
    let status = status?;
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
        let done: String = lines.iter().map(|line| format!("{line}; ")).collect();
        vouched.with_context(|| format!("{done}cannot vouch for node {id}"))?;
        lines.push(match unproved {
            true => format!("node {id} now counts without its peers' word"),
            false => format!("node {id} was not in doubt"),
        });
    }
    client.print_done(&json!({ "nodes": ids }), lines.join("\n"))
}

/// For `status`: which nodes wait for which, and the way out.
pub fn advice(status: &ClusterStatus) -> String {
    let cases = [(false, false), (false, true), (true, false), (true, true)];
    let for_peers =
        cases.into_iter().filter_map(|(restored, emptied)| advise(status, restored, emptied));
    let alone = status.nodes.iter().filter(|it| waits_alone(it)).map(advise_alone);
    for_peers.chain(alone).chain(status.nodes.iter().filter_map(warn_of_a_torn_log)).collect()
}

fn warn_of_a_torn_log(node: &NodeStatus) -> Option<String> {
    (node.unproved && node.safeguards?.torn_log).then(|| {
        format!(
            "\nnode {}'s log ended in part of a write. A power loss in mid-write leaves that, but so does \
             damage to a write that was acknowledged, which a vouch would lose",
            node.id
        )
    })
}

/// Whether it is unconfirmed, and some shard's only voter.
pub fn waits_alone(node: &NodeStatus) -> bool {
    node.waits_for.contains(&node.id)
}

fn advise_alone(NodeStatus { id, restored, .. }: &NodeStatus) -> String {
    match restored {
        false => format!(
            "\nrebooted node {id} has no peer to confirm its disk: if it was not rolled back, run `flotilla vouch {id}`"
        ),
        true => format!(
            "\nrestored node {id} has no peer, and its disk is old, so `flotilla vouch` is refused: start any \
             nodes that have joined since, or give up the later writes with `flotilla recover`"
        ),
    }
}

fn advise(status: &ClusterStatus, is_restored: bool, is_emptied: bool) -> Option<String> {
    let (mut ids, mut peers) = (Vec::new(), BTreeSet::<u32>::new());
    for node in status.nodes.iter().filter(|it| it.restored == is_restored) {
        let awaited = if is_emptied { &node.waits_for_emptied } else { &node.waits_for };
        let awaited = Vec::from_iter(awaited.iter().filter(|&&peer| peer != node.id));
        ids.extend((!awaited.is_empty()).then(|| node.id.to_string()));
        peers.extend(awaited);
    }
    let peers = Vec::from_iter(peers.iter().map(|id| format!("node {id}"))).join(", ");
    let nodes = ids.join(", ");
    let vouch = format!("if they were not rolled back, run `flotilla vouch {}`", ids.join(" "));
    let no_vouch = "Their disks are old, so `flotilla vouch` is refused";
    (!ids.is_empty()).then(|| match (is_restored, is_emptied) {
        (false, false) => format!(
            "\nrebooted nodes ({nodes}) wait for {peers} to confirm their disks: bring that back, or {vouch}"
        ),
        (false, true) => format!("\nrebooted nodes ({nodes}) cannot be confirmed by emptied {peers}: {vouch}"),
        (true, false) => format!(
            "\nrestored nodes ({nodes}) wait for {peers}: bring that back. {no_vouch}, and the only \
             other way out is `flotilla recover`"
        ),
        (true, true) => format!(
            "\nrestored nodes ({nodes}) cannot be confirmed by emptied {peers}. {no_vouch}, and the \
             way out is `flotilla recover`"
        ),
    })
}
