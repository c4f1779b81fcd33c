//! The host: one node's replicas, and everything that they share.
//!
//! The [`Supervisor`] has what is per node, and the [`Worker`] has the replicas. [`Host::turn`] is the
//! outline, and `status` answers questions between turns.

pub mod bad_memory;
mod status;

use std::time::Duration;

use flotilla_types::{BatchNo, Moment, Now};

use crate::supervisor::Supervisor;
use crate::worker::Worker;
use crate::{Cores, Input, Output};

pub struct Host {
    pub(crate) supervisor: Supervisor,
    pub(crate) worker: Worker,
}

impl Host {
    /// Queues `input` for the next [`Self::turn`].
    pub fn handle(&mut self, now: Now, input: Input) {
        self.supervisor.handle(&mut self.worker, now, input);
    }

    /// Works through everything that [`Self::handle`] has queued, and whatever timers are due.
    pub fn turn(&mut self, now: Now, cores: &impl Cores, out: &mut Output) {
        let Host { supervisor, worker } = self;
        let Some(turn) = supervisor.begin_turn(worker, now, out) else { return };
        let fires =
            worker.tend_batching_timer(now.moment, supervisor.neighbours.len(), &supervisor.config);
        worker.run(fires, &supervisor.env(), &supervisor.reviews.current, cores);
        supervisor.end_turn(worker, turn, fires, out);
    }

    /// When to take a turn even if no input has come. In the past if work is left over.
    pub fn next_turn(&self) -> Moment {
        self.worker.wake_at().min(self.supervisor.wake_at(&self.worker))
    }

    /// The driver keeps any later [batch](Output::batch) back, in order, until a turn raises this.
    /// Those that it then lets go should share one sync, after that turn's release.
    pub fn writable_through(&self) -> BatchNo {
        self.supervisor.syncs.writable
    }

    /// Requests given before this moment wait until then, so the driver need not hurry with them.
    pub fn takes_requests_at(&self) -> Moment {
        self.worker.batching.fires_at()
    }

    /// How long the node lets work gather at present. Zero unless it is busy.
    pub fn batching_period(&self) -> Duration {
        self.worker.batching.period(self.supervisor.vitals.now.moment)
    }

    /// The next turn should not begin before this, whatever arrives. Call it after a turn.
    pub fn rests_until(&self) -> Moment {
        self.worker.batching.rests_until(self.supervisor.vitals.now.moment)
    }

    /// Whether frames are held for a sync, whose report then ends the rest early. Peers and clients
    /// are best left out of that turn, since what they bring would need a sync of its own.
    pub fn awaits_sync(&self) -> bool {
        self.worker.batching.is_holding()
    }
}
