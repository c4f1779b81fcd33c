//! A precise sleep. Tokio's own is up to 2 ms late, which would be charged to the cluster.

use std::io;
use std::time::Duration;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::net::unix::pipe;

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
