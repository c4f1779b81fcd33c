//! The Rust client, as an addon for Node. `clients/node/src/native.ts` declares the same interface, and is its only caller.
//!
//! JavaScript hands over [jobs](flotilla_jobs) in batches, and their outcomes go back in batches too. Nothing here waits on
//! JavaScript's thread, or keeps its event loop alive.

use bytes::Buf;
use flotilla_jobs::{RUNTIME, Runner};
use napi::Status;
use napi::bindgen_prelude::Buffer;
use napi::threadsafe_function::ThreadsafeFunction;
use napi_derive::napi;
use tokio::sync::mpsc;

/// It is weak, so it does not keep the event loop alive. After it has returned false, it gets no more until `resume`.
type Listener = ThreadsafeFunction<Buffer, bool, Buffer, Status, false, true>;

/// It closes when it is collected, or its worker thread ends.
#[napi]
pub struct Binding(Runner, mpsc::UnboundedSender<()>);

#[napi]
impl Binding {
    #[napi(constructor, catch_unwind)]
    pub fn new(listener: Listener) -> Binding {
        let ((runner, mut outcomes), (resume, mut resumed)) =
            (Runner::new(), mpsc::unbounded_channel());
        RUNTIME.spawn(async move {
            // Outcomes gather while JavaScript is busy with the last batch.
            while let Some(batch) = outcomes.next().await {
                if let Ok(false) = listener.call_async(batch.into()).await {
                    resumed.recv().await;
                }
            }
        });
        Binding(runner, resume)
    }

    /// For each job: its id, and the job as a blob.
    #[napi(catch_unwind)]
    pub fn submit(&self, mut jobs: &[u8]) {
        while let Ok(id) = jobs.try_get_u32() {
            let length = jobs.get_u32() as usize;
            // A copy of its own, since a follow keeps its job's bytes for as long as it lasts.
            self.0.submit(id, jobs.copy_to_bytes(length));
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
    pub fn resume(&self) {
        _ = self.1.send(());
    }

    #[napi(catch_unwind)]
    pub fn close(&self) {
        self.0.close();
    }
}
