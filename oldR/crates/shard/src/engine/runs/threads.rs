//! Runs the store's jobs, at the pace that the I/O scheduler allows.

use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use flotilla_disk::{IoClass, IoScheduler, lower_priority};
use flotilla_engine::{Error, Job, Store};

/// Some jobs come due with time alone.
const TICK: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(super) struct Threads {
    handles: Vec<JoinHandle<()>>,
    /// Set when they must stop: to the first failure, or to `Ok` when the engine is closed.
    ending: Arc<OnceLock<Result<(), Error>>>,
}

struct Worker {
    store: Store,
    scheduler: Arc<IoScheduler>,
    began: Instant,
    ending: Arc<OnceLock<Result<(), Error>>>,
}

impl Threads {
    pub fn start(
        count: usize,
        store: &Store,
        scheduler: &Arc<IoScheduler>,
    ) -> Result<Threads, Error> {
        let (mut threads, began) =
            (Threads { handles: Vec::new(), ending: Arc::default() }, Instant::now());
        for _ in 0..count {
            let (store, scheduler, ending) =
                (store.clone(), scheduler.clone(), threads.ending.clone());
            let worker = Worker { store, scheduler, began, ending };
            let builder = thread::Builder::new().name("compaction".into());
            let handle = builder.spawn(|| worker.run());
            threads.handles.push(handle.map_err(|error| Error::Io(error.to_string()))?);
        }
        Ok(threads)
    }

    pub fn wake(&self) {
        self.handles.iter().for_each(|handle| handle.thread().unpark());
    }

    /// Fails if a job has.
    pub fn check(&self) -> Result<(), Error> {
        self.ending.get().cloned().unwrap_or(Ok(()))
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        _ = self.ending.set(Ok(()));
        self.wake();
        self.handles.drain(..).for_each(|handle| _ = handle.join());
    }
}

impl Worker {
    fn run(self) {
        lower_priority();
        while self.ending.get().is_none() {
            match self.store.next_job(self.began.elapsed()).map(|job| self.finish(job)) {
                None => thread::park_timeout(TICK),
                Some(Ok(())) => {}
                Some(failure) => _ = self.ending.set(failure),
            }
        }
    }

    fn finish(&self, mut job: Job) -> Result<(), Error> {
        while self.ending.get().is_none() {
            let step = job.step()?;
            // A byte that passes through a compaction counts once.
            let moved_bytes = step.read_bytes.midpoint(step.written_bytes);
            for (class, bytes) in
                [(IoClass::Compaction, moved_bytes), (IoClass::Deletion, step.released_bytes)]
            {
                if bytes > 0 {
                    self.scheduler.admit(class, bytes as usize);
                }
            }
            self.scheduler.give_way(IoClass::Compaction, moved_bytes as usize);
            if step.is_last {
                break;
            }
        }
        Ok(())
    }
}
