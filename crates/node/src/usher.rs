//! Finds room for one connection and its calls.
//!
//! A connection begins as a guest. It gets a place of its own with its first call that needs
//! credentials and has them, if the node has room. Until then its calls for data are refused.
//! Credentials that cover no data, such as a monitor's, earn no more room than a stranger has.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use flotilla_types::{Error, Limit};
use tokio_util::sync::CancellationToken;

use crate::guests::Guest;
use crate::metrics::Metrics;
use crate::occupancy::{Occupancy, Occupant, Place};
use crate::refusals::refuse;

/// HTTP/2 keeps room for the most calls that a connection has had at once, even refused ones. So a
/// guest is asked to reconnect after this many without credentials, and hung up on at twice that.
const STRANGERS_CALLS: usize = 64;
/// Likewise for what is read from it until it shows credentials: see [`crate::ration`].
const STRANGERS_BYTES: usize = 8 << 10;
/// Leaves a small node streams on which to refuse a burst of calls.
const LEAST_STREAM_LIMIT: usize = 8192;

pub struct Usher {
    pub guest: Guest,
    /// Asks the client to finish its calls and go.
    pub closing: CancellationToken,
    strangers_calls: AtomicUsize,
    strangers_bytes: AtomicUsize,
    has_credentials: AtomicBool,
    node: Arc<Occupancy>,
    metrics: Arc<Metrics>,
    place: OnceLock<Place>,
    /// Has room for the one call that comes with the connection.
    own: Arc<Occupancy>,
}

impl Usher {
    pub fn new(
        node: Arc<Occupancy>,
        metrics: Arc<Metrics>,
        node_closing: &CancellationToken,
    ) -> Usher {
        Usher {
            guest: node.welcome(),
            closing: node_closing.child_token(),
            strangers_calls: AtomicUsize::new(0),
            strangers_bytes: AtomicUsize::new(0),
            has_credentials: AtomicBool::new(false),
            node,
            metrics,
            place: OnceLock::new(),
            own: Arc::new(Occupancy::for_one_call()),
        }
    }

    /// How many more bytes may be read from the connection, or `None` if there is no limit.
    pub fn ration(&self) -> Option<usize> {
        let left = || 2 * STRANGERS_BYTES - self.strangers_bytes.load(Relaxed);
        (!self.has_credentials.load(Relaxed)).then(left)
    }

    /// Of the ration.
    pub fn note_read(&self, bytes: usize) {
        self.strangers_bytes.fetch_add(bytes, Relaxed);
    }

    /// For a call that has no credentials for any data, whether or not it needs them.
    pub fn note_stranger(&self) {
        if self.place.get().is_some() {
            return;
        }
        let calls = self.strangers_calls.fetch_add(1, Relaxed) + 1;
        if calls > 2 * STRANGERS_CALLS {
            self.guest.push_out();
        } else if calls > STRANGERS_CALLS
            || self.ration().is_some_and(|left| left < STRANGERS_BYTES)
        {
            self.closing.cancel();
        }
    }

    /// The limit on HTTP/2's streams. A client's library holds further calls back and tells nobody,
    /// so the limit is one that is never reached: the node runs out of room first, and says so.
    pub fn stream_limit(&self) -> u32 {
        self.node.most_calls().max(LEAST_STREAM_LIMIT).try_into().unwrap_or(u32::MAX)
    }

    /// For a call whose credentials have been checked.
    pub fn admit(&self, path: &str) -> Result<Place, Error> {
        let is_for_data =
            path.starts_with("/flotilla.v1.Store/") || path.starts_with("/flotilla.v1.Backup/");
        let is_follow = path == "/flotilla.v1.Store/Follow";
        let place = match self.settle() {
            false if is_for_data => None,
            _ if is_follow => self.node.enter(Occupant::Follower),
            _ => self.enter(Occupant::Call),
        };
        if place.is_none() {
            self.metrics.follows_refused.inc_by(is_follow.into());
        }
        place.ok_or_else(|| refuse(Limit::Connections))
    }

    /// For a call that needs no credentials, or whose credentials cover no data.
    pub fn admit_stranger(&self) -> Result<Place, Error> {
        self.enter(Occupant::HealthCheck).ok_or_else(|| refuse(Limit::Connections))
    }

    fn enter(&self, call: Occupant) -> Option<Place> {
        self.own.enter(Occupant::Call).or_else(|| self.node.enter(call))
    }

    /// For a connection that has shown credentials: whether it has a place, or can be given one.
    fn settle(&self) -> bool {
        self.has_credentials.store(true, Relaxed);
        if self.place.get().is_none()
            && let Some(place) = self.node.enter(Occupant::Connection)
        {
            self.guest.sign_out();
            _ = self.place.set(place);
        }
        self.place.get().is_some()
    }
}
