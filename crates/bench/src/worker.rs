//! One thread of the load generator: sends its share of the load, and checks what comes back.

use std::iter::Peekable;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use flotilla_client::{Completion, Followed, Request, Response};
use flotilla_types::{Answer, Effect, Error, NodeId, Query, ShardId, WallTime, Written};
use foldhash::{HashMap, HashSet};

use crate::callers::Callers;
use crate::counters;
use crate::expiry::Expiry;
use crate::followers::{Delivery, Followers};
use crate::judge::{Ack, Judge, WRONG_KIND, Wrong};
use crate::pacer::{self, Pacer};
use crate::probes::Probes;
use crate::rooms::Rooms;
use crate::run::Plan;
use crate::sample::Sampler;
use crate::schedule::Schedule;
use crate::stats::{Kind, Stats};
use crate::traffic::{Change, Purpose, Traffic};
use crate::value::{Place, Slot, Stamp};
use crate::workload::ClientKind;

/// The least time between two rounds of sending, so that a high rate is not one wake-up a request.
/// It grows from the first to the second with a thread's rate, and such a thread also reads its replies only
/// once in a round. Both waits count in every latency.
const ROUND_PAUSES: [Duration; 2] = [Duration::from_micros(250), Duration::from_millis(1)];
const REQUESTS_PER_S_AT_LONGEST_PAUSE: f64 = 100_000.0;
/// A thread that has fallen behind still turns to its sockets after this many.
const ROUND_REQUESTS: usize = 2048;
/// The judge's memory is fetched for so many completions together.
const FETCHED_AT_ONCE: usize = 64;
/// How often to look whether the last replies are in.
const DRAIN_PAUSE: Duration = Duration::from_millis(5);
/// Clients go on trying to connect for one timeout, and this much more for each of them.
const PATIENCE_PER_CLIENT: Duration = Duration::from_millis(50);

/// Running totals, for the progress bar.
#[derive(Default)]
pub struct Progress {
    pub writes: AtomicU64,
    pub errors: AtomicU64,
}

pub struct Outcome {
    pub stats: Stats,
    pub sample: Vec<(Place, Ack)>,
    pub kept_until: Vec<(Stamp, u64)>,
}

struct Ticket {
    planned: Duration,
    purpose: Purpose,
}

pub struct Worker<'a> {
    plan: &'a Plan,
    schedule: Peekable<Schedule>,
    round_pause: Duration,
    traffic: Traffic<'a>,
    probes: Probes<'a>,
    callers: Callers<Ticket>,
    followers: Followers,
    judge: Judge,
    sampler: Sampler,
    stats: Stats,
}

impl<'a> Worker<'a> {
    /// Connects, so that the run does not begin with handshakes.
    pub async fn prepare(
        plan: &'a Plan,
        rooms: &'a Rooms,
        writes_per_s: f64,
        clients: usize,
        preloaded: bool,
    ) -> anyhow::Result<Self> {
        let Plan { workload, settings, routes, .. } = plan;
        let (warmup, duration, spec) = (settings.warmup, settings.duration, workload.rooms);
        let followed = rooms.below(spec.followed, &spec);
        let followers =
            Followers::start(routes, plan.quiet_options(), followed, spec.followers_per_room).await;
        let rate = writes_per_s * workload.arrivals_per_write();
        let schedule = Schedule::new(workload.arrivals, rate, &workload.phases, warmup, duration);
        let mut judge = Judge::new(preloaded);
        judge.expiry = Expiry::new(workload.max_age);
        let mut worker = Worker {
            plan,
            schedule: schedule.peekable(),
            round_pause: ROUND_PAUSES[1]
                .mul_f64((rate / REQUESTS_PER_S_AT_LONGEST_PAUSE).min(1.0))
                .max(ROUND_PAUSES[0]),
            traffic: Traffic::new(workload, rooms, &plan.key_order, routes.tokens().clone()),
            probes: Probes::new(
                &rooms.shards,
                routes.shard_count(),
                plan.probe_interval,
                warmup + duration,
            ),
            callers: Callers::new(
                routes,
                &settings.client,
                workload.callers,
                clients,
                settings.attempt_timeout,
            )?,
            followers: followers.context("cannot start the followers")?,
            judge,
            sampler: Sampler::new(),
            stats: Stats::new(warmup, duration, settings.client.timeout),
        };
        worker.stats.watch_shards(&rooms.shards);
        worker.connect(&rooms.shards, clients).await;
        Ok(worker)
    }

    /// Every client dials every leader at once, and tries again until it is answered or time is up.
    /// A failure here is left for the run to find and count.
    async fn connect(&mut self, shards: &[ShardId], clients: usize) {
        let leader = |&shard| (self.plan.routes.replicas(shard)[0], shard);
        let shards: HashMap<NodeId, ShardId> = shards.iter().map(leader).collect();
        let began = Instant::now();
        let patience = self.plan.settings.client.timeout
            + PATIENCE_PER_CLIENT * self.plan.connections() as u32;
        for client in 0..clients {
            shards.values().for_each(|&shard| self.greet(client, shard));
        }
        let (mut completions, mut unconnected) = (Vec::new(), HashSet::default());
        while self.callers.pending() > 0 {
            self.callers.drive(&mut completions).await;
            let (mut again, waited) = (Vec::new(), began.elapsed());
            for Completion { token, result } in completions.drain(..) {
                let Purpose::Connect(client, shard) = token.purpose else { continue };
                match result {
                    Ok(_) => self.stats.connecting.record(waited),
                    Err(error) if error.is_retryable() && waited < patience => {
                        again.push((client, shard))
                    }
                    Err(_) => _ = unconnected.insert(client),
                }
            }
            if !again.is_empty() {
                // A refusal can come at once. The thread's sockets and timers must still have their turn.
                tokio::task::yield_now().await;
            }
            again.into_iter().for_each(|(client, shard)| self.greet(client, shard));
        }
        self.stats.unconnected = unconnected.len() as u64;
    }

    fn greet(&mut self, client: usize, shard: ShardId) {
        let partition = self.plan.probe_partitions[shard.0 as usize].clone();
        let get = Request::Read(Query::Get { partition, key: "probe".into() });
        let ticket = Ticket { planned: Duration::ZERO, purpose: Purpose::Connect(client, shard) };
        self.callers.submit_from(client, get, ticket);
    }

    pub async fn run(mut self, start: Instant, progress: &Progress) -> anyhow::Result<Outcome> {
        let pacer = Pacer::new()?;
        pacer.set(Duration::ZERO)?;
        // Each of their replies is a packet, and to be woken for each would cost more than to read it.
        let callers = self.plan.workload.callers;
        let has_many = callers.client == ClientKind::Lean || callers.count.is_some();
        let (mut completions, mut deliveries) = (Vec::new(), Vec::new());
        loop {
            tokio::select! {
                // Driving comes first, since that is what sends the last round's requests.
                biased;
                () = self.callers.drive(&mut completions) => {
                    self.on_completions(&mut completions, start.elapsed(), progress);
                }
                () = self.followers.receive(&mut deliveries) => {
                    let now = start.elapsed();
                    deliveries.drain(..).for_each(|delivery| self.on_delivery(delivery, now));
                }
                expired = pacer.expired() => {
                    expired?;
                    let now = start.elapsed();
                    let Some(next_round) = self.round(now) else { break };
                    pacer.set(next_round.saturating_sub(start.elapsed()))?;
                    if has_many || self.round_pause > ROUND_PAUSES[0] {
                        pacer::stay_deaf(start + now + self.round_pause);
                    }
                }
            }
        }
        self.stats.records_undelivered = self.followers.awaited() as u64;
        self.stats.records_skipped = self.followers.skipped() as u64;
        self.stats.follow_lag = std::mem::take(&mut self.followers.lag);
        let unexplained = self.followers.unexplained() as u64;
        self.stats
            .on_wrong("a follower got a record that no acknowledgement explains", unexplained);
        self.stats.end_silences();
        let mut sample = self.sampler.into_writes();
        sample.retain(|&(place, ack)| !self.judge.may_be_deleted(place, ack));
        let (now, wall) = (start.elapsed(), WallTime::now());
        let records = sample.iter().filter(|(place, _)| place.slot == Slot::Log);
        let kept_until = records.filter_map(|&(place, ack)| {
            let left = self.judge.expiry.kept_until(place.room, ack)?.checked_sub(now)?;
            Some((ack.stamp, (wall + left).0))
        });
        Ok(Outcome { stats: self.stats, kept_until: kept_until.collect(), sample })
    }

    /// Sends what is due. Returns the time of the next round, unless the run is over.
    fn round(&mut self, now: Duration) -> Option<Duration> {
        let wall = WallTime::now();
        let timeout = self.plan.settings.client.timeout;
        self.judge.note_time(now);
        for _ in 0..ROUND_REQUESTS {
            let Some(planned) = self.schedule.next_if(|&planned| planned <= now) else { break };
            self.stats.on_sent(planned, now);
            let (request, purpose) = self.traffic.next(&mut self.judge, now, wall);
            if now - planned < timeout {
                self.callers.submit(request, Ticket { planned, purpose });
            } else {
                self.on_error(&purpose, &Error::DeadlinePassed, planned, now);
            }
        }
        while let Some((shard, planned)) = self.probes.due(now) {
            let probe =
                self.traffic.probe(self.plan.probe_partitions[shard.0 as usize].clone(), wall);
            self.callers.submit(probe, Ticket { planned, purpose: Purpose::Probe });
            self.stats.probes += u64::from(self.stats.is_measured(planned));
        }

        if let Some(next) =
            self.schedule.peek().copied().into_iter().chain(self.probes.next_visit()).min()
        {
            return Some(next.max(now + self.round_pause));
        }
        let end = self.plan.settings.warmup + self.plan.settings.duration;
        let following = self.followers.awaited() > 0 && now < end + timeout;
        (self.callers.pending() > 0 || following).then_some(now + DRAIN_PAUSE)
    }

    fn on_completions(
        &mut self,
        completions: &mut Vec<Completion<Ticket>>,
        now: Duration,
        progress: &Progress,
    ) {
        let (mut writes, mut errors) = (0, 0);
        self.stats.on_attempts(self.callers.take_attempts(), now);
        let mut completions = completions.drain(..);
        for number in 0.. {
            if number % FETCHED_AT_ONCE == 0 {
                self.prefetch(completions.as_slice());
            }
            let Some(Completion { token: Ticket { planned, purpose }, result }) =
                completions.next()
            else {
                break;
            };
            let (shard, verdict) = match (result, &purpose) {
                (Ok(Response::Answer(answer)), _) => {
                    (None, self.on_answer(&purpose, &answer, planned, now))
                }
                (Ok(Response::Written(written)), _) => {
                    (Some(written.shard.0), self.on_written(&purpose, &written, now))
                }
                (Err(Error::GuardFailed { guard: 0, version }), Purpose::Guarded(put)) => {
                    self.stats.guards_failed += u64::from(self.stats.is_measured(planned));
                    (None, self.judge.on_guard_failed(put, version))
                }
                (Err(error), _) => {
                    errors += 1;
                    self.on_error(&purpose, &error, planned, now);
                    continue;
                }
            };
            writes += u64::from(kind(&purpose) == Kind::Write);
            self.stats.on_success(kind(&purpose), shard, planned, now);
            verdict.unwrap_or_else(|wrong| self.stats.on_wrong(wrong, 1));
        }
        progress.writes.fetch_add(writes, Ordering::Relaxed);
        progress.errors.fetch_add(errors, Ordering::Relaxed);
    }

    fn prefetch(&self, completions: &[Completion<Ticket>]) {
        let next = completions.iter().take(FETCHED_AT_ONCE);
        self.judge.prefetch(next.filter_map(|it| match it.token.purpose {
            Purpose::Write(Change::Value(place, _)) => Some(place),
            _ => None,
        }));
    }

    fn on_answer(
        &mut self,
        purpose: &Purpose,
        answer: &Answer,
        planned: Duration,
        now: Duration,
    ) -> Result<(), Wrong> {
        let found = match (purpose, answer) {
            (&Purpose::Read(place, floor), _) => {
                let timely = self.judge.check_expiry(place, floor, answer, now);
                timely.and(self.judge.check(place, floor, answer))
            }
            (&Purpose::ReadForUpdate(place, floor, bytes), Answer::Item(item)) => {
                let version = item.as_ref().map(|item| item.version);
                let (request, purpose) =
                    self.traffic.guarded(place, version, bytes, &mut self.judge);
                self.callers.submit(request, Ticket { planned: now, purpose });
                self.judge.check_item(place, floor, item.as_ref())
            }
            (&Purpose::ReadCounter(place, acknowledged), Answer::Item(item)) => {
                self.judge.counters.check_read(place, acknowledged, item.as_ref())
            }
            (Purpose::Scan(scan), Answer::Scan(page)) => {
                self.plan.key_order.check(scan, page, &self.judge)
            }
            (&Purpose::History(page), Answer::Log(got)) => self.traffic.check_history(page, got),
            _ => return Err(WRONG_KIND),
        };
        let measured = self.stats.is_measured(planned);
        self.stats.reads_answered += u64::from(measured);
        self.stats.reads_found += u64::from(measured && found == Ok(true));
        found.map(drop)
    }

    fn on_written(
        &mut self,
        purpose: &Purpose,
        written: &Written,
        now: Duration,
    ) -> Result<(), Wrong> {
        let shard = written.shard;
        match (purpose, &written.effects[..]) {
            (Purpose::Probe, _) => Ok(()),
            (&Purpose::Write(change), &[effect]) => self.on_applied(change, effect, shard, now),
            (Purpose::Guarded(put), &[effect]) => {
                let guard = self.judge.on_guard_held(put, effect.version);
                guard.and(self.on_applied(Change::Value(put.place, put.stamp), effect, shard, now))
            }
            (Purpose::Batch(changes), effects) => {
                let parts = changes.iter().zip(effects);
                parts
                    .map(|(&change, &effect)| self.on_applied(change, effect, shard, now))
                    .fold(check_batch(changes, effects), Result::and)
            }
            _ => Err(WRONG_KIND),
        }
    }

    fn on_applied(
        &mut self,
        change: Change,
        effect: Effect,
        shard: ShardId,
        now: Duration,
    ) -> Result<(), Wrong> {
        let Effect { version, counter } = effect;
        if !matches!(change, Change::Trim) {
            self.probes.on_acknowledged(shard);
        }
        match change {
            Change::Value(place, stamp) => {
                let ack = Ack { version, stamp };
                self.traffic.on_acknowledged(shard, version, now);
                self.sampler.on_acknowledged(place, ack);
                self.judge
                    .on_acknowledged(place, ack)
                    .and(self.followers.on_acknowledged(place, ack, now))
            }
            Change::Increment(place, acknowledged) => {
                let count = counter.ok_or(counters::NOT_A_COUNT)?;
                self.sampler.on_acknowledged(place, Ack { version, stamp: Stamp(count as u64) });
                self.judge.counters.on_acknowledged(place, acknowledged, version, count)
            }
            Change::Delete(place, below) => {
                self.judge.on_delete_ended(place, Some(below));
                Ok(())
            }
            Change::Trim => Ok(()),
        }
    }

    fn on_error(&mut self, purpose: &Purpose, error: &Error, planned: Duration, now: Duration) {
        self.stats.on_failure(kind(purpose), error, planned, now);
        match purpose {
            &Purpose::Write(change) => self.on_failed(change, error),
            Purpose::Batch(changes) => {
                changes.iter().for_each(|&change| self.on_failed(change, error))
            }
            Purpose::Guarded(put) => self.on_failed(Change::Value(put.place, put.stamp), error),
            // The write that was to follow is missed too.
            Purpose::ReadForUpdate(..) => self.stats.on_failure(Kind::Write, error, planned, now),
            _ => {}
        }
    }

    fn on_failed(&mut self, change: Change, error: &Error) {
        match (change, error.is_outcome_unknown()) {
            (Change::Value(place, _), true) => self.followers.on_outcome_unknown(place),
            (Change::Value(_, stamp), false) => self.judge.on_not_applied(stamp),
            (Change::Increment(place, _), false) => self.judge.counters.on_not_applied(place),
            (Change::Delete(place, _), false) => self.judge.on_delete_ended(place, None),
            _ => {}
        }
    }

    fn on_delivery(&mut self, (follower, result): Delivery, now: Duration) {
        match result {
            Ok(followed) => {
                let counts = matches!(followed, Followed::Record(_)) && self.stats.is_measured(now);
                self.stats.records_followed += u64::from(counts);
                let verdict =
                    self.followers.on_delivered(follower, followed, &self.judge, now, counts);
                verdict.unwrap_or_else(|wrong| self.stats.on_wrong(wrong, 1));
            }
            Err(error) => self.stats.on_failure(Kind::Follow, &error, now, now),
        }
    }
}

fn kind(purpose: &Purpose) -> Kind {
    use Purpose::*;
    match purpose {
        Write(_) | Batch(_) | Guarded(_) => Kind::Write,
        Read(..) | ReadForUpdate(..) | ReadCounter(..) | Scan(_) | History(_) => Kind::Read,
        Probe | Connect(..) => Kind::Probe,
    }
}

fn check_batch(changes: &[Change], effects: &[Effect]) -> Result<(), Wrong> {
    let versioned = changes.iter().zip(effects).filter_map(|(change, effect)| {
        matches!(change, Change::Value(..) | Change::Increment(..)).then_some(effect.version)
    });
    let is_right = changes.len() == effects.len() && versioned.is_sorted_by(|a, b| a < b);
    if is_right { Ok(()) } else { Err("a batch was applied in part, or out of order") }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_has_an_effect_for_each_write_in_order() {
        let append = Change::Value(Place { room: 0, slot: Slot::Log }, Stamp(1));
        let check = |versions: &[u64]| {
            let effect = |&version| Effect { version, counter: None };
            check_batch(
                &[append, Change::Trim, append],
                &versions.iter().map(effect).collect::<Vec<_>>(),
            )
        };
        assert_eq!(check(&[7, 2, 8]), Ok(()));
        assert!([&[7, 2][..], &[8, 2, 7], &[7, 2, 7]].iter().all(|wrong| check(wrong).is_err()));
    }
}
