//! What must always hold, judged from outside the nodes.

use crate::bugs::Bug;
use crate::log::{Entry, LogIndex, Membership, Payload, Row, Set, Term};

/// What runs are counted for, to show that they reach the cases that matter.
#[derive(Clone, Copy, Debug)]
pub enum Count {
    WriteAnswered,
    FastCommit,
    FollowerCommit,
    FastRead,
    OrdinaryRead,
    LiveAccepted,
    CatchUpAccepted,
    OlderTermAccepted,
    MembershipAccepted,
    Exception,
    PassedOver,
    AppliedLoose,
    Gathered,
    PiecesJoined,
    PiecesOvertaken,
    Rejected,
    OrdinaryAccepted,
    AckHandedToRaft,
    SnapshotInstalled,
    ReplicaReplaced,
    MembershipApplied,
    Rejoined,
    RecoveryChecked,
}

pub const COUNTS: [Count; 23] = {
    use Count::*;
    [
        WriteAnswered,
        FastCommit,
        FollowerCommit,
        FastRead,
        OrdinaryRead,
        LiveAccepted,
        CatchUpAccepted,
        OlderTermAccepted,
        MembershipAccepted,
        Exception,
        PassedOver,
        AppliedLoose,
        Gathered,
        PiecesJoined,
        PiecesOvertaken,
        Rejected,
        OrdinaryAccepted,
        AckHandedToRaft,
        SnapshotInstalled,
        ReplicaReplaced,
        MembershipApplied,
        Rejoined,
        RecoveryChecked,
    ]
};

#[derive(Clone, Default)]
struct Committed {
    entry: Entry,
    /// The term of the replica that first knew.
    known_in: Term,
    state: u64,
}

/// The run's bug, its history, and the first check that failed.
#[derive(Clone)]
pub struct Env {
    pub bug: Option<Bug>,
    pub failure: Option<&'static str>,
    pub counts: [u64; COUNTS.len()],
    /// The latest write that any client has been shown.
    pub shown: LogIndex,
    committed: Vec<Committed>,
    /// The last two that were committed. A leader may not yet have applied the later.
    memberships: [Membership; 2],
    last_id: u32,
}

impl Env {
    pub fn new(membership: Membership) -> Env {
        Env {
            bug: None,
            failure: None,
            counts: [0; COUNTS.len()],
            shown: 0,
            committed: vec![Committed::default()],
            memberships: [membership; 2],
            last_id: 0,
        }
    }

    pub fn has(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    pub fn count(&mut self, what: Count) {
        self.counts[what as usize] += 1;
    }

    pub fn new_id(&mut self) -> u32 {
        self.last_id += 1;
        self.last_id
    }

    /// Returns `holds`.
    pub fn check(&mut self, holds: bool, otherwise: &'static str) -> bool {
        if !holds {
            self.failure.get_or_insert(otherwise);
        }
        holds
    }

    /// Raises the row's commit index, unless that would contradict the history.
    pub fn commit(&mut self, row: &mut Row, through: LogIndex) {
        if !self.check(through <= row.last(), "the commit index is beyond the log") {
            return;
        }
        for index in row.commit + 1..=through {
            let entry = row.entry(index);
            if index == self.committed.len() {
                let state = entry.apply_to(self.committed[index - 1].state);
                self.committed.push(Committed { entry, known_in: row.term, state });
                if let Some(next) = entry.membership() {
                    self.memberships = [self.memberships[1], next];
                }
            }
            let agrees = self.committed[index].entry == entry;
            if !self.check(agrees, "two entries are committed at one index") {
                return;
            }
            row.commit = index;
        }
    }

    pub fn check_state(&mut self, row: &Row) {
        let agrees = row.state == self.committed[row.applied].state;
        self.check(agrees, "replicas' states differ");
    }

    pub fn check_leader(&mut self, row: &Row) {
        let mut committed = self.committed.iter().enumerate();
        let holds = |index, entry| index <= row.last() && row.entry(index) == entry;
        let is_complete =
            committed.all(|(index, it)| it.known_in >= row.term || holds(index, it.entry));
        self.check(is_complete, "a later leader lacks a committed entry");
    }

    /// `disks` is what each node would find if all power failed now.
    pub fn check_disks<'a>(&mut self, disks: impl Iterator<Item = &'a Row>) {
        let holds_all = |row: &&Row| {
            row.log.len() >= self.committed.len()
                && self.committed.iter().zip(&row.log).rev().all(|(it, entry)| it.entry == *entry)
        };
        let holders = Set::of(disks.filter(holds_all).map(|row| row.id));
        let is_durable = self.memberships.iter().any(|it| it.is_quorum(holders));
        self.check(is_durable, "a committed entry is not on a majority of disks");
    }

    pub fn answer_write(&mut self, index: LogIndex) {
        self.shown = self.shown.max(index);
        self.count(Count::WriteAnswered);
    }

    /// `must_see` is what had been shown when the read arrived.
    pub fn answer_read(&mut self, row: &Row, must_see: LogIndex) {
        self.check(row.applied >= must_see, "a read is stale");
        let is_write = |&index: &LogIndex| matches!(row.entry(index).payload, Payload::Write(_));
        let seen = (0..=row.applied).rfind(is_write);
        self.shown = self.shown.max(seen.unwrap_or(0));
    }
}
