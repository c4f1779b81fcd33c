//! The host: a node's [`Supervisor`] and all its [`Worker`]s, for a driver that has one thread.
//!
//! A server takes it [apart](Host::into_parts). [`Host::turn`] shows what each of its threads then does.

pub mod bad_memory;
pub mod recovery;
mod status;

use std::ops::{Deref, DerefMut};

use flotilla_types::{Moment, Now};

use crate::subscribe::{StreamId, Wish};
use crate::{Output, Request, Supervisor, Worker, WorkerSet};

pub struct Host {
    pub(crate) supervisor: Supervisor,
    pub(crate) workers: Vec<Worker>,
}

impl Deref for Host {
    type Target = Supervisor;

    fn deref(&self) -> &Supervisor {
        &self.supervisor
    }
}

impl DerefMut for Host {
    fn deref_mut(&mut self) -> &mut Supervisor {
        &mut self.supervisor
    }
}

impl Host {
    pub fn into_parts(self) -> (Supervisor, Vec<Worker>) {
        (self.supervisor, self.workers)
    }

    /// For a turn of only some `workers`.
    pub fn parts(&mut self, workers: WorkerSet) -> (&mut Supervisor, Vec<&mut Worker>) {
        let chosen = self.workers.iter_mut().filter(|it| workers.contains(it.number()));
        (&mut self.supervisor, chosen.collect())
    }

    #[inline]
    pub fn request(&mut self, now: Moment, request: Request) {
        self.workers[self.supervisor.workers().owner(request.shard)].request(now, request);
    }

    pub fn wish(&mut self, now: Moment, stream: StreamId, wish: Wish) {
        match wish.shard().map(|shard| self.supervisor.workers().owner(shard)) {
            Some(owner) => self.workers[owner].wish(now, stream, wish),
            None => self.workers.iter_mut().for_each(|it| it.wish(now, stream, wish.clone())),
        }
    }

    /// One turn of all workers: through everything that has been queued, and whatever timers are due.
    pub fn turn(&mut self, now: Now, out: &mut Output) {
        let (supervisor, mut workers) = self.parts(self.supervisor.workers().all());
        let Some(turn) = supervisor.begin_turn(now, &mut workers, out) else { return };
        workers.iter_mut().for_each(|worker| worker.run(&turn, out));
        supervisor.end_turn(now, turn, &mut workers, out);
    }

    /// When the first of its workers needs a [turn](Supervisor::next_turn).
    pub fn next_turn_of_any(&self) -> Moment {
        (0..self.workers.len()).map(|it| self.next_turn(it)).fold(Moment::NEVER, Moment::min)
    }
}
