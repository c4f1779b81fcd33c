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

pub fn until(moment: Moment) -> Duration {
    moment - self::moment()
}
