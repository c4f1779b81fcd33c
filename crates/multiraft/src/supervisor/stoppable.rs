//! Whether a node can be done without: the one rule behind `/stoppable`, `drain` and a refill.
//!
//! A node is *stoppable* if each of its groups has a majority of complete replicas on other nodes.
//! It finds out in *rounds*, by asking those replicas. Only answers to the round's own questions
//! count, and silence counts as no.

use std::fmt;
use std::time::Duration;

use flotilla_types::{Moment, NodeId, ShardId};
use smallvec::SmallVec;

use crate::format::message::{Body, ReplicaStatus, SurveyMessage};
use crate::peers::Peers;
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::{Member, Membership, ReplicaId};
use crate::replica::Event;
use crate::worker::replicas::Replicas;
use crate::{Map, Worker, WorkerSet};

/// Long enough for a follower that keeps up to get what was committed when the round began.
const ROUND_TIME: Duration = Duration::from_millis(1500);
/// Anyone may ask for rounds, so each is followed by a pause in proportion to its work.
const PAUSE_PER_REPLICA: Duration = Duration::from_micros(100);

/// Why a voter on another node cannot be counted on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Shortfall {
    #[error("has not answered")]
    Silent,
    #[error("has lost its replica")]
    Lost,
    #[error("is catching up")]
    Behind,
    #[error("has a replica that is stopped")]
    Stopped,
    #[error("is rejoining after a restore")]
    Rejoining,
    #[error("is drained, leaving or about to stop")]
    Retiring,
    #[error("has a disk that is stalled, full or overloaded")]
    Disk,
    #[error("knows other members, so the shard is moving")]
    OtherMembers,
    #[error("reaches no majority without this node")]
    CutOff,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub struct NotStoppable {
    /// How many groups need this node.
    pub shards: usize,
    /// The first of them.
    pub shard: ShardId,
    /// One of its voters that falls short. `None` if it has too few voters in any case.
    pub voter: Option<(NodeId, Shortfall)>,
}

/// Rounds are numbered from 1 in each process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct RoundNo(u64);

/// What the latest finished round found.
#[derive(Clone, Copy, Debug, Default)]
pub struct StoppableVerdict(Option<(RoundNo, Result<(), NotStoppable>)>);

impl StoppableVerdict {
    /// `None` until `round`, or a later one, has finished.
    pub fn since(self, round: RoundNo) -> Option<Result<(), NotStoppable>> {
        self.0.filter(|&(finished, _)| finished >= round).map(|(_, verdict)| verdict)
    }
}

#[derive(Default)]
pub struct StoppableCheck {
    pub verdict: StoppableVerdict,
    begun: RoundNo,
    wanted: RoundNo,
    round: Option<Round>,
    next_round_at: Moment,
}

struct Round {
    ends_at: Moment,
    /// By worker.
    parts: Vec<Part>,
    /// The workers that have not looked at their groups since the last heartbeat. A verdict needs all.
    awaited: WorkerSet,
}

/// One worker's groups, as it last saw them.
#[derive(Default)]
struct Part {
    groups: Map<ShardId, Group>,
    refusal: Option<NotStoppable>,
}

struct Group {
    me: ReplicaId,
    membership: Membership,
    /// The latest entry that this replica, or any other at its first answer, knew to be committed.
    /// It stands still after that, or a busy group's followers would always seem to be behind.
    committed: EntryId,
    answers: SmallVec<[(ReplicaId, ReplicaStatus); 2]>,
}

impl StoppableCheck {
    /// Asks for a round that has yet to begin.
    pub fn request(&mut self) -> RoundNo {
        self.wanted = RoundNo(self.begun.0 + 1);
        self.wanted
    }

    pub fn on_answer(&mut self, shard: ShardId, from: ReplicaId, status: ReplicaStatus) {
        let round = self.round.as_mut().filter(|_| status.round == self.begun.0);
        let mut parts = round.into_iter().flat_map(|round| &mut round.parts);
        let Some(group) = parts.find_map(|part| part.groups.get_mut(&shard)) else { return };
        match group.answers.iter_mut().find(|(id, _)| *id == from) {
            Some((_, earlier)) => *earlier = status,
            None => {
                group.committed = group.committed.max(status.committed);
                group.answers.push((from, status));
            }
        }
    }

    /// Begins a round if one is due, and has all `workers` look at it again.
    pub fn on_heartbeat(&mut self, now: Moment, workers: WorkerSet) {
        if self.round.is_none() && self.wanted > self.begun && self.next_round_at <= now {
            self.begun = self.wanted;
            let parts = workers.iter().map(|_| Part::default()).collect();
            self.round = Some(Round { ends_at: now + ROUND_TIME, parts, awaited: workers });
        }
        if let Some(round) = &mut self.round {
            round.awaited = workers;
        }
    }

    /// Asks again in the worker's groups that are still in doubt. The last worker may end the round instead.
    pub fn ask(&mut self, now: Moment, worker: &mut Worker, peers: &Peers) {
        let Some(round) = &mut self.round else { return };
        round.awaited.remove(worker.number());
        let part = &mut round.parts[worker.number()];
        part.follow_replicas(&worker.replicas);
        let in_doubt = part.judge(peers);
        let refusals = || round.parts.iter().filter_map(|part| part.refusal);
        let first = refusals().min_by_key(|it| it.shard);
        if !round.awaited.is_empty() || first.is_some() && now < round.ends_at {
            let groups = &round.parts[worker.number()].groups;
            for shard in in_doubt {
                groups[&shard].ask(shard, self.begun, peers, &mut worker.replicas);
            }
            return;
        }
        let shards = refusals().map(|it| it.shards).sum();
        let refusal = first.map(|first| NotStoppable { shards, ..first });
        self.verdict = StoppableVerdict(Some((self.begun, refusal.map_or(Ok(()), Err))));
        let groups: usize = round.parts.iter().map(|part| part.groups.len()).sum();
        self.next_round_at = now + PAUSE_PER_REPLICA * groups as u32;
        self.round = None;
    }
}

impl Part {
    /// Returns the shards that cannot yet do without this node.
    fn judge(&mut self, peers: &Peers) -> Vec<ShardId> {
        let in_doubt = self.groups.iter().filter(|(_, group)| !group.can_spare_us(peers));
        let in_doubt: Vec<_> = in_doubt.map(|(&shard, _)| shard).collect();
        let refuse = |&shard| NotStoppable {
            shards: in_doubt.len(),
            shard,
            voter: self.groups[&shard].blame(peers),
        };
        self.refusal = in_doubt.iter().min().map(refuse);
        in_doubt
    }

    /// Replicas come and go during a round, and answers about earlier members no longer count.
    fn follow_replicas(&mut self, replicas: &Replicas) {
        self.groups.retain(|&shard, _| replicas.holds(shard));
        for (shard, replica) in replicas.iter() {
            let (me, membership) = (replica.id(), replica.committed_membership());
            if self.groups.get(&shard).is_none_or(|it| it.me != me || it.membership != membership) {
                let (committed, answers) = (replica.committed_id(), SmallVec::new());
                self.groups.insert(shard, Group { me, membership, committed, answers });
            }
        }
    }
}

impl Group {
    fn others(&self) -> impl Iterator<Item = &Member> {
        self.membership.voters().filter(|voter| voter.id.node != self.me.node)
    }

    fn can_spare_us(&self, peers: &Peers) -> bool {
        let counts =
            |it: &Member| it.id.node != self.me.node && self.shortfall(it, peers).is_none();
        self.membership.has_quorum(counts)
    }

    fn shortfall(&self, voter: &Member, peers: &Peers) -> Option<Shortfall> {
        if peers.has_lost(voter) {
            return Some(Shortfall::Lost);
        }
        let answer = self.answers.iter().find(|(id, _)| *id == voter.id);
        let Some((_, status)) = answer.filter(|_| peers.holding(voter).is_some()) else {
            return Some(Shortfall::Silent);
        };
        let is_behind = status.last < self.committed || status.last.index < self.committed.index;
        status.shortfall.or(is_behind.then_some(Shortfall::Behind))
    }

    /// A voter is cut off when another is down, so any other shortfall says more.
    fn blame(&self, peers: &Peers) -> Option<(NodeId, Shortfall)> {
        self.membership.has_quorum(|voter| voter.id.node != self.me.node).then_some(())?;
        let short = self.others().filter_map(|it| Some((it.id.node, self.shortfall(it, peers)?)));
        short.min_by_key(|&(_, shortfall)| shortfall == Shortfall::CutOff)
    }

    fn ask(&self, shard: ShardId, round: RoundNo, peers: &Peers, replicas: &mut Replicas) {
        let in_reach = self.others().filter(|voter| peers.holding(voter).is_some());
        for voter in in_reach.filter(|voter| self.shortfall(voter, peers).is_some()) {
            let membership = Box::new(self.membership.clone());
            replicas.push(
                shard,
                Event::Tell(
                    voter.id,
                    Body::Survey(SurveyMessage::AskStatus { round: round.0, membership }),
                ),
            );
        }
    }
}

impl fmt::Display for NotStoppable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.shard {
            ShardId::DIRECTORY => write!(f, "the directory")?,
            shard => write!(f, "shard {shard}")?,
        }
        if self.shards > 1 {
            write!(f, " and {} more", self.shards - 1)?;
        }
        write!(f, " would have no majority of complete replicas without this node: ")?;
        match self.voter {
            Some((node, shortfall)) => write!(f, "node {node} {shortfall}"),
            None => write!(f, "there are too few other replicas"),
        }
    }
}
