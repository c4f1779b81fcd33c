//! Time as a value, so that the core never reads a clock. Each clock has a type, so that no two are compared.

use std::ops::{Add, Sub};
use std::time::{Duration, SystemTime};

/// Monotonic microseconds since an origin that only this process knows. Drives every timer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Moment(pub u64);

/// Like a [`Moment`], but it never runs faster than real time, as that does while a clock is being slewed.
/// Its origin is the same for every process since the machine booted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Steady(pub u64);

/// The [`Steady`] clock, less every pause of the process, or of a worker, in which the node missed a heartbeat.
/// A shard's own time is measured on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Unpaused(pub u64);

/// Microseconds for which this node has been running, less every delay of its own. It times peers and disks, so that a
/// node which was paused blames neither.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Awake(pub u64);

/// Milliseconds since 1970. It may be wrong or step, so it dates request ids and records, and
/// never expires data.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WallTime(pub u64);

/// Milliseconds that [`Steady`] clocks have seen pass in one shard's life. It never goes back, and
/// never runs faster than real time, so it is safe to expire data by.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ShardTime(pub u64);

/// One reading of the clocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    pub moment: Moment,
    pub steady: Steady,
    pub wall: WallTime,
}

impl Now {
    /// Of a machine whose clock is not being slewed.
    pub fn unslewed(moment: Moment, wall: WallTime) -> Now {
        Now { moment, steady: Steady(moment.0), wall }
    }
}

impl Moment {
    pub const NEVER: Moment = Moment(u64::MAX);
}

impl Awake {
    pub const NEVER: Awake = Awake(u64::MAX);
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
arithmetic!(Steady, as_micros, from_micros);
arithmetic!(Unpaused, as_micros, from_micros);
arithmetic!(Awake, as_micros, from_micros);
arithmetic!(ShardTime, as_millis, from_millis);
arithmetic!(WallTime, as_millis, from_millis);
