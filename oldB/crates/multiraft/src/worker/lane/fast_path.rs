//! A lane's part in multi-appends: reaching a replica without a visit, and keeping count as one does.

use flotilla_types::ShardId;

use super::prefetch::for_each_prefetched_with;
use super::{Lane, NO_EVENT, for_each_prefetched};
use crate::Request;
use crate::replica::raft::numbers::Term;
use crate::replica::{Event, Need, Outcome, Replica, Step};
use crate::worker::env::Env;
use crate::worker::outbox::Outbox;

impl Lane {
    #[inline]
    pub fn push_step(&mut self, shard: ShardId, step: Step) {
        self.ready.steps.push((shard, step));
    }

    #[inline]
    pub fn push_confirmed_read(&mut self, term: Term, request: Request) {
        self.ready.reads.push((term, request));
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
            seat.recount_bytes(&mut self.out.counters);
        }
        match outcome {
            Outcome::Done => {}
            Outcome::Visit => self.visits.push((shard, NO_EVENT)),
            Outcome::Ordinary(event) => self.push(shard, *event),
        }
    }
}

/// What acknowledgements, syncs and confirmations have made possible.
#[derive(Default)]
pub struct Ready {
    steps: Vec<(ShardId, Step)>,
    /// Each with the term in which it was confirmed.
    reads: Vec<(Term, Request)>,
}

impl Ready {
    pub fn len(&self) -> usize {
        self.steps.len() + self.reads.len()
    }

    /// Commits, applies and answers. One long list is prefetched better than one for each lane.
    pub fn run(&mut self, lanes: &mut [Lane], env: &Env) {
        for Lane { ready, .. } in lanes.iter_mut() {
            self.steps.append(&mut ready.steps);
            self.reads.append(&mut ready.reads);
            ready.shrink();
        }
        let need = |&(shard, _): &(ShardId, Step)| (shard, Need::Apply);
        for_each_prefetched(lanes, &mut self.steps, need, |lane, (shard, step)| {
            lane.fast(shard, env, |replica, out| replica.step(step, env, out));
        });
        let need = |(_, request): &(Term, Request)| (request.shard, Need::Read);
        let row = |replica: &Replica, (_, request): &(Term, Request), reach| {
            replica.prefetch_row(&request.operation, env, reach);
        };
        for_each_prefetched_with(lanes, &mut self.reads, need, row, |lane, (term, request)| {
            let shard = request.shard;
            if !lane.holds(shard) {
                return lane.push(shard, Event::Request(request));
            }
            lane.fast(shard, env, |replica, out| replica.finish_read(term, request, env, out));
        });
        self.shrink();
    }

    fn shrink(&mut self) {
        self.steps.shrink_to(4096);
        self.reads.shrink_to(1024);
    }
}
