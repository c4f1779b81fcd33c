//! The replicas' part in multi-appends: reaching a replica without a visit, and keeping count as one does.

use flotilla_types::ShardId;

use super::prefetch::for_each_read_prefetched;
use super::{NO_EVENT, Replicas, for_each_prefetched};
use crate::Request;
use crate::raft_types::numbers::Term;
use crate::replica::env::Env;
use crate::replica::outbox::Outbox;
use crate::replica::{Event, Need, Outcome, Replica, Step};

impl Replicas {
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
        if seat.replica.progress().applied != before.applied {
            seat.recount_usage(&mut self.out.counters);
        } else {
            seat.recount_cache(&mut self.out.counters);
        }
        match outcome {
            Outcome::Done => {}
            Outcome::Visit => self.visits.push((shard, NO_EVENT)),
            Outcome::Ordinary(event) => self.push(shard, *event),
        }
    }

    /// Commits, applies and answers what acknowledgements, syncs and confirmations have made possible.
    pub fn take_steps(&mut self, env: &Env) {
        let Ready { mut steps, mut reads } = std::mem::take(&mut self.ready);
        let need = |(shard, step): &(ShardId, Step)| match step {
            Step::Committed(_) => (*shard, Need::Apply),
            _ => (*shard, Need::Answer),
        };
        for_each_prefetched(self, env, &mut steps, need, |replicas, (shard, step)| {
            replicas.fast(shard, env, |replica, out| replica.step(step, env, out));
        });
        for_each_read_prefetched(self, env, &mut reads, |replicas, (term, request)| {
            let shard = request.shard;
            if !replicas.holds(shard) {
                return replicas.push(shard, Event::Request(request));
            }
            replicas.fast(shard, env, |replica, out| replica.finish_read(term, request, env, out));
        });
        steps.shrink_to(4096);
        reads.shrink_to(1024);
        self.ready = Ready { steps, reads };
    }
}

#[derive(Default)]
pub struct Ready {
    steps: Vec<(ShardId, Step)>,
    /// Each with the term in which it was confirmed.
    reads: Vec<(Term, Request)>,
}

impl Ready {
    pub fn is_empty(&self) -> bool {
        self.steps.is_empty() && self.reads.is_empty()
    }
}
