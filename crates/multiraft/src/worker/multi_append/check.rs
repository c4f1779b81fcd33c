//! The follower's check of each item in a turn's lists, from all its leaders together.

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Malformed};
use flotilla_types::{NodeId, ShardId};

use crate::Channel;
use crate::format::multi_append::{Address, Append, Number, READS, decode_each};
use crate::replica::raft::entries::EntryId;
use crate::replica::{Event, Need, Outcome, Step};
use crate::worker::env::Env;
use crate::worker::replicas::{Replicas, for_each_prefetched};

/// Room is made for this many of a list's items at once.
const LIKELY_ITEMS: usize = 256;

/// A list of appends or of reads, as it came.
pub struct List {
    pub peer: NodeId,
    pub number: Number,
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

/// Returns a verdict for each list, or `None` if it is malformed and is to be ignored.
pub fn check(lists: &[List], replicas: &mut Replicas, env: &Env) -> Vec<Option<Verdict>> {
    let (mut check, stripes) = (Check::default(), replicas.stripes());
    // This worker would say that there is no replica of such a shard, though another may have one.
    let owned = |shard| stripes.contains(shard).then_some(()).ok_or(Malformed("a stray shard"));
    for (List { tag, section, .. }, list) in lists.iter().zip(0..) {
        let is_sound = match *tag {
            READS => add_list(&mut check.reads, list, section, |input| {
                Address::decode(input).and_then(|it| owned(it.shard).map(|()| it))
            }),
            _ => add_list(&mut check.appends, list, section, |input| {
                Append::decode(input).and_then(|it| owned(it.address.shard).map(|()| it))
            }),
        };
        check.verdicts.push(is_sound.then(Verdict::default));
    }
    check.append(lists, replicas, env);
    check.confirm(lists, replicas);
    check.verdicts
}

#[derive(Default)]
struct Check<'a> {
    appends: Vec<(Place, Append<'a>)>,
    reads: Vec<(Place, Address)>,
    verdicts: Vec<Option<Verdict>>,
}

impl Place {
    #[inline]
    fn verdict(self, verdicts: &mut [Option<Verdict>]) -> &mut Verdict {
        verdicts[self.list as usize].as_mut().expect("a malformed list has no items")
    }
}

impl Check<'_> {
    /// Needs no sync: any vote that a replica has cast is for a term that it still knows.
    fn confirm(&mut self, lists: &[List], replicas: &mut Replicas) {
        let need = |(_, it): &(Place, Address)| (it.shard, Need::Term);
        for_each_prefetched(replicas, &mut self.reads, need, |replicas, (place, address)| {
            let peer = lists[place.list as usize].peer;
            if !replicas.replica(address.shard).is_some_and(|it| it.follows(peer, address)) {
                place.verdict(&mut self.verdicts).exceptions.push(place.position);
            }
        });
    }

    fn append(&mut self, lists: &[List], replicas: &mut Replicas, env: &Env) {
        for list in self.appends.chunk_by(|a, b| a.0.list == b.0.list) {
            list[0].0.verdict(&mut self.verdicts).entries.reserve_exact(list.len());
        }
        let need = |(_, it): &(Place, Append)| (it.address.shard, Need::Log);
        for_each_prefetched(replicas, &mut self.appends, need, |replicas, (place, append)| {
            let List { peer, channel, ref section, .. } = lists[place.list as usize];
            let (Address { shard, term, .. }, mut is_accepted) = (append.address, false);
            replicas.fast(shard, env, |replica, out| {
                is_accepted = replica.accept(peer, &append, channel, env, out);
                Outcome::Done
            });
            let last = EntryId { term, index: append.last_index() };
            if !is_accepted {
                place.verdict(&mut self.verdicts).exceptions.push(place.position);
                replicas.out.counters.exceptions += 1;
                let message = append.to_message(peer, env.me.node, section);
                replicas.push_after_messages(shard, Event::Message(message, channel));
            } else if append.marked && channel == Channel::Live {
                place.verdict(&mut self.verdicts).entries.push((shard, last));
            } else {
                replicas.push_step(shard, Step::Advance);
            }
        });
    }
}

/// Adds all of a list's items or none, and returns whether it was all.
#[inline]
fn add_list<'a, T>(
    items: &mut Vec<(Place, T)>,
    list: u32,
    section: &'a [u8],
    decode: impl Fn(&mut Decoder<'a>) -> Result<T, Malformed>,
) -> bool {
    let first = items.len();
    items.reserve((section.len() / 4).min(LIKELY_ITEMS));
    let add = |item| items.push((Place { list, position: (items.len() - first) as u32 }, item));
    let is_sound = decode_each(section, decode, add).is_ok();
    if !is_sound {
        items.truncate(first);
    }
    is_sound
}
