//! The host's settings.

use std::ops::Range;
use std::time::Duration;

use crate::WorkerCount;
use crate::supervisor::pressure::THROTTLED;

#[derive(Clone, Debug)]
pub struct Config {
    /// How often a neighbour hears from this node when there is nothing else to say.
    pub heartbeat_interval: Duration,
    /// How long a neighbour may be silent before the groups that it led elect another leader.
    pub suspect_after: Duration,
    /// How long a sync may take before this node gives its leadership away.
    pub disk_stall_after: Duration,
    /// Whether a node that commits much more slowly than its neighbours gives leadership away.
    pub yield_when_slow: bool,
    /// The longest that a busy node lets requests gather. `None` to go by its neighbours and `cores`.
    pub batch_delay: Option<Duration>,
    pub cores: usize,
    /// It may differ between nodes, and from one start to the next.
    pub workers: WorkerCount,
    /// How many replicas a turn visits, when all must look at their surroundings again.
    pub review_stride: usize,
    pub request_id_window: Duration,
    /// This much log or buffered state starts a checkpoint. Two and a half times as much stops
    /// writes, and three times stops entries from other leaders. That bounds both memory and
    /// replay. The log's cap must be at least eight times as much.
    pub checkpoint_bytes: usize,
    /// The longest that a change waits for a checkpoint.
    pub checkpoint_interval: Duration,
    /// This much log that awaits its sync also stops writes and entries. Memory holds three copies.
    pub unsynced_bytes: usize,
    /// Applied entries kept in memory for followers that trail, over all groups.
    pub entry_cache_bytes: usize,
    /// While request ids that are ahead of the clock take this much memory, no more are admitted.
    pub ahead_id_bytes: usize,
    /// The most that the rows of what has been read may take.
    pub row_cache_bytes: usize,
    /// What one turn may tell subscriptions, on all workers. Those that are owed more are ended.
    pub fan_out_bytes: usize,
    /// Entries that one shard may have proposed and not yet applied.
    pub shard_backlog_bytes: usize,
    /// An append of this size goes in pieces if its link has no room for it.
    pub large_append_bytes: usize,
    /// What may wait for that room on one link. More is dropped, and sent again later.
    pub link_queue_bytes: usize,
    /// The most catch-up traffic that this node asks for. `None` turns the budget off.
    pub catch_up_bytes_per_s: Option<u64>,
    /// How long a shard waits for a follower to catch up, before it makes that a log-only voter.
    pub log_only_after: Duration,
    /// With less free space than this, writes that need space are refused.
    pub disk_reserve_bytes: u64,
    /// How long a replica stays on the disk after its shard has moved away, unless a purge or a lack of room ends that.
    pub keep_moved_for: Duration,
    /// How often each shard's replicas are compared. `None` for never.
    pub scrub_interval: Option<Duration>,
    /// Checks each replica's invariants after every visit. The simulator turns it on, to find a broken rule where it
    /// breaks. A server leaves it off, since it adds to each visit: see `journal/decisions/replica-parts.md`.
    pub checks_invariants: bool,
}

impl Config {
    /// Whether a node that has waited this long is well short of a stall.
    pub(crate) fn is_prompt(&self, wait: Duration) -> bool {
        wait < self.disk_stall_after / 2
    }

    /// Whether a sync that has taken this long is more than a busy disk's.
    pub(crate) fn is_slow_sync(&self, wait: Duration) -> bool {
        wait >= self.disk_stall_after / 8
    }

    /// Storage pressure goes from 0 to 1 as the room on the disk falls through this range.
    pub fn scarce_disk_bytes(&self) -> Range<u64> {
        let checkpoint_bytes = self.checkpoint_bytes as u64;
        let width = (4 << 30).clamp(16 * checkpoint_bytes, 32 * checkpoint_bytes);
        self.disk_reserve_bytes..self.disk_reserve_bytes + width
    }

    /// With less free than this, a node is left behind.
    pub(crate) fn critical_disk_bytes(&self) -> u64 {
        self.disk_reserve_bytes / 4
    }

    /// With this much free, a checkpoint of any size can be written and still no writer is slowed,
    /// nor does a disk that has been full still count as full.
    pub fn unthrottled_disk_bytes(&self) -> u64 {
        let scarce = self.scarce_disk_bytes();
        let throttled_at = scarce.end - ((scarce.end - scarce.start) as f64 * THROTTLED) as u64;
        throttled_at.max(scarce.start.saturating_add(scarce.start / 8))
            + 4 * self.checkpoint_bytes as u64
    }

    /// As checkpoints fall behind, a node gives up three things in turn. With this much unflushed,
    /// it stops granting catch-up.
    pub(crate) fn catch_up_yields_bytes(&self) -> usize {
        2 * self.checkpoint_bytes
    }

    /// With this much, storage pressure is 1, and it refuses clients' writes.
    pub(crate) fn backlogged_bytes(&self) -> usize {
        self.checkpoint_bytes * 5 / 2
    }

    /// With this much, it drops entries from other leaders.
    pub(crate) fn congested_bytes(&self) -> usize {
        3 * self.checkpoint_bytes
    }

    /// With this much to replay, the log takes only what a checkpoint waits for. A WAL keeps to its
    /// cap while half of that is needed, and a node is congested well before.
    pub(crate) fn full_log_bytes(&self, wal_cap_bytes: u64) -> u64 {
        (wal_cap_bytes / 2).max(4 * self.checkpoint_bytes as u64)
    }

    /// A follower may be sent a shard's whole backlog at once, so that too must fit in the log.
    pub(crate) fn max_unapplied_bytes(&self) -> usize {
        self.shard_backlog_bytes.min(self.checkpoint_bytes)
    }

    /// What all of a node's stopped replicas together may hold unapplied. It is well over what a
    /// leader leaves uncommitted, so no replica is full before its leader has applied more than it.
    pub(crate) fn stopped_backlog_bytes(&self) -> usize {
        4 * self.max_unapplied_bytes()
    }

    /// What may wait for reads on all of a node's followers, before each is held to an even share of it.
    pub(crate) fn read_backlog_bytes(&self) -> usize {
        self.stopped_backlog_bytes().max(self.checkpoint_bytes / 2)
    }

    /// Whether every worker could take this much, and together stay within a checkpoint.
    #[inline]
    pub(crate) fn fits_workers_share(&self, bytes: usize) -> bool {
        bytes * self.workers.get() < self.checkpoint_bytes
    }

    /// The share of a checkpoint for each of so many log-only replicas on one worker.
    pub(crate) fn tail_share_bytes(&self, replicas: u64) -> usize {
        self.checkpoint_bytes / self.tail_sharers(replicas)
    }

    pub(crate) fn tail_sharers(&self, replicas: u64) -> usize {
        (replicas as usize * self.workers.get()).max(16)
    }

    /// Once a worker has proposed so much in long lists of maximum ages, the rest wait for its next turn.
    pub(crate) fn list_bytes_per_turn(&self) -> usize {
        (self.checkpoint_bytes >> 12).clamp(1, 16 << 10)
    }

    /// Of the lists of what the latest checkpoints changed. About ten fit.
    pub fn change_list_bytes(&self) -> usize {
        self.checkpoint_bytes / 8
    }

    /// Catch-up arrives in pieces of this size. Several must fit in the log, whatever its cap.
    pub(crate) fn chunk_bytes(&self) -> usize {
        (self.checkpoint_bytes / 8).min(256 << 10)
    }
}

impl Default for Config {
    fn default() -> Config {
        Config {
            heartbeat_interval: Duration::from_millis(125),
            suspect_after: Duration::from_millis(750),
            disk_stall_after: Duration::from_secs(1),
            yield_when_slow: true,
            batch_delay: None,
            cores: 4,
            workers: WorkerCount::default(),
            review_stride: 512,
            request_id_window: Duration::from_secs(600),
            checkpoint_bytes: 64 << 20,
            checkpoint_interval: Duration::from_secs(30),
            unsynced_bytes: 128 << 20,
            entry_cache_bytes: 32 << 20,
            ahead_id_bytes: 64 << 20,
            row_cache_bytes: 256 << 20,
            fan_out_bytes: 32 << 20,
            shard_backlog_bytes: 2 << 20,
            large_append_bytes: crate::LARGE_FRAME_BYTES,
            link_queue_bytes: 16 << 20,
            catch_up_bytes_per_s: Some(2 << 30),
            log_only_after: Duration::from_millis(500),
            disk_reserve_bytes: 1 << 30,
            keep_moved_for: Duration::from_secs(3600),
            checks_invariants: false,
            scrub_interval: Some(Duration::from_secs(24 * 3600)),
        }
    }
}
