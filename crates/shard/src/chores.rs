//! Work that time brings: letting request ids expire, and trimming records past their age.
//!
//! No replica acts on its own clock. The leader proposes a command, and the shard's own time
//! decides. A shard with nothing left to expire has no chores, and stays idle.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use flotilla_types::ShardTime;
use flotilla_types::codec::Decoder;

use crate::command::{AgedRecords, Sweep};
use crate::fetch::Facts;
use crate::header::Header;
use crate::keys::{self, Key, Space};
use crate::values::{self, LogState};
use crate::{Command, Direction, EngineError, Shard, View};

/// The least time between a shard's chores.
const PAUSE: Duration = Duration::from_secs(1);
/// Records may outlive their maximum age by this fraction of it, so that one sweep serves many.
const SWEEPS_PER_AGE: u32 = 16;
/// Bounds the size of a sweep's command, and the reads that the shard waits for when it applies.
const TRIMS_PER_SWEEP: usize = 256;

/// Finds out what the leader should propose.
#[derive(Debug)]
pub struct Chores {
    now: ShardTime,
    ids_expire: bool,
    /// If a sweep is due: the logs' keys, the state to look through, and its counter.
    sweep: Option<(Range<Key>, Arc<dyn View>, u64)>,
}

impl Shard {
    /// As of the last command.
    pub fn time(&self) -> ShardTime {
        self.header.time
    }

    /// When [`chores`](Shard::chores) will next have something to do. Any command may change it.
    pub fn chores_due(&self) -> Option<ShardTime> {
        self.check_serving().ok()?;
        Some(self.header.ids_due().min(self.header.sweep_due))
            .filter(|&due| due != ShardTime::NEVER)
    }

    /// `now` is the [time](Shard::time) that the next command would bring the shard to.
    pub fn chores(&mut self, now: ShardTime, view: &Arc<dyn View>) -> Chores {
        let sweep = (self.header.sweep_due <= now).then(|| {
            let logs_and_records = Space::Logs.range().start..Space::Records.range().end;
            let view = self.overlay(&logs_and_records, view);
            (Space::Logs.slot_range(self.slot), view, self.header.counter)
        });
        Chores { now, ids_expire: self.header.ids_due() <= now, sweep }
    }

    /// Applies what a sweep found. Commands may have come between the two, and so may another
    /// leader, so each trim is judged again by the log's present age and the shard's present time.
    pub(crate) fn finish_sweep(&mut self, sweep: &Sweep, facts: &mut Facts) {
        let header = &mut self.header;
        let mut complete = header.ages_changed_at <= sweep.as_of_counter;
        for trim in &sweep.trims {
            let key = keys::log(self.slot, &trim.partition, &trim.log);
            let log = facts.logs.get_mut(&key).expect("it was gathered");
            if log.max_age.is_some_and(|age| expiry(trim.newest, age) <= header.time) {
                log.mark = log.mark.max(trim.before.min(header.counter + 1));
            } else {
                complete = false;
            }
        }
        if complete {
            header.shortest_age = sweep.shortest_age;
            header.sweep_due = sweep.next_due;
            if header.counter > sweep.as_of_counter {
                header.note_append_at(sweep.as_of_time.min(header.time));
            }
        } else {
            header.sweep_due = header.time + PAUSE;
        }
        self.store_logs(facts);
    }
}

impl Header {
    fn ids_due(&self) -> ShardTime {
        match self.ids.due_in() {
            Some(Duration::ZERO) => self.time,
            Some(wait) => self.time + wait + PAUSE,
            None => ShardTime::NEVER,
        }
    }

    /// An append is blind, so it is assumed to be to the log with the shortest maximum age.
    #[inline]
    pub(crate) fn note_append(&mut self) {
        self.note_append_at(self.time);
    }

    pub(crate) fn sweep_soon(&mut self) {
        self.sweep_due = self.sweep_due.min(self.time + PAUSE);
    }

    #[inline]
    fn note_append_at(&mut self, time: ShardTime) {
        if let Some(age) = self.shortest_age {
            self.sweep_due = self.sweep_due.min(expiry(time, age.max(PAUSE)));
        }
    }
}

impl Chores {
    /// May wait for the disk. The commands are safe to drop, delay or propose twice.
    pub fn run(self) -> Result<Vec<Command>, EngineError> {
        Ok(match self.sweep {
            Some((logs, view, counter)) => {
                vec![Command::sweep(&sweep(&*view, &logs, counter, self.now)?)]
            }
            None if self.ids_expire => vec![Command::tick()],
            None => Vec::new(),
        })
    }
}

/// When what was stamped at `time` has certainly reached `age`. Stamps are rounded down.
#[inline]
fn expiry(time: ShardTime, age: Duration) -> ShardTime {
    time + age + Duration::from_millis(1)
}

fn sweep(
    view: &dyn View,
    logs: &Range<Key>,
    as_of_counter: u64,
    now: ShardTime,
) -> Result<Sweep, EngineError> {
    let (mut trims, mut next_due, mut shortest_age) =
        (Vec::new(), ShardTime::NEVER, None::<Duration>);
    view.scan(logs, Direction::Forward, &mut |key, stored| {
        let LogState { mark, max_age: Some(age) } = LogState::decode(stored)? else {
            return Ok(true);
        };
        shortest_age = Some(shortest_age.map_or(age, |shortest| shortest.min(age)));
        if trims.len() == TRIMS_PER_SWEEP {
            next_due = now;
            return Ok(true);
        }
        // Times never fall as positions rise, so the aged records are the oldest ones.
        let mut last_aged = None;
        let records = keys::records(key, mark..u64::MAX);
        view.scan(&records, Direction::Backward, &mut |record, stored| {
            let time = ShardTime(values::split(stored)?.0);
            if expiry(time, age) > now {
                next_due =
                    next_due.min(expiry(time, age).max(now + PAUSE.max(age / SWEEPS_PER_AGE)));
                return Ok(false);
            }
            last_aged = Some((keys::position_of(record)?, time));
            Ok(true)
        })?;
        if let Some((position, newest)) = last_aged {
            let mut names = Decoder(&key[keys::HEAD..]);
            let (partition, log) = (names.blob()?.to_vec(), names.blob()?.to_vec());
            trims.push(AgedRecords { partition, log, before: position + 1, newest });
        }
        Ok(true)
    })?;
    Ok(Sweep { as_of_counter, as_of_time: now, next_due, shortest_age, trims })
}
