//! Stops that take turns: of two nodes that share a shard, at most one holds a reservation.
//!
//! A node reserves its stop by telling its peers not to count on it, and then finding that it is still stoppable. Each
//! does the first before the second, so if two try at once, at least one of them hears of the other and steps back.
//! A node that has stopped is silent, and one that has returned is behind, so it counts against the next until it is whole.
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
const ASK_EVERY: Duration = Duration::from_millis(500);

pub struct Stops {
    control: Control<Local>,
    host: Arc<HostHandle>,
    /// Locked for the whole of an attempt, so that one which fails cannot undo another's.
    reserved_until: tokio::sync::Mutex<Moment>,
    /// Until when a SIGTERM waits for its turn.
    careful_until: Mutex<Moment>,
}

impl Stops {
    pub fn new(control: Control<Local>, host: Arc<HostHandle>) -> Stops {
        Stops { control, host, reserved_until: Default::default(), careful_until: Mutex::default() }
    }

    /// Whether the node could be spared now. An error says why not.
    pub async fn ask(&self) -> Result<(), String> {
        self.control.stoppable().await?;
        let mut careful_until = self.careful_until.lock();
        *careful_until = careful_until.max(clock::moment() + YES_LASTS);
        Ok(())
    }

    /// Takes a reservation, or renews it. One that cannot be renewed stands until it lapses.
    pub async fn reserve(self: Arc<Self>) -> Result<(), String> {
        // A caller that hangs up must not leave an attempt half made.
        let attempt = tokio::spawn(async move { self.attempt().await });
        attempt.await.unwrap_or_else(|_| Err("the node is stopping".into()))
    }

    async fn attempt(&self) -> Result<(), String> {
        let mut reserved_until = self.reserved_until.lock().await;
        // This only keeps a node that has long to wait from giving its leadership away each time.
        if *reserved_until <= clock::moment() {
            self.control.stoppable().await?;
        }
        self.host.input(Input::ReserveStop { until: Moment::NEVER });
        let verdict = self.control.stoppable().await;
        if verdict.is_ok() {
            *reserved_until = clock::moment() + RESERVATION_LASTS;
            *self.careful_until.lock() = *reserved_until;
            tracing::info!(lasts = ?RESERVATION_LASTS, "this node's stop is reserved");
        }
        self.host.input(Input::ReserveStop { until: *reserved_until });
        if verdict.is_err() {
            sleep(LONGEST_STEP_BACK.mul_f64(rand::random())).await;
        }
        verdict
    }

    /// Gives the reservation back, and with it any earlier yes.
    pub async fn release(&self) {
        let mut reserved_until = self.reserved_until.lock().await;
        *reserved_until = Moment::default();
        *self.careful_until.lock() = Moment::default();
        self.host.input(Input::ReserveStop { until: *reserved_until });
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
