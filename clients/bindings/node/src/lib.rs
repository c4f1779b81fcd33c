//! The Rust client, as an addon for Node. `clients/node/src/native.ts` declares the same interface, and is its only caller.
//!
//! JavaScript hands over [jobs](flotilla_jobs) in batches, and their outcomes go back in batches too. Nothing here waits on
//! JavaScript's thread, or keeps its event loop alive.

mod jobs;
mod outcomes;
mod sources;

use flotilla_jobs::{RUNTIME, Runner};
use napi::Status;
use napi::threadsafe_function::{ThreadsafeFunction, ThreadsafeFunctionCallMode};
use napi_derive::napi;

use crate::jobs::Job;
use crate::outcomes::{Ended, Outcome};

/// So that one batch does not hold the event loop for long.
const OUTCOMES_AT_ONCE: usize = 1024;

/// It is weak, so it does not keep the event loop alive.
type Listener = ThreadsafeFunction<Vec<Ended>, (), Vec<Ended>, Status, false, true>;

/// It closes when it is collected, or its worker thread ends.
#[napi]
pub struct Binding(Runner);

#[napi]
impl Binding {
    #[napi(constructor, catch_unwind)]
    pub fn new(listener: Listener) -> Binding {
        let (runner, mut outcomes) = Runner::new();
        RUNTIME.spawn(async move {
            let mut batch = Vec::new();
            while outcomes.recv_many(&mut batch, OUTCOMES_AT_ONCE).await > 0 {
                let ended =
                    batch.drain(..).map(|(id, it)| Ended { id, outcome: Outcome::of(id, it) });
                listener.call(ended.collect(), ThreadsafeFunctionCallMode::NonBlocking);
            }
        });
        Binding(runner)
    }

    /// If it throws, it has begun none of them.
    #[napi(catch_unwind)]
    pub fn submit(&self, jobs: Vec<Job>) {
        for Job { id, may_abort, work } in jobs {
            self.0.submit(id, may_abort, work.into_task());
        }
    }

    #[napi(catch_unwind)]
    pub fn abort(&self, id: u32) {
        self.0.abort(id);
    }

    #[napi(catch_unwind)]
    pub fn release(&self, id: u32) {
        self.0.release(id);
    }

    #[napi(catch_unwind)]
    pub fn close(&self) {
        self.0.close();
    }
}
