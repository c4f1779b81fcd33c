//! Stops that take turns: of two nodes that share a shard, at most one holds a reservation.
//!
//! A node reserves its stop by telling its peers not to count on it, and then finding that it is still stoppable. Each
//! does the first before the second, so if two try at once, at least one of them hears of the other and steps back.
//! A node that has stopped is silent, and one that has returned is behind, so it counts against the next until it is whole.
//!
//! A rebuild does not wait for stops, so it can give a shard to two nodes that both hold a reservation. Each then finds
//! the other in its way for longer than any attempt lasts, and gives its own up.
//!
//! A plain answer reserves nothing. But a stop that follows a yes was meant to be safe, so it waits for a reservation.

use std::sync::Arc;
use std::time::Duration;

use flotilla_control::Control;
use flotilla_multiraft::Input;
use flotilla_types::Moment;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::api::local::Local;
use crate::driver::HostHandle;
use crate::os::clock;

pub const RESERVATION_LASTS: Duration = Duration::from_secs(300);
/// A SIGTERM that comes so soon after a yes is taken to rely on it.
const YES_LASTS: Duration = Duration::from_secs(30);
/// A node that has stepped back waits for a random part of this, so that two do not meet again.
const LONGEST_STEP_BACK: Duration = Duration::from_secs(2);
/// Longer than a neighbour's mere attempt keeps its flag raised.
const STANDOFF_LASTS: Duration = Duration::from_secs(10);
const ASK_EVERY: Duration = Duration::from_millis(500);

pub struct Stops {
    control: Control<Local>,
    host: Arc<HostHandle>,
    /// Locked for the whole of an attempt, so that one which fails cannot undo another's.
    reservation: tokio::sync::Mutex<Reservation>,
    /// Until when a SIGTERM waits for its turn.
    careful_until: Mutex<Moment>,
}

#[derive(Default)]
struct Reservation {
    until: Moment,
    /// Every attempt since then has failed beside a neighbour that is about to stop too.
    contested_since: Option<Moment>,
}

impl Reservation {
    fn on_failed_attempt(&mut self, is_contested: bool, now: Moment) {
        self.contested_since = is_contested.then(|| self.contested_since.unwrap_or(now));
        if self.contested_since.is_some_and(|since| since + STANDOFF_LASTS <= now) {
            *self = Reservation::default();
        }
    }
}

impl Stops {
    pub fn new(control: Control<Local>, host: Arc<HostHandle>) -> Stops {
        Stops { control, host, reservation: Default::default(), careful_until: Mutex::default() }
    }

    /// Whether the node could be spared now. An error says why not.
    pub async fn ask(&self) -> Result<(), String> {
        self.control.stoppable().await?;
        let mut careful_until = self.careful_until.lock();
        *careful_until = careful_until.max(clock::moment() + YES_LASTS);
        Ok(())
    }

    /// Takes a reservation, or renews it. One that cannot be renewed stands until it lapses, or is in a standoff.
    pub async fn reserve(self: Arc<Self>) -> Result<(), String> {
        // A caller that hangs up must not leave an attempt half made.
        let attempt = tokio::spawn(async move { self.attempt().await });
        attempt.await.unwrap_or_else(|_| Err("the node is stopping".into()))
    }

    async fn attempt(&self) -> Result<(), String> {
        let mut reservation = self.reservation.lock().await;
        // This only keeps a node that has long to wait from giving its leadership away each time.
        if reservation.until <= clock::moment() {
            self.control.stoppable().await?;
        }
        self.host.input(Input::ReserveStop { until: Moment::NEVER });
        let verdict = self.control.stoppable().await;
        if verdict.is_ok() {
            let until = clock::moment() + RESERVATION_LASTS;
            *reservation = Reservation { until, contested_since: None };
            *self.careful_until.lock() = until;
            tracing::info!(lasts = ?RESERVATION_LASTS, "this node's stop is reserved");
        } else {
            let peers = self.host.status().unwrap_or_default().peers;
            let is_contested = peers.iter().any(|peer| peer.up && peer.retiring);
            reservation.on_failed_attempt(is_contested, clock::moment());
        }
        self.host.input(Input::ReserveStop { until: reservation.until });
        if verdict.is_err() {
            sleep(LONGEST_STEP_BACK.mul_f64(rand::random())).await;
        }
        verdict
    }

    /// Gives the reservation back, and with it any earlier yes.
    pub async fn release(&self) {
        let mut reservation = self.reservation.lock().await;
        *reservation = Reservation::default();
        *self.careful_until.lock() = Moment::default();
        self.host.input(Input::ReserveStop { until: reservation.until });
    }

    /// Call at SIGTERM. It returns at once unless the node has just said that it could be spared.
    pub async fn await_turn(&self) {
        if *self.careful_until.lock() <= clock::moment() {
            return;
        }
        let mut told = None;
        while let Err(reason) = self.attempt().await {
            if told.replace(reason.clone()).is_none_or(|told| told != reason) {
                tracing::warn!(
                    "this node was stoppable when it was asked, and is not now, so it serves on until it is: \
                     {reason}. SIGINT stops it regardless"
                );
            }
            sleep(ASK_EVERY).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reservation_is_given_up_only_after_a_lasting_standoff() {
        let at = |seconds| Moment::default() + Duration::from_secs(seconds);
        let mut reservation = Reservation { until: at(300), contested_since: None };
        for (is_contested, seconds) in [(true, 1), (false, 20), (true, 40), (true, 49)] {
            reservation.on_failed_attempt(is_contested, at(seconds));
            assert_eq!(reservation.until, at(300));
        }
        reservation.on_failed_attempt(true, at(50));
        assert_eq!(reservation.until, Moment::default());
    }
}
