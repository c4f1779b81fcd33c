//! Two replicas that have committed different entries.
//!
//! Raft never allows that, so a disk that had forgotten something has been counted, as after a false vouch.
//! Each history may hold acknowledged writes. The replica that finds out fences itself: it keeps its copy,
//! no leader counts it, and `recover` sees that the two make no majority.

use std::collections::BTreeSet;

use crate::format::message::{Body, Message};
use crate::format::run::Run;
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::ReplicaId;
use crate::raft_types::numbers::{LogIndex, Term};
use crate::replica::Replica;
use crate::replica::env::Env;
use crate::replica::outbox::Outbox;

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
            out.answers.split.push((self.shard, message.from.node));
            self.fence(env, out);
        }
        is_split
    }

    /// A snapshot or a rebase names only an entry beyond the follower's log, which shows no conflict. So it is first
    /// asked about those at which a vouch may have begun another history. That includes those which it seems to have
    /// matched, since Raft answers an early append with the commit index, and compares nothing up to there.
    pub(in crate::replica) fn show_leaps(&self, to: ReplicaId, env: &Env, out: &mut Outbox) {
        let id = |&(term, index): &(u64, u64)| EntryId { term: Term(term), index: LogIndex(index) };
        // The log forgets them, and the state has only those of format 7.
        let leaps = self.consensus.entries().leaps().chain(self.state.term_leaps().iter().map(id));
        for leap in BTreeSet::from_iter(leaps.filter(|it| it.index <= self.consensus.commit())) {
            self.group().send_append(to, leap, Run::default(), env, out);
        }
    }

    /// The sender's entry at an index that both know to be committed. What it has not committed proves
    /// nothing, since a deposed leader may go on sending that.
    fn committed_by_both(&self, message: &Message) -> Option<EntryId> {
        let ours = self.consensus.commit();
        match message.body {
            Body::Append { previous, commit, ref entries, .. } => {
                let indexed = entries.as_slice().iter().zip(previous.index.next().onwards());
                let ids = indexed.map(|(entry, index)| EntryId { term: entry.term, index });
                [previous]
                    .into_iter()
                    .chain(ids)
                    .take_while(|it| it.index <= commit.min(ours))
                    .last()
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
