//! When a stream with a lifetime ends.
//!
//! The key `alive` counts the lifetime down in the shard's time. The shard renews it for any append, ends the records
//! with it, and drops the `config` before a later append. So a gateway never judges which records were a stream's.
//! It removes records only for a `DELETE`, or for a `PUT` once the shard has said that their stream is over.
//!
//! A shard of format 5 did none of that, and other clients could append to the log long after the stream's end.
//! So records that are there once `alive` has gone are *doubtful*, and wait for an [operator's word](super::settle).

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use bytes::Bytes;
use flotilla_types::{Condition, Error, Guard, Limit, LogRange, Mutation, WallTime};
use jiff::Timestamp;

use super::requests::Lifetime;
use super::state::{State, unchanged};
use super::{ATTEMPTS, Stream, contended};
use crate::failure::Failure;

/// How far a gateway's clock may be from a shard's, if it is to turn a date into a TTL.
const CLOCK_SKEW: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Life {
    /// It has no lifetime, or `alive` is there and any date has yet to come.
    Running,
    /// The shard's clocks have passed its date while `alive` is still there, as after an outage.
    /// Clocks can be wrong, so no read removes its records.
    Overdue,
    /// `alive` has gone, and so have its records.
    Ended,
    /// `alive` has gone, and the log has records that may or may not be the stream's.
    Doubtful,
}

pub(super) fn doubtful() -> Failure {
    Failure::conflict(
        "the stream's lifetime is over, but its log has records that may have come later. \
         DELETE removes them all, or an operator can run `flotilla settle-streams`",
    )
}

impl Stream {
    /// Holds only if the `config` is afterwards found unchanged.
    pub(super) async fn life(&self, state: &State) -> Result<Life, Failure> {
        if state.lifetime == Lifetime::Unlimited {
            return Ok(Life::Running);
        }
        let alive = self.key("alive");
        if self.fetch(&alive).await?.is_none() {
            // A restore may have yet to bring that key, or may bring it while the log is read.
            self.check_not_restoring().await?;
            let has_records = self.read_log(None).await?.end > Some(0);
            if self.fetch(&alive).await?.is_none() {
                return Ok(if has_records { Life::Doubtful } else { Life::Ended });
            }
        }
        match state.lifetime.may_be_past() && self.is_past_its_date(state).await? {
            true => Ok(Life::Overdue),
            false => Ok(Life::Running),
        }
    }

    /// By the shard's clocks. A caller who cannot write cannot ask them, and is told that it is not.
    pub(super) async fn is_past_its_date(&self, state: &State) -> Result<bool, Error> {
        let Lifetime::Until(date) = state.lifetime else { return Ok(false) };
        match self.has_come(date).await {
            Err(Error::Denied | Error::DiskFull) => Ok(false),
            answer => answer,
        }
    }

    /// Whether the shard's wall clock has reached `date`.
    ///
    /// The batch never applies. A shard refuses a record that is dated in its future, and otherwise goes on to
    /// an erasure that must fail.
    async fn has_come(&self, date: Timestamp) -> Result<bool, Error> {
        // A record's date must be above 0.
        let (log, time) = (self.key("clock"), WallTime(date.as_millisecond().max(1) as u64));
        let dated = Mutation::AppendAt { log: log.clone(), record: Bytes::new(), time };
        match self.write(Vec::new(), vec![dated, Mutation::Erase { log, position: 1 }]).await {
            Ok(_) | Err(Error::NoSuchRecord) => Ok(true),
            Err(Error::TimeOutOfOrder) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Whether the shard holds that the stream is over, and that all its log's records are the stream's.
    ///
    /// The batch never applies, since one of its guards must fail. The shard hides the keys of such a stream
    /// from a batch that appends.
    pub(super) async fn is_over_by_its_shard(&self) -> Result<bool, Error> {
        let guard = |condition| Guard { key: self.key("config"), condition };
        let guards = [Condition::Absent, Condition::Exists].map(guard).into();
        match self.send(guards, self.appends(&[Bytes::new()]).collect()).await {
            Err(Error::GuardFailed { guard, .. }) => Ok(guard == 1),
            outcome => outcome.map(|_| false),
        }
    }

    /// A time that the shard's clocks have reached, and at most twice [`CLOCK_SKEW`] ago.
    ///
    /// If they are further than that skew from this machine's, nothing shows which is wrong, and so what a date means.
    async fn agreed_time(&self) -> Result<Timestamp, Failure> {
        let disagree = |which: &str| {
            let why = format!(
                "the gateway's clock is over {CLOCK_SKEW:?} {which} the nodes', so no date can be set; \
                 put the clocks right, or use Stream-TTL"
            );
            Failure::new(StatusCode::SERVICE_UNAVAILABLE, why)
        };
        for _ in 0..ATTEMPTS {
            let soon = Timestamp::now() + CLOCK_SKEW;
            if !self.has_come(soon).await? {
                for lead in [Duration::ZERO, CLOCK_SKEW / 10, CLOCK_SKEW] {
                    let earlier = Timestamp::now() - lead;
                    if self.has_come(earlier).await? {
                        return Ok(earlier);
                    }
                }
                return Err(disagree("ahead of"));
            } else if Timestamp::now() < soon {
                return Err(disagree("behind"));
            }
            // The question took so long that the answer shows nothing.
        }
        Err(contended())
    }

    /// What a batch that creates a stream must do to start its lifetime. `None` if it has none, or that is over already.
    pub(super) async fn begin_life(&self, lifetime: Lifetime) -> Result<Option<Mutation>, Failure> {
        let ttl = match lifetime {
            Lifetime::Unlimited => Duration::ZERO,
            Lifetime::Idle(seconds) => Duration::from_secs(seconds),
            Lifetime::Until(date) => {
                let left = date.as_millisecond() - self.agreed_time().await?.as_millisecond();
                let is_near = left <= 2 * CLOCK_SKEW.as_millis() as i64;
                match is_near && self.has_come(date).await? {
                    true => Duration::ZERO,
                    false => Duration::from_millis(left.max(1) as u64),
                }
            }
        };
        Ok(self.keep_alive(ttl))
    }

    /// The start of a batch that applies only while the stream has not expired, and counts as a use.
    pub(super) fn touch(&self, state: &State) -> (Option<Guard>, Option<Mutation>) {
        let is_alive = Some(Guard { key: self.key("alive"), condition: Condition::Exists });
        match state.lifetime {
            Lifetime::Unlimited => (None, None),
            Lifetime::Idle(seconds) => (is_alive, self.keep_alive(Duration::from_secs(seconds))),
            Lifetime::Until(_) => (is_alive, None),
        }
    }

    /// Renews the stream's TTL, if it has one and the caller may write. `false` if it is no longer as it was found.
    pub(super) async fn renew(&self, state: &State) -> Result<bool, Error> {
        let Lifetime::Idle(seconds @ 1..) = state.lifetime else { return Ok(true) };
        let (key, ttl) = (self.key("alive"), Duration::from_secs(seconds));
        let is_alive = Guard { key: key.clone(), condition: Condition::Exists };
        let guards = vec![unchanged(self.key("config"), state.version), is_alive];
        // With no value, each read would take from a nearly full disk's ration for deletes.
        let renewal = Mutation::PutWithTtl { key, value: "+".into(), ttl };
        let mut outcome = self.write(guards.clone(), vec![renewal]).await.map(|it| it.is_some());
        if outcome == Err(Error::DiskFull) {
            outcome = match self.renew_in_no_room(state, guards, ttl).await {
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

    /// A nearly full disk takes an empty renewal, but out of its ration for deletes. So one lasts a while longer,
    /// and stands for all the uses in that while.
    async fn renew_in_no_room(
        &self,
        state: &State,
        guards: Vec<Guard>,
        ttl: Duration,
    ) -> Result<bool, Error> {
        static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
        // This is only among the hints, so it may be forgotten.
        let (covered, now) = (self.key(&format!("covered/{}", state.id)), ORIGIN.elapsed());
        let until = self.hint(&covered).and_then(|it| serde_json::from_slice(&it.value).ok());
        if until.is_some_and(|until: Duration| now < until) {
            return Ok(true);
        }
        let renewal = Vec::from_iter(self.keep_alive(ttl + ttl / 4));
        let is_renewed = self.write(guards, renewal).await?.is_some();
        if is_renewed {
            let until = serde_json::to_vec(&(now + ttl / 4)).expect("it is plain data");
            self.remember(&covered, &until, 0);
        }
        Ok(is_renewed)
    }

    /// Removes the stream and its log, if its `config` is unchanged and `guards` hold. Returns whether it did.
    pub(super) async fn remove(
        &self,
        state: &State,
        mut guards: Vec<Guard>,
    ) -> Result<bool, Error> {
        guards.push(unchanged(self.key("config"), state.version));
        // In this order the log's trim mark is beyond even the last offset, which is then refused.
        let mut drops = vec![self.drop_keys(), Mutation::DropLog { log: self.log.clone() }];
        drops.extend(self.drop_of_uses(state).await?);
        Ok(self.write(guards, drops).await?.is_some())
    }

    /// Removes what is left of one that has [ended](Life::Ended), which is no record.
    pub(super) async fn clear_away(&self, state: &State) -> Result<bool, Error> {
        self.remove(state, vec![unchanged(self.key("alive"), None), self.ends_at(0)]).await
    }

    /// Release 0.3 kept a log `used` for each stream with a lifetime. A drop of an absent log would leave a mark.
    pub(super) async fn drop_of_uses(&self, state: &State) -> Result<Option<Mutation>, Error> {
        if state.lifetime == Lifetime::Unlimited {
            return Ok(None);
        }
        let (partition, log) = (self.partition.clone(), self.key("used"));
        let page = self.session.client.read(partition, log.clone(), LogRange::LATEST, 1).await?;
        Ok((!page.records.is_empty()).then_some(Mutation::DropLog { log }))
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
}
