//! The leader's side: puts requests into lists, and turns each reply into steps for replicas.

use std::cell::LazyCell;
use std::collections::VecDeque;
use std::time::Duration;

use flotilla_types::codec::Malformed;
use flotilla_types::prefetch::prefetch;
use flotilla_types::{BatchNo, Moment, NodeId, ShardId};
use slab::Slab;

use super::drafts::{Destination, Drafts};
use super::open_list::OpenList;
use super::outstanding::Outstanding;
use crate::catch_up::Scanned;
use crate::format::division::Stripes;
use crate::format::multi_append::{
    ACKNOWLEDGED, APPENDS, Address, CATCH_UP_ACKNOWLEDGED, CONFIRMED, ListReply, Number, READS,
    begin_appends,
};
use crate::format::parts::Parts;
use crate::raft_types::numbers::Term;
use crate::replica::env::Env;
use crate::replica::{Event, Need, Sent, Step};
use crate::worker::replicas::{Replicas, for_each_prefetched};
use crate::{Channel, Map, Operation, Request};

/// How long a follower is told to keep entries for a slower one.
const SETTLE_PATIENCE: Duration = Duration::from_millis(50);
/// Of appends that one peer has not answered. Beyond it they are forgotten, and a resync asks again.
const MAX_OUTSTANDING: usize = 1 << 19;
/// How many writes ahead a command's bytes are fetched.
const COMMANDS_AHEAD: usize = 4;

pub struct Sender {
    /// They wait here for the timer. Admission bounds them.
    queued_writes: Vec<Request>,
    queued_reads: Vec<Request>,
    drafts: Drafts,
    scanned: Vec<(NodeId, Vec<Scanned>)>,
    links: Links,
    reads: Slab<PendingRead>,
    /// Appends in live lists that have had no reply.
    awaited_appends: usize,
    /// Turns that proposed something, with the batch that holds it.
    unsettled: VecDeque<(u64, BatchNo, Moment)>,
    settled: u64,
}

struct Links {
    worker: u8,
    stripes: Stripes,
    /// In the numbers of this turn's lists.
    turn: u64,
    by_peer: Map<NodeId, PeerLists>,
    /// The peers that this turn has lists for.
    addressed: Vec<NodeId>,
}

/// What one session awaits replies to.
struct PeerLists {
    /// For each of the peer's workers that shares shards with this one, in order.
    lists: Vec<Lists>,
    is_addressed: bool,
}

#[derive(Default)]
struct Lists {
    receiver: u8,
    appends: Outstanding<Sent>,
    /// Of the large appends in the open list.
    large_bytes: usize,
    catch_up: Outstanding<Sent>,
    /// Keys into `Sender::reads`.
    reads: Outstanding<usize>,
}

struct PendingRead {
    /// Taken by the first confirmation.
    request: Option<Request>,
    term: Term,
    /// The lists that name it and have had no reply.
    awaited: u8,
}

impl Links {
    /// The lists for the worker that has `shard` on `peer`.
    #[inline]
    fn open(&mut self, peer: NodeId, shard: ShardId, env: &Env) -> (Number, &mut Lists) {
        self.open_for((peer, env.peers.workers_of(peer).owner(shard) as u8), env)
    }

    /// The peer must have been heard in this session.
    #[inline]
    fn open_for(&mut self, (peer, worker): Destination, env: &Env) -> (Number, &mut Lists) {
        let link = self.by_peer.entry(peer).or_insert_with(|| {
            let workers = env.peers.workers_of(peer);
            let lists = |receiver| Lists { receiver: receiver as u8, ..Lists::default() };
            let lists = workers.owners_of(self.stripes).map(lists).collect();
            PeerLists { lists, is_addressed: false }
        });
        if !std::mem::replace(&mut link.is_addressed, true) {
            self.addressed.push(peer);
        }
        let place = usize::from(worker - link.lists[0].receiver);
        let lists = &mut link.lists[place];
        (Number { turn: self.turn, sender: self.worker, receiver: lists.receiver }, lists)
    }

    fn of(&mut self, peer: NodeId) -> impl Iterator<Item = &mut Lists> {
        self.by_peer.get_mut(&peer).into_iter().flat_map(|link| &mut link.lists)
    }
}

impl Sender {
    pub fn new(worker: usize, stripes: Stripes) -> Sender {
        let (by_peer, addressed) = Default::default();
        Sender {
            queued_writes: Vec::new(),
            queued_reads: Vec::new(),
            drafts: Drafts::default(),
            scanned: Vec::new(),
            links: Links { worker: worker as u8, stripes, turn: 0, by_peer, addressed },
            reads: Slab::new(),
            awaited_appends: 0,
            unsettled: VecDeque::new(),
            settled: 0,
        }
    }

    #[inline]
    pub fn queue(&mut self, request: Request) {
        match request.operation {
            Operation::Write(_) => self.queued_writes.push(request),
            Operation::Read(_) => self.queued_reads.push(request),
        }
    }

    /// For what a scan has found for `peer`.
    pub fn queue_scanned(&mut self, peer: NodeId, found: Vec<Scanned>) {
        self.scanned.push((peer, found));
    }

    pub fn has_requests(&self) -> bool {
        !self.queued_writes.is_empty() || !self.queued_reads.is_empty()
    }

    /// Roughly the requests that have arrived and are not yet answered.
    pub fn in_flight(&self) -> usize {
        let queued = self.queued_writes.len() + self.queued_reads.len();
        queued + self.reads.len() + self.awaited_appends / 2
    }

    pub fn settled(&self) -> u64 {
        self.settled
    }

    /// Its appends need nothing: the loss of a peer brings every replica a visit.
    pub fn end_session(&mut self, peer: NodeId, replicas: &mut Replicas) {
        self.abandon_reads(peer, replicas);
        self.awaited_appends -= self.links.of(peer).map(|it| it.appends.len()).sum::<usize>();
        self.links.by_peer.remove(&peer);
        self.scanned.retain(|&(to, _)| to != peer);
    }

    /// For when the replies of `peer` may never come.
    pub fn abandon_reads(&mut self, peer: NodeId, replicas: &mut Replicas) {
        for key in self.links.of(peer).flat_map(|it| it.reads.abandon()) {
            resolve_read(&mut self.reads, key, false, replicas);
        }
    }

    pub fn on_reply(
        &mut self,
        peer: NodeId,
        tag: u8,
        section: &[u8],
        replicas: &mut Replicas,
    ) -> Result<(), Malformed> {
        let reply = ListReply::decode(section)?;
        let lists = self.links.of(peer).find(|it| it.receiver == reply.number.receiver);
        let Some(lists) = lists else { return Ok(()) };
        if tag == CONFIRMED {
            lists.reads.oldest_items().for_each(|&key| prefetch(&self.reads[key]));
            let resolve =
                |key, is_confirmed| resolve_read(&mut self.reads, key, is_confirmed, replicas);
            lists.reads.on_reply(&reply, resolve);
            return Ok(());
        }
        let awaited = lists.appends.len();
        let appends = match tag {
            ACKNOWLEDGED => &mut lists.appends,
            CATCH_UP_ACKNOWLEDGED => &mut lists.catch_up,
            _ => return Err(Malformed("unknown kind of section")),
        };
        // An exception is answered by its replica, and a lost list is found by a resync.
        appends.on_reply(&reply, |sent, is_acknowledged| {
            if is_acknowledged {
                replicas.push_step(sent.address.shard, Step::Acknowledged(peer, sent));
            }
        });
        self.awaited_appends -= awaited - lists.appends.len();
        Ok(())
    }

    /// Numbers this turn's lists, works out how far earlier ones are settled (rule 7), and makes those of catch-up.
    pub fn begin_turn(&mut self, replicas: &mut Replicas, env: &Env) {
        self.links.turn += u64::from(!self.scanned.is_empty() || self.has_requests());
        let lists = self.links.by_peer.values().flat_map(|link| &link.lists);
        let unanswered = LazyCell::new(|| lists.filter_map(|it| it.appends.oldest()).min());
        while let Some((turn, ..)) = self.unsettled.pop_front_if(|&mut (turn, batch, sent_at)| {
            let is_answered = || unanswered.is_none_or(|oldest| turn < oldest.turn);
            batch <= env.synced && (is_answered() || sent_at + SETTLE_PATIENCE <= env.now)
        }) {
            self.settled = turn;
        }
        self.repack(replicas, env);
    }

    /// Turns what scans of the WAL have found into appends for the followers that lack it.
    fn repack(&mut self, replicas: &mut Replicas, env: &Env) {
        for (peer, mut scanned) in self.scanned.drain(..) {
            let need = |it: &Scanned| (it.shard, Need::Propose);
            for_each_prefetched(replicas, env, &mut scanned, need, |replicas, found| {
                let Scanned { shard, to, first, ref entries, is_near_head } = found;
                let replica = replicas.replica_mut(shard);
                if let Some(append) =
                    replica.and_then(|it| it.repack(to, first, entries.as_slice(), is_near_head))
                {
                    let (number, lists) = self.links.open(peer, shard, env);
                    let begin = |out: &mut Vec<u8>| begin_appends(number, peer, out);
                    append
                        .encode(peer, &mut lists.catch_up.extend([Sent::of(&append)], begin).open);
                }
            });
        }
    }

    /// Appends each write to its shard's log, and lists it and each read. What the fast path cannot take gets a visit.
    pub fn send_requests(&mut self, replicas: &mut Replicas, env: &Env) {
        self.propose_writes(replicas, env);
        self.send_multi_appends(replicas, env);
        let mut reads = std::mem::take(&mut self.queued_reads);
        let need = |request: &Request| (request.shard, Need::Ask);
        for_each_prefetched(replicas, env, &mut reads, need, |replicas, request| {
            self.send_read(request, replicas, env)
        });
        reads.shrink_to(4096);
        self.queued_reads = reads;
    }

    /// A shard takes all its writes at once, in the order in which they came.
    fn propose_writes(&mut self, replicas: &mut Replicas, env: &Env) {
        let Sender { queued_writes, drafts, .. } = self;
        for request in queued_writes.iter() {
            if let Operation::Write(command) = &request.operation {
                replicas.out.last_writes.prefetch(command);
            }
        }
        queued_writes.sort_by_cached_key(|request| request.shard);
        let by_shard = queued_writes.chunk_by(|a, b| a.shard == b.shard);
        let mut counts = Vec::with_capacity(queued_writes.len());
        counts.extend(by_shard.map(|writes| (writes[0].shard, writes.len())));
        let mut all = queued_writes.drain(..);
        let mut next = move |_| {
            if let Some(Request { operation: Operation::Write(later), .. }) =
                all.as_slice().get(COMMANDS_AHEAD)
            {
                later.prefetch();
            }
            all.next().expect("they were counted")
        };
        let need = |&(shard, _): &(ShardId, usize)| (shard, Need::Propose);
        for_each_prefetched(replicas, env, &mut counts, need, move |replicas, (shard, count)| {
            let mut writes = (0..count).map(&mut next);
            if !replicas.holds(shard) {
                return writes.for_each(|request| replicas.push(shard, Event::Request(request)));
            }
            while writes.len() > 0 {
                replicas.fast(shard, env, |replica, out| {
                    replica.propose_fast(&mut writes, env, out, |it| {
                        drafts.add(it, env.peers, env.config.large_append_bytes)
                    })
                });
            }
        });
        queued_writes.shrink_to(4096);
    }

    /// The same bytes go to this node's WAL and into the list for each follower's worker.
    fn send_multi_appends(&mut self, replicas: &mut Replicas, env: &Env) {
        let awaited = self.awaited_appends;
        self.drafts.finish(|bytes, draft| {
            for (destination, sent) in draft.destinations() {
                let (number, lists) = self.links.open_for(destination, env);
                let sent = sent.inspect(|_| self.awaited_appends += 1);
                let begin = |out: &mut Vec<u8>| begin_appends(number, destination.0, out);
                lists.appends.extend(sent, begin).push(bytes.clone());
                lists.large_bytes += draft.large_bytes;
            }
            replicas.out.records.add_proposed(bytes);
        });
        if self.awaited_appends > awaited {
            self.unsettled.push_back((self.links.turn, env.log.current, env.now));
        }
    }

    #[inline]
    fn send_read(&mut self, request: Request, replicas: &mut Replicas, env: &Env) {
        let (shard, is_in_time) = (request.shard, env.now < request.deadline);
        let voters = is_in_time.then(|| replicas.replica(shard)?.read_confirmers()).flatten();
        let (key, mut awaited) = (self.reads.vacant_key(), 0);
        for &(peer, address) in voters.iter().flatten().filter(|it| env.peers.up(it.0).is_some()) {
            let (number, lists) = self.links.open(peer, shard, env);
            address.encode(&mut lists.reads.extend([key], |out| number.encode(out)).open);
            awaited += 1;
        }
        match voters.filter(|_| awaited > 0) {
            Some([(_, Address { term, .. }), _]) => {
                self.reads.insert(PendingRead { request: Some(request), term, awaited });
            }
            None => replicas.push(shard, Event::Request(request)),
        }
    }

    /// Lets `sift` remove appends from each of this turn's live lists, before they are closed.
    pub fn sift_appends(&mut self, mut sift: impl FnMut(NodeId, OpenList)) {
        for &peer in &self.links.addressed {
            for Lists { appends, large_bytes, .. } in
                self.links.by_peer.get_mut(&peer).into_iter().flat_map(|it| &mut it.lists)
            {
                let before = appends.len();
                sift(peer, OpenList { appends, peer, large_bytes: std::mem::take(large_bytes) });
                self.awaited_appends -= before - appends.len();
            }
        }
    }

    /// Lets `send` take each of this turn's lists, with its tag. Returns the peers that are so far behind
    /// with their replies that some were given up on.
    pub fn close_lists(
        &mut self,
        mut send: impl FnMut(NodeId, Channel, u8, &mut Parts),
    ) -> Vec<NodeId> {
        let (sender, turn, mut overdue) = (self.links.worker, self.links.turn, Vec::new());
        for peer in self.links.addressed.drain(..) {
            let link = self.links.by_peer.get_mut(&peer).expect("it was addressed in this turn");
            link.is_addressed = false;
            for Lists { receiver, appends, catch_up, reads, .. } in &mut link.lists {
                let number = Number { turn, sender, receiver: *receiver };
                appends.close(number, |list| send(peer, Channel::Live, APPENDS, list));
                reads.close(number, |list| send(peer, Channel::Live, READS, list));
                catch_up.close(number, |list| send(peer, Channel::Bulk, APPENDS, list));
                if appends.len() > MAX_OUTSTANDING {
                    self.awaited_appends -= appends.abandon().count();
                    overdue.push(peer);
                }
            }
        }
        overdue
    }
}

/// A read runs on its first confirmation. With none, it goes to the ordinary ReadIndex.
#[inline]
fn resolve_read(
    reads: &mut Slab<PendingRead>,
    key: usize,
    is_confirmed: bool,
    replicas: &mut Replicas,
) {
    let read = &mut reads[key];
    read.awaited -= 1;
    if let Some(request) = read.request.take_if(|_| is_confirmed || read.awaited == 0) {
        let shard = request.shard;
        match is_confirmed {
            true => replicas.push_confirmed_read(read.term, request),
            false => replicas.push(shard, Event::Request(request)),
        }
    }
    if read.awaited == 0 {
        reads.remove(key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::multi_append::Append;
    use crate::format::run::{Entry, EntryKind, Run};
    use crate::format::sections;
    use crate::raft_types::entries::EntryId;
    use crate::raft_types::numbers::{LogIndex, Term};

    const ADDRESS: Address =
        Address { shard: ShardId(0), leader_serial: 1, follower_serial: 2, term: Term(2) };

    #[test]
    fn a_reply_on_one_channel_says_nothing_of_the_other_channels_list_with_its_number() {
        let (peer, mut replicas) = (NodeId(2), Replicas::default());
        let (mut sender, number) = (Sender::new(0, replicas.stripes()), Number::default());
        let sent = Sent { address: ADDRESS, last_index: LogIndex(5), commit: LogIndex(4) };
        let mut lists = vec![Lists::default()];
        lists[0].catch_up.extend([sent], |_| {});
        lists[0].catch_up.close(number, |_| {});
        let link = PeerLists { lists, is_addressed: false };
        sender.links.by_peer.insert(peer, link);
        for (tag, has_step) in [(ACKNOWLEDGED, false), (CATCH_UP_ACKNOWLEDGED, true)] {
            let mut frame = Vec::new();
            ListReply { number, exceptions: vec![] }.put_section(&mut frame, tag);
            sender.on_reply(peer, tag, sections(&frame).unwrap()[0].1, &mut replicas).unwrap();
            assert_eq!(replicas.wake_at() == Moment(0), has_step);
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
            assert_eq!(Sent::of(&append).commit, LogIndex(expected));
        }
    }
}
