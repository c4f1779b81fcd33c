//! The follower's check of each item in a turn's lists, from all its leaders together.

use std::ops::Range;

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Malformed};
use flotilla_types::{NodeId, ShardId};

use crate::Channel;
use crate::format::division::Stripes;
use crate::format::multi_append::{Address, Append, Number, READS, open_appends};
use crate::raft_types::entries::EntryId;
use crate::replica::env::Env;
use crate::replica::{Event, Need, Outcome, Step};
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
    let mut check = Check::default();
    for (List { tag, section, .. }, list) in lists.iter().zip(0..) {
        let (reads, appends) = (check.reads.len(), check.appends.len());
        let outcome = match *tag {
            READS => check.add_reads(list, section, replicas.stripes()),
            _ => check.add_appends(list, section, replicas.stripes(), env.me.node),
        };
        if outcome.is_err() {
            check.reads.truncate(reads);
            check.appends.truncate(appends);
        }
        check.verdicts.push(outcome.is_ok().then(Verdict::default));
    }
    check.append(lists, replicas, env);
    check.confirm(lists, replicas, env);
    check.verdicts
}

#[derive(Default)]
struct Check<'a> {
    /// Each with where it lies in its section.
    appends: Vec<(Place, Append<'a>, Range<usize>)>,
    reads: Vec<(Place, Address)>,
    verdicts: Vec<Option<Verdict>>,
}

impl Place {
    #[inline]
    fn verdict(self, verdicts: &mut [Option<Verdict>]) -> &mut Verdict {
        verdicts[self.list as usize].as_mut().expect("a malformed list has no items")
    }
}

impl<'a> Check<'a> {
    fn add_reads(&mut self, list: u32, section: &[u8], own: Stripes) -> Result<(), Malformed> {
        let (mut input, mut position) = (Decoder(section), 0);
        Number::decode(&mut input)?;
        self.reads.reserve((section.len() / 4).min(LIKELY_ITEMS));
        while !input.is_empty() {
            let address = Address::decode(&mut input)?;
            check_owner(address.shard, own)?;
            self.reads.push((Place { list, position }, address));
            position += 1;
        }
        Ok(())
    }

    fn add_appends(
        &mut self,
        list: u32,
        section: &'a [u8],
        own: Stripes,
        me: NodeId,
    ) -> Result<(), Malformed> {
        let ((.., mut input), mut position) = (open_appends(section)?, 0);
        self.appends.reserve((section.len() / 64).min(LIKELY_ITEMS));
        while !input.is_empty() {
            let start = section.len() - input.0.len();
            let append = Append::decode(&mut input, Some(me))?;
            check_owner(append.address.shard, own)?;
            self.appends.push((
                Place { list, position },
                append,
                start..section.len() - input.0.len(),
            ));
            position += 1;
        }
        Ok(())
    }

    /// Needs no sync: any vote that a replica has cast is for a term that it still knows.
    fn confirm(&mut self, lists: &[List], replicas: &mut Replicas, env: &Env) {
        let need = |(_, it): &(Place, Address)| (it.shard, Need::Confirm);
        for_each_prefetched(replicas, env, &mut self.reads, need, |replicas, (place, address)| {
            let peer = lists[place.list as usize].peer;
            if !replicas.replica(address.shard).is_some_and(|it| it.follows(peer, address)) {
                place.verdict(&mut self.verdicts).exceptions.push(place.position);
            }
        });
    }

    /// Logs each stretch of accepted appends as it came. So the WAL never holds one that was refused.
    fn append(&mut self, lists: &[List], replicas: &mut Replicas, env: &Env) {
        for list in self.appends.chunk_by(|a, b| a.0.list == b.0.list) {
            list[0].0.verdict(&mut self.verdicts).entries.reserve_exact(list.len());
        }
        let mut accepted: Vec<(u32, Range<usize>)> = Vec::new();
        let need = |(_, it, _): &(Place, Append, _)| (it.address.shard, Need::Accept);
        for_each_prefetched(
            replicas,
            env,
            &mut self.appends,
            need,
            |replicas, (place, append, bytes)| {
                let List { peer, channel, ref section, .. } = lists[place.list as usize];
                let (Address { shard, term, .. }, mut is_accepted) = (append.address, false);
                replicas.fast(shard, env, |replica, out| {
                    is_accepted = replica.accept(peer, &append, channel, env, out);
                    Outcome::Done
                });
                match accepted.last_mut() {
                    _ if !is_accepted => {}
                    Some((list, stretch)) if (*list, stretch.end) == (place.list, bytes.start) => {
                        stretch.end = bytes.end
                    }
                    _ => accepted.push((place.list, bytes)),
                }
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
            },
        );
        for (list, stretch) in accepted {
            let appends = lists[list as usize].section.slice(stretch);
            replicas.out.records.add_accepted(env.me.node, appends);
        }
    }
}

/// This worker would say that there is no replica of a stray shard, though another may have one.
#[inline]
fn check_owner(shard: ShardId, own: Stripes) -> Result<(), Malformed> {
    own.contains(shard).then_some(()).ok_or(Malformed("a stray shard"))
}

#[cfg(test)]
mod tests {
    use flotilla_shard::{Shard, Slot};

    use super::*;
    use crate::Config;
    use crate::format::batch::for_each_record;
    use crate::format::message::{Body, Message};
    use crate::format::multi_append::{APPENDS, begin_appends};
    use crate::format::parts::Parts;
    use crate::format::run::{Entry, EntryKind, Run};
    use crate::raft_types::numbers::{LogIndex, Term};
    use crate::replica::Replica;
    use crate::replica::outbox::Outbox;
    use crate::replica::tests::{empty_host, three_voters};

    const LEADER: NodeId = NodeId(2);
    /// This node has no replica of it, so its appends are refused.
    const ABSENT: u32 = 9;

    /// The first append of each of these shards. They are all of one length.
    fn list_of(shards: &[u32], me: NodeId) -> List {
        let (number, mut section) = (Number::default(), Vec::new());
        let entries =
            Run::from_iter([Entry { term: Term(2), kind: EntryKind::Command, data: &[] }]);
        begin_appends(number, me, &mut section);
        for shard in shards.iter().copied().map(ShardId) {
            let append = Append {
                address: Address { shard, leader_serial: 2, follower_serial: 1, term: Term(2) },
                previous: EntryId { term: Term::FIRST, index: LogIndex::FIRST },
                commit: LogIndex::FIRST,
                replicated: LogIndex::ZERO,
                marked: false,
                entries: entries.as_slice(),
            };
            append.encode(me, &mut section);
        }
        List { peer: LEADER, number, tag: APPENDS, channel: Channel::Live, section: section.into() }
    }

    /// Returns each list's exceptions, and the shards whose appends are in the turn's batch.
    fn take_turn(config: &Config, lists: &[&[u32]]) -> (Vec<Vec<u32>>, Vec<u32>) {
        let (host, mut replicas, out) = (empty_host(), Replicas::default(), &mut Outbox::default());
        let env = &Env { config, ..host.supervisor.env() };
        for shard in (0..ABSENT).map(ShardId) {
            let mut follower = Replica::found(shard, three_voters(), Shard::new(Slot(0)), env, out);
            let [to, from] = [0, 1].map(|member| three_voters().members[member].id);
            let body = Body::Ping { commit: LogIndex::FIRST, replicated: LogIndex::ZERO };
            let ping = Message { from, to, term: Term(2), body };
            follower.handle(Event::Message(ping, Channel::Live), env, out);
            follower.record_changes(env, out);
            replicas.seat(shard, follower, false);
        }
        let lists = Vec::from_iter(lists.iter().map(|shards| list_of(shards, env.me.node)));
        let verdicts = check(&lists, &mut replicas, env);
        let (mut batch, mut logged) = (Parts::default(), Vec::new());
        replicas.out.records.move_to(&mut batch, 0);
        let batch = Vec::from_iter(batch.finish()).concat();
        for_each_record(&batch, |shard, _, _| logged.push(shard.0)).unwrap();
        (verdicts.into_iter().map(|it| it.unwrap().exceptions).collect(), logged)
    }

    /// The first that it accepts of each list begins at the offset where those of the list before end.
    #[test]
    fn a_follower_logs_exactly_the_appends_that_it_accepts_from_several_lists() {
        let lists: [&[u32]; 3] = [&[0, ABSENT], &[ABSENT, 1], &[ABSENT, ABSENT, 2, 3, ABSENT, 4]];
        let (exceptions, logged) = take_turn(&Config::default(), &lists);
        assert_eq!(exceptions, [vec![1], vec![0], vec![0, 1, 4]]);
        assert_eq!(logged, [0, 1, 2, 3, 4]);
    }

    #[test]
    fn a_follower_accepts_no_more_in_a_turn_once_its_appends_would_fill_a_checkpoint() {
        let config = Config { checkpoint_bytes: 2, ..Config::default() };
        assert_eq!(take_turn(&config, &[&[0, 1, 2]]), (vec![vec![1, 2]], vec![0]));
    }
}
