//! Gathers what every node has recorded of its callers. It needs no directory.

use std::time::Duration;

use flotilla_placement::ClusterMap;
use flotilla_proto::v1::{
    AuditLine, AuditReply, AuditRequest, ListSlowReply, ListSlowRequest, SlowRequest,
};
use flotilla_security::{Pass, Role};
use tonic::Status;

use crate::control::Shared;
use crate::dial::{Client, call_every_node};
use crate::{Control, LocalNode, survey, wire};

/// A node may have to read all of its audit log.
const AUDIT_PATIENCE: Duration = Duration::from_secs(4);
const LOGS: [&str; 4] = ["", "admin", "data", "refused"];
const DEFAULT_LINES: u32 = 100;
const MOST_LINES: u32 = 10_000;
/// Of the reply, which a default stub must take.
const REPLY_BYTES: usize = 3 << 20;
/// Of all the nodes' answers together.
const GATHERED_BYTES: usize = 64 << 20;
const LEAST_BYTES_PER_NODE: usize = 128 << 10;
const SLOW_PATIENCE: Duration = Duration::from_secs(1);
const DEFAULT_SLOW: u32 = 20;
const MOST_SLOW: u32 = 1000;

impl<L: LocalNode> Control<L> {
    /// Among those that `pass` may see. `None` until this node is part of a cluster.
    pub async fn slow_requests(
        &self,
        mut wanted: ListSlowRequest,
        pass: Option<&Pass>,
    ) -> Option<ListSlowReply> {
        let (map, mut reply) = (self.0.in_good_standing()?.map, ListSlowReply::default());
        let viewer = pass.filter(|pass| !pass.covers_data(Role::Admin));
        let is_another =
            viewer.is_some_and(|it| *wanted.user.get_or_insert(it.user.clone()) != it.user);
        if is_another || wanted.user().len() > crate::users::rules::LONGEST_NAME {
            return Some(reply);
        }
        self.0.slow_limiter.acquire(survey::interval(&map)).await;
        let ask = |mut peer: Client, request| async move { peer.own_slow(request).await };
        let dialer = &self.0.settings.dialer;
        for (seat, answer) in
            call_every_node(dialer, &map, SLOW_PATIENCE, wanted.clone(), ask).await
        {
            match answer {
                Ok(own) => reply.requests.extend(
                    own.requests.into_iter().map(|it| SlowRequest { node: seat.id.0, ..it }),
                ),
                Err(_) => reply.silent_nodes.push(seat.id.0),
            }
        }
        Some(ListSlowReply { requests: pick_slow(reply.requests, &wanted), ..reply })
    }
}

/// The latest that are wanted, oldest first.
pub(crate) fn pick_slow(
    mut requests: Vec<SlowRequest>,
    wanted: &ListSlowRequest,
) -> Vec<SlowRequest> {
    requests.retain(|it| it.time_ms >= wanted.since_ms && it.total_micros() >= wanted.over_micros);
    requests.sort_by_key(|it| it.time_ms);
    let limit = if wanted.limit == 0 { DEFAULT_SLOW } else { wanted.limit.min(MOST_SLOW) };
    requests.split_off(requests.len().saturating_sub(limit as usize))
}

pub(crate) async fn audit<L>(
    node: &Shared<L>,
    map: &ClusterMap,
    mut wanted: AuditRequest,
) -> Result<AuditReply, Status> {
    if !LOGS.contains(&&*wanted.log) || wanted.user.len() > crate::users::rules::LONGEST_NAME {
        return Err(Status::invalid_argument("there is no such log or user"));
    }
    wanted.limit = if wanted.limit == 0 { DEFAULT_LINES } else { wanted.limit.min(MOST_LINES) };
    let share = GATHERED_BYTES / survey::present(map).count().max(1);
    let (limit, most_bytes) =
        (wanted.limit as usize, share.clamp(LEAST_BYTES_PER_NODE, REPLY_BYTES));
    let request = wire::OwnAuditRequest { wanted: Some(wanted), most_bytes: most_bytes as u64 };
    let ask = |mut peer: Client, request| async move { peer.own_audit(request).await };
    let answers = call_every_node(&node.settings.dialer, map, AUDIT_PATIENCE, request, ask).await;
    Ok(merge(answers.into_iter().map(|(seat, answer)| (seat.id.0, answer.ok())), limit))
}

/// A line begins with its time. The result has no gap: it goes back only as far as every node's answer does.
fn merge(
    answers: impl Iterator<Item = (u32, Option<wire::AuditLines>)>,
    limit: usize,
) -> AuditReply {
    let (mut reply, mut whole_from) = (AuditReply::default(), String::new());
    for (node, answer) in answers {
        let Some(wire::AuditLines { lines, has_more }) = answer else {
            reply.silent_nodes.push(node);
            continue;
        };
        if has_more {
            whole_from = whole_from.max(lines.first().cloned().unwrap_or_default());
        }
        reply.has_more |= has_more;
        reply.lines.extend(lines.into_iter().map(|json| AuditLine { node, json }));
    }
    reply.lines.sort_by(|one, other| one.json.cmp(&other.json));
    let mut bytes = 0;
    let fits = |line: &&AuditLine| {
        bytes += line.json.len() + 16;
        bytes <= REPLY_BYTES && line.json >= whole_from
    };
    let left_out =
        reply.lines.len() - reply.lines.iter().rev().take(limit).take_while(fits).count();
    reply.has_more |= reply.lines.drain(..left_out).len() > 0;
    reply
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_lines_are_the_latest_in_order_and_have_no_gap() {
        let merged = |second_has_more, limit| {
            let own = |lines: &str, has_more| {
                Some(wire::AuditLines { lines: lines.chars().map(Into::into).collect(), has_more })
            };
            let answers = [(1, own("136", false)), (2, own("45", second_has_more)), (3, None)];
            let reply = merge(answers.into_iter(), limit);
            assert_eq!(reply.silent_nodes, [3]);
            (String::from_iter(reply.lines.into_iter().map(|it| it.json)), reply.has_more)
        };
        assert_eq!(merged(false, 5), ("13456".into(), false));
        assert_eq!(merged(false, 2), ("56".into(), true));
        assert_eq!(merged(true, 5), ("456".into(), true));
    }
}
