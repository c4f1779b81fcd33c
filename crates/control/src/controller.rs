//! The one writer of the map, which runs on whichever node leads the directory.
//!
//! It relies on no state of its own. For each batch of changes it reads the directory, decides, and
//! commits one delta under a guard, so it can be interrupted or replaced at any point.
//!
//! Changes that move replicas can take seconds to plan, so they have a queue of their own, and the
//! others pass them. A decision whose map has been overtaken is made again, with the same plan.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use flotilla_placement::{ClusterMap, Delta, Planner};
use flotilla_security::Dialer;
use flotilla_types::{Error, Limit, NodeId, ShardId, WallTime};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::time::{Instant, sleep};
use tonic::{Code, Status};

use crate::attempts::{not_begun, was_not_begun};
use crate::control::Shared;
use crate::dial::{Client, call, is_refusal};
use crate::directory::{self, Head};
use crate::rule_changes::RuleChanges;
use crate::survey::{self, Survey};
use crate::wire::change::Kind;
use crate::{LocalNode, blocking, capacity, names, policy, spread, wire};

/// Beyond this, changes are turned away; their senders try again.
const QUEUED_CHANGES: usize = 4096;
/// Nodes that start together are planned for together, and many finished moves make one delta.
const GATHER_FOR: Duration = Duration::from_millis(400);
const CHECK_EVERY: Duration = Duration::from_secs(1);
const SUBMIT_TIMEOUT: Duration = Duration::from_secs(10);

/// Answered with a version of the map that has the change.
type Reply = oneshot::Sender<Result<u64, Status>>;

#[derive(Default)]
pub(crate) struct Inbox {
    /// Changes that may move replicas, or must not pass one that does.
    moves: Queue,
    others: Queue,
    /// Held while the directory and this node's map are compared, or changed together.
    in_step: Mutex<()>,
    /// As of this node's last commit.
    rule_changes: parking_lot::Mutex<RuleChanges>,
}

struct Queue {
    sender: mpsc::Sender<(Kind, Reply)>,
    receiver: Mutex<mpsc::Receiver<(Kind, Reply)>>,
}

impl Default for Queue {
    fn default() -> Queue {
        let (sender, receiver) = mpsc::channel(QUEUED_CHANGES);
        Queue { sender, receiver: Mutex::new(receiver) }
    }
}

/// Has the controller, wherever it is, make a change, and fetches the map that results.
pub(crate) async fn submit<L: LocalNode>(node: &Shared<L>, change: Kind) -> Result<u64, Status> {
    // The directory's leader may be a node that cannot be dialled, and must be able to say so.
    if matches!(change, Kind::Undialable(_)) && applied_as_leader(node).await.is_some() {
        return accept(node, change).await;
    }
    let map = node.member().map;
    let candidates = map.possible_voters(ShardId::DIRECTORY).collect();
    let (version, leader) = submit_to(&node.settings.dialer, &map, candidates, change).await?;
    if version > node.member().map.version() {
        spread::fetch(node, &leader).await.map_err(after_the_change)?;
    }
    Ok(version)
}

/// Offers a change to the `candidates` for leading the directory. Returns a version of
/// the map that has the change, and the address of the node that made it.
pub(crate) async fn submit_to(
    dialer: &Dialer,
    map: &ClusterMap,
    candidates: BTreeSet<NodeId>,
    change: Kind,
) -> Result<(u64, String), Status> {
    // All are asked at once: those that do not lead say so at no cost.
    let may_make_it = &AtomicUsize::new(0);
    let mut answers = FuturesUnordered::new();
    for seat in candidates.into_iter().filter_map(|id| map.node(id)) {
        let request = names::within(wire::Change { kind: Some(change.clone()) }, map);
        let submit = |mut peer: Client| async move {
            may_make_it.fetch_add(1, Relaxed);
            let answer = peer.submit(request).await;
            may_make_it.fetch_sub(answer.as_ref().is_err_and(was_not_begun).into(), Relaxed);
            answer
        };
        answers.push(async move { (call(dialer, &seat.addr, SUBMIT_TIMEOUT, submit).await, seat) });
    }
    // One that is silent may have frozen. Once another leads, it is no use waiting for that one.
    let mut successions = FuturesUnordered::new();
    loop {
        tokio::select! {
            biased;
            answer = answers.next() => match answer {
                Some((Ok(wire::MapVersion { version }), seat)) => return Ok((version, seat.addr.clone())),
                Some((Err(status), _)) if is_refusal(&status) || status.code() == Code::Aborted => {
                    return Err(status);
                }
                Some((Err(_), seat)) => successions.push(await_leadership(dialer, map, seat.id)),
                None => break,
            },
            Some(()) = successions.next() => break,
        }
    }
    // Only the caller knows whether the change may be offered twice.
    let status = Status::unavailable(
        "the directory has no leader, or has not decided on the change in time",
    );
    Err(if may_make_it.load(Relaxed) > 0 { status } else { not_begun(status) })
}

/// Returns once `node` says that it leads the directory. It is asked ever less often, as the leader may only be busy.
async fn await_leadership(dialer: &Dialer, map: &ClusterMap, node: NodeId) {
    let began = Instant::now();
    loop {
        sleep(CHECK_EVERY.max(began.elapsed() / 2)).await;
        let report = survey::ask_about(dialer, map, node, ShardId::DIRECTORY).await;
        if report.ok().flatten().is_some_and(|it| it.leader == node.0) {
            return;
        }
    }
}

/// Queues a change for this node's controller, and waits for its verdict.
pub(crate) async fn accept<L: LocalNode>(node: &Shared<L>, change: Kind) -> Result<u64, Status> {
    let turn_away = |error| not_begun(unavailable(error));
    applied_as_leader(node).await.ok_or_else(|| turn_away(Error::NotLeader { leader: None }))?;
    let (reply, verdict) = oneshot::channel();
    let waits = policy::waits_for_moves(&node.member().map, &change);
    let queue = if waits { &node.inbox.moves } else { &node.inbox.others };
    queue
        .sender
        .try_send((change, reply))
        .map_err(|_| turn_away(Error::Overloaded(Limit::Directory)))?;
    verdict.await.map_err(|_| unavailable(Error::Interrupted))?
}

pub(crate) async fn run<L: LocalNode>(node: &Shared<L>) {
    let Inbox { moves, others, .. } = &node.inbox;
    tokio::join!(serve(node, moves), serve(node, others), watch_directory(node));
}

/// An earlier controller may have committed a delta and died before telling anyone.
async fn watch_directory<L: LocalNode>(node: &Shared<L>) {
    let mut read_at = None;
    loop {
        node.rest(CHECK_EVERY).await;
        let applied = applied_as_leader(node).await;
        if applied.is_some() && applied != read_at && catch_up(node).await.is_ok() {
            read_at = applied;
        }
    }
}

async fn serve<L: LocalNode>(node: &Shared<L>, queue: &Queue) {
    let mut queue = queue.receiver.lock().await;
    while let Some(first) = queue.recv().await {
        sleep(GATHER_FOR).await;
        let rest = std::iter::from_fn(|| queue.try_recv().ok()).take(QUEUED_CHANGES);
        let (changes, replies): (Vec<_>, Vec<_>) = [first].into_iter().chain(rest).unzip();
        let verdicts =
            decide(node, changes).await.unwrap_or_else(|status| vec![Err(status); replies.len()]);
        let version = node.member().map.version();
        for (reply, verdict) in replies.into_iter().zip(verdicts) {
            reply.send(verdict.map(|()| version)).ok();
        }
    }
}

/// How far the directory has applied, if this node leads it.
async fn applied_as_leader<L: LocalNode>(node: &Shared<L>) -> Option<u64> {
    let (_, report) = node.local.shard_reports(vec![ShardId::DIRECTORY]).await?.pop()?;
    (report.leader == Some(node.member().node)).then_some(report.applied)
}

/// Brings this node's map up to the directory's, and returns it.
async fn catch_up<L: LocalNode>(node: &Shared<L>) -> Result<(Head, Arc<ClusterMap>), Status> {
    let _in_step = node.inbox.in_step.lock().await;
    let head = directory::head(&node.local).await.map_err(unavailable)?;
    if head.version > node.member().map.version() {
        let (whole, deltas) = directory::history(&node.local).await.map_err(unavailable)?;
        let advance = node.change_seat(move |seat| seat.advance(whole, deltas));
        advance.await.map_err(|status| Status::unavailable(status.message()))?;
    }
    Ok((head, node.member().map))
}

/// Changes, and what it takes to decide on them.
struct Batch {
    changes: Vec<Kind>,
    survey: Survey,
    planner: Planner,
    rule_changes: RuleChanges,
}

async fn decide<L: LocalNode>(
    node: &Shared<L>,
    changes: Vec<Kind>,
) -> Result<Vec<Result<(), Status>>, Status> {
    let (mut head, mut map) = catch_up(node).await.map_err(not_begun)?;
    let survey = match changes.iter().any(|change| policy::needs_survey(&map, change)) {
        true => Survey::take(&node.settings.dialer, &map).await,
        false => Survey::default(),
    };
    let planner = Planner::new(capacity::capacities(&map, &survey));
    let mut batch = Batch { changes, survey, planner, rule_changes: RuleChanges::default() };
    loop {
        batch.rule_changes = node.inbox.rule_changes.lock().clone();
        let mut made = Vec::new();
        let has_ids = batch.changes.iter().any(|it| id_of(it).is_some());
        if has_ids {
            made = directory::made(&node.local).await.map_err(|it| not_begun(unavailable(it)))?;
            let is_made = |change: &&mut Kind| id_of(change).is_some_and(|id| made.contains(&id));
            batch
                .changes
                .iter_mut()
                .filter(is_made)
                .for_each(|it| *it = Kind::Operator(Default::default()));
        }
        let decision;
        (decision, batch) = blocking(move || {
            let Batch { changes, survey, planner, rule_changes } = &mut batch;
            let (now, random) = (WallTime::now(), rand::random());
            (policy::decide(&map, survey, planner, rule_changes, changes, now, random), batch)
        })
        .await;
        let known = made.len();
        let accepted =
            batch.changes.iter().zip(&decision.verdicts).filter(|it| has_ids && it.1.is_ok());
        made.extend(accepted.filter_map(|(change, _)| id_of(change)));
        let is_done = match decision.outcome {
            Some((delta, next)) => {
                commit(node, head, delta, &next, &made, &batch.rule_changes).await?
            }
            // A change that was needless now might not be when a late copy of it arrives.
            None if made.len() > known => remember(node, head, &made).await?,
            None => true,
        };
        if is_done {
            return Ok(decision.verdicts);
        }
        (head, map) = catch_up(node).await?;
    }
}

fn id_of(change: &Kind) -> Option<u64> {
    let id = match change {
        Kind::Operator(request) => request.change_id,
        Kind::Hold(request) => request.change_id,
        Kind::Release(request) => request.change_id,
        Kind::Racks(request) => request.change_id,
        Kind::Users(change) => change.request.as_ref()?.change_id,
        _ => 0,
    };
    Some(id).filter(|&id| id != 0)
}

/// Returns false, and does nothing, if the directory or this node's map has moved on since `delta` was made.
async fn commit<L: LocalNode>(
    node: &Shared<L>,
    head: Head,
    delta: Delta,
    next: &ClusterMap,
    made: &[u64],
    rule_changes: &RuleChanges,
) -> Result<bool, Status> {
    let _in_step = node.inbox.in_step.lock().await;
    if node.member().map.version() >= delta.version {
        return Ok(false);
    }
    if !was_current(directory::commit(&node.local, head, &delta, next, made).await)? {
        return Ok(false);
    }
    node.inbox.rule_changes.lock().clone_from(rule_changes);
    for seat in &delta.nodes {
        let state = seat.state.name();
        tracing::info!(version = delta.version, "node {} at {} is {state}", seat.id, seat.addr);
    }
    node.change_seat(move |seat| seat.advance(None, vec![delta]))
        .await
        .map_err(after_the_change)?;
    Ok(true)
}

/// Returns false, and does nothing, if the directory has moved on from `head`.
async fn remember<L: LocalNode>(
    node: &Shared<L>,
    head: Head,
    made: &[u64],
) -> Result<bool, Status> {
    was_current(directory::remember(&node.local, head, made).await)
}

fn was_current(written: Result<(), Error>) -> Result<bool, Status> {
    match written {
        Err(Error::GuardFailed { .. }) => Ok(false),
        written => written.map(|()| true).map_err(unavailable),
    }
}

/// Once a change has been made, no error may pass for its refusal.
fn after_the_change(status: Status) -> Status {
    Status::unavailable(status.message())
}

fn unavailable(error: Error) -> Status {
    Status::unavailable(format!("the directory: {error}"))
}
