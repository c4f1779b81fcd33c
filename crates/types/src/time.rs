//! Time as a value, so that the core never reads a clock.

use std::ops::{Add, Sub};
use std::time::{Duration, SystemTime};

/// Monotonic microseconds since an origin that only this process knows. Drives every timer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Moment(pub u64);

/// Milliseconds since 1970. It may be wrong or step, so it dates request ids and records, and
/// never expires data.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WallTime(pub u64);

/// Milliseconds that [steady](Now::steady) clocks have seen pass in one shard's life. It never goes back, and
/// never runs faster than real time, so it is safe to expire data by.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ShardTime(pub u64);

/// One reading of the clocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    pub moment: Moment,
    /// Like `moment`, but it never runs faster than real time, as that does while a clock is being slewed.
    /// Its origin is the same for every process since the machine booted.
    pub steady: Moment,
    pub wall: WallTime,
}

impl Now {
    /// Of a machine whose clock is not being slewed.
    pub fn unslewed(moment: Moment, wall: WallTime) -> Now {
        Now { moment, steady: moment, wall }
    }
}

impl Moment {
    pub const NEVER: Moment = Moment(u64::MAX);
}

impl ShardTime {
    pub const NEVER: ShardTime = ShardTime(u64::MAX);
}

impl WallTime {
    /// Stands for no reading at all.
    pub const UNKNOWN: WallTime = WallTime(0);
    pub const END: WallTime = WallTime(u64::MAX);

    pub fn now() -> WallTime {
        WallTime(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }
}

/// An age or a TTL as it is sent and stored. It rounds up, so that nothing expires early, and only zero gives 0.
pub fn lifetime_ms(lifetime: Duration) -> u64 {
    lifetime.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(u64::MAX)
}

/// Arithmetic saturates: a time before the origin is the origin.
macro_rules! arithmetic {
    ($time:ident, $to_units:ident, $from_units:ident) => {
        impl Add<Duration> for $time {
            type Output = $time;
            #[inline]
            fn add(self, span: Duration) -> $time {
                $time(self.0.saturating_add(span.$to_units().try_into().unwrap_or(u64::MAX)))
            }
        }

        impl Sub<Duration> for $time {
            type Output = $time;
            #[inline]
            fn sub(self, span: Duration) -> $time {
                $time(self.0.saturating_sub(span.$to_units().try_into().unwrap_or(u64::MAX)))
            }
        }

        impl Sub for $time {
            type Output = Duration;
            fn sub(self, earlier: $time) -> Duration {
                Duration::$from_units(self.0.saturating_sub(earlier.0))
            }
        }
    };
}

arithmetic!(Moment, as_micros, from_micros);
arithmetic!(ShardTime, as_millis, from_millis);
arithmetic!(WallTime, as_millis, from_millis);
