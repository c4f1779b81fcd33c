//! A lane's part in multi-appends: reaching a replica without a visit, and keeping count as one does.

use flotilla_types::ShardId;
use flotilla_types::prefetch::{Reach, prefetch};
use smallvec::SmallVec;

use super::{Lane, NO_EVENT, PREFETCH_BATCH};
use crate::Request;
use crate::env::Env;
use crate::format::lane_of;
use crate::numbers::Term;
use crate::outbox::Outbox;
use crate::replica::{Event, Need, Outcome, Replica, Step};

impl Lane {
    #[inline]
    pub fn push_step(&mut self, shard: ShardId, step: Step) {
        self.steps.push((shard, step));
    }

    #[inline]
    pub fn push_confirmed_read(&mut self, term: Term, request: Request) {
        self.confirmed_reads.push((term, request));
    }

    /// Lets `act` work on the shard's replica, if there is one, and notes whatever it changes.
    #[inline]
    pub fn fast(
        &mut self,
        shard: ShardId,
        env: &Env,
        act: impl FnOnce(&mut Replica, &mut Outbox) -> Outcome,
    ) {
        let Some(seat) = self.seats.get_mut(shard) else { return };
        let before = seat.replica.progress();
        let outcome = act(&mut seat.replica, &mut self.out);
        self.agenda.note(shard, seat, before, seat.replica.tick_at(), &mut self.changes, env);
        if seat.replica.progress().applied != before.applied || seat.has_evicted() {
            seat.recount(&mut self.out.counters);
        }
        match outcome {
            Outcome::Done => {}
            Outcome::Visit => self.visits.push((shard, NO_EVENT)),
            Outcome::Ordinary(event) => self.push(shard, *event),
        }
    }

    /// Commits, applies and answers.
    pub(super) fn take_steps(&mut self, env: &Env) {
        let mut steps = std::mem::take(&mut self.steps);
        for batch in steps.chunks(PREFETCH_BATCH) {
            prefetch_all(batch.iter().map(|(shard, _)| (&*self, *shard, Need::State)));
            for &(shard, step) in batch {
                self.fast(shard, env, |replica, out| replica.step(step, env, out));
            }
        }
        steps.clear();
        steps.shrink_to(1024);
        self.steps = steps;
    }

    pub(super) fn run_confirmed_reads(&mut self, env: &Env) {
        let mut reads = std::mem::take(&mut self.confirmed_reads);
        let mut rest = reads.drain(..);
        while rest.len() > 0 {
            let batch = rest.as_slice().iter().take(PREFETCH_BATCH);
            prefetch_all(batch.map(|(_, request)| (&*self, request.shard, Need::State)));
            for (term, request) in rest.by_ref().take(PREFETCH_BATCH) {
                let shard = request.shard;
                if self.holds(shard) {
                    self.fast(shard, env, |it, out| it.finish_read(term, request, env, out));
                } else {
                    self.push(shard, Event::Request(request));
                }
            }
        }
        drop(rest);
        reads.shrink_to(256);
        self.confirmed_reads = reads;
    }
}

/// Empties `items`, calling `act` with each and its shard's lane.
#[inline]
pub fn for_each_prefetched<T>(
    lanes: &mut [Lane],
    items: &mut Vec<T>,
    need: impl Fn(&T) -> (ShardId, Need),
    mut act: impl FnMut(&mut Lane, T),
) {
    let mut rest = items.drain(..);
    while rest.len() > 0 {
        let batch = rest.as_slice().iter().take(PREFETCH_BATCH).map(&need);
        prefetch_all(batch.map(|(shard, need)| (&lanes[lane_of(shard)], shard, need)));
        for item in rest.by_ref().take(PREFETCH_BATCH) {
            act(&mut lanes[lane_of(need(&item).0)], item);
        }
    }
}

/// With tens of thousands of replicas, each has left the cache before it is next needed. Fetching
/// many at once costs little more than fetching one.
#[inline]
pub(super) fn prefetch_all<'a>(wanted: impl Iterator<Item = (&'a Lane, ShardId, Need)>) {
    let found = wanted.filter_map(|(lane, shard, need)| Some((lane.seats.get(shard)?, need)));
    let seats: SmallVec<[_; PREFETCH_BATCH]> = found.collect();
    for &(seat, need) in &seats {
        if need > Need::Term {
            prefetch(&seat.wake_at);
        }
        seat.replica.prefetch_fields(need);
    }
    for reach in [Reach::Near, Reach::Far] {
        seats.iter().for_each(|&(seat, need)| seat.replica.prefetch(need, reach));
    }
}
