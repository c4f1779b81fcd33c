//! The follower's side: replies to each list with its number, and commits what is settled.

use std::collections::VecDeque;

use flotilla_types::{BatchNo, NodeId, ShardId};

use super::check::{List, Verdict, check};
use crate::format::multi_append::{
    ACKNOWLEDGED, CATCH_UP_ACKNOWLEDGED, CONFIRMED, ListReply, READS,
};
use crate::raft_types::entries::EntryId;
use crate::replica::Step;
use crate::replica::env::Env;
use crate::replica::promise::list_reply_waits_for_batch;
use crate::supervisor::link::Link;
use crate::worker::replicas::Replicas;
use crate::{Channel, Map};

#[derive(Default)]
pub struct Receiver {
    inbox: Vec<List>,
    /// This turn's, each with its section's tag.
    replies: Vec<(NodeId, u8, ListReply)>,
    /// By peer and sending worker, for as long as any entry waits.
    uncommitted: Map<(NodeId, u8), Uncommitted>,
}

/// Marked entries that wait to be known committed (rule 7).
#[derive(Default)]
struct Uncommitted {
    lists: VecDeque<Accepted>,
    settled: u64,
}

struct Accepted {
    turn: u64,
    batch: BatchNo,
    entries: Vec<(ShardId, EntryId)>,
}

impl Receiver {
    pub fn receive(&mut self, list: List) {
        self.inbox.push(list);
    }

    /// Comes after the lists that it covers.
    pub fn on_settled(&mut self, peer: NodeId, sender: u8, turn: u64) {
        self.uncommitted.entry((peer, sender)).or_default().settled = turn;
    }

    /// No number outlives its session.
    pub fn end_session(&mut self, peer: NodeId) {
        self.inbox.retain(|list| list.peer != peer);
        self.uncommitted.retain(|&(from, _), _| from != peer);
    }

    /// Commits what has been settled, and checks and answers the lists that have come.
    pub fn check_lists(&mut self, replicas: &mut Replicas, env: &Env) {
        if !self.inbox.is_empty() {
            let mut lists = std::mem::take(&mut self.inbox);
            let verdicts = check(&lists, replicas, env);
            for (list, verdict) in lists.drain(..).zip(verdicts) {
                replicas.out.counters.bad_frames += u64::from(verdict.is_none());
                replicas.out.notes.dropped_messages |= verdict.is_none();
                verdict.into_iter().for_each(|verdict| self.reply(&list, verdict, env));
            }
            self.inbox = lists;
        }
        self.uncommitted.retain(|_, Uncommitted { lists, settled }| {
            let is_committed = |it: &mut Accepted| it.turn <= *settled && it.batch <= env.synced;
            while let Some(accepted) = lists.pop_front_if(is_committed) {
                for (shard, id) in accepted.entries {
                    replicas.push_step(shard, Step::Committed(id));
                }
            }
            !lists.is_empty()
        });
    }

    fn reply(&mut self, list: &List, Verdict { exceptions, entries }: Verdict, env: &Env) {
        let &List { peer, number, .. } = list;
        if !entries.is_empty() {
            let accepted = Accepted { turn: number.turn, batch: env.log.current, entries };
            self.uncommitted.entry((peer, number.sender)).or_default().lists.push_back(accepted);
        }
        let tag = match (list.tag, list.channel) {
            (READS, _) => CONFIRMED,
            (_, Channel::Live) => ACKNOWLEDGED,
            (_, Channel::Bulk) => CATCH_UP_ACKNOWLEDGED,
        };
        self.replies.push((peer, tag, ListReply { number, exceptions }));
    }

    /// This turn's replies, each of which puts itself on its peer's link. `issued` includes the turn's batch.
    pub fn take_replies(
        &mut self,
        issued: BatchNo,
    ) -> impl Iterator<Item = (NodeId, impl FnOnce(&mut Link))> {
        self.replies.drain(..).map(move |(peer, tag, reply)| {
            let send = move |link: &mut Link| match list_reply_waits_for_batch(tag) {
                false => reply.put_section(&mut link.unhurried, tag),
                // Rule 3.
                true => link.hold(issued, |held| reply.put_section(held, tag)),
            };
            (peer, send)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A leader that has restarted would take the reply for one to its new list with that number.
    #[test]
    fn a_list_that_came_in_one_session_is_not_answered_in_the_next() {
        let (peer, mut receiver) = (NodeId(2), Receiver::default());
        let (number, section) = Default::default();
        receiver.receive(List { peer, number, tag: READS, channel: Channel::Live, section });
        receiver.end_session(peer);
        assert!(receiver.inbox.is_empty());
    }
}
