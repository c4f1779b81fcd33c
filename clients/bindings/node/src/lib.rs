//! The Rust client, as an addon for Node. `clients/node/src/native.ts` declares the same interface, and is its only caller.
//!
//! JavaScript hands over [jobs](flotilla_jobs) in batches, and their outcomes go back in batches too. Nothing here waits on
//! JavaScript's thread, or keeps its event loop alive.

use bytes::{Buf, Bytes};
use flotilla_jobs::{RUNTIME, Runner};
use napi::Status;
use napi::bindgen_prelude::Buffer;
use napi::threadsafe_function::ThreadsafeFunction;
use napi_derive::napi;

/// It is weak, so it does not keep the event loop alive.
type Listener = ThreadsafeFunction<Buffer, (), Buffer, Status, false, true>;

/// It closes when it is collected, or its worker thread ends.
#[napi]
pub struct Binding(Runner);

#[napi]
impl Binding {
    #[napi(constructor, catch_unwind)]
    pub fn new(listener: Listener) -> Binding {
        let (runner, mut outcomes) = Runner::new();
        RUNTIME.spawn(async move {
            // Outcomes gather while JavaScript is busy with the last batch.
            while let Some(batch) = outcomes.next().await {
                _ = listener.call_async(batch.into()).await;
            }
        });
        Binding(runner)
    }

    /// For each job: its id, a flag that says whether it may be aborted, and the job as a blob.
    #[napi(catch_unwind)]
    pub fn submit(&self, mut jobs: &[u8]) {
        self.0.submit(std::iter::from_fn(|| {
            let (id, may_abort, length) =
                (jobs.try_get_u32().ok()?, jobs.get_u8() != 0, jobs.get_u32());
            // A copy of its own, since a follow keeps its job's bytes for as long as it lasts.
            let job: Bytes = jobs.copy_to_bytes(length as usize);
            Some((id, may_abort, job))
        }));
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
