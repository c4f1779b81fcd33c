//! Whether a node can be done without: the one rule behind `/stoppable`, `drain` and a refill.
//!
//! A node is *stoppable* if each of its groups has a majority of complete replicas on other nodes.
//! It finds out in *rounds*, by asking those replicas. Only answers to the round's own questions
//! count, and silence counts as no.

use std::fmt;
use std::time::Duration;

use flotilla_types::{Moment, NodeId, ShardId};
use smallvec::SmallVec;

use crate::Map;
use crate::entries::EntryId;
use crate::format::lane_of;
use crate::format::message::{Body, ReplicaStatus};
use crate::lane::Lane;
use crate::membership::{Member, Membership, ReplicaId};
use crate::peers::Peers;
use crate::replica::Event;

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
    groups: Map<ShardId, Group>,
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
        let Some(group) = round.and_then(|round| round.groups.get_mut(&shard)) else { return };
        match group.answers.iter_mut().find(|(id, _)| *id == from) {
            Some((_, earlier)) => *earlier = status,
            None => {
                group.committed = group.committed.max(status.committed);
                group.answers.push((from, status));
            }
        }
    }

    /// Begins a round, ends it, or asks again in the groups that are still in doubt.
    pub fn on_beat(&mut self, now: Moment, lanes: &mut [Lane], peers: &Peers) {
        if self.round.is_none() && self.wanted > self.begun && self.next_round_at <= now {
            self.begun = self.wanted;
            self.round = Some(Round { ends_at: now + ROUND_TIME, groups: Map::default() });
        }
        let Some(round) = &mut self.round else { return };
        round.follow_replicas(lanes);
        let in_doubt = || round.groups.iter().filter(|(_, group)| !group.can_spare_us(peers));
        let first = in_doubt().min_by_key(|&(&shard, _)| shard);
        if first.is_some() && now < round.ends_at {
            for (&shard, group) in in_doubt() {
                group.ask(shard, self.begun, peers, &mut lanes[lane_of(shard)]);
            }
            return;
        }
        let shards = in_doubt().count();
        let refusal =
            first.map(|(&shard, group)| NotStoppable { shards, shard, voter: group.blame(peers) });
        self.verdict = StoppableVerdict(Some((self.begun, refusal.map_or(Ok(()), Err))));
        self.next_round_at = now + PAUSE_PER_REPLICA * round.groups.len() as u32;
        self.round = None;
    }
}

impl Round {
    /// Replicas come and go during a round, and answers about earlier members no longer count.
    fn follow_replicas(&mut self, lanes: &[Lane]) {
        self.groups.retain(|&shard, _| lanes[lane_of(shard)].replica(shard).is_some());
        for (shard, replica) in lanes.iter().flat_map(Lane::replicas) {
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

    fn ask(&self, shard: ShardId, round: RoundNo, peers: &Peers, lane: &mut Lane) {
        let in_reach = self.others().filter(|voter| peers.holding(voter).is_some());
        for voter in in_reach.filter(|voter| self.shortfall(voter, peers).is_some()) {
            let membership = Box::new(self.membership.clone());
            lane.push(shard, Event::Tell(voter.id, Body::AskStatus { round: round.0, membership }));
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
