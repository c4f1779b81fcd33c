//! Background work, in small steps that the caller runs when and where it likes.

mod compaction;
mod filters;
mod output;
mod planner;
mod policy;
mod recheck;
mod rewriting;
mod room;
mod shelving;
mod sift;
mod signals;
mod survey;

use std::fmt;
use std::sync::Arc;

use self::compaction::Compaction;
pub(crate) use self::planner::Planner;
use self::planner::{Claim, Outcome};
pub(crate) use self::policy::Due;
use self::recheck::Recheck;
use self::sift::{Sift, Sifted};
pub(crate) use self::signals::Signals;
use self::survey::Survey;
use crate::manifest::Base;
use crate::run::Filter;
use crate::storage::Reader;
use crate::store::Shared;
use crate::{Error, Result};

/// Jobs may run side by side, and beside commits and reads. One may be dropped at any step.
pub struct Job {
    shared: Arc<Shared>,
    claim: Claim,
    cause: Cause,
    /// `None` once it has ended.
    task: Option<Task>,
    outcome: Outcome,
}

/// Why a job was begun.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// A partition has too many runs, or enough to seal.
    Runs,
    /// Lookups have paid for a merge.
    Lookups,
    /// A survey, and the compaction that it may call for.
    Garbage,
    Purge,
    Upkeep,
}

/// What one step did. The caller paces the job by it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Step {
    pub read_bytes: u64,
    pub written_bytes: u64,
    /// Those that it merged or judged. Where they are small, they cost more than their bytes.
    pub entries: u64,
    /// Given back to the file system.
    pub released_bytes: u64,
    pub is_last: bool,
}

enum Task {
    Compact(Box<Compaction>),
    /// Goes on to compact the best runs, if enough of them is garbage.
    Survey {
        survey: Survey,
        least_share: f64,
    },
    Sift(Box<Sift>),
    Recheck(Box<Recheck>),
    /// Makes the results of compactions durable, when no commit comes to do so.
    Save,
    /// Writes a large manifest afresh.
    Rebase(Box<Base>),
    LoadFilters(Vec<Arc<Filter>>),
    /// Gives back this much spare space.
    Shrink(u64),
    /// Ends the purge of this epoch.
    Wipe(u32),
}

impl Task {
    fn cause(&self) -> Cause {
        match self {
            Task::Compact(compaction) if compaction.is_for_lookups => Cause::Lookups,
            Task::Compact(_) => Cause::Runs,
            Task::Survey { .. } => Cause::Garbage,
            Task::Sift(_) | Task::Wipe(_) => Cause::Purge,
            _ => Cause::Upkeep,
        }
    }
}

impl Job {
    pub fn cause(&self) -> Cause {
        self.cause
    }

    /// The prefix of the one that it works on, if any.
    pub fn family(&self) -> Option<u8> {
        match &self.claim {
            Claim::Partition(start) => Some(start[0]),
            Claim::Upkeep => None,
        }
    }

    /// A full disk only ends the job. After any other error the store must be opened again.
    pub fn step(&mut self) -> Result<Step> {
        let mut step = Step::default();
        if let Some(task) = self.task.take() {
            let shared = self.shared.clone();
            let mut reader = Reader::new(&shared.context.storage, None);
            match self.advance(task, &mut reader, &mut step) {
                Ok(next) => self.task = next,
                Err(Error::Full) => self.outcome.met_full_disk = true,
                Err(Error::Damaged(it)) if it.is_unreadable => self.outcome.met_bad_sector = true,
                Err(error) => return Err(error),
            }
            step.read_bytes = reader.read_bytes;
        }
        Ok(Step { is_last: self.task.is_none(), ..step })
    }

    /// Returns what remains to be done.
    fn advance(
        &mut self,
        task: Task,
        reader: &mut Reader,
        step: &mut Step,
    ) -> Result<Option<Task>> {
        let (shared, heap) = (&*self.shared, &self.shared.context.storage.heap);
        Ok(match task {
            Task::Compact(mut compaction) => {
                let before = (compaction.written_bytes(), compaction.entries);
                self.outcome.freed_bytes = compaction.step(shared, reader).inspect_err(|_| {
                    self.outcome.unreadable = compaction.unreadable.take();
                })?;
                step.written_bytes = compaction.written_bytes() - before.0;
                step.entries = compaction.entries - before.1;
                self.outcome.freed_bytes.is_none().then_some(Task::Compact(compaction))
            }
            Task::Survey { mut survey, least_share } => {
                if !survey.step(shared, reader)? {
                    return Ok(Some(Task::Survey { survey, least_share }));
                }
                let best = survey.best();
                let best_share = best.as_ref().map_or(0.0, |best| best.share);
                self.outcome.surveyed = Some((survey.garbage_bytes(), best_share));
                let best = best.filter(|_| best_share >= least_share);
                Compaction::of_expired(shared, survey.start())
                    .or_else(|| Some(Compaction::new(shared, survey.start(), best?.runs)))
                    .map(|compaction| Task::Compact(Box::new(compaction)))
            }
            Task::Sift(mut sift) => {
                let before = (sift.written_bytes(), sift.entries);
                let sifted = sift.step(shared, reader)?;
                step.written_bytes = sift.written_bytes() - before.0;
                step.entries = sift.entries - before.1;
                match sifted {
                    Sifted::NotYet => Some(Task::Sift(sift)),
                    Sifted::Done => None,
                    Sifted::NeedsCompaction => {
                        let (start, version) = (&sift.partition.keys.start, shared.version());
                        let runs = 0..version.partitions[version.position(start)].runs.len();
                        Some(Task::Compact(Box::new(Compaction::new(shared, start, runs))))
                    }
                }
            }
            Task::Recheck(mut recheck) => {
                (!recheck.step(shared, reader)?).then_some(Task::Recheck(recheck))
            }
            Task::Save => {
                let mut manifest = shared.manifest.lock();
                manifest.save(&shared.version())?;
                None
            }
            Task::Rebase(mut base) => {
                let before = base.written_bytes();
                let is_done = base.step(shared)?;
                step.written_bytes = base.written_bytes() - before;
                (!is_done).then_some(Task::Rebase(base))
            }
            Task::LoadFilters(mut wanted) => {
                wanted.pop().map_or(Ok(()), |filter| filter.load(reader))?;
                if wanted.is_empty() {
                    filters::refresh(shared);
                }
                (!wanted.is_empty()).then_some(Task::LoadFilters(wanted))
            }
            Task::Shrink(bytes) => {
                step.released_bytes = heap.release_spare(bytes)?;
                (step.released_bytes > 0)
                    .then_some(Task::Shrink(bytes.saturating_sub(step.released_bytes)))
            }
            Task::Wipe(epoch) => {
                step.released_bytes = heap.release_before(epoch)?;
                if step.released_bytes == 0 {
                    heap.sync()?;
                    shared.signals.purges.lock().retain(|purge| purge.epoch > epoch);
                }
                (step.released_bytes > 0).then_some(Task::Wipe(epoch))
            }
        })
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        self.task = None;
        self.shared.planner.lock().on_job_ended(&self.shared, &self.claim, &self.outcome);
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "Job({:?})", self.claim)
    }
}
