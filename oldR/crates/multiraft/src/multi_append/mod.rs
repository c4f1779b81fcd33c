//! Replication by node pair: one list of appends and one of reads for each neighbour, for all shards
//! together, each answered with one number. `docs/replication.md` explains the whole.
//!
//! This module knows lists, numbers and sessions, and nothing of Raft. What an append or a reply
//! means to a replica is in `replica/fast_path.rs`.

mod batching;
mod check;
mod outstanding;
mod receiver;
mod sender;

use flotilla_types::{BatchNo, NodeId, ShardId};

pub use self::batching::Batching;
use self::check::{Check, Verdict};
pub use self::receiver::Receiver;
use self::sender::Draft;
pub use self::sender::Sender;
use crate::env::Env;
use crate::format::{LANES, lane_of};
use crate::lane::{Lane, Ready};
use crate::links::Link;
use crate::{Cores, Map, Request};

#[derive(Default)]
pub struct MultiAppends {
    pub sender: Sender,
    /// One for each session, so that no number outlives it.
    pub receivers: Map<NodeId, Receiver>,
    /// One for each part. They are empty between turns, and kept for their memory.
    buffers: Vec<(Draft, Ready)>,
}

/// A turn's work for some adjacent lanes, which one thread does. A small turn has one part.
struct Part<'a> {
    lanes: &'a mut [Lane],
    check: Check<'a>,
    requests: Vec<Request>,
    buffers: &'a mut (Draft, Ready),
}

impl MultiAppends {
    pub fn begin_session(&mut self, peer: NodeId) {
        self.sender.begin_session(peer);
        self.receivers.insert(peer, Receiver::default());
    }

    pub fn end_session(&mut self, peer: NodeId, lanes: &mut [Lane]) {
        self.sender.end_session(peer, lanes);
        self.receivers.remove(&peer);
    }

    /// Takes the fast path's steps, and then calls `visit` with each lane, on as many threads as the
    /// work is worth. Clients' requests go only if the timer `fires`.
    pub fn run(
        &mut self,
        fires: bool,
        lanes: &mut [Lane],
        env: &Env,
        cores: &impl Cores,
        visit: impl Fn(&mut Lane) + Sync,
    ) {
        self.sender.begin_turn(env.synced, env.now);
        self.sender.repack(lanes);
        let requests = if fires { self.sender.take_requests() } else { Vec::new() };
        let mut lists = Vec::new();
        for (&peer, receiver) in &mut self.receivers {
            receiver.begin_turn(peer, &mut lists, lanes, env);
        }
        let (check, numbers) = Check::of(&lists);
        lanes[0].out.counters.bad_frames += numbers.iter().filter(|it| it.is_none()).count() as u64;

        let steps = check.workload()
            + requests.len()
            + lanes.iter().map(|it| it.workload() + it.review_workload(env)).sum::<usize>();
        let threads = (steps / env.config.steps_per_thread).clamp(1, env.config.cores);
        // More parts than threads, since some threads begin late.
        let count = if threads == 1 { 1 } else { (2 * threads).next_power_of_two().min(LANES) };
        self.buffers.resize_with(count.max(self.buffers.len()), Default::default);
        let work = check.deal(count).zip(deal(requests, count, |it| it.shard));
        let mut parts: Vec<_> = (lanes.chunks_mut(LANES / count).zip(work).zip(&mut self.buffers))
            .map(|((lanes, (check, requests)), buffers)| Part { lanes, check, requests, buffers })
            .collect();
        cores.for_each(&mut parts, threads, |Part { lanes, check, requests, buffers }| {
            let (draft, ready) = buffers;
            check.run(&lists, lanes, env);
            draft.add(requests, lanes, env);
            ready.run(lanes, env);
            lanes.iter_mut().for_each(&visit);
        });

        let mut verdicts: Vec<_> = lists.iter().map(|_| Verdict::default()).collect();
        for Part { check, buffers: (draft, _), .. } in parts {
            check.report(&mut verdicts);
            self.sender.send(draft, env);
        }
        for ((list, number), verdict) in lists.iter().zip(numbers).zip(verdicts) {
            if let Some(number) = number {
                let receiver = self.receivers.get_mut(&list.peer).expect("it has a session");
                receiver.reply(list, number, verdict, env);
            }
        }
    }

    /// Hands a link what is to go to `peer`. Call once the turn's batch has been issued.
    pub fn flush(&mut self, peer: NodeId, link: &mut Link, bulk: &mut Vec<u8>, issued: BatchNo) {
        self.sender.flush(peer, &mut link.outgoing, bulk);
        if self.sender.forget_overdue(peer) {
            link.resync();
        }
        self.receivers.get_mut(&peer).expect("it has a session").flush(link, issued);
    }
}

/// Splits `items` among the parts that hold their shards, keeping each shard's in order.
fn deal<T>(
    items: Vec<T>,
    parts: usize,
    shard: impl Fn(&T) -> ShardId,
) -> impl Iterator<Item = Vec<T>> {
    if parts == 1 {
        return vec![items].into_iter();
    }
    let room = items.len() * 3 / (2 * parts);
    let mut dealt: Vec<_> = (0..parts).map(|_| Vec::with_capacity(room)).collect();
    items.into_iter().for_each(|item| dealt[lane_of(shard(&item)) * parts / LANES].push(item));
    dealt.into_iter()
}
