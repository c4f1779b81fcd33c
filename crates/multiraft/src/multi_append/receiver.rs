//! The follower's side of one session: checks each item of a list, and replies with its number.

use std::collections::VecDeque;

use bytes::Bytes;
use flotilla_types::codec::Malformed;
use flotilla_types::{BatchNo, NodeId, ShardId};

use crate::Channel;
use crate::entries::EntryId;
use crate::env::Env;
use crate::format::lane_of;
use crate::format::multi_append::{
    ACKNOWLEDGED, Address, Append, CATCH_UP_ACKNOWLEDGED, CONFIRMED, ListReply, Number, READS,
    decode_list,
};
use crate::lane::{Lane, for_each_prefetched};
use crate::links::Link;
use crate::replica::{Event, Need, Outcome, Step};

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

    pub(super) fn run(&mut self, peer: NodeId, lanes: &mut [Lane], env: &Env) {
        let is_committed = |it: &mut Accepted| it.number <= self.settled && it.batch <= env.synced;
        while let Some(accepted) = self.uncommitted.pop_front_if(is_committed) {
            for (shard, id) in accepted.entries {
                lanes[lane_of(shard)].push_step(shard, Step::Committed(id));
            }
        }
        for (tag, channel, section) in std::mem::take(&mut self.inbox) {
            let outcome = match tag {
                READS => self.confirm(peer, &section, lanes),
                _ => self.append(peer, channel, &section, lanes, env),
            };
            lanes[0].out.counters.bad_frames += u64::from(outcome.is_err());
        }
    }

    /// Needs no sync: any vote that a replica has cast is for a term that it still knows.
    fn confirm(
        &mut self,
        peer: NodeId,
        section: &[u8],
        lanes: &mut [Lane],
    ) -> Result<(), Malformed> {
        let (number, mut reads) = decode_list(section, Address::decode)?;
        let (mut exceptions, mut position) = (Vec::new(), 0);
        for_each_prefetched(
            lanes,
            &mut reads,
            |it| (it.shard, Need::Term),
            |lane, address| {
                if !lane.replica(address.shard).is_some_and(|it| it.follows(peer, address)) {
                    exceptions.push(position);
                }
                position += 1;
            },
        );
        ListReply { number, exceptions }.put_section(&mut self.confirmations, CONFIRMED);
        Ok(())
    }

    fn append(
        &mut self,
        peer: NodeId,
        channel: Channel,
        section: &Bytes,
        lanes: &mut [Lane],
        env: &Env,
    ) -> Result<(), Malformed> {
        let (number, mut appends) = decode_list(section, Append::decode)?;
        let (mut exceptions, mut position) = (Vec::new(), 0);
        let mut entries = Vec::with_capacity(appends.len());
        let need = |it: &Append| (it.address.shard, Need::Log);
        for_each_prefetched(lanes, &mut appends, need, |lane, append| {
            let (Address { shard, term, .. }, mut is_accepted) = (append.address, false);
            lane.fast(shard, env, |replica, out| {
                is_accepted = replica.accept(peer, &append, channel, env, out);
                Outcome::Done
            });
            if !is_accepted {
                exceptions.push(position);
                lane.out.counters.exceptions += 1;
                let message = append.to_message(peer, env.me.node, section);
                lane.push_after_messages(shard, Event::Message(message, channel));
            } else if append.marked && channel == Channel::Live {
                entries.push((shard, EntryId { term, index: append.last_index() }));
            } else {
                lane.push_step(shard, Step::Advance);
            }
            position += 1;
        });
        if !entries.is_empty() {
            self.uncommitted.push_back(Accepted { number, batch: env.log.current, entries });
        }
        let tag = if channel == Channel::Live { ACKNOWLEDGED } else { CATCH_UP_ACKNOWLEDGED };
        ListReply { number, exceptions }.put_section(&mut self.acknowledgements, tag);
        Ok(())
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
