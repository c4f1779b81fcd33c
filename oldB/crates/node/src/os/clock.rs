//! The real clocks, as the values that the host takes.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use flotilla_types::{Moment, Now, WallTime};

static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

pub fn moment() -> Moment {
    Moment(0) + ORIGIN.elapsed()
}

pub fn now() -> Now {
    Now { moment: moment(), wall: WallTime::now() }
}

/// Unlike the other clocks, it counts the time that the machine was suspended, and never steps.
pub fn since_boot() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

pub fn until(moment: Moment) -> Duration {
    moment - super::clock::moment()
}
