//! The front end's threads, which under load work in rounds instead of waking for each message.
//!
//! A busy host takes requests only once in a while, so reading one the moment it arrives gains
//! nothing, and costs a wake-up. Instead a thread that runs out of work pauses where no socket can
//! wake it. It goes on when the host has delivered replies, or just before the host next
//! takes requests, and then reads all the sockets that have become ready. A quiet host allows no time at all.
//!
//! Each thread is a runtime of its own, and a connection stays on one. Threads that share their
//! tasks spend more on waking each other, and on moving a connection between caches, than they save.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::process::Pid;
use tokio::runtime::{Builder, Runtime};

use super::slice::Slice;

/// Unless the host renews it, pausing stops after this many pauses, so that an idle node sleeps.
const PAUSES_PER_RENEWAL: u32 = 8;
/// A thread that has read its sockets this recently is not woken to read them again for the host.
const FRESH: Duration = Duration::from_micros(500);
/// It is woken ahead of the host by this part of the batching period.
const LEADS_PER_PERIOD: u32 = 10;
/// With several loops delivering, a thread still pauses for at least this part of the period.
const ROUNDS_PER_PERIOD: u32 = 4;

/// Starts one more thread.
pub fn start(pause: Arc<Pause>) -> io::Result<Runtime> {
    let deliveries_seen = AtomicU64::new(0);
    let meter = Arc::new(Mutex::new(Meter::default()));
    let (woken, own, meters) = (meter.clone(), meter.clone(), pause.clone());
    // Unlike a current-thread runtime, this takes a wake-up without a system call unless it is parked.
    let runtime = Builder::new_multi_thread()
        .worker_threads(1)
        .max_blocking_threads(4)
        .thread_name("front")
        .on_thread_start(super::make_this_thread_ordinary)
        .on_thread_unpark(move || woken.lock().awake_since = Some(Instant::now()))
        .on_thread_park(move || {
            meter.lock().fall_asleep(Instant::now());
            if let Some(deliveries) = pause.wait(deliveries_seen.load(Relaxed)) {
                deliveries_seen.store(deliveries, Relaxed);
                // A task that yields makes Tokio poll the sockets before this thread next pauses.
                tokio::spawn(tokio::task::yield_now());
            }
        })
        .enable_all()
        .build()?;
    // A task runs on the one thread that serves connections, and not on those for blocking work.
    runtime.spawn(async move {
        Slice::Front.give_to_this_thread();
        meters.meters.lock().push((rustix::thread::gettid(), own));
    });
    Ok(runtime)
}

/// How the loops tell the front end's threads when to work, and learn how busy they are.
#[derive(Default)]
pub struct Pause {
    state: Mutex<State>,
    ended: Condvar,
    meters: Mutex<Vec<(Pid, Arc<Mutex<Meter>>)>>,
}

/// How long one thread has been awake since that was last taken.
#[derive(Default)]
struct Meter {
    awake_for: Duration,
    awake_since: Option<Instant>,
}

impl Meter {
    fn fall_asleep(&mut self, now: Instant) {
        self.awake_for += now - self.awake_since.take().unwrap_or(now);
    }

    fn take(&mut self, now: Instant) -> Duration {
        let since = self.awake_since.as_mut().map_or(now, |since| std::mem::replace(since, now));
        std::mem::take(&mut self.awake_for) + (now - since)
    }
}

#[derive(Default)]
struct State {
    shortest: Duration,
    longest: Duration,
    allowed_until: Option<Instant>,
    read_at: Option<Instant>,
    /// Counted, so that a thread cannot miss one that comes just before it pauses.
    deliveries: u64,
}

impl Pause {
    /// Call it in each turn. Zero has the front end read each message as it comes.
    pub fn allow(&self, longest: Duration, until_requests: Duration, loops: usize) {
        let (now, mut state) = (Instant::now(), self.state.lock());
        state.shortest = if loops > 1 { longest / ROUNDS_PER_PERIOD } else { Duration::ZERO };
        state.longest = longest;
        state.allowed_until = Some(now + PAUSES_PER_RENEWAL * longest);
        state.read_at = until_requests.checked_sub(longest / LEADS_PER_PERIOD).map(|it| now + it);
    }

    /// Each thread, in the order of their starts, and how long it has been awake since the last call.
    pub fn take_times_awake(&self) -> Vec<(Pid, Duration)> {
        let (now, meters) = (Instant::now(), self.meters.lock());
        meters.iter().map(|(thread, meter)| (*thread, meter.lock().take(now))).collect()
    }

    /// Call it after waking the tasks that have replies to send.
    pub fn end(&self) {
        self.state.lock().deliveries += 1;
        self.ended.notify_all();
    }

    /// Returns the deliveries so far, or `None` at once if no pause is allowed.
    fn wait(&self, deliveries_seen: u64) -> Option<u64> {
        let (now, mut state) = (Instant::now(), self.state.lock());
        let longest = (Some(now) < state.allowed_until).then_some(state.longest)?;
        let end = state.read_at.filter(|&read_at| read_at > now + FRESH).unwrap_or(now + longest);
        let shortest = state.shortest.min(end - now);
        MutexGuard::unlocked(&mut state, || std::thread::sleep(shortest));
        self.ended.wait_while_until(&mut state, |state| state.deliveries == deliveries_seen, end);
        Some(state.deliveries)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::sync::mpsc;

    use tokio::io::AsyncReadExt;
    use tokio::net::UnixStream;

    use super::*;

    #[test]
    fn a_thread_counts_as_awake_even_if_it_never_gets_to_sleep() {
        let (start, seconds) = (Instant::now(), Duration::from_secs);
        let mut meter = Meter { awake_since: Some(start), ..Meter::default() };
        assert_eq!([1, 3].map(|at| meter.take(start + seconds(at))), [1, 2].map(seconds));
        meter.fall_asleep(start + seconds(4));
        assert_eq!([8, 9].map(|at| meter.take(start + seconds(at))), [1, 0].map(seconds));
    }

    #[test]
    fn sockets_are_read_in_each_round_however_long_a_pause_is_allowed() {
        let pause = Arc::new(Pause::default());
        pause.allow(Duration::from_secs(3600), Duration::ZERO, 1);
        let runtime = start(pause.clone()).unwrap();
        let (mut client, server) = std::os::unix::net::UnixStream::pair().unwrap();
        server.set_nonblocking(true).unwrap();
        let (echo, echoed) = mpsc::channel();
        runtime.spawn(async move {
            let mut server = UnixStream::from_std(server).unwrap();
            while let Ok(byte) = server.read_u8().await {
                echo.send(byte).unwrap();
            }
        });
        for byte in 0..100 {
            client.write_all(&[byte]).unwrap();
            pause.end();
            assert_eq!(echoed.recv_timeout(Duration::from_secs(60)), Ok(byte));
        }
        runtime.shutdown_background();
    }
}
