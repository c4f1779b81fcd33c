//! What one group has decided, as seen on all of its nodes' disks and wires at once.
//!
//! A term has one leader, an index has one committed entry, and a majority has synced that entry.

use std::collections::{BTreeMap, BTreeSet};

use flotilla_multiraft::ShardReport;
use flotilla_multiraft::inspect::{Change, Entry, EntryId, Logged, Sent, Serial, Voters};
use flotilla_shard::{Command, Leap};
use flotilla_types::{NodeId, ShardId};

use super::Tick;
use super::wal_model::ReplicaLog;

/// Every group begins after an imaginary entry at this index.
const FOUNDING_INDEX: u64 = 1;

#[derive(Default)]
pub(super) struct GroupModel {
    /// Each term's leader, and when it first showed that it leads.
    leaders: BTreeMap<u64, (Serial, Tick)>,
    /// By a leader's term and an index: the term of the entry that it said it has there.
    offered: BTreeMap<(u64, u64), u64>,
    /// Who has ever synced each entry, by its index and term. An acknowledgement still counts if
    /// its disk is lost while it is on its way.
    synced_by: BTreeMap<(u64, u64), BTreeSet<Serial>>,
    /// From the entry after the founding one.
    committed: Vec<Entry>,
    /// The founders, then each committed change.
    memberships: Vec<Voters>,
    /// How far each replica's commits have been checked since it last started.
    checked: BTreeMap<NodeId, u64>,
    /// The replicas whose disks have skipped entries, and have not been refilled since, with their bases.
    rebased: BTreeMap<Serial, u64>,
    /// The furthest committed entry that each replica has ever synced.
    held: BTreeMap<Serial, u64>,
}

impl GroupModel {
    pub fn on_synced(&mut self, Logged { shard, serial, change }: &Logged) {
        let (first, entries) = match change {
            Change::Start { after, entries, .. } => {
                self.rebased.remove(serial);
                self.note_held(*serial, after.index);
                (after.index + 1, entries)
            }
            Change::Entries { first, entries } => (*first, entries),
            Change::Rebased { base } => return self.check_rebase(*shard, *serial, base.index),
            Change::Refilled { applied } => {
                self.rebased.remove(serial);
                return self.note_held(*serial, applied.index);
            }
            Change::HardState(_) | Change::Removed => return,
        };
        for (index, entry) in (first..).zip(entries) {
            if index > self.commit() {
                self.synced_by.entry((index, entry.term)).or_default().insert(*serial);
            } else if self.committed(index) == Some(entry) {
                self.note_held(*serial, index);
            }
        }
    }

    fn note_held(&mut self, serial: Serial, index: u64) {
        let held = self.held.entry(serial).or_default();
        *held = index.max(*held);
    }

    /// What a log-only voter skips, two complete replicas have synced.
    fn check_rebase(&mut self, shard: ShardId, serial: Serial, base: u64) {
        assert!(
            self.held.get(&serial).is_none_or(|&held| held < base),
            "replica {serial} of shard {shard} skipped what its disk once held"
        );
        self.rebased.insert(serial, base);
        self.check_copies(shard);
    }

    fn check_copies(&self, shard: ShardId) {
        let Some(Voters { old: voters, .. }) = self.memberships.last() else { return };
        for (serial, &base) in self.rebased.iter().filter(|(it, _)| voters.contains(it)) {
            let has_copy = |it: &&Serial| {
                !self.rebased.contains_key(it) && self.held.get(it).is_some_and(|&it| it >= base)
            };
            assert!(
                2 * voters.iter().filter(has_copy).count() > voters.len(),
                "too few complete replicas hold what a log-only voter skipped: {serial} of shard \
                 {shard}, where {:?} of {voters:?} are log-only",
                self.rebased
            );
        }
    }

    /// A restored disk may be from before its rebase.
    pub fn on_complete(&mut self, serial: Serial) {
        self.rebased.remove(&serial);
    }

    /// A snapshot ends with a committed entry, and committed entries stay as they are.
    pub fn check_record(&mut self, node: NodeId, Logged { shard, change, .. }: &Logged) {
        match change {
            Change::Start { after, voters, .. } => {
                if after.index > FOUNDING_INDEX {
                    assert!(
                        self.committed(after.index).is_some_and(|it| it.term == after.term),
                        "node {node} installed an uncommitted snapshot of shard {shard}: {after:?}"
                    );
                } else if self.memberships.is_empty() {
                    self.memberships.push(voters.clone());
                }
                self.checked.remove(&node);
            }
            Change::Rebased { base } => {
                assert!(
                    self.committed(base.index).is_some_and(|it| it.term == base.term),
                    "node {node} skipped to an uncommitted entry of shard {shard}: {base:?}"
                );
                self.checked.remove(&node);
            }
            Change::Entries { first, .. } => assert!(
                self.checked.get(&node).is_none_or(|commit| commit < first),
                "node {node} replaced entry {first} of shard {shard}, which it had committed"
            ),
            Change::HardState(_) | Change::Removed | Change::Refilled { .. } => {}
        }
    }

    /// A restart may forget how much was committed, and lose entries that others had synced.
    pub fn on_restart(&mut self, node: NodeId) {
        self.checked.remove(&node);
    }

    pub fn check_leader(&mut self, sent: &Sent, holds: EntryId, now: Tick) {
        let Sent { shard, from, term, .. } = *sent;
        let (first, _) = *self.leaders.entry(term).or_insert((from, now));
        assert_eq!(first, from, "shard {shard} has two leaders in term {term}");
        self.offered.insert((term, holds.index), holds.term);
    }

    /// Whether `term` has had no leader, though a later one has.
    pub fn has_skipped(&self, term: u64) -> bool {
        self.leaders.range(term..).next().is_some_and(|(&first, _)| first > term)
    }

    /// `reader` has answered a read in this turn. No later leader was in office when that arrived.
    pub fn check_read(&self, node: NodeId, shard: ShardId, reader: &ShardReport, arrived: Tick) {
        let leads = |term| reader.leader == Some(node) && term <= reader.term;
        let mut later = self
            .leaders
            .iter()
            .rev()
            .take_while(|&(&term, &(leader, _))| leader != reader.serial && !leads(term));
        if let Some((term, _)) = later.find(|(_, (_, since))| *since < arrived) {
            panic!("node {node} gave a deposed leader's answer: shard {shard} was in term {term}");
        }
    }

    pub fn offered_term(&self, leader_term: u64, index: u64) -> Option<u64> {
        self.offered.get(&(leader_term, index)).copied()
    }

    /// Counting copies commits only an entry of the leader's own term (Raft paper, figure 8). Call
    /// before [`Self::check_commit`].
    pub fn check_leader_commit(&self, node: NodeId, shard: ShardId, log: &ReplicaLog, commit: u64) {
        let entry = log.entry(commit).filter(|_| commit > self.commit());
        assert!(
            entry.is_none_or(|entry| entry.term == log.term()),
            "node {node} counted the copies of an earlier term's entry: {commit} of shard {shard}"
        );
    }

    /// `node` takes its `log` to be committed up to `commit`.
    pub fn check_commit(&mut self, node: NodeId, shard: ShardId, log: &ReplicaLog, commit: u64) {
        let checked = self.checked.insert(node, commit).unwrap_or(log.start.index);
        assert!(checked <= commit, "node {node} took back a commit in shard {shard}");
        for index in checked + 1..=commit {
            let Some(entry) = log.entry(index) else {
                panic!("node {node} committed entry {index} of shard {shard} without logging it");
            };
            match self.committed(index) {
                Some(first) => assert!(
                    first == entry,
                    "node {node} committed a different entry at {index} of shard {shard}: \
                     of term {}, where another replica's is of term {}",
                    entry.term,
                    first.term
                ),
                None => self.commit_next(node, shard, entry),
            }
        }
    }

    fn commit_next(&mut self, node: NodeId, shard: ShardId, entry: &Entry) {
        let index = self.commit() + 1;
        let holders = self.synced_by.remove(&(index, entry.term)).unwrap_or_default();
        let is_majority = |half: &[Serial]| {
            2 * half.iter().filter(|it| holders.contains(it)).count() > half.len()
        };
        // A change takes effect when it is applied, so a leader may be one behind, but never two.
        let mut in_force = self.memberships.iter().rev().take(2);
        assert!(
            in_force.any(|voters| is_majority(&voters.old) && is_majority(&voters.new)),
            "node {node} committed an entry that no majority had synced: {index} of shard {shard} \
             is on {holders:?}, and the voters are {:?}",
            self.memberships.last()
        );
        holders.iter().for_each(|&serial| self.note_held(serial, index));
        self.memberships.extend(entry.voters.as_deref().cloned());
        self.committed.push(entry.clone());
        self.check_copies(shard);
    }

    /// Those that are committed.
    pub fn leaps(&self) -> impl Iterator<Item = Leap> {
        self.committed.iter().filter_map(|it| Command::leap_in(&it.data))
    }

    /// As of the last change that was committed.
    pub fn voters(&self) -> Option<&Voters> {
        self.memberships.last()
    }

    fn commit(&self) -> u64 {
        FOUNDING_INDEX + self.committed.len() as u64
    }

    fn committed(&self, index: u64) -> Option<&Entry> {
        self.committed.get((index - FOUNDING_INDEX - 1) as usize)
    }
}
