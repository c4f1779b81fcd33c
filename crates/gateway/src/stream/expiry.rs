//! When a stream with a lifetime ends, and which records go with it.
//!
//! The key `alive` counts the lifetime down in the shard's time. In format 6 the shard renews it for any append, ends
//! the records with it, and drops the `config` before a later append. So no record is ever left to judge here.
//!
//! To a stream that was last used in format 5, other clients append without
//! renewing that key, both before it runs out and long after. So each use through a gateway also leaves one
//! record in the log `used`, which the shard dates as it does the stream's own. Once `alive` has gone, each
//! later record that came within the lifetime counts as a use. The first that did not was never the stream's,
//! and it stays, with all that follow it.
//!
//! Dates settle nothing about a record that brought its own, one that follows trimmed ones, or any at all if `used`
//! is empty. Such a doubt does not end the stream, and when that does end, the records from there on stay.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use bytes::Bytes;
use flotilla_types::limits::REQUEST_ID_LEAD;
use flotilla_types::{Condition, Error, Guard, Limit, LogRange, Mutation, Record, WallTime};
use jiff::Timestamp;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Stream;
use super::requests::Lifetime;
use super::state::{State, unchanged};
use crate::failure::Failure;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Life {
    /// It has no lifetime, or `alive` is there.
    Running,
    /// `alive` has gone, but other clients' appends have kept the stream in use.
    Prolonged,
    /// The same, unless they came after its end, which only `used` could have told. Nothing renews it,
    /// or they would expire with it. So it ends once they stop, and they all stay.
    Doubted,
    Ended(Ending),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Ending {
    /// The position of the first record that may have come too late to be the stream's.
    pub latecomer: Option<u64>,
    /// Where the stream's log and `used` ended when this was judged.
    log_end: u64,
    used_end: u64,
    /// Only a wall clock says so, as when a date passes while an outage holds `alive` back.
    /// Clocks can be wrong, so its records then go only if a caller asks for that.
    pub is_only_by_date: bool,
}

/// A place in the shard's history, and the date that the shard gave it.
#[derive(Clone, Copy)]
struct Moment {
    position: u64,
    time: WallTime,
}

struct Uses {
    last: Moment,
    /// The position of the first record that may or may not have come in time.
    doubt: Option<u64>,
}

impl Stream {
    /// Holds only if the `config` is afterwards found unchanged.
    pub(super) async fn life(&self, state: &State) -> Result<Life, Failure> {
        let date = match state.lifetime {
            Lifetime::Unlimited => return Ok(Life::Running),
            Lifetime::Idle(_) => None,
            Lifetime::Until(date) => Some(wall_time(date)),
        };
        let is_alive = self.fetch(&self.key("alive")).await?.is_some();
        if is_alive {
            match date.filter(|_| state.lifetime.may_be_past()) {
                Some(date) if self.has_come(date).await? == Some(true) => {}
                _ => return Ok(Life::Running),
            }
        }
        let renewal = self.last_renewal().await?;
        let (Uses { last, doubt }, log_end, late) = self.follow_uses(state, renewal).await?;
        let (latecomer, used_end) = (doubt.or(late), renewal.position);
        let ending = Ending { latecomer, log_end, used_end, is_only_by_date: is_alive };
        if date.is_some() || late.is_some() || last.time == renewal.time {
            return Ok(Life::Ended(ending));
        }
        let due = state.lifetime.due_after(last.time);
        Ok(match self.has_come(due).await? {
            Some(true) => Life::Ended(ending),
            // With only its own clock to go by, the gateway allows for what a node would.
            None if due <= wall_time(Timestamp::now() - REQUEST_ID_LEAD) => {
                Life::Ended(Ending { is_only_by_date: true, ..ending })
            }
            _ if used_end == 0 => Life::Doubted,
            _ => Life::Prolonged,
        })
    }

    /// Whether all that came after the last renewal surely came in time.
    pub(super) async fn has_no_doubtful_record(&self, state: &State) -> Result<bool, Error> {
        let (uses, _, late) = self.follow_uses(state, self.last_renewal().await?).await?;
        Ok(uses.doubt.or(late).is_none())
    }

    /// Goes through the records after `renewal`. Also returns the log's end, and the position of the first
    /// record that was surely late.
    async fn follow_uses(
        &self,
        state: &State,
        renewal: Moment,
    ) -> Result<(Uses, u64, Option<u64>), Error> {
        // A caller who may only read never renews, and would go through more with each request.
        let reached = self.key(&format!("reached/{}/{}", state.id, renewal.position));
        let mut uses = match self.recall(&reached) {
            Some((position, time, doubt)) => {
                Uses { last: Moment { position, time: WallTime(time) }, doubt }
            }
            None => Uses { last: self.before_any_later_record(renewal).await?, doubt: None },
        };
        let is_idle = matches!(state.lifetime, Lifetime::Idle(_));
        let lacks_renewal = is_idle && renewal.position == 0;
        loop {
            let page = self.read_log(Some(uses.last.position + 1)).await?;
            let mut may_lack_uses = lacks_renewal || (is_idle && page.trimmed_before.is_some());
            let log_end = page.end.unwrap_or(0);
            for &Record { position, time, kind, .. } in &page.records {
                uses.last.position = position;
                let is_late = time > state.lifetime.due_after(uses.last.time);
                if is_late && kind.target().is_some() {
                    // A marker holds nothing to keep.
                    continue;
                } else if is_late && !may_lack_uses {
                    return Ok((uses, log_end, Some(position)));
                } else if is_late || time < uses.last.time {
                    uses.doubt.get_or_insert(position);
                }
                (uses.last.time, may_lack_uses) = (time.max(uses.last.time), lacks_renewal);
            }
            self.memorize(&reached, (uses.last.position, uses.last.time.0, uses.doubt));
            if !page.more {
                return Ok((uses, log_end, None));
            }
        }
    }

    /// The restore of a partition keeps dates, but numbers one log after another.
    async fn before_any_later_record(&self, renewal: Moment) -> Result<Moment, Error> {
        let (partition, log) = (self.partition.clone(), self.log.clone());
        let later = LogRange::Since(WallTime(renewal.time.0 + 1));
        let page = self.session.client.read_log(partition, log, later, 1, true).await?;
        let position = page.records.first().map_or(u64::MAX, |first| first.position - 1);
        Ok(Moment { position: position.min(renewal.position), ..renewal })
    }

    fn recall<T: DeserializeOwned>(&self, name: &Bytes) -> Option<T> {
        serde_json::from_slice(&self.hint(name)?.value).ok()
    }

    /// Among the hints, so it may be forgotten.
    fn memorize(&self, name: &Bytes, value: impl Serialize) {
        self.remember(name, &serde_json::to_vec(&value).expect("it is plain data"), 0);
    }

    /// At position 0 if there is no record of one.
    async fn last_renewal(&self) -> Result<Moment, Error> {
        let (partition, log) = (self.partition.clone(), self.key("used"));
        let page = self.session.client.read_log(partition, log, LogRange::LATEST, 1, true).await?;
        let last = page.records.last().map(|it| Moment { position: it.position, time: it.time });
        Ok(last.unwrap_or(Moment { position: 0, time: WallTime::UNKNOWN }))
    }

    /// Whether the shard's wall clock has reached `date`. `None` if this caller cannot write.
    ///
    /// The batch never applies. A shard refuses a record that is dated in its future, and otherwise goes on to
    /// an erasure that must fail.
    async fn has_come(&self, date: WallTime) -> Result<Option<bool>, Error> {
        let log = self.key("clock");
        let dated = Mutation::AppendAt { log: log.clone(), record: Bytes::new(), time: date };
        match self.write(Vec::new(), vec![dated, Mutation::Erase { log, position: 1 }]).await {
            Ok(_) | Err(Error::NoSuchRecord) => Ok(Some(true)),
            Err(Error::TimeOutOfOrder | Error::FutureRequestId) => Ok(Some(false)),
            Err(Error::Denied | Error::DiskFull) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// What a batch that creates a stream must do to start its lifetime.
    pub(super) async fn begin_life(&self, lifetime: Lifetime) -> Result<Vec<Mutation>, Error> {
        let ttl = match lifetime {
            Lifetime::Unlimited => return Ok(Vec::new()),
            Lifetime::Idle(seconds) => Duration::from_secs(seconds),
            Lifetime::Until(date) => {
                // If the guard fails, so will the creation's.
                let is_new = unchanged(self.key("config"), None);
                self.write(vec![is_new], self.note_use().into()).await?;
                // A clock that is ahead would shorten it for good.
                let now = self.last_renewal().await?.time.min(wall_time(Timestamp::now()));
                Duration::from_millis(wall_time(date).0.saturating_sub(now.0))
            }
        };
        Ok(self.keep_alive(ttl).into_iter().chain(self.note_use()).collect())
    }

    /// The start of a batch that applies only while the stream has not expired, and counts as a use.
    pub(super) fn touch(&self, state: &State, life: Life) -> (Option<Guard>, Vec<Mutation>) {
        let renewal = match state.lifetime {
            _ if life == Life::Doubted => return (None, Vec::new()),
            Lifetime::Unlimited => return (None, Vec::new()),
            Lifetime::Idle(seconds) => self.keep_alive(Duration::from_secs(seconds)),
            Lifetime::Until(_) => None,
        };
        let is_alive = Guard { key: self.key("alive"), condition: Condition::Exists };
        let guard = (life != Life::Prolonged).then_some(is_alive);
        (guard, renewal.into_iter().chain(self.note_use()).collect())
    }

    /// Renews the stream's TTL, if it has one and the caller may write. `false` if it is no longer as it was found.
    pub(super) async fn renew(&self, state: &State, life: Life) -> Result<bool, Error> {
        let Lifetime::Idle(seconds) = state.lifetime else { return Ok(true) };
        let (is_alive, mutations) = self.touch(state, life);
        if mutations.is_empty() {
            return Ok(true);
        }
        let mut guards = vec![unchanged(self.key("config"), state.version)];
        guards.extend(is_alive);
        let mut outcome = self.write(guards.clone(), mutations).await.map(|it| it.is_some());
        if outcome == Err(Error::DiskFull) {
            outcome = match self.renew_in_no_room(state, guards, Duration::from_secs(seconds)).await
            {
                // The ration is spent. The shard's time stands still meanwhile.
                Err(Error::Overloaded(Limit::Storage)) => Ok(true),
                outcome => outcome,
            };
        }
        match outcome {
            Err(Error::Denied | Error::DiskFull) => Ok(true),
            outcome => outcome,
        }
    }

    /// A nearly full disk takes a renewal by itself, but out of its ration for deletes. So one lasts a while longer,
    /// and stands for all the uses in that while.
    async fn renew_in_no_room(
        &self,
        state: &State,
        guards: Vec<Guard>,
        ttl: Duration,
    ) -> Result<bool, Error> {
        static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
        let (covered, now) = (self.key(&format!("covered/{}", state.id)), ORIGIN.elapsed());
        if self.recall(&covered).is_some_and(|until: Duration| now < until) {
            return Ok(true);
        }
        // The record in `used` would no longer be of the last use.
        self.write(guards.clone(), vec![self.drop_uses()]).await.ok();
        let renewal = Vec::from_iter(self.keep_alive(ttl + ttl / 4));
        let written = self.write(guards, renewal).await?;
        Ok(written.inspect(|_| self.memorize(&covered, now + ttl / 4)).is_some())
    }

    /// Removes a stream that has ended. Returns whether it was still as it was found.
    pub(super) async fn expire(&self, state: &State, ending: Ending) -> Result<bool, Error> {
        let mut guards = vec![
            unchanged(self.key("config"), state.version),
            Guard { key: self.key("used"), condition: Condition::LogEndsAt(ending.used_end) },
        ];
        guards.extend((!ending.is_only_by_date).then(|| unchanged(self.key("alive"), None)));
        let log = self.log.clone();
        let records = match ending.latecomer {
            Some(before) => Mutation::Trim { log, before },
            None => {
                guards.push(self.ends_at(ending.log_end));
                Mutation::DropLog { log }
            }
        };
        let drops = vec![records, self.drop_keys(), self.drop_uses()];
        Ok(self.write(guards, drops).await?.is_some())
    }

    pub(super) fn drop_uses(&self) -> Mutation {
        Mutation::DropLog { log: self.key("used") }
    }

    fn note_use(&self) -> [Mutation; 2] {
        [self.drop_uses(), Mutation::Append { log: self.key("used"), record: Bytes::new() }]
    }

    fn keep_alive(&self, ttl: Duration) -> Option<Mutation> {
        let (key, value) = (self.key("alive"), Bytes::new());
        (!ttl.is_zero()).then_some(Mutation::PutWithTtl { key, value, ttl })
    }
}

impl Lifetime {
    /// By this machine's clock, which only says when the shard is worth asking.
    pub(super) fn may_be_past(self) -> bool {
        matches!(self, Lifetime::Until(date) if date <= Timestamp::now())
    }

    /// The last date at which the stream lives, if it was last used at `last_use`.
    fn due_after(self, last_use: WallTime) -> WallTime {
        match self {
            Lifetime::Unlimited => WallTime(u64::MAX),
            Lifetime::Idle(seconds) => {
                WallTime(last_use.0.saturating_add(seconds.saturating_mul(1000)))
            }
            Lifetime::Until(date) => wall_time(date).max(last_use),
        }
    }
}

/// A record's date must be above 0.
fn wall_time(date: Timestamp) -> WallTime {
    WallTime(date.as_millisecond().max(1) as u64)
}
