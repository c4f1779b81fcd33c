//! What a replica may know of its node during one turn.

use std::sync::Arc;
use std::time::Duration;

use flotilla_placement::ClusterMap;
use flotilla_shard::View;
use flotilla_types::{BatchNo, Epoch, Moment, NodeId, ShardId, WallTime};
use flotilla_witness::RollbackCheck;

use crate::balance::{Reason, TransferBudget};
use crate::entries::LogSpan;
use crate::format::frame::Beat;
use crate::health::Health;
use crate::membership::Member;
use crate::peers::{Peers, Progress};
use crate::{Config, Identity, Suspicion};

/// The same for all lanes, and fixed for the turn.
#[derive(Clone, Copy)]
pub struct Env<'a> {
    pub config: &'a Config,
    pub me: Identity,
    pub seed: u64,
    pub now: Moment,
    /// `now`, less every pause of the process that was long enough to have it taken for dead.
    pub unpaused: Moment,
    pub wall: WallTime,
    pub peers: &'a Peers,
    pub gate: &'a RollbackCheck,
    pub map: Option<&'a ClusterMap>,
    pub view: &'a Arc<dyn View>,
    pub log: LogSpan,
    pub synced: BatchNo,
    /// Why the disk may have been restored from a copy.
    pub suspicion: Option<Suspicion>,
    /// The node has just started, and a neighbour may yet prove its disk old.
    pub awaits_witnesses: bool,
    pub health: Health,
    /// It is congested by what waits for a checkpoint or a sync, and not only by its compaction debt.
    pub log_congested: bool,
    /// Checkpoints are falling behind, so new writes are refused.
    pub backlogged: bool,
    /// What is left of the [ration](crate::ration).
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
    /// How many replicas each lane saves for a checkpoint, or releases after one, in this turn.
    pub checkpoint_stride: usize,
    pub review_stride: usize,
    /// How many bytes of applied entries each replica may cache.
    pub entry_window_bytes: usize,
    /// The time between the ticks of a leader that has nothing but routine work.
    pub routine_tick: Duration,
    /// What this node says of itself.
    pub beat: Beat,
    /// Why it should lead nothing at present.
    pub trouble: Option<Reason>,
    /// Why its leader capacity was last cut.
    pub cut_for: Reason,
    /// How many shards each node would lead, were they spread evenly.
    pub even_share: f64,
    pub transfer_budget: &'a TransferBudget,
    /// Set for one visit to every replica, after peers, health or the map have changed.
    pub review: Option<&'a Review>,
}

#[derive(Default)]
pub struct Review {
    /// Peers that must be told where each shared group stands.
    pub resync: Vec<NodeId>,
}

impl Env<'_> {
    /// `None` if `member` is out of reach.
    pub fn health_of(&self, member: &Member) -> Option<Health> {
        if member.id.node == self.me.node {
            return (member.life == self.me.life).then_some(self.health);
        }
        self.peers.holding(member).map(|peer| peer.beat.health)
    }

    /// The same for its last beat.
    pub fn beat_of(&self, member: &Member) -> Option<&Beat> {
        if member.id.node == self.me.node {
            return (member.life == self.me.life).then_some(&self.beat);
        }
        self.peers.holding(member).map(|peer| &peer.beat)
    }

    /// Whether `member` is in reach, and neither its disk nor its link is close to a stall.
    pub fn is_prompt(&self, member: &Member) -> bool {
        self.beat_of(member)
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
        let (Some(leader), Some(other)) = (self.beat_of(leader), self.beat_of(other)) else {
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
            return member.life != self.me.life;
        }
        self.peers.has_lost(member)
    }

    pub fn is_up(&self, member: &Member) -> bool {
        self.health_of(member).is_some()
    }

    /// Whether the member's node is heard on a link, but is not up yet.
    pub fn is_arriving(&self, member: &Member) -> bool {
        self.gate.hears(member.id.node, member.life) && self.peers.up(member.id.node).is_none()
    }

    pub fn map_version(&self) -> u64 {
        self.map.map_or(0, |map| map.version())
    }

    pub fn epoch(&self) -> Epoch {
        self.map.map_or(Epoch(0), |map| map.epoch())
    }

    /// Where the map wants `shard`, in order of preference for leadership.
    pub fn target(&self, shard: ShardId) -> &[NodeId] {
        let known = |map: &&ClusterMap| shard.0 < map.shard_count() || shard == ShardId::DIRECTORY;
        self.map.filter(known).map_or(&[], |map| map.replicas(shard))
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
