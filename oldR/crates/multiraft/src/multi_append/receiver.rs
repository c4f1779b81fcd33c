//! The follower's side of one session: replies to each list with its number, and commits what is settled.

use std::collections::VecDeque;

use bytes::Bytes;
use flotilla_types::{BatchNo, NodeId, ShardId};

use super::check::{List, Verdict};
use crate::Channel;
use crate::entries::EntryId;
use crate::env::Env;
use crate::format::lane_of;
use crate::format::multi_append::{
    ACKNOWLEDGED, CATCH_UP_ACKNOWLEDGED, CONFIRMED, ListReply, Number, READS,
};
use crate::lane::Lane;
use crate::links::Link;
use crate::replica::Step;

#[derive(Default)]
pub struct Receiver {
    inbox: Vec<(u8, Channel, Bytes)>,
    /// This turn's replies, as sections.
    acknowledgements: Vec<u8>,
    confirmations: Vec<u8>,
    /// Marked entries that wait to be known committed (rule 7).
    uncommitted: VecDeque<Accepted>,
    settled: Number,
}

struct Accepted {
    number: Number,
    batch: BatchNo,
    entries: Vec<(ShardId, EntryId)>,
}

impl Receiver {
    /// Queues a section of appends or reads for the next turn.
    pub fn receive(&mut self, tag: u8, channel: Channel, section: Bytes) {
        self.inbox.push((tag, channel, section));
    }

    pub fn on_settled(&mut self, through: Number) {
        self.settled = self.settled.max(through);
    }

    /// Commits what has been settled, and moves the lists that have come to `lists`.
    pub(super) fn begin_turn(
        &mut self,
        peer: NodeId,
        lists: &mut Vec<List>,
        lanes: &mut [Lane],
        env: &Env,
    ) {
        let is_committed = |it: &mut Accepted| it.number <= self.settled && it.batch <= env.synced;
        while let Some(accepted) = self.uncommitted.pop_front_if(is_committed) {
            for (shard, id) in accepted.entries {
                lanes[lane_of(shard)].push_step(shard, Step::Committed(id));
            }
        }
        let inbox = self.inbox.drain(..);
        lists.extend(inbox.map(|(tag, channel, section)| List { peer, tag, channel, section }));
    }

    /// Once every item of `list` has been checked.
    pub(super) fn reply(&mut self, list: &List, number: Number, verdict: Verdict, env: &Env) {
        let Verdict { mut exceptions, entries } = verdict;
        if !entries.is_empty() {
            self.uncommitted.push_back(Accepted { number, batch: env.log.current, entries });
        }
        let (replies, tag) = match (list.tag, list.channel) {
            (READS, _) => (&mut self.confirmations, CONFIRMED),
            (_, Channel::Live) => (&mut self.acknowledgements, ACKNOWLEDGED),
            (_, Channel::Bulk) => (&mut self.acknowledgements, CATCH_UP_ACKNOWLEDGED),
        };
        exceptions.sort_unstable();
        ListReply { number, exceptions }.put_section(replies, tag);
    }

    pub(super) fn flush(&mut self, link: &mut Link, issued: BatchNo) {
        link.unhurried.append(&mut self.confirmations);
        if !self.acknowledgements.is_empty() {
            // Rule 3.
            link.hold(issued, |held| held.extend_from_slice(&self.acknowledgements));
            self.acknowledgements.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::multi_append::MultiAppends;

    /// A leader that has restarted would take the reply for one to its new list with that number.
    #[test]
    fn a_list_that_came_in_one_session_is_not_answered_in_the_next() {
        let (peer, mut multi_appends) = (NodeId(2), MultiAppends::default());
        multi_appends.begin_session(peer);
        let receiver = multi_appends.receivers.get_mut(&peer).unwrap();
        receiver.receive(READS, Channel::Live, Bytes::new());
        multi_appends.end_session(peer, &mut []);
        multi_appends.begin_session(peer);
        assert!(multi_appends.receivers[&peer].inbox.is_empty());
    }
}
