//! The leader's side: puts requests into lists, and turns each reply into steps for the lanes.

use std::collections::VecDeque;
use std::time::Duration;

use flotilla_types::codec::Malformed;
use flotilla_types::{BatchNo, Moment, NodeId};
use slab::Slab;

use super::outstanding::Outstanding;
use crate::catch_up::Scanned;
use crate::env::Env;
use crate::format::lane_of;
use crate::format::multi_append::{
    ACKNOWLEDGED, APPENDS, Address, Append, CATCH_UP_ACKNOWLEDGED, CONFIRMED, ListReply, Number,
    READS,
};
use crate::lane::{Lane, for_each_prefetched, for_each_prefetched_with};
use crate::numbers::Term;
use crate::replica::{Event, Need, Replica, Sent, Step};
use crate::{Map, Operation, Request};

/// How long a follower is told to keep entries for a slower one.
const SETTLE_PATIENCE: Duration = Duration::from_millis(50);
/// Of appends that one peer has not answered. Beyond it they are forgotten, and a resync asks again.
const MAX_OUTSTANDING: usize = 1 << 19;

#[derive(Default)]
pub struct Sender {
    /// They wait here for the timer. Admission bounds them.
    requests: Vec<Request>,
    links: Map<NodeId, Lists>,
    reads: Slab<PendingRead>,
    /// Of this turn's lists, on every link.
    number: Number,
    /// Turns that proposed something, with the batch that holds it.
    unsettled: VecDeque<(Number, BatchNo, Moment)>,
    settled: Number,
}

/// What one session awaits replies to.
#[derive(Default)]
struct Lists {
    appends: Outstanding<Sent>,
    catch_up: Outstanding<Sent>,
    /// Keys into `Sender::reads`.
    reads: Outstanding<usize>,
    scanned: Vec<Scanned>,
}

struct PendingRead {
    /// Taken by the first confirmation.
    request: Option<Request>,
    term: Term,
    /// The lists that name it and have had no reply.
    awaited: u8,
}

/// What one thread has made of its part of a turn's requests, for [`Sender::send`].
#[derive(Default)]
pub(super) struct Draft {
    /// For each peer, with their encoding.
    appends: Map<NodeId, (Vec<Sent>, Vec<u8>)>,
    /// Each with the voters to ask, of which at least one is up.
    reads: Vec<(Request, [(NodeId, Address); 2])>,
}

impl Draft {
    /// Appends each write to its shard's log. What the fast path cannot take goes to its lane.
    pub fn add(&mut self, requests: &mut Vec<Request>, lanes: &mut [Lane], env: &Env) {
        let need = |request: &Request| match request.operation {
            Operation::Write(_) => (request.shard, Need::Log),
            _ => (request.shard, Need::Members),
        };
        let command = |_: &Replica, request: &Request, _| {
            if let Operation::Write(command) = &request.operation {
                command.prefetch();
            }
        };
        for_each_prefetched_with(lanes, requests, need, command, |lane, request| {
            match request.operation {
                Operation::Write(_) => self.add_write(request, lane, env),
                _ => self.add_read(request, lane, env),
            }
        });
    }

    #[inline]
    fn add_write(&mut self, request: Request, lane: &mut Lane, env: &Env) {
        let shard = request.shard;
        if !lane.holds(shard) {
            return lane.push(shard, Event::Request(request));
        }
        let send = |peer, append: &Append| {
            let (items, bytes) = self.appends.entry(peer).or_default();
            items.push(sent(append));
            append.encode(bytes);
        };
        lane.fast(shard, env, |replica, out| replica.propose_fast(request, env, out, send));
    }

    #[inline]
    fn add_read(&mut self, request: Request, lane: &mut Lane, env: &Env) {
        let shard = request.shard;
        let voters =
            (env.now < request.deadline).then(|| lane.replica(shard)?.read_confirmers()).flatten();
        match voters.filter(|it| it.iter().any(|&(peer, _)| env.peers.up(peer).is_some())) {
            Some(voters) => self.reads.push((request, voters)),
            None => lane.push(shard, Event::Request(request)),
        }
    }
}

impl Sender {
    pub fn queue(&mut self, request: Request) {
        self.requests.push(request);
    }

    pub fn has_requests(&self) -> bool {
        !self.requests.is_empty()
    }

    /// Roughly the requests that have arrived and are not yet answered.
    pub fn in_flight(&self) -> usize {
        let appends: usize = self.links.values().map(|it| it.appends.len()).sum();
        self.requests.len() + self.reads.len() + appends / 2
    }

    pub fn settled(&self) -> Number {
        self.settled
    }

    pub(super) fn begin_session(&mut self, peer: NodeId) {
        self.links.insert(peer, Lists::default());
    }

    /// Its appends need nothing: the loss of a peer brings every replica a visit.
    pub(super) fn end_session(&mut self, peer: NodeId, lanes: &mut [Lane]) {
        self.abandon_reads(peer, lanes);
        self.links.remove(&peer);
    }

    /// For when the replies of `peer` may never come.
    pub fn abandon_reads(&mut self, peer: NodeId, lanes: &mut [Lane]) {
        for key in self.links.get_mut(&peer).into_iter().flat_map(|it| it.reads.abandon()) {
            resolve_read(&mut self.reads, key, false, lanes);
        }
    }

    /// Returns whether `peer` was so far behind with its replies that some were given up on.
    pub(super) fn forget_overdue(&mut self, peer: NodeId) -> bool {
        let lists = self.links.get_mut(&peer).filter(|it| it.appends.len() > MAX_OUTSTANDING);
        lists.map(|lists| lists.appends.abandon().count()).is_some()
    }

    /// Where to put what a scan has found for `peer`.
    pub fn scanned(&mut self, peer: NodeId) -> &mut Vec<Scanned> {
        &mut self.links.get_mut(&peer).expect("it has a session").scanned
    }

    pub fn on_reply(
        &mut self,
        peer: NodeId,
        tag: u8,
        section: &[u8],
        lanes: &mut [Lane],
    ) -> Result<(), Malformed> {
        let reply = ListReply::decode(section)?;
        let lists = self.links.get_mut(&peer).expect("it has a session");
        if tag == CONFIRMED {
            let resolve =
                |key, is_confirmed| resolve_read(&mut self.reads, key, is_confirmed, lanes);
            lists.reads.on_reply(&reply, resolve);
            return Ok(());
        }
        let appends = match tag {
            ACKNOWLEDGED => &mut lists.appends,
            CATCH_UP_ACKNOWLEDGED => &mut lists.catch_up,
            _ => return Err(Malformed("unknown kind of section")),
        };
        // An exception is answered by its replica, and a lost list is found by a resync.
        appends.on_reply(&reply, |sent, is_acknowledged| {
            if is_acknowledged {
                let shard = sent.address.shard;
                lanes[lane_of(shard)].push_step(shard, Step::Acknowledged(peer, sent));
            }
        });
        Ok(())
    }

    /// Numbers this turn's lists, and works out how far earlier ones are settled (rule 7).
    pub(super) fn begin_turn(&mut self, synced: BatchNo, now: Moment) {
        let has_scanned = self.links.values().any(|it| !it.scanned.is_empty());
        self.number.0 += u64::from(has_scanned || self.has_requests());
        let unanswered = self.links.values().filter_map(|it| it.appends.oldest()).min();
        while let Some((number, ..)) = self.unsettled.pop_front_if(|(number, batch, sent_at)| {
            let is_answered = unanswered.is_none_or(|oldest| *number < oldest);
            *batch <= synced && (is_answered || *sent_at + SETTLE_PATIENCE <= now)
        }) {
            self.settled = number;
        }
    }

    pub(super) fn take_requests(&mut self) -> Vec<Request> {
        let capacity = self.requests.len().min(4096);
        std::mem::replace(&mut self.requests, Vec::with_capacity(capacity))
    }

    /// Adds to this turn's lists.
    pub(super) fn send(&mut self, draft: &mut Draft, env: &Env) {
        for (peer, (sent, bytes)) in draft.appends.iter_mut().filter(|(_, it)| !it.0.is_empty()) {
            self.links.get_mut(peer).expect("it is up").appends.append(sent, bytes);
            if self.unsettled.back().is_none_or(|&(number, ..)| number < self.number) {
                self.unsettled.push_back((self.number, env.log.current, env.now));
            }
        }
        for (request, voters) in draft.reads.drain(..) {
            let (key, mut awaited) = (self.reads.vacant_key(), 0);
            for (peer, address) in voters.iter().filter(|(peer, _)| env.peers.up(*peer).is_some()) {
                address.encode(self.links.get_mut(peer).expect("it is up").reads.push(key));
                awaited += 1;
            }
            let term = voters[0].1.term;
            self.reads.insert(PendingRead { request: Some(request), term, awaited });
        }
    }

    /// Turns what scans of the WAL have found into appends for the followers that lack it.
    pub(super) fn repack(&mut self, lanes: &mut [Lane]) {
        for Lists { scanned, catch_up, .. } in self.links.values_mut() {
            let need = |it: &Scanned| (it.shard, Need::Log);
            for_each_prefetched(lanes, &mut std::mem::take(scanned), need, |lane, found| {
                let Scanned { shard, to, first, ref entries, is_near_head } = found;
                let replica = lane.replica_mut(shard);
                if let Some(append) =
                    replica.and_then(|it| it.repack(to, first, entries.as_slice(), is_near_head))
                {
                    append.encode(catch_up.push(sent(&append)));
                }
            });
        }
    }

    pub(super) fn flush(&mut self, peer: NodeId, live: &mut Vec<u8>, bulk: &mut Vec<u8>) {
        let lists = self.links.get_mut(&peer).expect("it has a session");
        lists.appends.close(self.number, APPENDS, live);
        lists.reads.close(self.number, READS, live);
        lists.catch_up.close(self.number, APPENDS, bulk);
    }
}

#[inline]
fn sent(append: &Append) -> Sent {
    let last_index = append.last_index();
    let commit = if append.marked { last_index } else { append.commit.min(last_index) };
    Sent { address: append.address, last_index, commit }
}

/// A read runs on its first confirmation. With none, it goes to the ordinary ReadIndex.
#[inline]
fn resolve_read(reads: &mut Slab<PendingRead>, key: usize, is_confirmed: bool, lanes: &mut [Lane]) {
    let read = &mut reads[key];
    read.awaited -= 1;
    if let Some(request) = read.request.take_if(|_| is_confirmed || read.awaited == 0) {
        let shard = request.shard;
        match is_confirmed {
            true => lanes[lane_of(shard)].push_confirmed_read(read.term, request),
            false => lanes[lane_of(shard)].push(shard, Event::Request(request)),
        }
    }
    if read.awaited == 0 {
        reads.remove(key);
    }
}

#[cfg(test)]
mod tests {
    use flotilla_types::ShardId;

    use super::*;
    use crate::entries::EntryId;
    use crate::format::run::{Entry, EntryKind, Run};
    use crate::format::{LANES, sections};
    use crate::numbers::{LogIndex, Term};

    const ADDRESS: Address =
        Address { shard: ShardId(0), leader_serial: 1, follower_serial: 2, term: Term(2) };

    #[test]
    fn a_reply_on_one_channel_says_nothing_of_the_other_channels_list_with_its_number() {
        let (peer, mut sender) = (NodeId(2), Sender::default());
        let mut lanes: Vec<_> = (0..LANES).map(|_| Lane::default()).collect();
        sender.begin_session(peer);
        let sent = Sent { address: ADDRESS, last_index: LogIndex(5), commit: LogIndex(4) };
        sender.links.get_mut(&peer).unwrap().catch_up.push(sent);
        sender.flush(peer, &mut Vec::new(), &mut Vec::new());
        for (tag, steps) in [(ACKNOWLEDGED, 0), (CATCH_UP_ACKNOWLEDGED, 1)] {
            let mut frame = Vec::new();
            ListReply { number: sender.number, exceptions: vec![] }.put_section(&mut frame, tag);
            sender.on_reply(peer, tag, sections(&frame).unwrap()[0].1, &mut lanes).unwrap();
            assert_eq!(lanes.iter().map(Lane::workload).sum::<usize>(), steps);
        }
    }

    /// A learner, or a follower that is catching up, must be told of the commit.
    #[test]
    fn only_a_marked_append_is_expected_to_commit_by_itself() {
        let entry = Entry { term: Term(2), kind: EntryKind::Command, data: &[] };
        let entries: Run = [entry].into_iter().collect();
        for (marked, expected) in [(true, 5), (false, 3)] {
            let append = Append {
                address: ADDRESS,
                previous: EntryId { term: Term(2), index: LogIndex(4) },
                commit: LogIndex(3),
                replicated: LogIndex(3),
                marked,
                entries: entries.as_slice(),
            };
            assert_eq!(sent(&append).commit, LogIndex(expected));
        }
    }
}
