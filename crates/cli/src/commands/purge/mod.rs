//! `flotilla purge`: takes the bytes of what has been removed out of every node's files, now.

mod damage;

use std::time::{Duration, Instant, UNIX_EPOCH};

use clap::builder::NonEmptyStringValueParser;
use flotilla_proto::v1::{ClusterStatus, NodeStatus, PurgeReply, PurgeRequest};
use serde_json::json;

use crate::ClientOptions;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Each poll calls every node.
const POLL_INTERVAL_PER_NODE: Duration = Duration::from_millis(4);
const MOST_NODES_NAMED: usize = 5;

#[derive(clap::Args)]
pub struct Args {
    /// Return only once every node has finished. Fails if one is held up for longer than --timeout
    #[arg(long)]
    wait: bool,

    /// Purge nothing. In a cluster of one node, list what would be lost with the blocks that cannot be read, and a code
    #[arg(long, conflicts_with_all = ["wait", "give_up_damage"])]
    list_damage: bool,

    /// First give up, for good, the data that --list-damage listed with this code
    #[arg(long, value_name = "CODE", value_parser = NonEmptyStringValueParser::new())]
    give_up_damage: Option<String>,

    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(Args { wait, list_damage, give_up_damage, client }: Args) -> anyhow::Result<()> {
    let admin = client.admin();
    if list_damage {
        return damage::list(&admin, &client).await;
    } else if let Some(code) = give_up_damage {
        damage::give_up(&admin, code).await?;
    }
    let mut reply = admin.purge(&PurgeRequest::default()).await?;
    let (mut unhindered_at, mut nodes_left) = (Instant::now(), 0);
    let has_begun =
        |it: &PurgeReply| it.waiting_for.keys().all(|node| it.tickets.contains_key(node));
    while !(if wait { reply.done } else { has_begun(&reply) }) {
        match holdups(&reply) {
            None => unhindered_at = Instant::now(),
            Some(holdups) if unhindered_at.elapsed() >= client.timeout => {
                let hint = if reply.tickets.len() == 1 { damage::HINT } else { "" };
                anyhow::bail!("the purge is held up, and goes on where it can: {holdups}{hint}")
            }
            Some(_) => {}
        }
        if std::mem::replace(&mut nodes_left, reply.waiting_for.len()) != nodes_left {
            say!("nodes left: {nodes_left}");
        }
        tokio::time::sleep(POLL_INTERVAL.max(POLL_INTERVAL_PER_NODE * reply.tickets.len() as u32))
            .await;
        reply = admin.purge(&PurgeRequest { tickets: reply.tickets }).await?;
    }
    let text = match reply.done {
        true => "what had been removed has left every node's files",
        false => "every node is purging; `flotilla status` says up to when they have",
    };
    client.print_done(&json!({ "done": reply.done }), text)
}

fn holdups(reply: &PurgeReply) -> Option<String> {
    let mut held = Vec::from_iter(reply.waiting_for.iter().filter(|(_, why)| !why.is_empty()));
    held.sort_unstable();
    let named = held.iter().take(MOST_NODES_NAMED).map(|(node, why)| format!("node {node}: {why}"));
    (!held.is_empty()).then(|| Vec::from_iter(named).join("; "))
}

/// For `status`.
pub fn summary(status: &ClusterStatus) -> String {
    let Some(time_ms) = status.purged_through_ms else {
        return match status.nodes.iter().find(|node| node.purged_through_ms.is_none()) {
            Some(NodeStatus { id, up: false, .. }) => {
                format!("purged up to: unknown, as node {id} is down")
            }
            _ => "purged up to: unknown until every node has finished a purge".into(),
        };
    };
    let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(time_ms));
    format!("purged up to {time}")
}

pub fn note(node: &NodeStatus) -> Option<String> {
    let overdue =
        humantime::format_duration(Duration::from_secs(node.purge_overdue_ms.div_ceil(1000)));
    match (node.purge_overdue_ms, &node.purge_holdup[..]) {
        (0, "") => None,
        (0, why) => Some(format!("purge held up: {why}")),
        (_, "") => Some(format!("purge overdue by {overdue}")),
        (_, why) => Some(format!("purge overdue by {overdue}: {why}")),
    }
}
