//! Keeps one user's queue from becoming everybody's.
//!
//! Inside the host all requests wait alike: for the loop, the log and the followers. So while several users call a
//! node, each may have only an *allowance* of bytes inside, times its weight. The rest of its requests wait here, in
//! order, and a user who needs less than the allowance never waits. Nothing is refused here: what waits is still
//! charged to its user's share of the budget, and that refuses as it always does.
//!
//! The allowance is the same for all, and follows how long requests stay inside. It grows while they leave sooner
//! than the *target*, and shrinks while they leave later. Two rules keep that from starving users when the delay
//! is not a queue:
//!
//! - A request that has been inside for several times the target, while others leave promptly, no longer counts.
//!   Its shard is stuck.
//! - A host that is not busy waits for a disk or a distant peer. Its allowance never shrinks, and its target rises.
//!
//! Each worker has a turnstile. journal/decisions/fair-shares.md has the designs that lost.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use flotilla_types::Moment;

use super::Admitted;

/// The allowance begins at this, and comes back to it when it is not used.
const FIRST_ALLOWANCE: f64 = (32 << 10) as f64;
const LEAST_ALLOWANCE: f64 = 512.0;
/// While all that is inside leaves, the allowance changes by the target over their stay, to this power.
const GAIN: f64 = 0.25;
/// So that it grows by no more than a third in that time.
const MOST_EARLINESS: f64 = 3.0;
/// By this in each interval, while requests wait here for a host that is not busy.
const OPENS_BY: f64 = 2.0;
/// A request that leaves within one *period* is prompt, and one that is stuck counts for two at most.
const TARGETS_PER_PERIOD: u32 = 2;
/// In each interval in which requests wait here for a busy host, a raised target falls by one part in this many.
const TARGET_FALLS_BY: u32 = 16;

/// How the node has been of late.
#[derive(Clone, Copy)]
pub struct Outlook {
    /// Several users call it.
    pub is_shared: bool,
    /// If requests wait, it is for its loops or its storage, and fewer would wait less.
    pub is_busy: bool,
    pub least_target: Duration,
    /// These two are of all its requests, whether or not they have passed a turnstile.
    pub bytes_in_flight: usize,
    pub usual_wait: Duration,
}

/// What some requests were given as they went in.
#[derive(Clone, Copy)]
pub(super) struct Stub {
    entered_at: Moment,
    period: u64,
    calls_left: u32,
    bytes_each: u32,
}

pub struct Turnstile<T> {
    is_on: bool,
    is_host_busy: bool,
    /// By their numbers. Those with nothing inside or waiting are soon forgotten.
    users: BTreeMap<u64, Queue<T>>,
    /// The users whose requests wait.
    held_up: Vec<u64>,
    allowance: f64,
    target: Duration,
    period: u64,
    period_ends: Moment,
    /// Requests from earlier periods no longer count.
    counted_from: u64,
    /// The last period in which one left promptly.
    prompt_in: u64,
    /// What counts, of all users.
    bytes_inside: usize,
    interval: Interval,
    /// For so many intervals in a row, an idle host has been slow, or has had requests wait here throughout.
    idle_and_slow_for: u32,
}

struct Queue<T> {
    weight: f64,
    /// The bytes that went in during this period, and during earlier ones.
    inside: [usize; 2],
    /// One batch may go in beyond the allowance, to find out whether all that is inside is stuck.
    may_probe: bool,
    waiting: VecDeque<T>,
}

/// What has happened since the last [`Turnstile::adapt`].
#[derive(Default)]
struct Interval {
    /// The most that one user has had inside, for each unit of its weight.
    most_used: f64,
    bytes_left: f64,
    /// The sum of their stays.
    byte_seconds: f64,
    /// At some turn nothing waited here.
    was_clear: bool,
}

/// Requests that go in together.
pub trait Batch {
    fn admitted(&mut self) -> &mut Admitted;
}

impl<T> Queue<T> {
    fn used(&self) -> f64 {
        (self.inside[0] + self.inside[1]) as f64 / self.weight
    }

    fn has_room(&self, allowance: f64) -> bool {
        self.used() < allowance || self.may_probe
    }
}

impl<T> Default for Turnstile<T> {
    fn default() -> Self {
        Turnstile {
            is_on: false,
            is_host_busy: false,
            users: BTreeMap::new(),
            held_up: Vec::new(),
            allowance: FIRST_ALLOWANCE,
            target: Duration::from_millis(1),
            period: 0,
            period_ends: Moment(0),
            counted_from: 0,
            prompt_in: 0,
            bytes_inside: 0,
            interval: Interval::default(),
            idle_and_slow_for: 0,
        }
    }
}

impl<T: Batch> Turnstile<T> {
    /// While it is off, requests need not be shown to it.
    #[inline]
    pub fn is_on(&self) -> bool {
        self.is_on
    }

    /// Lets all of `admitted` in, if they fit and none of their user's waits. Otherwise [hold](Self::hold) them.
    pub fn let_in(&mut self, admitted: &mut Admitted, now: Moment) -> bool {
        self.end_period_if_due(now);
        let allowance = self.allowance;
        let Some((_, queue)) = self.queue_of(admitted) else { return true };
        let needed = queue.used() + admitted.taken.bytes as f64 / queue.weight;
        let fits = queue.waiting.is_empty() && needed <= allowance;
        if fits {
            self.stamp(admitted, now);
        }
        fits
    }

    /// A batch goes in whole once its user has any room, so keep each small.
    pub fn hold(&mut self, mut batch: T) {
        let (user, queue) = self.queue_of(batch.admitted()).expect("only a user's are kept out");
        queue.waiting.push_back(batch);
        if queue.waiting.len() == 1 {
            self.held_up.push(user);
        }
    }

    /// Passes on the batches that there is room for. Call it in every turn that takes requests.
    pub fn release(&mut self, now: Moment, mut enter: impl FnMut(T)) {
        self.end_period_if_due(now);
        let mut held_up = std::mem::take(&mut self.held_up);
        held_up.retain(|user| {
            loop {
                let queue = self.users.get_mut(user).expect("it has a queue");
                let has_room = queue.has_room(self.allowance);
                let Some(mut batch) = queue.waiting.pop_front_if(|_| has_room) else {
                    return !queue.waiting.is_empty();
                };
                queue.may_probe = false;
                self.stamp(batch.admitted(), now);
                enter(batch);
            }
        });
        self.interval.was_clear |= held_up.is_empty();
        self.held_up = held_up;
    }

    /// When [`Self::release`] may next have something to pass on. `None` if nothing waits.
    #[inline]
    pub fn due_at(&self) -> Option<Moment> {
        let has_room = |user| self.users[user].has_room(self.allowance);
        let due_at =
            || if self.held_up.iter().any(has_room) { Moment(0) } else { self.period_ends };
        (!self.held_up.is_empty()).then(due_at)
    }

    /// For so many of `admitted` that have been answered, or now wait for the disk's readers.
    #[inline]
    pub fn on_left(&mut self, admitted: &mut Admitted, calls: usize, now: impl FnOnce() -> Moment) {
        if admitted.stub.is_some() {
            self.count_out(admitted, calls, now());
        }
    }

    fn count_out(&mut self, admitted: &mut Admitted, calls: usize, now: Moment) {
        let user = admitted.user().expect("only a user's get a stub").number;
        let Some(stub) = &mut admitted.stub else { return };
        let calls = stub.calls_left.min(calls as u32);
        stub.calls_left -= calls;
        let bytes = calls as usize * stub.bytes_each as usize;
        let stay = now.max(stub.entered_at) - stub.entered_at;
        if stay < self.period_length() {
            self.prompt_in = self.period;
        }
        if let Some(queue) = self.users.get_mut(&user).filter(|_| stub.period >= self.counted_from)
        {
            queue.inside[usize::from(stub.period < self.period)] -= bytes;
            self.interval.bytes_left += bytes as f64;
            self.interval.byte_seconds += bytes as f64 * stay.as_secs_f64();
            self.learn(bytes, stay);
        }
    }

    /// From some bytes that no longer count.
    fn learn(&mut self, bytes: usize, stay: Duration) {
        let part = bytes as f64 / self.bytes_inside.max(1) as f64;
        self.bytes_inside -= bytes;
        if if stay < self.target { !self.held_up.is_empty() } else { self.is_host_busy } {
            let earliness = self.target.div_duration_f64(stay).min(MOST_EARLINESS);
            self.allowance = (self.allowance * earliness.powf(GAIN * part)).max(LEAST_ALLOWANCE);
        }
    }

    fn queue_of(&mut self, admitted: &Admitted) -> Option<(u64, &mut Queue<T>)> {
        let user = admitted.user()?;
        let empty =
            || Queue { weight: 1.0, inside: [0; 2], may_probe: false, waiting: VecDeque::new() };
        let queue = self.users.entry(user.number).or_insert_with(empty);
        queue.weight = user.weight().into();
        Some((user.number, queue))
    }

    fn stamp(&mut self, admitted: &mut Admitted, now: Moment) {
        let calls = admitted.taken.requests;
        let bytes_each = admitted.taken.bytes / calls.max(1);
        let (_, queue) = self.queue_of(admitted).expect("it is a user's");
        queue.inside[0] += calls * bytes_each;
        let used = queue.used();
        self.interval.most_used = self.interval.most_used.max(used);
        self.bytes_inside += calls * bytes_each;
        let (calls_left, bytes_each) = (calls as u32, bytes_each as u32);
        admitted.stub = Some(Stub { entered_at: now, period: self.period, calls_left, bytes_each });
    }

    fn period_length(&self) -> Duration {
        TARGETS_PER_PERIOD * self.target
    }

    fn end_period_if_due(&mut self, now: Moment) {
        if now < self.period_ends {
            return;
        }
        // Otherwise what is overdue may only be queueing.
        let are_stuck = self.period <= self.prompt_in + 1;
        self.counted_from = if are_stuck { self.period } else { self.counted_from };
        (self.period, self.period_ends) = (self.period + 1, now + self.period_length());
        let mut stuck = 0;
        self.users.retain(|_, queue| {
            stuck += if are_stuck { std::mem::take(&mut queue.inside[1]) } else { 0 };
            queue.inside = [0, queue.inside[0] + queue.inside[1]];
            queue.inside[1] > 0 || !queue.waiting.is_empty()
        });
        self.learn(stuck, self.period_length());
    }

    /// Call it about ten times a second.
    pub fn adapt(&mut self, node: Outlook) {
        let Interval { most_used, bytes_left, byte_seconds, was_clear } =
            std::mem::take(&mut self.interval);
        let stay = match self.is_on {
            true => Duration::from_secs_f64(byte_seconds / bytes_left.max(1.0)),
            false => node.usual_wait,
        };
        let (has_stood, is_slow) = (!was_clear && !self.held_up.is_empty(), stay > self.target);
        // One such interval may only be the start of a flood.
        self.idle_and_slow_for = match !node.is_busy && (is_slow || has_stood) {
            true => self.idle_and_slow_for + 1,
            false => 0,
        };
        self.allowance = self.allowance.min(FIRST_ALLOWANCE.max(2.0 * most_used));
        if self.idle_and_slow_for >= 2 {
            self.target = if is_slow { 2 * stay } else { self.target };
            self.allowance *= if has_stood { OPENS_BY } else { 1.0 };
        } else if node.is_busy && has_stood {
            self.target -= self.target / TARGET_FALLS_BY;
        }
        if !stay.is_zero() {
            self.target = self.target.min(2 * stay);
        }
        self.target = self.target.max(node.least_target);
        if !self.is_on {
            // So it begins with what would take the target, at the node's present pace.
            let fitting = node.bytes_in_flight as f64 * self.target.div_duration_f64(stay).min(2.0);
            self.allowance = fitting.max(if is_slow { LEAST_ALLOWANCE } else { FIRST_ALLOWANCE });
        }
        self.users.values_mut().for_each(|queue| queue.may_probe = bytes_left == 0.0);
        // A user's requests must not pass those of its own that still wait.
        self.is_on = node.is_shared || !self.held_up.is_empty();
        self.is_host_busy = node.is_busy;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use flotilla_types::Share;

    use super::*;
    use crate::admission::{Admission, Load};

    struct Call {
        user: usize,
        made_at_ms: usize,
        is_stuck: bool,
        admitted: Admitted,
    }

    impl Batch for Call {
        fn admitted(&mut self) -> &mut Admitted {
            &mut self.admitted
        }
    }

    #[derive(Clone, Copy)]
    struct Host {
        /// It answers so many calls in a second, in order, and each after `delay_ms` at the least.
        capacity: usize,
        delay_ms: usize,
        /// It never answers one call in so many.
        stuck_one_in: usize,
    }

    const NEAR: Host = Host { capacity: 100_000, delay_ms: 2, stuck_one_in: usize::MAX };

    /// Users with these weights offer the host so many hundredths of its capacity. The first begins gently and alone,
    /// and the others come after 3 s. Returns the hundredths that each was served from 5 s to 9 s, and its longest wait.
    fn serve<const N: usize>(host: Host, users: [(u32, usize); N]) -> [(usize, usize); N] {
        let node = Admission::new(Load { requests: host.capacity / 10, bytes: 1 << 30 });
        let node = Arc::new(node.with_shared_wait(Duration::from_millis(8)));
        let share = |weight: u32| Share { weight: weight.try_into().unwrap(), max_rate: None };
        let accounts: [_; N] =
            std::array::from_fn(|it| node.open_account_of(&it.to_string(), share(users[it].0)));
        let (mut turnstile, mut inside) = (Turnstile::default(), VecDeque::new());
        let (mut figures, mut made, mut answered, mut wait_ms) = ([(0, 0); N], 0, 0, 0);
        for ms in 0..9000 {
            let now = Moment(0) + Duration::from_millis(ms as u64);
            let in_this_ms = |per_s: usize| per_s * (ms + 1) / 1000 - per_s * ms / 1000;
            if ms % 100 == 0 {
                node.tend_users(Duration::from_millis(100), false);
                let host_share = 10.0 * std::mem::take(&mut answered) as f64 / host.capacity as f64;
                let usual_wait = Duration::from_millis(wait_ms as u64);
                turnstile.adapt(Outlook { usual_wait, ..node.outlook(host_share) });
            }
            let mut enter = |call: Call| inside.extend((!call.is_stuck).then_some((ms, call)));
            let offered = |user: usize| match (ms, user) {
                (..1000, 0) => 10,
                (..3000, 1..) => 0,
                _ => users[user].1,
            };
            let calls = |it| std::iter::repeat_n(it, in_this_ms(offered(it) * host.capacity / 100));
            for user in (0..N).flat_map(calls) {
                let Ok(mut admitted) = accounts[user].admit(Load::one(300)) else { continue };
                made += 1;
                let is_in = !turnstile.is_on() || turnstile.let_in(&mut admitted, now);
                let is_stuck = made % host.stuck_one_in == 0;
                let call = Call { user, made_at_ms: ms, is_stuck, admitted };
                if is_in { enter(call) } else { turnstile.hold(call) }
            }
            turnstile.release(now, enter);
            let due = std::iter::from_fn(|| inside.pop_front_if(|it| it.0 + host.delay_ms <= ms));
            for (_, mut call) in due.take(in_this_ms(host.capacity)) {
                turnstile.on_left(&mut call.admitted, 1, || now);
                (answered, wait_ms) = (answered + 1, ms - call.made_at_ms);
                if ms >= 5000 {
                    let (count, longest) = figures[call.user];
                    figures[call.user] = (count + 1, longest.max(wait_ms));
                }
            }
        }
        figures.map(|(count, longest)| ((25 * count + host.capacity / 2) / host.capacity, longest))
    }

    #[test]
    fn a_quiet_user_does_not_wait_behind_a_flood_which_gets_the_rest() {
        for (capacity, longest_ms) in [(100_000, 12), (400, 20)] {
            let [loud, quiet] = serve(Host { capacity, ..NEAR }, [(1, 200), (1, 10)]);
            assert!(loud.0 == 90 && loud.1 > 200, "{capacity}: {loud:?}");
            assert!(quiet.0 == 10 && quiet.1 <= longest_ms, "{capacity}: {quiet:?}");
        }
    }

    #[test]
    fn floods_are_served_by_their_weights() {
        assert_eq!(serve(NEAR, [(3, 200), (1, 200), (1, 4)]).map(|it| it.0), [72, 24, 4]);
    }

    #[test]
    fn a_distant_peer_holds_nobody_up_within_the_capacity_and_costs_a_flood_little() {
        for delay_ms in [12, 60, 100] {
            let served = serve(Host { delay_ms, ..NEAR }, [(1, 70), (1, 5)]);
            assert_eq!(served, [(70, delay_ms), (5, delay_ms)]);
            let [loud, quiet] = serve(Host { delay_ms, ..NEAR }, [(1, 200), (1, 5)]);
            assert!(loud.0 >= 70 && quiet.1 <= 3 * delay_ms, "{delay_ms} ms: {loud:?} {quiet:?}");
        }
    }

    #[test]
    fn calls_to_stuck_shards_do_not_hold_up_their_users_others() {
        let [busy, _] = serve(Host { stuck_one_in: 3, ..NEAR }, [(1, 90), (1, 3)]);
        assert!(busy.0 == 60 && busy.1 <= 30, "{busy:?}");
    }
}
