//! A bound on requests and bytes, with the name under which it refuses.
//!
//! A *share* of a budget may hold only a multiple of what the whole still has free (Choudhury and
//! Hahne's dynamic threshold). So busy shares level out, and always leave room for a quiet one.
//! That fails while a cut of its capacity leaves the whole overdrawn, so a share may also be *assured* of some requests.
//!
//! Any thread may use a budget. Threads that take room in the same instant do not see each other,
//! so each can overshoot by what it takes.

use std::ops::{Add, AddAssign, SubAssign};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use flotilla_types::Limit;
use flotilla_types::prefetch::prefetch_shared;

/// A budget can count a terabyte, and 16 million requests.
const BYTE_BITS: u32 = 40;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load {
    pub requests: usize,
    pub bytes: usize,
}

impl Load {
    pub const fn one(bytes: usize) -> Load {
        Load { requests: 1, bytes }
    }

    pub const fn requests(requests: usize) -> Load {
        Load { requests, bytes: 0 }
    }

    pub const fn bytes(bytes: usize) -> Load {
        Load { requests: 0, bytes }
    }

    #[inline]
    pub fn fits_in(self, room: Load) -> bool {
        self.requests <= room.requests && self.bytes <= room.bytes
    }

    pub(super) fn beyond(self, other: Load) -> Load {
        self.zip(other, usize::saturating_sub)
    }

    #[inline]
    fn zip(self, other: Load, both: impl Fn(usize, usize) -> usize) -> Load {
        Load { requests: both(self.requests, other.requests), bytes: both(self.bytes, other.bytes) }
    }
}

impl Add for Load {
    type Output = Load;

    #[inline]
    fn add(self, other: Load) -> Load {
        self.zip(other, usize::add)
    }
}

impl AddAssign for Load {
    #[inline]
    fn add_assign(&mut self, other: Load) {
        *self = *self + other;
    }
}

impl SubAssign for Load {
    #[inline]
    fn sub_assign(&mut self, other: Load) {
        *self = self.zip(other, |ours, theirs| ours - theirs);
    }
}

pub struct Budget {
    limit: Limit,
    bound: Bound,
    /// Requests above bytes, so that one atomic operation changes both.
    used: AtomicU64,
}

enum Bound {
    Capacity { requests: AtomicUsize, bytes: usize },
    Share { whole: Arc<Budget>, held_per_free: usize, assured: AtomicUsize },
}

impl Budget {
    pub fn new(limit: Limit, Load { requests, bytes }: Load) -> Arc<Budget> {
        Budget::with(limit, Bound::Capacity { requests: requests.into(), bytes })
    }

    /// What the share takes is taken from this budget too.
    pub fn share(self: &Arc<Self>, held_per_free: usize) -> Arc<Budget> {
        Budget::with(
            self.limit,
            Bound::Share { whole: self.clone(), held_per_free, assured: 0.into() },
        )
    }

    fn with(limit: Limit, bound: Bound) -> Arc<Budget> {
        Arc::new(Budget { limit, bound, used: 0.into() })
    }

    pub fn used(&self) -> Load {
        let used = self.used.load(Relaxed);
        Load { requests: (used >> BYTE_BITS) as usize, bytes: (used % (1 << BYTE_BITS)) as usize }
    }

    /// The most that can be taken now.
    pub fn room(&self) -> Load {
        let (slack, fall) = self.slack();
        Load { requests: slack.requests / fall, bytes: slack.bytes / fall }
    }

    pub fn check(&self, load: Load) -> Result<(), Limit> {
        let (slack, fall) = self.slack();
        let needed = Load { requests: load.requests * fall, bytes: load.bytes * fall };
        if needed.fits_in(slack) { Ok(()) } else { Err(self.limit) }
    }

    pub fn acquire(self: &Arc<Self>, load: Load) -> Result<Permit, Limit> {
        let mut permit = self.permit();
        permit.grow(load).map(|()| permit)
    }

    /// One that holds nothing yet.
    pub fn permit(self: &Arc<Self>) -> Permit {
        Permit { budget: self.clone(), load: Load::default() }
    }

    /// For a caller that keeps track by itself, and will [give back](Self::give_back) the same.
    pub(super) fn take(&self, load: Load) -> Result<(), Limit> {
        self.check(load).map(|()| self.change(Load::default(), load))
    }

    pub(super) fn give_back(&self, load: Load) {
        self.change(load, Load::default());
    }

    pub(super) fn set_request_capacity(&self, capacity: usize) {
        let Bound::Capacity { requests, .. } = &self.bound else { panic!("a share has none") };
        requests.store(capacity, Relaxed);
    }

    /// Lets a share hold one part in `parts` of the requests that its whole allows now, however full that is.
    pub(super) fn assure(&self, parts: Option<usize>) {
        let Bound::Share { whole, assured, .. } = &self.bound else { panic!("it is no share") };
        let Bound::Capacity { requests, .. } = &whole.bound else { panic!("a share has none") };
        assured.store(parts.map_or(0, |parts| requests.load(Relaxed) / parts), Relaxed);
    }

    /// How far it is below its bound, and how much that falls for each unit that it takes: a
    /// share's bound comes down as the share fills the whole.
    fn slack(&self) -> (Load, usize) {
        let used = self.used();
        match &self.bound {
            Bound::Capacity { requests, bytes } => {
                (Load { requests: requests.load(Relaxed), bytes: *bytes }.beyond(used), 1)
            }
            Bound::Share { whole, held_per_free: times, assured } => {
                let (Load { requests, bytes }, fall) = whole.slack();
                let slack = Load { requests: times * requests, bytes: times * bytes }.beyond(used);
                let fall = times * fall + 1;
                let assured = assured.load(Relaxed).saturating_sub(used.requests) * fall;
                (Load { requests: slack.requests.max(assured), ..slack }, fall)
            }
        }
    }

    pub(super) fn change(&self, from: Load, to: Load) {
        if from == to {
            return;
        }
        let [old, new] = [from, to].map(|it| (it.requests as u64) << BYTE_BITS | it.bytes as u64);
        self.used.fetch_add(new.wrapping_sub(old), Relaxed);
        if let Bound::Share { whole, .. } = &self.bound {
            whole.change(from, to);
        }
    }
}

/// Room in a budget, until it is dropped.
#[must_use]
pub struct Permit {
    budget: Arc<Budget>,
    load: Load,
}

impl Permit {
    #[inline]
    pub fn prefetch(&self) {
        prefetch_shared(&self.budget);
    }

    pub fn load(&self) -> Load {
        self.load
    }

    /// How much it could grow.
    pub fn room(&self) -> Load {
        self.budget.room()
    }

    pub fn grow(&mut self, more: Load) -> Result<(), Limit> {
        self.budget.take(more).map(|()| self.load += more)
    }

    /// Whether or not there is room, for what cannot be refused.
    pub fn resize(&mut self, load: Load) {
        self.budget.change(std::mem::replace(&mut self.load, load), load);
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.resize(Load::default());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn whole() -> Arc<Budget> {
        Budget::new(Limit::Buffers, Load { requests: 600, bytes: 6000 })
    }

    fn fill(budget: &Arc<Budget>, each: Load) -> Permit {
        let mut permit = budget.permit();
        while permit.grow(each).is_ok() {}
        permit
    }

    #[test]
    fn a_load_is_taken_whole_or_refused_by_name() {
        // Held, asked for, and whether it fits.
        let cases = [
            ((0, 0), (600, 6000), true),
            ((0, 0), (601, 0), false),
            ((0, 0), (0, 6001), false),
            ((600, 0), (0, 6000), true),
            ((599, 5000), (1, 1001), false),
            ((900, 0), (0, 1), true),
            ((900, 0), (1, 0), false),
        ];
        for (held, asked, fits) in cases {
            let [held, asked] = [held, asked].map(|(requests, bytes)| Load { requests, bytes });
            let budget = whole();
            let mut first = budget.permit();
            first.resize(held);
            let second = budget.acquire(asked);
            assert_eq!(second.as_ref().err(), (!fits).then_some(&Limit::Buffers), "{asked:?}");
            assert_eq!(budget.used(), if fits { held + asked } else { held });
            drop((first, second));
            assert_eq!(budget.used(), Load::default());
        }
    }

    #[test]
    fn a_share_gets_as_much_at_once_as_bit_by_bit() {
        // The multiple at each level, and the requests that a lone share gets.
        for (levels, most) in [(&[4][..], 480), (&[1], 300), (&[1, 1], 200), (&[4, 1], 400)] {
            let share = levels.iter().fold(whole(), |whole, &times| whole.share(times));
            assert_eq!(share.room(), Load { requests: most, bytes: 10 * most }, "{levels:?}");
            assert_eq!(fill(&share, Load::one(1)).load().requests, most);
            assert_eq!(fill(&share, Load::one(100)).load().bytes, 10 * most);
        }
    }

    #[test]
    fn busy_shares_level_out_and_leave_room_for_a_quiet_one() {
        let whole = whole();
        let mut permits = [(); 3].map(|()| whole.share(4).permit());
        for _ in 0..100 {
            for permit in &mut permits {
                permit.resize(Load::requests(permit.load().requests * 9 / 10));
                permit.grow(Load::requests(permit.room().requests)).unwrap();
            }
        }
        assert_eq!(permits.each_ref().map(|permit| permit.load().requests / 10), [18; 3]);
        assert!(whole.share(4).room().requests > 30);
    }
}
