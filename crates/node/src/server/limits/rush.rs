//! Leaves newcomers in the [lobby](crate::server::lobby) while those that were let in before them are getting through.
//!
//! Were a crowd let in at once, each would push out an earlier one that was nearly done, and all would try again.
//! So only a few connections may be *under way*, which is from their arrival until they show credentials,
//! and one more for each that gets that far.
//!
//! Anyone can open connections and do nothing, and the lobby cannot tell them from the rest. So the door is held only
//! while some get through, and beyond a few seconds only if hundreds do in each. After that it stays open until the rush is over, and
//! [the pool](super::provisional) chooses whom to push out. See journal/decisions/crowds-wait-in-the-backlog.md.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// So many may be under way when a rush begins. It is over when fewer than half as many are.
const FIRST_WINDOW: usize = 32;
/// A connection that takes longer no longer counts. If none gets through for as long, the door opens.
const PATIENCE: Duration = Duration::from_secs(1);
/// Strangers may be among them. So the door is held for only this long, and that much more for each that gets through.
const LONGEST_HOLD: Duration = Duration::from_secs(3);
const EARNED_BY_EACH: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct Rush {
    state: Mutex<State>,
    has_room: Notify,
}

#[derive(Default)]
struct State {
    arrivals: u64,
    /// When each came, by their order of arrival.
    under_way: BTreeMap<u64, Instant>,
    /// `None` until the door has had to wait.
    hold: Option<Hold>,
}

struct Hold {
    got_through: usize,
    /// When the door opens, unless another gets through first.
    until: Instant,
    at_latest: Instant,
}

/// One connection's place among those under way.
pub struct Newcomer {
    rush: Arc<Rush>,
    arrival: u64,
}

impl Rush {
    /// Returns when the next connection may be let in. `most` can be under way without any being pushed out.
    pub async fn wait(&self, most: impl Fn() -> usize) {
        while let Some(until) = self.held_until(most()) {
            _ = timeout_at(until, self.has_room.notified()).await;
        }
    }

    pub fn is_held(&self, most: usize) -> bool {
        self.held_until(most).is_some()
    }

    /// Whether a crowd has had to wait, and those that are let in show credentials.
    pub fn is_getting_through(&self) -> bool {
        let hold = &self.state.lock().hold;
        hold.as_ref().is_some_and(|it| it.got_through > 0 && Instant::now() < it.until)
    }

    /// Whether so few are under way that another can push none of them out.
    pub fn is_calm(&self, most: usize) -> bool {
        self.state.lock().under_way.len() < FIRST_WINDOW.min(most)
    }

    fn held_until(&self, most: usize) -> Option<Instant> {
        let (State { under_way, hold, .. }, now) = (&mut *self.state.lock(), Instant::now());
        let window = FIRST_WINDOW + hold.as_ref().map_or(0, |it| it.got_through);
        let oldest = forget_slow(under_way, now).filter(|_| under_way.len() >= window.min(most))?;
        let hold = hold.get_or_insert(Hold {
            got_through: 0,
            until: now + PATIENCE,
            at_latest: now + LONGEST_HOLD,
        });
        (now < hold.until).then(|| hold.until.min(oldest + PATIENCE))
    }

    /// `is_in_a_row` says that the door hardly had to wait for it, so a rush is not over.
    pub fn arrive(self: &Arc<Self>, is_in_a_row: bool) -> Newcomer {
        let (State { arrivals, under_way, hold }, now) = (&mut *self.state.lock(), Instant::now());
        forget_slow(under_way, now);
        hold.take_if(|_| !is_in_a_row && under_way.len() < FIRST_WINDOW / 2);
        *arrivals += 1;
        under_way.insert(*arrivals, now);
        Newcomer { rush: self.clone(), arrival: *arrivals }
    }
}

/// Returns when the oldest of the rest came.
fn forget_slow(under_way: &mut BTreeMap<u64, Instant>, now: Instant) -> Option<Instant> {
    while let Some(oldest) = under_way.first_entry() {
        if now < *oldest.get() + PATIENCE {
            return Some(*oldest.get());
        }
        oldest.remove();
    }
    None
}

impl Newcomer {
    /// It has shown credentials.
    pub fn get_through(&self) {
        let now = Instant::now();
        if let Some(hold) = self.rush.state.lock().hold.as_mut().filter(|it| now < it.until) {
            hold.at_latest += EARNED_BY_EACH;
            (hold.got_through, hold.until) =
                (hold.got_through + 1, hold.at_latest.min(now + PATIENCE));
        }
        self.leave();
    }

    fn leave(&self) {
        if self.rush.state.lock().under_way.remove(&self.arrival).is_some() {
            self.rush.has_room.notify_one();
        }
    }
}

impl Drop for Newcomer {
    fn drop(&mut self) {
        self.leave();
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// Lets in a backlog of 2,000, of which one in `honest` gets through after `ms`, and the rest linger.
    /// Returns how long that took, and the most that were under way.
    async fn let_in(rush: &Arc<Rush>, honest: usize, ms: u64) -> (Duration, usize) {
        let (began, mut most) = (Instant::now(), 0);
        for number in 1..=2000 {
            rush.wait(|| 200).await;
            let newcomer = rush.arrive(number > 1);
            most = most.max(rush.state.lock().under_way.len());
            tokio::spawn(async move {
                sleep(Duration::from_millis(if number % honest == 0 { ms } else { 60_000 })).await;
                newcomer.get_through();
            });
        }
        (began.elapsed(), most)
    }

    #[tokio::test(start_paused = true)]
    async fn an_honest_crowd_is_let_in_as_fast_as_there_is_room_and_no_faster() {
        let (took, most) = let_in(&Arc::default(), 1, 100).await;
        assert!(took <= Duration::from_millis(1300) && most == 200, "{took:?}, {most}");
    }

    #[tokio::test(start_paused = true)]
    async fn strangers_hold_the_door_for_a_second_and_clients_among_them_for_a_few() {
        let rush = Arc::default();
        assert_eq!(let_in(&rush, usize::MAX, 0).await.0, PATIENCE);
        assert_eq!(let_in(&rush, usize::MAX, 0).await.0, Duration::ZERO, "it is the same rush");
        sleep(2 * PATIENCE).await;
        assert!((LONGEST_HOLD..LONGEST_HOLD * 2).contains(&let_in(&rush, 4, 50).await.0));
    }
}
