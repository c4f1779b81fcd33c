//! The real clocks, as the values that the host takes.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use flotilla_types::{Moment, Now, Steady, WallTime};
use rustix::time::{ClockId, clock_gettime};

static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

/// A crystal is trusted to gain no more than one part in this many. That is twice the greatest error of
/// frequency that the kernel lets NTP correct.
const CRYSTAL_PARTS: u64 = 1000;

pub fn moment() -> Moment {
    Moment(0) + ORIGIN.elapsed()
}

pub fn now() -> Now {
    Now { moment: moment(), steady: steady(), wall: WallTime::now() }
}

/// The raw clock is the only one that no slew speeds up: see clock_gettime(2).
fn steady() -> Steady {
    let Steady(micros) = Steady(0) + read(ClockId::MonotonicRaw);
    Steady(micros - micros / CRYSTAL_PARTS)
}

fn read(clock: ClockId) -> Duration {
    let time = clock_gettime(clock);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// For Tokio's timers.
pub fn instant(moment: Moment) -> tokio::time::Instant {
    (*ORIGIN + (moment - Moment(0))).into()
}

pub fn until(moment: Moment) -> Duration {
    moment - super::clock::moment()
}
