//! What a replica may know of its node during one turn.

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use flotilla_placement::{ClusterMap, Role};
use flotilla_shard::View;
use flotilla_types::{
    BatchNo, Epoch, EpochStart, FormatVersion, Moment, NodeId, ShardId, Steady, Unpaused, WallTime,
};

use crate::balance::{Reason, TransferBudget};
use crate::format::frame::Heartbeat;
use crate::format::health::Health;
use crate::peers::{Peers, Progress};
use crate::raft_types::entries::LogSpan;
use crate::raft_types::membership::Member;
use crate::{Config, Identity, ProvenDate, Suspicion};

/// Fixed for the turn, whatever other workers and the supervisor do meanwhile.
#[derive(Clone, Copy)]
pub struct Env<'a> {
    pub config: &'a Config,
    pub peers: &'a Peers,
    pub map: Option<&'a ClusterMap>,
    pub view: &'a Arc<dyn View>,
    pub transfer_budget: &'a TransferBudget,
    pub proven_date: &'a ProvenDate,
    /// Set for one visit to every replica, after peers, health or the map have changed.
    pub review: Option<&'a Review>,
    /// Whatever this worker has logged while `log.current` was at most this is durable.
    pub synced: BatchNo,
    pub facts: Facts,
}

impl Deref for Env<'_> {
    type Target = Facts;

    #[inline]
    fn deref(&self) -> &Facts {
        &self.facts
    }
}

/// A copy of what the supervisor knew at one moment, from which a worker makes its [`Env`].
pub struct Outlook {
    pub(crate) config: Arc<Config>,
    pub(crate) peers: Peers,
    pub(crate) map: Option<Arc<ClusterMap>>,
    pub(crate) view: Arc<dyn View>,
    pub(crate) transfer_budget: Arc<TransferBudget>,
    pub(crate) proven_date: Arc<ProvenDate>,
    pub(crate) facts: Facts,
}

impl Outlook {
    pub(crate) fn env(&self, synced: BatchNo) -> Env<'_> {
        let Outlook { config, peers, map, view, transfer_budget, proven_date, facts } = self;
        let (map, facts) = (map.as_deref(), *facts);
        Env { config, peers, map, view, transfer_budget, proven_date, review: None, synced, facts }
    }
}

#[derive(Clone, Copy)]
pub struct Facts {
    pub me: Identity,
    pub seed: u64,
    pub now: Moment,
    pub steady: Steady,
    pub unpaused: Unpaused,
    pub wall: WallTime,
    /// The turn's batch is numbered when the turn ends. That will be `log.current`, or later.
    pub log: LogSpan,
    /// Why the disk may have been restored from a copy.
    pub suspicion: Option<Suspicion>,
    /// How often an operator has ended a suspicion, since the start.
    pub vouches: u32,
    /// How long the last one took.
    pub last_sync: Duration,
    /// The node has just started, and a neighbour may yet prove its disk old.
    pub awaits_witnesses: bool,
    pub health: Health,
    /// The room on the disk has begun to add to the storage pressure.
    pub is_disk_scarce: bool,
    /// How many have lately had requests.
    pub busy_workers: usize,
    /// Checkpoints are falling behind, so new writes are refused.
    pub backlogged: bool,
    /// The largest append with which it may still open a term, if the node is congested.
    pub log_reserve_bytes: usize,
    /// What is left of the [ration](crate::replica::ration).
    pub ration_bytes: usize,
    /// Nothing is applied until a checkpoint has taken some. A short entry can store a great deal.
    pub buffers_full: bool,
    /// Stopped replicas hold as many unapplied entries as they may.
    pub stopped_backlog_full: bool,
    /// The memory that request ids take because they are ahead of the clock.
    pub ahead_id_bytes: usize,
    /// While too much waits for reads on the whole node, what each follower may have of it.
    pub read_backlog_share_bytes: Option<usize>,
    /// How much of its tail a replica that replays may read at once.
    pub replay_share_bytes: usize,
    /// What the process has free, which replays that writes wait for may borrow.
    pub spare_bytes: usize,
    /// How many bytes of applied entries each replica may cache.
    pub entry_window_bytes: usize,
    /// The time between the ticks of a leader that has nothing but routine work.
    pub routine_tick: Duration,
    /// What this node says of itself.
    pub heartbeat: Heartbeat,
    /// Why it should lead nothing at present.
    pub trouble: Option<Reason>,
    /// Why its leader capacity was last cut.
    pub cut_for: Reason,
    /// How many shards this node would lead, were they spread by weight.
    pub even_share: f64,
    /// How many of the node's replicas had no leader at the last heartbeat.
    pub leaderless: u32,
}

#[derive(Default)]
pub struct Review {
    /// Peers that have been resynced since the last review began, and so may have restarted.
    pub resynced: Vec<NodeId>,
    /// Peers whose confirmations of reads may never come.
    pub unanswering: Vec<NodeId>,
    /// A peer has ceased to be lively since the last review began.
    pub follows_loss: bool,
}

impl Env<'_> {
    /// `None` if `member` is out of reach.
    pub fn health_of(&self, member: &Member) -> Option<Health> {
        if member.id.node == self.me.node {
            return (member.incarnation == self.me.incarnation).then_some(self.health);
        }
        self.peers.holding(member).map(|peer| peer.heartbeat.health)
    }

    /// The same for its last heartbeat.
    pub fn heartbeat_of(&self, member: &Member) -> Option<&Heartbeat> {
        if member.id.node == self.me.node {
            return (member.incarnation == self.me.incarnation).then_some(&self.heartbeat);
        }
        self.peers.holding(member).map(|peer| &peer.heartbeat)
    }

    /// Whether `member` is in reach, and neither its disk nor its link is close to a stall.
    pub fn is_prompt(&self, member: &Member) -> bool {
        self.heartbeat_of(member)
            .is_some_and(|it| self.config.is_prompt(it.wait) && !it.health.disk_stalled)
            && self.peers.holding(member).is_none_or(|it| it.progress == Progress::Prompt)
    }

    /// Whether `member` is in reach, but its disk is likely to hold up a shard that it leads.
    pub fn is_ailing(&self, member: &Member) -> bool {
        self.health_of(member).is_some_and(|it| it.is_ailing())
    }

    /// Whether `member` is on another node, whose disk or link has stalled.
    pub fn is_stalled(&self, member: &Member) -> bool {
        self.peers.holding(member).is_some_and(|it| it.progress == Progress::Stalled)
    }

    /// Whether the syncs of both ail, so that `other` seems the quicker only between two of its own. That
    /// ends if the leader's disk hangs for good.
    pub fn are_alike(&self, leader: &Member, other: &Member) -> bool {
        let (Some(leader), Some(other)) = (self.heartbeat_of(leader), self.heartbeat_of(other))
        else {
            return false;
        };
        leader.health.syncs_ail
            && leader.wait < 4 * self.config.disk_stall_after
            && other.health.syncs_ail
            && self.config.is_slow_sync(other.wait)
    }

    /// Whether the member's node, which may be this one, has another disk by now.
    pub fn has_lost(&self, member: &Member) -> bool {
        if member.id.node == self.me.node {
            return member.incarnation != self.me.incarnation;
        }
        self.peers.has_lost(member)
    }

    pub fn is_up(&self, member: &Member) -> bool {
        self.health_of(member).is_some()
    }

    pub fn map_version(&self) -> u64 {
        self.map.map_or(0, |map| map.version())
    }

    /// Whether every node reads what `format` has added.
    pub fn is_in_force(&self, format: FormatVersion) -> bool {
        self.map.is_some_and(|map| map.format() >= format)
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch_start().epoch()
    }

    pub fn epoch_start(&self) -> EpochStart {
        self.map.map(|map| map.epoch_start()).unwrap_or_default()
    }

    pub fn role(&self, node: NodeId) -> Role {
        self.map.map(|map| map.role(node)).unwrap_or_default()
    }

    pub fn share_of_leaders(&self, role: Role) -> f64 {
        role.share_of_leaders(self.map.map_or(1, ClusterMap::shard_count))
    }

    /// Where the map wants `shard`, in order of preference for leadership.
    pub fn target(&self, shard: ShardId) -> &[NodeId] {
        let known = |map: &&ClusterMap| shard.0 < map.shard_count() || shard == ShardId::DIRECTORY;
        self.map.filter(known).map_or(&[], |map| map.replicas(shard))
    }

    pub fn standby(&self, shard: ShardId) -> Option<NodeId> {
        self.map?.standby(shard)
    }

    /// Whether the map wants a replica of `shard` on this node, be it a voter or the standby.
    pub fn is_wanted_here(&self, shard: ShardId) -> bool {
        self.target(shard).contains(&self.me.node) || self.standby(shard) == Some(self.me.node)
    }

    /// Clients know only where a shard is going. Until it arrives, they must be told where it was.
    pub fn likely_holder(&self, shard: ShardId) -> Option<NodeId> {
        let (target, is_other) = (self.target(shard), |node: &NodeId| *node != self.me.node);
        if let Some(map) = self.map.filter(|_| target.contains(&self.me.node)) {
            let is_up = |node: &NodeId| self.peers.up(*node).is_some();
            let earlier = map.previous_replicas(shard).iter().copied();
            let earlier: Vec<NodeId> = earlier.filter(is_other).filter(is_up).collect();
            if !earlier.is_empty() {
                // In turns, since some may have given up their replica already.
                return Some(earlier[self.now.0 as usize % earlier.len()]);
            }
        }
        target.iter().copied().find(is_other)
    }
}
