//! The follower's check of each item in a turn's lists, from all its leaders together.

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Malformed};
use flotilla_types::{NodeId, ShardId};

use super::deal;
use crate::Channel;
use crate::format::multi_append::{Address, Append, Number, READS, decode_each};
use crate::replica::raft::entries::EntryId;
use crate::replica::{Event, Need, Outcome, Step};
use crate::worker::env::Env;
use crate::worker::lane::{Lane, for_each_prefetched};

/// Room is made for this many of a list's items at once.
const LIKELY_ITEMS: usize = 256;

/// A list of appends or of reads, as it came.
pub struct List {
    pub peer: NodeId,
    pub tag: u8,
    pub channel: Channel,
    pub section: Bytes,
}

/// What became of one list.
#[derive(Default)]
pub struct Verdict {
    /// Positions in the list.
    pub exceptions: Vec<u32>,
    /// The marked entries that were accepted.
    pub entries: Vec<(ShardId, EntryId)>,
}

#[derive(Clone, Copy)]
struct Place {
    list: u32,
    position: u32,
}

/// Items to check, and then what became of them.
#[derive(Default)]
pub struct Check<'a> {
    appends: Vec<(Place, Append<'a>)>,
    reads: Vec<(Place, Address)>,
    exceptions: Vec<Place>,
    accepted: Vec<(u32, ShardId, EntryId)>,
}

impl<'a> Check<'a> {
    /// Also returns each list's number, or `None` if it is malformed and is to be ignored.
    pub fn of(lists: &'a [List]) -> (Check<'a>, Vec<Option<Number>>) {
        let mut check = Check::default();
        let numbers = lists.iter().zip(0..).map(|(List { tag, section, .. }, list)| match *tag {
            READS => add_list(&mut check.reads, list, section, Address::decode),
            _ => add_list(&mut check.appends, list, section, Append::decode),
        });
        let numbers = numbers.collect();
        (check, numbers)
    }

    /// In steps. A read is a glance.
    pub fn workload(&self) -> usize {
        self.appends.len() + self.reads.len() / 4
    }

    pub fn deal(self, parts: usize) -> impl Iterator<Item = Check<'a>> {
        let appends = deal(self.appends, parts, |(_, it)| it.address.shard);
        let reads = deal(self.reads, parts, |(_, it)| it.shard);
        appends.zip(reads).map(|(appends, reads)| Check { appends, reads, ..Check::default() })
    }

    pub fn run(&mut self, lists: &[List], lanes: &mut [Lane], env: &Env) {
        self.append(lists, lanes, env);
        self.confirm(lists, lanes);
    }

    /// Needs no sync: any vote that a replica has cast is for a term that it still knows.
    fn confirm(&mut self, lists: &[List], lanes: &mut [Lane]) {
        let need = |(_, it): &(Place, Address)| (it.shard, Need::Term);
        for_each_prefetched(lanes, &mut self.reads, need, |lane, (place, address)| {
            let peer = lists[place.list as usize].peer;
            if !lane.replica(address.shard).is_some_and(|it| it.follows(peer, address)) {
                self.exceptions.push(place);
            }
        });
    }

    fn append(&mut self, lists: &[List], lanes: &mut [Lane], env: &Env) {
        self.accepted.reserve(self.appends.len());
        let need = |(_, it): &(Place, Append)| (it.address.shard, Need::Log);
        for_each_prefetched(lanes, &mut self.appends, need, |lane, (place, append)| {
            let List { peer, channel, ref section, .. } = lists[place.list as usize];
            let (Address { shard, term, .. }, mut is_accepted) = (append.address, false);
            lane.fast(shard, env, |replica, out| {
                is_accepted = replica.accept(peer, &append, channel, env, out);
                Outcome::Done
            });
            let last = EntryId { term, index: append.last_index() };
            if !is_accepted {
                self.exceptions.push(place);
                lane.out.counters.exceptions += 1;
                let message = append.to_message(peer, env.me.node, section);
                lane.push_after_messages(shard, Event::Message(message, channel));
            } else if append.marked && channel == Channel::Live {
                self.accepted.push((place.list, shard, last));
            } else {
                lane.push_step(shard, Step::Advance);
            }
        });
    }

    /// `verdicts` has one for each list.
    pub fn report(self, verdicts: &mut [Verdict]) {
        for Place { list, position } in self.exceptions {
            verdicts[list as usize].exceptions.push(position);
        }
        for accepted in self.accepted.chunk_by(|a, b| a.0 == b.0) {
            let entries = accepted.iter().map(|&(_, shard, id)| (shard, id));
            verdicts[accepted[0].0 as usize].entries.extend(entries);
        }
    }
}

/// Adds all of a list's items or none, and returns its number.
#[inline]
fn add_list<'a, T>(
    items: &mut Vec<(Place, T)>,
    list: u32,
    section: &'a [u8],
    decode: impl Fn(&mut Decoder<'a>) -> Result<T, Malformed>,
) -> Option<Number> {
    let first = items.len();
    items.reserve((section.len() / 4).min(LIKELY_ITEMS));
    let add = |item| items.push((Place { list, position: (items.len() - first) as u32 }, item));
    let number = decode_each(section, decode, add).ok();
    if number.is_none() {
        items.truncate(first);
    }
    number
}
