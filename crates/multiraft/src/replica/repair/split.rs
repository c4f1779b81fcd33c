//! Two replicas that have committed different entries.
//!
//! Raft never allows that, so a disk that had forgotten something has been counted, as after a false vouch.
//! Each history may hold acknowledged writes. The replica that finds out fences itself: it keeps its copy,
//! no leader counts it, and `recover` sees that the two make no majority.
//!
//! A replica learns of a commit late, and logs it later still. So the entries that it has not committed may have
//! been acknowledged too. If a vouch has passed them over, it cannot tell. It then carries on, but first *gives
//! them up* to its node, which saves them for the operator.
//!
//! A vouch shows as a leap of terms. Whatever would replace a log brings the leaps with it: an append, a snapshot's
//! state, the frame of a rebase, and the word that the replica has been removed.

use std::collections::BTreeSet;

use bytes::Bytes;
use flotilla_shard::{Command, Shard};
use flotilla_types::{FormatVersion, NodeId, ShardId};

use super::rescue::RESCUE_TERMS;
use crate::GivenUp;
use crate::format::frame::SnapshotHeader;
use crate::format::message::{Body, Message};
use crate::format::run::{Entry, EntryKind, Run};
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::ReplicaId;
use crate::raft_types::numbers::{LogIndex, Term};
use crate::replica::Replica;
use crate::replica::env::Env;
use crate::replica::outbox::Outbox;

/// What a replica has seen of a history that a vouch may have begun without it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rivalry {
    None,
    /// That history lacks some of its uncommitted entries.
    Contradicted,
    /// It has given them up, and still holds them.
    GivenUp,
    /// It has said that the two have committed different entries.
    Split,
}

fn leaps_of(state: &Shard) -> impl Iterator<Item = EntryId> {
    let id = |&(term, index): &(u64, u64)| EntryId { term: Term(term), index: LogIndex(index) };
    state.term_leaps().iter().map(id)
}

/// `previous`, and then each of the entries.
fn ids(previous: EntryId, entries: &Run) -> impl Iterator<Item = EntryId> {
    let indexed = entries.as_slice().iter().zip(previous.index.next().onwards());
    [previous].into_iter().chain(indexed.map(|(entry, index)| EntryId { term: entry.term, index }))
}

impl Replica {
    /// Returns whether `message` shows a split.
    pub(in crate::replica) fn fence_if_split(
        &mut self,
        message: &Message,
        env: &Env,
        out: &mut Outbox,
    ) -> bool {
        let is_split = self.committed_by_both(message).is_some_and(|it| self.contradicts(it));
        if is_split {
            self.split_from(message.from.node, env, out);
        }
        is_split
    }

    fn split_from(&mut self, other: NodeId, env: &Env, out: &mut Outbox) {
        out.answers.split.push((self.shard, other));
        self.rivalry = Rivalry::Split;
        self.fence(env, out);
    }

    /// The committed entries at which a vouch may have begun another history.
    pub(in crate::replica) fn leaps(&self) -> BTreeSet<EntryId> {
        // The log forgets them, and the state has only those of format 7.
        let leaps = self.consensus.entries().leaps().chain(leaps_of(&self.state));
        leaps.filter(|it| it.index <= self.consensus.commit()).collect()
    }

    /// A snapshot names only an entry beyond the follower's log, and before format 7 its state has no leaps. So the
    /// follower is first asked about them. That includes those which it seems to have
    /// matched, since Raft answers an early append with the commit index, and compares nothing up to there.
    pub(in crate::replica) fn show_leaps(&self, to: ReplicaId, env: &Env, out: &mut Outbox) {
        for leap in self.leaps() {
            self.group().send_append(to, leap, Run::default(), env, out);
        }
    }

    pub(in crate::replica) fn tell_removed(&self, to: ReplicaId, env: &Env, out: &mut Outbox) {
        let leaps = Vec::from_iter(self.leaps());
        let has_leaps = env.is_in_force(FormatVersion::V8) && !leaps.is_empty();
        self.tell(to, if has_leaps { Body::RemovedAfter { leaps } } else { Body::Removed }, out);
    }

    /// Its copy may be the only one with some acknowledged writes, however whole its group is.
    pub(in crate::replica) fn is_kept_despite_removal(
        &mut self,
        message: &Message,
        leaps: &[EntryId],
        env: &Env,
        out: &mut Outbox,
    ) -> bool {
        message.to == self.id && self.weigh_leaps(message.from.node, message.term, leaps, env, out)
    }

    /// Call before a snapshot with this `state` may take its place. Returns whether that shows a split.
    pub fn weigh_snapshot(
        &mut self,
        header: &SnapshotHeader,
        state: &Shard,
        env: &Env,
        out: &mut Outbox,
    ) -> bool {
        self.weigh_leaps(header.from.node, header.term, &Vec::from_iter(leaps_of(state)), env, out)
    }

    /// Returns whether the `leaps` of a replica that is in `term` show a split.
    fn weigh_leaps(
        &mut self,
        other: NodeId,
        term: Term,
        leaps: &[EntryId],
        env: &Env,
        out: &mut Outbox,
    ) -> bool {
        let (commit, last) = (self.consensus.commit(), self.consensus.last());
        // An operator has chosen between the two, and was told what that loses.
        if term.0.abs_diff(last.term.0) >= RESCUE_TERMS / 2 {
            return false;
        }
        let rival = leaps.iter().filter(|it| it.index <= last.index && self.contradicts(**it));
        let Some(first) = rival.map(|it| it.index).min() else { return false };
        if first > commit {
            self.give_up_entries(commit.next(), other, out);
        } else if self.rivalry != Rivalry::Split {
            self.split_from(other, env, out);
        }
        first <= commit
    }

    /// Call just before Raft sees a leader's `message`, which may cut this log.
    pub(in crate::replica) fn note_conflict(&mut self, message: &Message, out: &mut Outbox) {
        let Body::Append { previous, ref entries, .. } = message.body else { return };
        let (commit, last) = (self.consensus.commit(), self.consensus.last());
        let mut shared = ids(previous, entries).take_while(|it| it.index <= last.index);
        let conflict = shared.find(|&it| it.index > commit && !self.consensus.holds(it));
        let Some(theirs) = conflict.filter(|_| message.term >= self.consensus.term()) else {
            return;
        };
        // An image's leap begins from the image's term, which may be behind ours.
        let is_leap_to = |term: Term| term.0 >= last.term.0 + Term::LEAP / 2;
        // A leader that was elected without a vouch had every entry that was acknowledged before.
        let is_outvoted = theirs.term > last.term && !is_leap_to(theirs.term);
        let has_own_leap = self.consensus.entries().leaps().any(|it| it.index >= theirs.index);
        if !has_own_leap && (is_outvoted || !is_leap_to(message.term)) {
            return;
        }
        if theirs != previous {
            self.give_up_entries(theirs.index, message.from.node, out);
            self.rivalry = Rivalry::None;
        } else if self.rivalry == Rivalry::None {
            self.rivalry = Rivalry::Contradicted;
        }
    }

    /// Call before its log begins again from a leader's base.
    pub(in crate::replica) fn give_up_if_contradicted(&mut self, leader: NodeId, out: &mut Outbox) {
        if self.rivalry == Rivalry::Contradicted {
            self.give_up_entries(self.consensus.commit().next(), leader, out);
        }
        self.rivalry = Rivalry::None;
    }

    /// The directory's entries are no client's writes.
    fn give_up_entries(&mut self, first: LogIndex, other: NodeId, out: &mut Outbox) {
        if matches!(self.rivalry, Rivalry::GivenUp | Rivalry::Split) {
            return;
        }
        self.rivalry = Rivalry::GivenUp;
        let write = |(entry, index): (Entry, LogIndex)| {
            let is_command = entry.kind == EntryKind::Command && !entry.data.is_empty();
            let command = is_command.then(|| Bytes::copy_from_slice(entry.data))?;
            Some((index.0, Command::to_write(&command).ok()??))
        };
        let entries = self.consensus.entries().from(first).iter().zip(first.onwards());
        let writes = Vec::from_iter(entries.filter_map(write));
        if self.shard != ShardId::DIRECTORY && !writes.is_empty() {
            out.notes.given_up.push(GivenUp { shard: self.shard, other, writes });
        }
    }

    /// The sender's entry at an index that both know to be committed. What it has not committed proves
    /// nothing, since a deposed leader may go on sending that.
    fn committed_by_both(&self, message: &Message) -> Option<EntryId> {
        let ours = self.consensus.commit();
        match message.body {
            Body::Append { previous, commit, ref entries, .. } => {
                ids(previous, entries).take_while(|it| it.index <= commit.min(ours)).last()
            }
            Body::Vote { commit, .. } => (commit.index <= ours).then_some(commit),
            _ => None,
        }
    }

    fn contradicts(&self, theirs: EntryId) -> bool {
        let log = self.consensus.entries();
        match log.id_at(theirs.index) {
            Some(ours) => ours != theirs && theirs != EntryId::default(),
            // That term is forgotten, but terms never fall along a log.
            None => theirs.term > log.applied_id().term,
        }
    }
}
