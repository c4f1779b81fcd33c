//! Runs the store's jobs, at the pace that the I/O scheduler allows.

use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use flotilla_disk::{IoClass, IoScheduler, SpareCpu, lower_priority};
use flotilla_engine::{Error, Job, Store};

/// Some jobs come due with time alone. The threads take turns to look, so that one looks this often.
const TICK: Duration = Duration::from_millis(500);
/// What the work for an entry counts as, besides its bytes. If it counted for less than it costs, a merge of small
/// entries would always be behind its timetable, and would never give its core up.
const ENTRY_BYTES: u64 = 128;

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
    /// This thread looks at `first_tick`, and then after each `round`.
    first_tick: Duration,
    round: Duration,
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
        for number in 0..count as u32 {
            let (store, scheduler, ending) =
                (store.clone(), scheduler.clone(), threads.ending.clone());
            let (first_tick, round) = (TICK * number, TICK * count as u32);
            let worker = Worker { store, scheduler, began, first_tick, round, ending };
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
        let mut cpu = SpareCpu::default();
        while self.ending.get().is_none() {
            self.store.set_cpu_spare(cpu.was_spare());
            match self.store.next_job(self.began.elapsed()).map(|job| self.finish(job)) {
                None => thread::park_timeout(self.until_tick()),
                Some(Ok(())) => {}
                Some(failure) => _ = self.ending.set(failure),
            }
        }
    }

    fn until_tick(&self) -> Duration {
        let since_first = self.began.elapsed() + self.round - self.first_tick;
        self.round - Duration::from_nanos((since_first.as_nanos() % self.round.as_nanos()) as u64)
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
            let work_bytes = moved_bytes + step.entries * ENTRY_BYTES;
            self.scheduler.give_way(IoClass::Compaction, work_bytes as usize);
            if step.is_last {
                break;
            }
        }
        Ok(())
    }
}
