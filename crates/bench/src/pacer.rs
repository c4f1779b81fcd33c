//! A precise sleep. Tokio's own is up to 2 ms late, which would be charged to the cluster.

use std::cell::Cell;
use std::io;
use std::time::{Duration, Instant};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::net::unix::pipe;
use tokio::runtime::Builder;

thread_local! {
    static DEAF_UNTIL: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Once the thread has run out of work, no socket wakes it before `until`.
pub fn stay_deaf(until: Instant) {
    DEAF_UNTIL.set(Some(until));
}

/// Runs `work` on this thread, in a runtime that can [`stay_deaf`].
pub fn run<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> io::Result<T> {
    let pause = || {
        if let Some(until) = DEAF_UNTIL.take() {
            std::thread::sleep(until - Instant::now());
        }
    };
    let runtime = Builder::new_current_thread().on_thread_park(pause).enable_all().build()?;
    // As a task, since the thread parks even while the future that it blocks on has work.
    Ok(runtime.block_on(runtime.spawn(work))?)
}

/// A timer file, which Tokio watches as if it were a pipe: it is readable when the time is up.
pub struct Pacer(pipe::Receiver);

impl Pacer {
    pub fn new() -> io::Result<Pacer> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        pipe::Receiver::from_owned_fd_unchecked(timer).map(Pacer)
    }

    pub fn set(&self, delay: Duration) -> io::Result<()> {
        // A delay of zero would turn the timer off.
        let it_value = delay.max(Duration::from_nanos(1)).try_into().map_err(io::Error::other)?;
        let once = Itimerspec { it_value, it_interval: Timespec::default() };
        timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once)?;
        Ok(())
    }

    /// Cancel safe. Tokio learns of the next expiry only by polling, so however far behind a thread
    /// falls, its sockets get a turn between two rounds.
    pub async fn expired(&self) -> io::Result<()> {
        self.0.readable().await?;
        // Clears the readiness. There is no need to read: `set` resets the timer.
        let _ = self.0.try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into()));
        Ok(())
    }
}
