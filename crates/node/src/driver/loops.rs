//! A loop: a thread that takes turns for some of the workers.
//!
//! A turn has only those of them that have something to do. It takes what has arrived, lets them run
//! outside the hub's lock, and hands out one log batch, one frame for each peer and the callers' replies.

use std::sync::Arc;
use std::time::{Duration, Instant};

use flotilla_multiraft::{Output, Supervisor, Worker, WorkerSet};
use flotilla_types::Moment;
use parking_lot::MutexGuard;

use super::bell::Ring;
use super::hub::Hub;
use super::station::Station;
use super::{Driver, UPKEEP_INTERVAL};
use crate::lifecycle::failure::{self, Failure};
use crate::os::affinity::CoreShare;
use crate::os::clock;
use crate::os::slice::Slice;

/// A node that can only refuse calls reads its sockets this seldom, since waking is most of their cost.
const CUT_OFF_PAUSE: Duration = Duration::from_millis(25);
/// No turn begins unless the sockets have been read this recently. The process may have been paused,
/// and must see what came meanwhile before it judges anyone silent.
const FRESH_NEWS: Duration = Duration::from_millis(50);
/// A loop that has only the sockets takes at most so many turns in a batching period.
const SOCKET_TURNS_PER_PERIOD: u32 = 8;

pub struct Loop {
    number: usize,
    driver: Arc<Driver>,
    out: Output,
    cores: CoreShare,
    pub plan: Plan,
}

/// What a loop waits for, as of the end of its last turn.
#[derive(Clone, Copy, Default)]
pub struct Plan {
    requests_at: Moment,
    next_turn: Moment,
    pub rests_until: Moment,
    is_half_done: bool,
    pub awaits_sync: bool,
    pub period: Duration,
}

impl Plan {
    fn of(supervisor: &Supervisor, workers: WorkerSet, began: Moment) -> Plan {
        let each = |time: fn(&_, _) -> Moment| workers.iter().map(move |it| time(supervisor, it));
        let short_rest = supervisor.batching_period() / SOCKET_TURNS_PER_PERIOD;
        Plan {
            requests_at: each(Supervisor::takes_requests_at).max().unwrap_or_default(),
            next_turn: each(Supervisor::next_turn).fold(Moment::NEVER, Moment::min),
            rests_until: each(Supervisor::rests_until).max().unwrap_or(began + short_rest),
            is_half_done: workers.iter().any(|it| supervisor.is_half_done(it)),
            awaits_sync: supervisor.awaits_sync(),
            period: supervisor.batching_period(),
        }
    }

    /// The least that is worth waking for, and when to wake in any case.
    pub fn wait(&self, now: Moment) -> (Ring, Moment) {
        match now < self.requests_at {
            true => (Ring::Work, self.next_turn.min(self.requests_at)),
            false => (Ring::Requests, self.next_turn),
        }
    }
}

impl Loop {
    pub fn new(number: usize, driver: Arc<Driver>) -> Loop {
        Loop {
            number,
            driver,
            out: Output::default(),
            cores: CoreShare::ALL,
            plan: Plan::default(),
        }
    }

    /// For any loop but the first. It returns once it has no workers, so that its heap can be reused.
    pub fn run(mut self) {
        Slice::Loop.give_to_this_thread();
        let driver = self.driver.clone();
        let bell = driver.handle.bell(self.number);
        loop {
            bell.clear();
            if !driver.keeps_loop(self.number) {
                return;
            }
            self.take_turn(Instant::now(), true);
            // Nothing wakes this sleep: whatever arrives meanwhile costs no system call.
            std::thread::sleep(clock::until(self.plan.rests_until));
            let (least, due) = self.plan.wait(clock::moment());
            bell.wait(least, clock::until(due).min(2 * UPKEEP_INTERVAL));
        }
    }

    /// The loop has been at work since `began`.
    pub fn take_turn(&mut self, began: Instant, hears_clients: bool) {
        self.take_one_turn(began, hears_clients);
        if self.plan.is_half_done {
            self.take_one_turn(Instant::now(), false);
        }
    }

    fn take_one_turn(&mut self, began: Instant, hears_clients: bool) {
        self.keep_to_own_cores();
        let driver = &*self.driver;
        let (handle, meter) = (&*driver.handle, &driver.metrics.loops[self.number]);
        let (mine, due) = self.find_workers();
        let now = clock::moment();
        meter.begin_turn(now);
        let takes_requests = hears_clients && self.plan.requests_at <= now;
        let least = if takes_requests { Ring::Requests } else { Ring::Work };
        let has_work = |&it: &usize| due.contains(it) || handle.inbox(it).urgency() >= Some(least);
        // In order of number, since two loops may want the same while the node regroups.
        let mut stations =
            Vec::from_iter(mine.iter().filter(has_work).map(|it| driver.stations[it].lock()));
        let sharers = stations.len();
        for station in &mut stations {
            station.hear_node(driver, began);
            if takes_requests {
                station.hear_clients(driver, now, sharers);
            }
        }

        let (hub, is_logged) = run_workers(driver, &mut stations, &mut self.out);
        let (grouping, due) = (handle.grouping(), hub.supervisor.due());
        let needs_sockets = !hub.frames.is_empty() || hub.neighbours_changed;
        self.plan = Plan::of(&hub.supervisor, mine, now);
        // The node's timers go with the worker that last ended a turn, whose loop knows none that this one set.
        if stations.is_empty() {
            self.plan.next_turn = self.plan.next_turn.min(hub.supervisor.next_own_turn());
        }
        drop(hub);

        // Frames go first, since a follower's sync ends later than ours.
        if needs_sockets || self.number == 0 {
            driver.send(began);
        }
        if is_logged {
            driver.pools.log.wake();
        }
        // A loop that has just been given a worker may have made its plan before this turn ended.
        let given_away = mine.iter().filter(|&it| grouping.loop_of(it) != self.number);
        due.iter().chain(given_away).for_each(|worker| handle.ring_for(worker, Ring::Work));
        let deliveries = stations.iter_mut().map(|it| usize::from(it.deliver(driver)));
        let has_delivered = deliveries.sum::<usize>() > 0;
        drop(stations);
        self.pace_front_end(!mine.is_empty(), has_delivered);
        carry_out_rest(driver, &mut self.out);
        if let Some(left) = mine.iter().filter_map(|it| handle.inbox(it).urgency()).max() {
            handle.bell(self.number).ring(left);
        }
        let took = began.elapsed();
        meter.end_turn(took);
        driver.metrics.turn_seconds.observe(took.as_secs_f64());
    }

    fn keep_to_own_cores(&mut self) {
        let cores = self.driver.handle.grouping().cores_of(self.number);
        if std::mem::replace(&mut self.cores, cores) != cores {
            cores.confine_this_thread();
        }
    }

    /// Its workers, and those of them whose turn the supervisor asks for.
    fn find_workers(&self) -> (WorkerSet, WorkerSet) {
        let mut hub = self.driver.hub.lock();
        while self.number != 0 && hub.heard_at + FRESH_NEWS < clock::moment() {
            self.driver.handle.bell(0).ring(Ring::Work);
            self.driver.heard.wait(&mut hub);
        }
        let (mine, now) = (self.driver.handle.grouping().workers_of(self.number), clock::moment());
        (mine, mine.iter().filter(|&it| hub.supervisor.next_turn(it) <= now).collect())
    }

    fn pace_front_end(&self, has_workers: bool, has_delivered: bool) {
        let handle = &self.driver.handle;
        if has_workers {
            let pause = if handle.is_cut_off() { CUT_OFF_PAUSE } else { self.plan.period };
            handle.front_pause.allow(pause, clock::until(self.plan.requests_at), handle.loops());
        }
        if has_delivered {
            handle.front_pause.end();
        }
    }
}

/// Returns the hub, still locked since the turn ended, and whether the log must be woken.
fn run_workers<'a>(
    driver: &'a Driver,
    stations: &mut [MutexGuard<Station>],
    out: &mut Output,
) -> (MutexGuard<'a, Hub>, bool) {
    let mut hub = driver.hub.lock();
    let Some(turn) = hub.supervisor.begin_turn(clock::now(), &mut workers(stations), out) else {
        failure::stop(out.convicted.expect("only a conviction keeps a turn from beginning"));
    };
    let mut is_logged = hub.queue(out, &driver.pools.log);
    if !stations.is_empty() {
        MutexGuard::unlocked(&mut hub, || {
            for Station { worker, out, .. } in stations.iter_mut().map(|it| &mut **it) {
                worker.run(&turn, out);
            }
        });
    }
    hub.supervisor.end_turn(clock::now(), turn, &mut workers(stations), out);
    if out.refill_due {
        failure::stop(Failure::RefillDue);
    }
    // Under the lock, so that the log learns of these in their order, and before the batch.
    if std::mem::take(&mut out.doubted) {
        tracing::warn!(
            "a shard has a voter here that this disk lacked, so it waits to hear from its peers"
        );
        driver.pools.log.doubt_stamps();
    }
    if !out.given_up.is_empty() {
        driver.pools.log.save_given_up(std::mem::take(&mut out.given_up));
        is_logged = true;
    }
    if std::mem::take(&mut out.confirmed) {
        tracing::info!("every group has been rejoined");
        driver.pools.log.confirm_stamps();
    }
    is_logged |= hub.queue(out, &driver.pools.log);
    (hub, is_logged)
}

fn workers<'a>(stations: &'a mut [MutexGuard<Station>]) -> Vec<&'a mut Worker> {
    stations.iter_mut().map(|station| &mut station.worker).collect()
}

fn carry_out_rest(driver: &Driver, out: &mut Output) {
    if std::mem::take(&mut out.healed) {
        (driver.on_healed)();
    }
    if !out.jobs.is_empty() {
        driver.pools.run(&mut out.jobs);
    }
}
