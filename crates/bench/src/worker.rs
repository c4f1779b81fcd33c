//! One thread of the load generator: sends its share of the load, and checks what comes back.

use std::iter::Peekable;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use flotilla_client::{Client, Completion, Followed, Request, Response};
use flotilla_types::{Error, NodeId, Query, ShardId, WallTime, Written};
use foldhash::HashMap;

use crate::followers::{Delivery, Followers};
use crate::judge::{Ack, Judge, Wrong};
use crate::pacer::Pacer;
use crate::probes::Probes;
use crate::rooms::Rooms;
use crate::run::Plan;
use crate::sample::Sampler;
use crate::schedule::Schedule;
use crate::stats::{Kind, Stats};
use crate::traffic::{Purpose, Traffic};
use crate::transport::Transport;
use crate::value::Place;

/// The least time between two rounds of sending, so that a high rate is not one wake-up a request.
const ROUND_PAUSE: Duration = Duration::from_micros(250);
/// A thread that has fallen behind still turns to its sockets after this many.
const ROUND_REQUESTS: usize = 2048;
/// How often to look whether the last replies are in.
const DRAIN_PAUSE: Duration = Duration::from_millis(5);

/// Running totals, for the progress bar.
#[derive(Default)]
pub struct Progress {
    pub writes: AtomicU64,
    pub errors: AtomicU64,
}

pub struct Outcome {
    pub stats: Stats,
    pub sample: Vec<(Place, Ack)>,
}

struct Ticket {
    planned: Duration,
    purpose: Purpose,
}

pub struct Worker<'a> {
    plan: &'a Plan,
    schedule: Peekable<Schedule>,
    traffic: Traffic<'a>,
    probes: Probes<'a>,
    transport: Transport<Ticket>,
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
    ) -> anyhow::Result<Self> {
        let Plan { workload, settings, routes, .. } = plan;
        let (warmup, duration, spec) = (settings.warmup, settings.duration, workload.rooms);
        let followed = &rooms.rooms[..rooms.rooms.partition_point(|&room| room < spec.followed)];
        let client = Client::new(routes.clone(), plan.quiet_options());
        let followers = Followers::start(&client, followed, spec.followers_per_room).await;
        let rate = writes_per_s * workload.requests_per_write();
        let schedule = Schedule::new(workload.arrivals, rate, &workload.phases, warmup, duration);
        let mut worker = Worker {
            plan,
            schedule: schedule.peekable(),
            traffic: Traffic::new(workload, rooms.popularity(), routes.shard_count()),
            probes: Probes::new(
                &rooms.shards,
                routes.shard_count(),
                plan.probe_interval,
                warmup + duration,
            ),
            transport: Transport::new(routes.clone(), settings.client.clone(), settings.unary)?,
            followers: followers.context("cannot start the followers")?,
            judge: Judge::new(),
            sampler: Sampler::new(),
            stats: Stats::new(warmup, duration, settings.client.timeout),
        };
        worker.touch_leaders(&rooms.shards).await;
        Ok(worker)
    }

    /// A failure here is left for the run to find and count.
    async fn touch_leaders(&mut self, shards: &[ShardId]) {
        let leader = |&shard| (self.plan.routes.replicas(shard)[0], shard);
        for shard in shards.iter().map(leader).collect::<HashMap<NodeId, ShardId>>().into_values() {
            let partition = self.plan.probe_partitions[shard.0 as usize].clone();
            let ticket = Ticket { planned: Duration::ZERO, purpose: Purpose::Probe };
            self.transport
                .submit(Request::Read(Query::Get { partition, key: "probe".into() }), ticket);
        }
        while self.transport.pending() > 0 {
            self.transport.drive(&mut Vec::new()).await;
        }
    }

    pub async fn run(mut self, start: Instant, progress: &Progress) -> anyhow::Result<Outcome> {
        let pacer = Pacer::new()?;
        pacer.set(Duration::ZERO)?;
        let (mut completions, mut deliveries) = (Vec::new(), Vec::new());
        loop {
            tokio::select! {
                // Driving comes first, since that is what sends the last round's requests.
                biased;
                () = self.transport.drive(&mut completions) => {
                    self.on_completions(&mut completions, start.elapsed(), progress);
                }
                () = self.followers.receive(&mut deliveries) => {
                    let now = start.elapsed();
                    deliveries.drain(..).for_each(|delivery| self.on_delivery(delivery, now));
                }
                expired = pacer.expired() => {
                    expired?;
                    let Some(next_round) = self.round(start.elapsed()) else { break };
                    pacer.set(next_round.saturating_sub(start.elapsed()))?;
                }
            }
        }
        self.stats.records_undelivered = self.followers.awaited() as u64;
        let unexplained = self.followers.unexplained() as u64;
        self.stats
            .on_wrong("a follower got a record that no acknowledgement explains", unexplained);
        Ok(Outcome { stats: self.stats, sample: self.sampler.into_writes() })
    }

    /// Sends what is due. Returns the time of the next round, unless the run is over.
    fn round(&mut self, now: Duration) -> Option<Duration> {
        let wall = WallTime::now();
        let timeout = self.plan.settings.client.timeout;
        for _ in 0..ROUND_REQUESTS {
            let Some(planned) = self.schedule.next_if(|&planned| planned <= now) else { break };
            self.stats.lag = self.stats.lag.max(now - planned);
            let (request, purpose) = self.traffic.next(&mut self.judge, now, wall);
            if now - planned < timeout {
                self.transport.submit(request, Ticket { planned, purpose });
            } else {
                self.stats.on_failure(kind(purpose), &Error::DeadlinePassed, planned, now);
            }
        }
        while let Some((shard, planned)) = self.probes.due(now) {
            let probe =
                self.traffic.probe(self.plan.probe_partitions[shard.0 as usize].clone(), wall);
            self.transport.submit(probe, Ticket { planned, purpose: Purpose::Probe });
            self.stats.probes += u64::from(self.stats.is_measured(planned));
        }

        if let Some(next) =
            self.schedule.peek().copied().into_iter().chain(self.probes.next_visit()).min()
        {
            return Some(next.max(now + ROUND_PAUSE));
        }
        let end = self.plan.settings.warmup + self.plan.settings.duration;
        let following = self.followers.awaited() > 0 && now < end + timeout;
        (self.transport.pending() > 0 || following).then_some(now + DRAIN_PAUSE)
    }

    fn on_completions(
        &mut self,
        completions: &mut Vec<Completion<Ticket>>,
        now: Duration,
        progress: &Progress,
    ) {
        let (mut writes, mut errors) = (0, 0);
        for Completion { token: Ticket { planned, purpose }, result } in completions.drain(..) {
            let (shard, verdict) = match (result, purpose) {
                (Err(error), _) => {
                    errors += 1;
                    self.on_error(purpose, &error);
                    self.stats.on_failure(kind(purpose), &error, planned, now);
                    continue;
                }
                (Ok(Response::Answer(answer)), Purpose::Read(place, floor)) => {
                    let found = self.judge.check(place, floor, &answer);
                    let measured = self.stats.is_measured(planned);
                    self.stats.reads_answered += u64::from(measured);
                    self.stats.reads_found += u64::from(measured && found == Ok(true));
                    (None, found.map(drop))
                }
                (Ok(Response::Answer(_)), _) | (Ok(Response::Written(_)), Purpose::Read(..)) => {
                    (None, Err("an answer of the wrong kind"))
                }
                (Ok(Response::Written(written)), _) => {
                    writes += u64::from(kind(purpose) == Kind::Write);
                    (Some(written.shard.0), self.on_written(purpose, &written, now))
                }
            };
            self.stats.on_success(kind(purpose), shard, planned, now);
            verdict.unwrap_or_else(|wrong| self.stats.on_wrong(wrong, 1));
        }
        progress.writes.fetch_add(writes, Ordering::Relaxed);
        progress.errors.fetch_add(errors, Ordering::Relaxed);
    }

    fn on_written(
        &mut self,
        purpose: Purpose,
        written: &Written,
        now: Duration,
    ) -> Result<(), Wrong> {
        let Purpose::Write(place, stamp) = purpose else { return Ok(()) };
        let ack = Ack { version: written.effects[0].version, stamp };
        self.probes.on_acknowledged(written.shard);
        self.traffic.on_acknowledged(written.shard, ack.version, now);
        self.judge.on_acknowledged(place, ack);
        self.sampler.on_acknowledged(place, ack);
        self.followers.on_acknowledged(place, ack)
    }

    fn on_error(&mut self, purpose: Purpose, error: &Error) {
        match purpose {
            Purpose::Write(place, _) if error.is_outcome_unknown() => {
                self.followers.on_outcome_unknown(place)
            }
            Purpose::Write(_, stamp) => self.judge.on_not_applied(stamp),
            _ => {}
        }
    }

    fn on_delivery(&mut self, (follower, result): Delivery, now: Duration) {
        match result {
            Ok(followed) => {
                let counts = matches!(followed, Followed::Record(_)) && self.stats.is_measured(now);
                self.stats.records_followed += u64::from(counts);
                let verdict = self.followers.on_delivered(follower, followed, &self.judge);
                verdict.unwrap_or_else(|wrong| self.stats.on_wrong(wrong, 1));
            }
            Err(error) => self.stats.on_failure(Kind::Follow, &error, now, now),
        }
    }
}

fn kind(purpose: Purpose) -> Kind {
    match purpose {
        Purpose::Write(..) | Purpose::Trim => Kind::Write,
        Purpose::Read(..) => Kind::Read,
        Purpose::Probe => Kind::Probe,
    }
}
