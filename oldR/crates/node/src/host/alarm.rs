//! Wakes the host thread at a given moment. `epoll`'s own timeout counts in whole milliseconds, which
//! is as long as the batching timer's period.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::Duration;

use flotilla_types::Moment;
use mio::unix::SourceFd;
use mio::{Interest, Registry};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

use super::handle::WAKE;
use crate::clock;

pub struct Alarm {
    timer: OwnedFd,
    set_for: Moment,
}

impl Alarm {
    pub fn new(registry: &Registry) -> io::Result<Alarm> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        registry.register(&mut SourceFd(&timer.as_raw_fd()), WAKE, Interest::READABLE)?;
        Ok(Alarm { timer, set_for: Moment(0) })
    }

    /// It may also ring sooner. Leaving an earlier setting alone saves a system call.
    pub fn ring_by(&mut self, moment: Moment, now: Moment) -> io::Result<()> {
        if now < self.set_for && self.set_for <= moment {
            return Ok(());
        }
        self.set_for = moment;
        // Zero would turn it off.
        let wait = clock::until(moment).max(Duration::from_micros(1));
        let it_value = Timespec::try_from(wait).map_err(io::Error::other)?;
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)?;
        Ok(())
    }
}
