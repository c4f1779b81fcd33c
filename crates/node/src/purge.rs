//! Runs the node's [`Purger`], beside the host.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use flotilla_disk::Disk;
use flotilla_multiraft::{Files, Input, PurgeOrder, PurgeStatus, Purger};
use flotilla_shard::Engine;
use flotilla_witness::set_aside;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::driver::HostHandle;
use crate::given_up;
use crate::os::clock;
use crate::telemetry::metrics::Metrics;

pub struct Purges {
    host: Arc<HostHandle>,
    purger: Mutex<Purger>,
    asked: Notify,
    /// Held while damage is listed or given up.
    pub giving_up: tokio::sync::Mutex<()>,
}

impl Purges {
    pub fn new(host: Arc<HostHandle>, erase_within: Duration) -> Purges {
        Purges {
            host,
            purger: Purger::new(erase_within, rand::random()).into(),
            asked: Notify::new(),
            giving_up: Default::default(),
        }
    }

    pub async fn ask(&self, ticket: u64, seal: bool) -> Option<(u64, bool)> {
        if seal {
            self.host.input(Input::Purge(PurgeOrder::Seal));
        }
        let report = self.host.inspect(|host| host.condition().purge).await?;
        let answer = self.purger.lock().ask(ticket, &report);
        self.asked.notify_one();
        Some(answer)
    }

    pub async fn status(&self) -> Option<PurgeStatus> {
        let report = self.host.inspect(|host| host.condition().purge).await?;
        Some(self.purger.lock().status(clock::now().wall, &report))
    }

    pub async fn run(
        self: Arc<Self>,
        disk: Arc<dyn Disk>,
        engine: Arc<dyn Engine>,
        log: flotilla_wal::Purger,
        metrics: Arc<Metrics>,
    ) {
        let (mut was_overdue, mut last_step) = (false, "");
        loop {
            let disk = disk.clone();
            let look =
                move || io::Result::Ok(set_aside::exists(&*disk)? || given_up::exists(&*disk)?);
            let found = tokio::task::spawn_blocking(look).await;
            let files = Files {
                engine: &*engine,
                log: &log,
                has_set_aside: !matches!(found, Ok(Ok(false))),
            };
            let mut interval = Duration::from_millis(10);
            if let Some(status @ PurgeStatus { through, overdue, step, .. }) =
                self.step(&files).await
            {
                metrics.purged_through_seconds.set(through.map_or(0, |time| time.0 / 1000) as i64);
                metrics.purge_overdue_seconds.set(overdue.as_millis().div_ceil(1000) as i64);
                if !std::mem::replace(&mut was_overdue, !overdue.is_zero()) && was_overdue {
                    let holdup = status.reason().map(tracing::field::display);
                    tracing::warn!(
                        holdup,
                        "removed data may have been in this node's files for longer than erase_within"
                    );
                }
                // So that the log shows where a late purge's time went.
                if std::mem::replace(&mut last_step, step) != step
                    && was_overdue
                    && !step.is_empty()
                {
                    tracing::info!("this node's purge is late, and {step}");
                }
                interval = self.purger.lock().interval();
            }
            _ = tokio::time::timeout(interval, self.asked.notified()).await;
        }
    }

    /// `None` until the host runs.
    async fn step(&self, files: &Files<'_>) -> Option<PurgeStatus> {
        let has_replicas = self.purger.lock().wants_replicas(clock::moment());
        let report = match has_replicas {
            true => self.host.report().await?,
            false => self.host.inspect(|host| host.begin_report()).await?,
        };
        // Nobody learns that a round has ended until the host has been told.
        let (mut purger, now) = (self.purger.lock(), clock::now());
        purger
            .step(now, &report, has_replicas, files)
            .into_iter()
            .for_each(|it| self.host.input(it));
        Some(purger.status(now.wall, &report.condition.purge))
    }
}
