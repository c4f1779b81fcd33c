//! What a leader knows of the followers that Raft cannot feed by itself: those that lag behind the
//! cache, and those that are stopped. Most leaders have none.
//!
//! Each follower's `matched` and `next` are not here but in the row, since `raft` changes them.

mod needs;
mod refill;
pub mod streaming;

use flotilla_types::Awake;

use crate::StopReason;
use crate::catch_up::Kind;
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::ReplicaId;
use crate::raft_types::numbers::LogIndex;

#[derive(Default)]
#[repr(C)]
pub struct Followers {
    lags: Vec<(ReplicaId, Lag)>,
    stopped: Vec<(ReplicaId, StoppedFollower)>,
    /// Each with the index at which its snapshot was captured. Only then may a follower also lag.
    refills: Vec<(ReplicaId, Option<LogIndex>)>,
    /// Each takes the place of a refill.
    gap_feeds: Vec<(ReplicaId, GapFeed)>,
    /// Those that have installed a snapshot, or were being sent one when the WAL lost what follows it,
    /// and have not reached the cache since. Each with the base that it has been asked to skip to.
    copied: Vec<(ReplicaId, Option<LogIndex>)>,
    /// Whether the group lacked a majority that keeps up, as its needs last said.
    are_awaited: bool,
    /// Set while the group waits for a catch-up that a rebase would cut short.
    pub rebase_at: Option<Awake>,
    /// If the group waits only for a follower's reads, that begins again once this entry has committed.
    pub paced_through: LogIndex,
}

/// How a follower is being caught up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lag {
    /// From the WAL. It has been sent everything up to this entry.
    FromLog(EntryId),
    /// The same, once the scan has reached the head of the WAL.
    NearHead(EntryId),
    AwaitsSnapshot,
    /// By a snapshot that was taken at this entry.
    FromSnapshot(EntryId),
}

#[derive(Debug, PartialEq, Eq)]
pub enum LagStatus {
    Continues,
    CaughtUp,
    LogGone,
}

/// What a follower that is stopped has told its leader.
#[derive(Clone, Copy)]
pub struct StoppedFollower {
    pub reason: StopReason,
    pub applied: LogIndex,
    pub is_full: bool,
    /// If so, `applied` is its base.
    pub is_log_only: bool,
    pub gap_filled_to: Option<LogIndex>,
    pub logged_from: LogIndex,
}

/// What a log-only follower skipped, on its way from the WAL.
#[derive(Clone, Copy)]
pub struct GapFeed {
    pub sent: EntryId,
    pub base: LogIndex,
    /// As the follower last said.
    pub filled: LogIndex,
    /// Since when it has been sent more than that.
    pub awaited_since: Option<Awake>,
}

impl GapFeed {
    /// `None` if the follower has lost some in a restart, or has skipped again.
    fn after_report(self, filled: LogIndex, base: LogIndex, now: Awake) -> Option<GapFeed> {
        let keeps_up = filled > self.filled || filled >= self.sent.index;
        let awaited_since = (!keeps_up).then(|| self.awaited_since.unwrap_or(now));
        (filled >= self.filled && base == self.base).then_some(GapFeed {
            filled,
            awaited_since,
            ..self
        })
    }
}

impl Lag {
    pub fn is_from_log(self) -> bool {
        matches!(self, Lag::FromLog(_) | Lag::NearHead(_))
    }

    pub fn kind(self) -> Kind {
        if self.is_from_log() { Kind::Log } else { Kind::Snapshot }
    }

    /// Whether the follower will soon need the newest entries, so that they are worth caching.
    pub fn is_ending(self) -> bool {
        matches!(self, Lag::NearHead(_) | Lag::FromSnapshot(_))
    }

    /// The last entry sent, or covered by the snapshot.
    pub fn sent(self) -> Option<EntryId> {
        match self {
            Lag::FromLog(sent) | Lag::NearHead(sent) | Lag::FromSnapshot(sent) => Some(sent),
            Lag::AwaitsSnapshot => None,
        }
    }

    /// The leader knows its entries' terms from `first_known`, and holds them from `first_cached`.
    pub fn status(
        self,
        matched: LogIndex,
        first_known: LogIndex,
        first_cached: LogIndex,
    ) -> LagStatus {
        match self {
            // Without their terms, what a scan finds cannot be told from entries since replaced.
            Lag::FromLog(sent) | Lag::NearHead(sent) if sent.index.next() < first_known => {
                LagStatus::LogGone
            }
            Lag::FromSnapshot(taken) if matched >= taken.index => LagStatus::CaughtUp,
            _ if matched.next() >= first_cached => LagStatus::CaughtUp,
            _ => LagStatus::Continues,
        }
    }
}

impl Followers {
    pub const HOT_BYTES: usize = std::mem::offset_of!(Followers, stopped);

    pub fn lags(&self) -> impl ExactSizeIterator<Item = (ReplicaId, Lag)> {
        self.lags.iter().copied()
    }

    #[inline]
    pub fn lag(&self, id: ReplicaId) -> Option<Lag> {
        self.lags().find_map(|(to, lag)| (to == id).then_some(lag))
    }

    pub fn is_lagging(&self, id: ReplicaId) -> bool {
        self.lag(id).is_some()
    }

    /// Begins a catch-up, or notes how far it has come.
    pub fn set_lag(&mut self, id: ReplicaId, lag: Lag) {
        match self.lags.iter_mut().find(|(to, _)| *to == id) {
            Some((_, known)) => *known = lag,
            None => self.lags.push((id, lag)),
        }
    }

    /// Returns whether there was one.
    pub fn end_lag(&mut self, id: ReplicaId) -> bool {
        self.lags.extract_if(.., |(to, _)| *to == id).count() > 0
    }

    pub fn copied(&self, id: ReplicaId) -> Option<Option<LogIndex>> {
        self.copied.iter().find_map(|&(to, base)| (to == id).then_some(base))
    }

    pub fn set_copied(&mut self, id: ReplicaId, base: Option<LogIndex>) {
        self.forget_copied(id);
        self.copied.push((id, base));
    }

    pub fn forget_copied(&mut self, id: ReplicaId) {
        self.copied.retain(|(to, _)| *to != id);
    }

    /// Those that have something to come from catch-up.
    pub fn needs(&self) -> impl Iterator<Item = ReplicaId> {
        let refills = self.refills().map(|(id, _)| id);
        self.lags().map(|(id, _)| id).chain(refills).chain(self.gap_feeds())
    }

    fn gap_feeds(&self) -> impl Iterator<Item = ReplicaId> {
        self.gap_feeds.iter().map(|&(id, _)| id)
    }

    pub fn gap_feed(&self, id: ReplicaId) -> Option<GapFeed> {
        self.gap_feeds.iter().find_map(|&(to, feed)| (to == id).then_some(feed))
    }

    pub fn set_gap_feed(&mut self, id: ReplicaId, feed: GapFeed) {
        self.take_refill(id);
        self.gap_feeds.push((id, feed));
    }

    fn refills(&self) -> impl Iterator<Item = (ReplicaId, Option<LogIndex>)> {
        self.refills.iter().copied()
    }

    pub fn refill(&self, id: ReplicaId) -> Option<Option<LogIndex>> {
        self.refills().find_map(|(to, captured)| (to == id).then_some(captured))
    }

    /// Whether a snapshot has been captured for `id`, and has yet to be installed.
    pub fn is_copying_to(&self, id: ReplicaId) -> bool {
        matches!(self.lag(id), Some(Lag::FromSnapshot(_))) || self.refill(id).flatten().is_some()
    }

    pub fn set_refill(&mut self, id: ReplicaId, captured: Option<LogIndex>) {
        self.take_refill(id);
        self.refills.push((id, captured));
    }

    /// Also ends the feed of its gap. Returns which of the two there was.
    fn take_refill(&mut self, id: ReplicaId) -> Option<Kind> {
        let refill = self.refills.extract_if(.., |(to, _)| *to == id).map(|_| Kind::Snapshot);
        refill.chain(self.gap_feeds.extract_if(.., |(to, _)| *to == id).map(|_| Kind::Log)).last()
    }

    pub fn stopped(&self, id: ReplicaId) -> Option<StoppedFollower> {
        self.stopped.iter().find_map(|&(from, stopped)| (from == id).then_some(stopped))
    }

    pub fn mark_stopped(&mut self, id: ReplicaId, stopped: StoppedFollower) {
        self.mark_running(id);
        self.stopped.push((id, stopped));
    }

    pub fn mark_running(&mut self, id: ReplicaId) {
        self.stopped.retain(|(from, _)| *from != id);
    }
}

#[cfg(test)]
mod tests {
    use flotilla_types::NodeId;

    use super::*;
    use crate::raft_types::numbers::Term;

    const A: ReplicaId = ReplicaId { node: NodeId(2), serial: 2 };
    /// The replica that replaces `A` on the same node.
    const B: ReplicaId = ReplicaId { node: NodeId(2), serial: 4 };

    fn entry(index: u64) -> EntryId {
        EntryId { term: Term::FIRST, index: LogIndex(index) }
    }

    #[test]
    fn a_catch_up_ends_at_the_cache_or_with_its_snapshot_and_fails_once_terms_are_forgotten() {
        let (first_known, first_cached) = (LogIndex(10), LogIndex(50));
        for (lag, matched, status) in [
            (Lag::FromLog(entry(8)), 8, LagStatus::LogGone),
            (Lag::FromLog(entry(9)), 5, LagStatus::Continues),
            (Lag::FromLog(entry(60)), 48, LagStatus::Continues),
            (Lag::FromLog(entry(60)), 49, LagStatus::CaughtUp),
            (Lag::AwaitsSnapshot, 30, LagStatus::Continues),
            (Lag::FromSnapshot(entry(5)), 4, LagStatus::Continues),
            (Lag::FromSnapshot(entry(5)), 5, LagStatus::CaughtUp),
        ] {
            assert_eq!(lag.status(LogIndex(matched), first_known, first_cached), status, "{lag:?}");
        }
    }

    #[test]
    fn a_follower_has_one_catch_up_at_a_time() {
        let mut followers = Followers::default();
        followers.set_lag(A, Lag::AwaitsSnapshot);
        followers.set_lag(B, Lag::AwaitsSnapshot);
        followers.set_lag(A, Lag::FromSnapshot(entry(5)));
        assert_eq!(
            (followers.lags().len(), followers.lag(A)),
            (2, Some(Lag::FromSnapshot(entry(5))))
        );
        assert_eq!([A, A].map(|id| followers.end_lag(id)), [true, false]);
        assert_eq!([A, B].map(|id| followers.is_lagging(id)), [false, true]);
    }

    #[test]
    fn a_followers_latest_word_on_being_stopped_counts() {
        let mut followers = Followers::default();
        for is_full in [false, true] {
            let (reason, applied) = (StopReason::Damaged, LogIndex(3));
            followers.mark_stopped(
                A,
                StoppedFollower {
                    reason,
                    applied,
                    is_full,
                    is_log_only: false,
                    gap_filled_to: None,
                    logged_from: applied,
                },
            );
        }
        followers.mark_running(B);
        assert!(followers.stopped(A).is_some_and(|it| it.is_full));
        followers.mark_running(A);
        assert!(followers.stopped(A).is_none());
    }
}
