//! Finalizing an upgrade: the only way in which a cluster's format rises.
//!
//! 1. Every node must answer, and speak the new format.
//! 2. Each marks its data directory, so that an earlier binary refuses it. That ends the way back.
//!    If the history has no name yet, each also promises the one that it will get.
//! 3. The directory commits the format in the map, if every seat that it then has is marked.
//! 4. Every node must work by that map, since the operator's next step may count on the new format.
//!
//! So nothing of the new format reaches a directory that an earlier binary would open. Each step is safe
//! to repeat, and a run that stops half-way leaves the old format in force.

use std::time::Duration;

use flotilla_placement::{ClusterMap, NodeInfo, NodeState};
use flotilla_types::{FormatVersion, HistoryName};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use tonic::Status;

use crate::control::Shared;
use crate::dial::{Client, FAN_OUT, call};
use crate::survey::{self, Snapshot, Survey};
use crate::wire::change::Kind;
use crate::{LocalNode, controller, names, wire};

const MARK_TIMEOUT: Duration = Duration::from_secs(10);
const SPREAD_PATIENCE: Duration = Duration::from_secs(5);
const MOST_NODES_NAMED: usize = 10;

/// Returns the format that is then in force.
pub(crate) async fn finalize<L: LocalNode>(node: &Shared<L>) -> Result<FormatVersion, Status> {
    let Snapshot { map, survey, .. } = &*survey::shared(node).await;
    let newest = survey.reports.values().map(|report| report.newest_format).max();
    let format = newest.ok_or_else(|| Status::unavailable("no node has answered"))?;
    check_all_answer(map, survey)?;
    if let Some(nodes) = name_those_without(map.nodes(), survey, |it| it.newest_format >= format) {
        return Err(Status::failed_precondition(format!(
            "{nodes} cannot speak format {format}. Upgrade every node first"
        )));
    }
    if format <= map.format().0 {
        return await_spread(node, map.format(), map.version()).await;
    }
    let name = HistoryName::to_field(map.name().is_none().then(names::draw));
    let mut marks = Vec::new();
    for seat in survey::present(map) {
        let request = names::to_node(wire::Format { format, name: name.clone() }, map, seat.id);
        let mark = |mut peer: Client| async move { peer.mark_format(request).await };
        marks.push(call(&node.settings.dialer, &seat.addr, MARK_TIMEOUT, mark));
    }
    stream::iter(marks).buffer_unordered(FAN_OUT).try_collect::<Vec<_>>().await?;
    let version = controller::submit(node, Kind::Format(format)).await?;
    await_spread(node, FormatVersion(format), version).await
}

/// Returns `format` once every node has a map of at least `version`.
async fn await_spread<L: LocalNode>(
    node: &Shared<L>,
    format: FormatVersion,
    version: u64,
) -> Result<FormatVersion, Status> {
    let deadline = Instant::now() + SPREAD_PATIENCE;
    loop {
        let Snapshot { map, survey, .. } = &*survey::shared(node).await;
        match name_those_without(map.nodes(), survey, |it| it.map_version >= version) {
            None => return Ok(format),
            Some(nodes) if Instant::now() >= deadline => {
                return Err(Status::aborted(format!(
                    "format {format} is in force, but {nodes} may not have heard of it"
                )));
            }
            Some(_) => sleep(SPREAD_PATIENCE / 50).await,
        }
    }
}

/// A refusal says that nothing has changed. So once any node is marked, the call is only put off.
fn check_all_answer(map: &ClusterMap, survey: &Survey) -> Result<(), Status> {
    let Some(nodes) = name_those_without(map.nodes(), survey, |_| true) else { return Ok(()) };
    let why =
        format!("there is no answer from {nodes}. Every node must be up, or be decommissioned");
    Err(match survey.reports.values().any(|it| it.directory_format > map.format().0) {
        true => {
            Status::aborted(format!("finalizing has begun, and has ended the way back, but {why}"))
        }
        false => Status::failed_precondition(why),
    })
}

/// The directory's own check, since a node may have joined or been emptied after the others were marked.
pub(crate) fn check_marked(seats: &[NodeInfo], survey: &Survey, format: u32) -> Result<(), Status> {
    match name_those_without(seats, survey, |it| it.directory_format >= format) {
        Some(nodes) => {
            Err(Status::aborted(format!("{nodes} may not be ready for format {format}")))
        }
        None => Ok(()),
    }
}

pub(crate) fn check_newcomer(format: FormatVersion, node: &wire::Newcomer) -> Result<(), Status> {
    if node.newest_format >= format.0 {
        return Ok(());
    }
    Err(Status::failed_precondition(format!(
        "it has been upgraded to format {format}, and this binary speaks only up to {}. Start the binary \
         that the other nodes run",
        node.newest_format
    )))
}

/// A directory that is recovered may have lost the map that finalized an upgrade, while the shards keep what
/// was written under it. Marks outlast that, so a recovery finishes any upgrade that has left one.
pub(crate) fn format_after_loss(seats: &[NodeInfo], survey: &Survey) -> Option<FormatVersion> {
    let format = survey.reports.values().map(|report| report.directory_format).max()?;
    let unable = name_those_without(seats, survey, |it| it.newest_format >= format);
    unable.is_none().then_some(FormatVersion(format))
}

/// The seats that have not answered with a report that passes `test`, in words. `None` if there are none.
fn name_those_without(
    seats: &[NodeInfo],
    survey: &Survey,
    test: impl Fn(&wire::NodeReport) -> bool,
) -> Option<String> {
    let present = seats.iter().filter(|seat| seat.state != NodeState::Removed);
    let failing = present.filter(|seat| !survey.reports.get(&seat.id).is_some_and(&test));
    let ids = Vec::from_iter(failing.map(|seat| seat.id.to_string()));
    match ids.len() {
        0 => None,
        1 => Some(format!("node {}", ids[0])),
        2..=MOST_NODES_NAMED => Some(format!("nodes {}", ids.join(", "))),
        count => Some(format!("{count} nodes (such as {})", ids[0])),
    }
}

#[cfg(test)]
mod tests {
    use flotilla_placement::Planner;
    use flotilla_types::{MaxAgeRules, NodeId};

    use super::*;
    use crate::fixtures::map;
    use crate::policy::decide;

    /// The first nodes answer with their newest format and their directory's.
    fn survey(answers: &[(u32, u32)]) -> Survey {
        let report = |&(newest_format, directory_format)| wire::NodeReport {
            newest_format,
            directory_format,
            names: Some(wire::DiskNames { held: String::new(), promised: vec!["a".into()] }),
            ..Default::default()
        };
        Survey { reports: (1..).map(NodeId).zip(answers.iter().map(report)).collect() }
    }

    /// The format after `changes`.
    fn decided(map: &ClusterMap, answers: &[(u32, u32)], changes: &[Kind]) -> u32 {
        let survey = survey(answers);
        let mut planner = Planner::new(crate::capacity::capacities(map, &survey));
        let outcome = decide(
            map,
            &survey,
            &mut planner,
            &mut Default::default(),
            changes,
            Default::default(),
            0,
        )
        .outcome;
        outcome.map_or(map.format(), |(_, next)| next.format()).0
    }

    #[test]
    fn a_format_comes_into_force_only_if_every_seat_is_marked() {
        let (map, finalize) = (&map(1, 3), [Kind::Format(7)]);
        assert_eq!(decided(map, &[(7, 7), (7, 7)], &finalize), 6, "one is down");
        assert_eq!(decided(map, &[(7, 7), (7, 7), (7, 6)], &finalize), 6, "one was emptied");
        let newcomer =
            wire::Newcomer { addr: "new".into(), newest_format: 6, ..Default::default() };
        let overtaken = [Kind::Join(newcomer), Kind::Format(7)];
        assert_eq!(decided(map, &[(7, 7); 3], &overtaken), 6, "one has joined");
        assert_eq!(decided(map, &[(7, 7); 3], &finalize), 7);
    }

    #[test]
    fn a_silent_node_refuses_finalizing_only_while_the_way_back_is_open() {
        let code = |answers| check_all_answer(&map(1, 3), &survey(answers)).unwrap_err().code();
        assert_eq!(code(&[(7, 6), (7, 6)]), tonic::Code::FailedPrecondition);
        assert_eq!(code(&[(7, 7), (7, 6)]), tonic::Code::Aborted);
    }

    #[test]
    fn a_format_never_falls() {
        let map = &map(1, 3).with_format(FormatVersion(7));
        assert_eq!(decided(map, &[(7, 7); 3], &[Kind::Format(6), Kind::Epoch(3)]), 7);
    }

    #[test]
    fn a_recovery_that_has_lost_the_finalizing_map_finalizes_again() {
        let mut map = map(1, 3);
        map.leap(100, MaxAgeRules::default());
        let lost = [Kind::Lost(wire::Lost { nodes: vec![3], name: "a".into(), rescued: vec![] })];
        assert_eq!(decided(&map, &[(8, 8), (8, 7)], &lost), 8);
        assert_eq!(decided(&map, &[(8, 7), (8, 7)], &lost), 7, "nobody began to finalize");
    }
}
