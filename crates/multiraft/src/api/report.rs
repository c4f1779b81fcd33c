//! What the host tells operators.

use std::time::Duration;

use flotilla_disk::IoClass;
use flotilla_shard::Slot;
use flotilla_types::{AwaitedPeer, Epoch, Incarnation, NodeId, ShardId, TokenRange};
use flotilla_witness::Duplicate;

use crate::Pressure;
use crate::balance::{Capacity, LeaderChanges, Reason};
use crate::catch_up::IoUrgency;
use crate::{Membership, Stall, StopReason, StoppableVerdict};

macro_rules! counters {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// Totals since the start, then gauges from `replicas` on.
        #[derive(Clone, Copy, Debug, Default)]
        pub struct Counters {
            $($(#[$doc])* pub $name: u64,)*
            pub leader_changes: LeaderChanges,
        }

        impl std::ops::AddAssign<&Counters> for Counters {
            fn add_assign(&mut self, other: &Counters) {
                $(self.$name += other.$name;)*
                self.leader_changes += other.leader_changes;
            }
        }
    };
}

counters! {
    writes,
    reads,
    refused,
    /// Writes that were proposed, and reads that were confirmed, on the fast path.
    fast_writes,
    fast_reads,
    /// Retries that were kept out of the log: of finished writes, and of unfinished ones.
    retries_remembered,
    retries_joined,
    /// Appends that came in a multi-append, and had to be handed to the ordinary path.
    exceptions,
    /// Times that the ordinary path has run a replica.
    visits,
    /// Times that the search for neighbours has had to read one.
    memberships_read,
    /// Of the WAL, read to catch peers up.
    scanned_bytes,
    /// Bytes that this node proposed as a leader.
    proposed_bytes,
    /// The time from proposal to reply, summed over `writes`.
    commit_micros,
    entries_applied,
    /// Elections won, other than by a leader transfer.
    elections,
    /// Leaderships received by a leader transfer.
    transfers,
    frames_sent,
    frames_received,
    bad_frames,
    /// Messages that came in pieces, or had waited behind one that did.
    messages_joined,
    /// Appends that were refused because an entry failed its seal.
    altered_appends,
    checkpoints,
    snapshots_sent,
    snapshots_installed,
    /// Times that a replica here skipped to its leader's log.
    rebases,
    /// Replicas that had been kept after a move.
    departed_deleted,
    /// Times that one was then sent what it had skipped, and needed no snapshot.
    gaps_filled,
    /// Of the engine, that failed a checksum or could not be read.
    bad_blocks,
    catch_up_bytes_received,
    /// Scrubs completed as a leader, and how many of them found replicas that differ.
    scrubs,
    scrub_mismatches,
    replicas,
    leaders,
    /// Replicas here that know of no leader.
    leaderless,
    /// Those that are live.
    subscriptions,
    /// Replicas here whose strict rejoin is not over.
    rejoining,
    /// Replicas here that vote but neither apply nor answer, and the entries that they hold for that.
    stopped,
    /// Replicas that store their log while they are refilled. They do not count as `stopped`.
    log_only,
    /// Those of them that have a state again, and what they have read of their tails and yet to apply.
    replaying,
    replay_read_bytes,
    stopped_bytes,
    /// Entries that followers cannot apply until a read returns.
    read_backlog_bytes,
    /// Skipped entries that have come, and wait to be applied.
    gap_bytes,
    /// Replicas here that an earlier incarnation left or that are fenced, and that nothing has replaced yet.
    quarantined,
    /// Replicas here in which some log was given a maximum age of its own.
    with_own_ages,
    /// Log that a restart would replay, or state awaiting a checkpoint, whichever is more.
    unflushed_bytes,
    /// State that the next checkpoint will take.
    buffered_bytes,
    /// Applied entries kept for followers.
    cached_bytes,
    /// Messages that wait for room on a link, or have partly come.
    piece_bytes,
    /// Stored request ids that stay in memory because they are ahead of the clock.
    ahead_id_bytes,
}

#[derive(Clone, Debug)]
pub struct PeerReport {
    pub node: NodeId,
    pub up: bool,
    /// It is stopping or drained, and takes no leadership.
    pub retiring: bool,
    pub incarnation: Incarnation,
    pub map_version: u64,
    pub silent_for: Duration,
}

#[derive(Clone, Debug, Default)]
pub struct Report {
    pub counters: Counters,
    pub map_version: u64,
    /// Of that map.
    pub epoch: Epoch,
    /// The latest that any replica is in.
    pub latest_epoch: Epoch,
    pub peers: Vec<PeerReport>,
    /// The shards that this node leads, having committed in its term.
    pub led: Vec<ShardId>,
    /// Of those, the ones with a voter missing, down, stopped or catching up.
    pub under_replicated: Vec<ShardId>,
    /// Of those, the ones whose members are not yet what the map asks for.
    pub moving: Vec<ShardId>,
    /// Of those, the ones that have yet to begin `epoch`.
    pub in_older_epoch: Vec<ShardId>,
    /// How many of them a restore has claimed, and not finished.
    pub restoring: u32,
    /// Of those, the ones that have yet to apply the map's maximum ages.
    pub stale_max_ages: Vec<ShardId>,
    /// Of those, the ones that are in use, with their requests a second.
    pub loads: Vec<(ShardId, u64)>,
    /// The shards that it has only just given to these nodes. They too may be `under_replicated`.
    pub handed_over: Vec<(ShardId, NodeId)>,
    /// The replicas that may lack something that was committed when the last purge began.
    pub not_caught_up: Vec<ShardId>,
    /// The same for those that are kept after a move. They never catch up, so the order to do so deletes them.
    pub departed_behind: Vec<ShardId>,
    /// How many are kept in all.
    pub departed: u32,
    /// The shards that it was elected for, and that take no writes.
    pub stalled: Vec<(ShardId, Stall)>,
    pub condition: Condition,
    /// The silent peers that replicas here wait to be confirmed by.
    pub waits_for: Vec<AwaitedPeer>,
    pub standbys: StandbyReport,
}

/// How the far copies of the shards that a node leads stand, if there is a standby region.
#[derive(Clone, Debug, Default)]
pub struct StandbyReport {
    /// The longest that any has been behind.
    pub lag: Duration,
    /// Some copy is behind, and has been since before its leader began. `lag` is then only the least that it can be.
    pub is_lag_unknown: bool,
    /// How many are missing or well behind.
    pub behind: u32,
    /// What the map has yet to record.
    pub fell_behind: Vec<ShardId>,
    pub caught_up: Vec<ShardId>,
    /// How long ago each is last known to have had all that was committed.
    pub ages: Vec<(ShardId, Duration)>,
}

/// What ails the node as a whole.
#[derive(Clone, Copy, Debug, Default)]
pub struct Condition {
    pub pressure: Pressure,
    pub snapshots: IoUrgency,
    pub disk_full: bool,
    pub disk_stalled: bool,
    /// Some worker takes no turns, so the node sends its peers nothing.
    pub loop_stalled: bool,
    /// Some neighbour is lost, slow or takes no entries, so commits may wait for this node's disk.
    pub is_needed: bool,
    /// The neighbours that are down or stalled.
    pub lost_peers: usize,
    /// The engine is damaged, and the node waits until it is stoppable to be refilled.
    pub damaged: bool,
    pub stoppable: StoppableVerdict,
    /// It has been told to stop, has reserved its stop, or is giving up a damaged disk.
    pub about_to_stop: bool,
    pub purge: crate::PurgeReport,
    /// Its leader capacity, and why that is not full.
    pub capacity: Capacity,
    pub limited_by: Option<Reason>,
    /// How far its wall clock is ahead of the median of its own and its neighbours'.
    pub clock_skew_ms: i64,
    pub catch_up: Option<CatchUpReport>,
    /// Its disk has yet to be confirmed, and its stamps prove nothing.
    pub unproved: bool,
    /// That is because the disk is known to be old.
    pub restored: bool,
    /// A peer that is kept out because a second process runs under its id.
    pub duplicate: Option<Duplicate>,
    /// Its map's rules for maximum ages await an operator, since the directory was recovered.
    pub max_ages_unconfirmed: bool,
}

impl Condition {
    /// For the [scheduler](flotilla_disk::IoScheduler).
    pub fn urgencies(&self) -> impl Iterator<Item = (IoClass, f64)> {
        let IoUrgency { reading, writing } = self.snapshots;
        let raise = move |(class, urgency): (_, f64)| match class {
            IoClass::Checkpoint => (class, urgency.max(writing)),
            _ => (class, urgency),
        };
        self.pressure.urgencies().into_iter().map(raise).chain([(IoClass::Snapshot, reading)])
    }
}

/// What this node has yet to receive, by its senders' estimates.
#[derive(Clone, Copy, Debug, Default)]
pub struct CatchUpReport {
    pub shards_left: u64,
    pub bytes_left: u64,
    pub bytes_per_s: u64,
}

#[derive(Clone, Debug)]
pub struct ShardReport {
    pub leader: Option<NodeId>,
    pub term: u64,
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
    pub serial: u32,
    /// The newest that it knows to be committed.
    pub membership: Membership,
    /// It may have been restored from a copy, and waits for its peers before it votes.
    pub rejoining: bool,
    pub stopped: Option<StopReason>,
    /// If it is log-only and awaits a state, the term and index of the last entry that a rescue would keep.
    pub log_only: Option<(u64, u64)>,
    /// If it is log-only and can do without a snapshot, how far it has the log that it skipped.
    pub gap_filled_to: Option<u64>,
    /// The first entry that its WAL may still have.
    pub logged_from: u64,
    /// If it leads while stopped, the followers that need a snapshot, which it cannot send.
    pub beyond_log: Vec<NodeId>,
    /// Where its state lies in the engine.
    pub slot: Slot,
    pub tokens: TokenRange,
    /// An earlier incarnation of its node left it. It never votes, and only a rescue can use its data.
    pub quarantined: bool,
    /// Its group has gone on without it, and it is kept as if it were quarantined.
    pub fenced: bool,
    /// The scrub has found its state to differ from the others'.
    pub diverged: bool,
    pub loan: Option<LoanReport>,
    pub kept: Kept,
    pub last_term: u64,
    pub last_index: u64,
    pub committed: u64,
    pub applied: u64,
    /// That of its state.
    pub epoch: Epoch,
    /// Its log is known to begin no later one.
    pub ends_in_epoch: bool,
    /// It has not applied all the entries that it had when its node started.
    pub has_yet_to_replay: bool,
    /// Its state machine holds no buffers and no request ids in memory.
    pub is_idle: bool,
}

/// What has come of an order to keep a replica's entries for `recover`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kept {
    /// There was none, or a restart could still forget it.
    No,
    Durably,
    /// Some that were there when it came have gone since.
    Recycled,
}

/// The last loan that a replica was told to take. A restart forgets it, and so does a replica that cannot go on with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LoanReport {
    pub lender: NodeId,
    /// The lender has no more that follows on, and what it gave is on the borrower's disk.
    pub is_over: bool,
}

/// What a replica must still know after a crash, once the latest batch has been synced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pledge {
    pub serial: u32,
    pub term: u64,
    pub voted_for: Option<NodeId>,
    pub last_term: u64,
    pub last_index: u64,
}
