//! One run at one rate: starts the threads together, watches them, and sums them up.

use std::io::IsTerminal;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytes::Bytes;
use flotilla_client::{Client, Options, Routes};
use flotilla_control::Admin;
use flotilla_types::{MaxAgeRule, NodeId, ShardId, WallTime};
use indicatif::{ProgressBar, ProgressStyle};
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::sleep_until;

use crate::Slice;
use crate::report::{Conditions, Report};
use crate::rooms::{self, Rooms};
use crate::sample::Sample;
use crate::scans::KeyOrder;
use crate::servers::{Scrape, Servers};
use crate::stats::Stats;
use crate::value::{LOG, ROOM_PREFIX};
use crate::worker::{Outcome, Progress, Worker};
use crate::workload::WriteOp;
use crate::{Workload, pacer, preload, probes};

/// By default, probes are spaced so as to add no more than this many writes a second.
const PROBES_PER_S: f64 = 2000.0;
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// A maximum age is a write to every shard.
const MAX_AGE_PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Debug)]
pub struct Settings {
    pub addrs: Vec<String>,
    pub client: Options,
    pub warmup: Duration,
    pub duration: Duration,
    pub slice: Slice,
    /// Leave out the shards that have a replica on this node.
    pub avoid_node: Option<NodeId>,
    pub threads: usize,
    /// An earlier run has done the workload's preload.
    pub skip_preload: bool,
    /// Callers give up on an attempt after this long, and retry until the client's timeout.
    pub attempt_timeout: Option<Duration>,
    /// How long a shard may go without a write before it is probed.
    pub probe_interval: Option<Duration>,
    /// The nodes' HTTP addresses, to read their metrics from.
    pub metrics: Vec<String>,
    pub save_sample: Option<PathBuf>,
}

/// What all the threads of all the runs share.
pub struct Plan {
    pub workload: Workload,
    pub settings: Settings,
    pub routes: Routes,
    /// By shard.
    pub probe_partitions: Vec<Bytes>,
    pub probe_interval: Duration,
    pub key_order: KeyOrder,
    /// By thread.
    rooms: Vec<Rooms>,
    /// Every key is known to have a value.
    preloaded: AtomicBool,
    preload_took: Duration,
}

impl Plan {
    /// For the clients that carry no load.
    pub fn quiet_options(&self) -> Options {
        Options { keep_warm: false, ..self.settings.client.clone() }
    }

    pub fn connections(&self) -> usize {
        self.workload.callers.count.map_or(self.rooms.len(), usize::from)
    }

    /// For the run that is about to start. What one run deletes, the next cannot know.
    fn take_preloaded(&self) -> bool {
        self.preloaded.fetch_and(!deletes(&self.workload), Ordering::Relaxed)
    }
}

fn deletes(workload: &Workload) -> bool {
    workload.single_writes().any(|op| matches!(op, WriteOp::Delete {}))
}

pub struct Bench(Arc<Plan>);

impl Bench {
    /// Also sets the maximum age, and preloads.
    pub async fn connect(workload: Workload, mut settings: Settings) -> anyhow::Result<Bench> {
        let clients = workload.callers.count;
        settings.threads = settings.threads.min(clients.map_or(usize::MAX, usize::from));
        ensure!(settings.threads > 0 && !settings.duration.is_zero(), "there is nothing to run");
        let routes = Routes::discover(&settings.addrs, &settings.client).await?;
        // A separate client talks to every node.
        let spread = clients.is_some();
        let mut owners = rooms::owners(&routes, settings.slice, settings.threads, spread);
        for (shard, owner) in (0..).map(ShardId).zip(&mut owners) {
            if settings.avoid_node.is_some_and(|node| routes.replicas(shard).contains(&node)) {
                *owner = None;
            }
        }
        let mut rooms = Rooms::divide(&workload.rooms, routes.tokens(), &owners, settings.threads);
        rooms.retain(|rooms| !rooms.shards.is_empty());
        ensure!(rooms.iter().any(|rooms| rooms.weight > 0.0), "this slice has no rooms");

        // The run that preloaded has set it, so this one needs no admin.
        let is_prepared = workload.preloaded_bytes() > 0 && settings.skip_preload;
        if let Some(max_age) = workload.max_age.filter(|_| !is_prepared) {
            let rule = MaxAgeRule { prefix: ROOM_PREFIX.into(), log: Some(LOG), max_age };
            let admin = Admin::new(settings.addrs.clone(), MAX_AGE_PATIENCE);
            let admin =
                admin.with_dialer(settings.client.dialer.clone()).keeping_to(routes.cluster());
            admin.set_max_ages(&[rule]).await.context("cannot set the maximum age")?;
        }
        let began = Instant::now();
        if workload.preloaded_bytes() > 0 && !settings.skip_preload {
            let client = Client::new(routes.clone(), settings.client.clone());
            preload::run(&client, &workload, &rooms).await?;
        }
        let preload_took = began.elapsed();
        let preloaded =
            workload.preload.is_some() && !(settings.skip_preload && deletes(&workload));

        let spaced = Duration::from_secs_f64(owners.iter().flatten().count() as f64 / PROBES_PER_S);
        let probe_interval = settings
            .probe_interval
            .unwrap_or(spaced.max(MIN_PROBE_INTERVAL).min(settings.duration));
        let probe_partitions = probes::partitions(routes.tokens());
        Ok(Bench(Arc::new(Plan {
            key_order: KeyOrder::new(workload.rooms.keys),
            preloaded: preloaded.into(),
            preload_took,
            workload,
            settings,
            routes,
            probe_partitions,
            probe_interval,
            rooms,
        })))
    }

    pub async fn run(&self, writes_per_s: f64) -> anyhow::Result<Report> {
        let Plan { settings, routes, .. } = &*self.0;
        let progress = Arc::new(Progress::default());
        let (mut threads, start) = self.start_threads(writes_per_s, &progress).await?;
        let started = WallTime::now() + settings.warmup;
        if !std::io::stderr().is_terminal() {
            // In place of the progress bar, for a script that times a fault or a profile.
            eprintln!("measuring from {} (Unix time in ms)", started.0);
        }
        let (servers, generator_cores) = tokio::select! {
            measured = self.measure_cpu(start) => measured,
            never = self.show_progress(writes_per_s, start, &progress) => match never {},
        };

        let mut stats = Stats::new(settings.warmup, settings.duration, settings.client.timeout);
        let mut sample = Sample { cluster: routes.cluster(), ..Sample::default() };
        while let Some(outcome) = threads.join_next().await {
            let outcome = outcome??;
            stats.add(outcome.stats);
            sample.writes.extend(outcome.sample);
            sample.kept_until.extend(outcome.kept_until);
        }
        if let Some(path) = &settings.save_sample {
            sample.save(path)?;
        }
        let read_back =
            sample.read_back(&Client::new(routes.clone(), self.0.quiet_options())).await;

        let conditions = Conditions {
            workload: self.0.workload.name.clone(),
            rate: writes_per_s,
            nodes: routes.nodes().len(),
            shards: routes.shard_count(),
            started_unix_ms: started.0,
            duration_s: settings.duration.as_secs_f64(),
            warmup_s: settings.warmup.as_secs_f64(),
            transport: self.0.workload.callers.calls,
            client: self.0.workload.callers.client,
            values: self.0.workload.values,
            attempt_timeout_ms: settings.attempt_timeout.map(|it| it.as_millis() as u64),
            probe_interval_ms: self.0.probe_interval.as_millis() as u64,
            connections: self.0.connections(),
            preloaded_bytes: self.0.workload.preloaded_bytes(),
            preload_s: self.0.preload_took.as_secs_f64(),
            generator_threads: self.0.rooms.len(),
            generator_cores,
        };
        Ok(Report::new(conditions, stats, read_back, servers))
    }

    /// Returns once every thread has connected and been told to go.
    async fn start_threads(
        &self,
        writes_per_s: f64,
        progress: &Arc<Progress>,
    ) -> anyhow::Result<(JoinSet<anyhow::Result<Outcome>>, Instant)> {
        let total_weight: f64 = self.0.rooms.iter().map(|rooms| rooms.weight).sum();
        let (go, started) = watch::channel(Instant::now());
        let (ready, mut readiness) = mpsc::channel(self.0.rooms.len());
        let mut threads = JoinSet::new();
        let preloaded = self.0.take_preloaded();
        for index in 0..self.0.rooms.len() {
            let (plan, progress) = (self.0.clone(), progress.clone());
            let (ready, mut started) = (ready.clone(), started.clone());
            let work = async move {
                let rooms = &plan.rooms[index];
                let rate = writes_per_s * rooms.weight / total_weight;
                let clients = (plan.connections() + index) / plan.rooms.len();
                let worker = Worker::prepare(&plan, rooms, rate, clients, preloaded).await?;
                ready.send(()).await?;
                started.changed().await?;
                let start = *started.borrow();
                worker.run(start, &progress).await
            };
            threads.spawn_blocking(|| pacer::run(work)?);
        }
        for _ in &self.0.rooms {
            tokio::select! {
                _ = readiness.recv() => {}
                Some(failed) = threads.join_next() => drop(failed??),
            }
        }
        let start = Instant::now();
        go.send(start)?;
        Ok((threads, start))
    }

    /// What the nodes spent over the measured part of the run, and how many cores we used.
    async fn measure_cpu(&self, start: Instant) -> (Option<Servers>, f64) {
        let Settings { warmup, duration, metrics, client, .. } = &self.0.settings;
        let own_cpu =
            || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        sleep_until((start + *warmup).into()).await;
        let (own_before, before) = (own_cpu(), Scrape::take(&client.dialer, metrics).await);
        sleep_until((start + *warmup + *duration).into()).await;
        let (own_after, after) = (own_cpu(), Scrape::take(&client.dialer, metrics).await);
        (
            Servers::between(&before, &after, *duration),
            (own_after - own_before).div_duration_f64(*duration),
        )
    }

    async fn show_progress(
        &self,
        rate: f64,
        start: Instant,
        progress: &Progress,
    ) -> std::convert::Infallible {
        let Settings { warmup, duration, .. } = self.0.settings;
        let style = ProgressStyle::with_template("{prefix} [{bar:30}] {elapsed} {msg}");
        let bar = ProgressBar::new((warmup + duration).as_millis() as u64)
            .with_style(style.expect("the template is valid").progress_chars("=> "))
            .with_prefix(format!("{} at {rate:.0}/s", self.0.workload.name));
        let (period, mut writes_before) = (Duration::from_millis(500), 0);
        let mut ticks = tokio::time::interval(period);
        loop {
            ticks.tick().await;
            let writes = progress.writes.load(Ordering::Relaxed);
            let errors = progress.errors.load(Ordering::Relaxed);
            let rate = (writes - writes_before) as f64 / period.as_secs_f64();
            let note = if start.elapsed() < warmup { ", warming up" } else { "" };
            bar.set_message(format!("{rate:.0} writes/s, {errors} errors{note}"));
            bar.set_position(start.elapsed().as_millis() as u64);
            writes_before = writes;
        }
    }
}
