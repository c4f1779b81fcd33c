//! What the first loop does ten times a second: it weighs up the loops, and publishes the node's status.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use flotilla_disk::Disk;
use flotilla_multiraft::Input;

use super::grouping::{Regrouping, loops_worth_having};
use super::handle::Status;
use super::seating::Seating;
use super::{Driver, UPKEEP_INTERVAL};
use crate::os::affinity::CoreShare;
use crate::os::process::{self, CpuMeter};
use crate::os::{allocator, clock};
use crate::server::limits::refusals::Refusals;
use crate::telemetry::chronicle::Chronicle;
use crate::telemetry::loop_meter::MOST_LOOPS;

pub struct Upkeep {
    disk: Arc<dyn Disk>,
    /// `None` if the number of loops is fixed.
    regrouping: Option<Regrouping>,
    seating: Seating,
    cpu: CpuMeter,
    chronicle: Chronicle,
    done_at: Instant,
    /// Each loop's time in turns until then.
    in_turns: [Duration; MOST_LOOPS],
}

impl Upkeep {
    pub fn new(disk: Arc<dyn Disk>, loops_follow_load: bool) -> Upkeep {
        Upkeep {
            disk,
            regrouping: loops_follow_load.then(Regrouping::default),
            seating: Seating::default(),
            cpu: CpuMeter::start(),
            chronicle: Chronicle::default(),
            done_at: Instant::now(),
            in_turns: Default::default(),
        }
    }

    pub(super) fn run_if_due(&mut self, driver: &Arc<Driver>, now: Instant) -> bool {
        let elapsed = now - self.done_at;
        if elapsed < UPKEEP_INTERVAL {
            return false;
        }
        self.done_at = now;
        let share = self.cpu.share_of(elapsed);
        let front_work = self.weigh_front_end(driver, elapsed, share);
        let host_share = self.weigh_loops(driver, elapsed, share, front_work);
        let mut hub = driver.hub.lock();
        hub.handle(clock::now(), Input::CpuUsed { share, host_share });
        hub.handle(clock::now(), Input::SpareMemory(allocator::spare_bytes()));
        let status = Status::of(&hub.supervisor);
        let gather_micros = hub.supervisor.gathering_period().as_micros() as u32;
        drop(hub);
        driver.handle.gather_micros.store(gather_micros, Relaxed);

        for (class, urgency) in status.condition.urgencies() {
            driver.pools.scheduler.set_urgency(class, urgency);
        }
        driver.admission.tend_users(elapsed, status.condition.pressure.is_backlogged());
        if let Some(turns) = self.disk.sync_turns() {
            turns.set_need(status.condition.is_needed, status.condition.lost_peers);
            turns.set_backlogged(status.condition.pressure.backlog() >= 1.0);
        }
        self.chronicle.observe(now, &status, Refusals::so_far());
        driver.handle.publish(status);
        true
    }

    /// Returns the shares of `elapsed` for which its threads have been awake, summed.
    fn weigh_front_end(&mut self, driver: &Driver, elapsed: Duration, cpu_share: f64) -> f64 {
        let (handle, threads) = (&driver.handle, driver.handle.front_pause.take_times_awake());
        let awake = Vec::from_iter(threads.iter().map(|it| it.1.div_duration_f64(elapsed)));
        driver.admission.set_front_share(awake.iter().copied().fold(0.0, f64::max));
        let confine = |thread: usize, cores: CoreShare| cores.confine(threads[thread].0);
        let seated =
            self.seating.revise(cpu_share, &awake, handle.loops(), process::cores(), confine);
        handle.seated_fronts.store(seated, Relaxed);
        awake.iter().sum()
    }

    /// Returns the share of `elapsed` that the busiest loop has spent in turns.
    fn weigh_loops(
        &mut self,
        driver: &Arc<Driver>,
        elapsed: Duration,
        cpu_share: f64,
        front_work: f64,
    ) -> f64 {
        let in_turns = driver.metrics.loops.each_ref().map(|meter| meter.in_turns());
        let before = std::mem::replace(&mut self.in_turns, in_turns);
        let grouping = driver.handle.grouping();
        let working = (grouping.loop_of(0)..).take(grouping.loops);
        let share_of = |it: usize| (in_turns[it] - before[it]).div_duration_f64(elapsed).min(1.0);
        let shares = Vec::from_iter(working.map(share_of));
        let share = shares.iter().copied().fold(0.0, f64::max);
        driver.metrics.busiest_loop.set(share);
        let (cores, workers) = (process::cores(), grouping.workers.get());
        let most = loops_worth_having(cpu_share * cores as f64).clamp(grouping.loops, workers);
        if let Some(regrouping) = &mut self.regrouping
            && let most =
                most.min(regrouping.fair_loops(shares.iter().sum(), front_work, cores, workers))
            && let loops = regrouping.loops_after(&shares, most, elapsed)
            && loops != grouping.loops
        {
            driver.regroup(loops);
        }
        share
    }
}
