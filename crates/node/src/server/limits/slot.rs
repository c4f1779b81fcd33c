//! Finds room for one connection and its calls.
//!
//! A connection is [provisional](super::provisional) until its certificate or a call shows credentials for some
//! data, and until the node has room for it. Till then its calls for data are refused. Credentials
//! that cover no data, such as a monitor's, count as none. A node that is not secured takes every client's word.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use flotilla_multiraft::admission::{Budget, Load, Permit};
use flotilla_security::Pass;
use flotilla_types::prefetch::{Reach, prefetch, prefetch_shared};
use flotilla_types::{Error, Limit};
use tokio_util::sync::CancellationToken;

use super::connections::{Class, ConnectionBudget};
use super::handshakes::Handshake;
use super::provisional::Provisional;
use super::refusals::refuse;
use super::rush::Newcomer;
use crate::telemetry::metrics::Metrics;

/// HTTP/2 keeps room for the most calls that a connection has had at once, even refused ones. So it
/// is asked to reconnect after this many without credentials, and closed at twice that.
const UNAUTHENTICATED_CALLS: usize = 64;
/// Likewise for what is read from it until it shows credentials: see [`super::read_limit`].
const UNAUTHENTICATED_BYTES: usize = 8 << 10;
/// Likewise for what its headers stand for, which can be a thousand times what was read.
const UNAUTHENTICATED_HEADER_BYTES: usize = 64 << 10;
/// Leaves a small node streams on which to refuse a burst of calls.
const LEAST_STREAM_LIMIT: usize = 8192;
const REFLECTION: &str = "/grpc.reflection.";

pub struct ConnectionSlot {
    pub provisional: Provisional,
    pub handshake: Handshake,
    newcomer: Newcomer,
    /// Asks the client to finish its calls and go.
    pub closing: CancellationToken,
    unauthenticated_calls: AtomicUsize,
    unauthenticated_bytes: AtomicUsize,
    unauthenticated_header_bytes: AtomicUsize,
    has_credentials: AtomicBool,
    node: Arc<ConnectionBudget>,
    metrics: Arc<Metrics>,
    permit: OnceLock<Permit>,
    /// For the one call that comes with the connection.
    first_call: Arc<Budget>,
}

impl ConnectionSlot {
    pub fn new(
        node: Arc<ConnectionBudget>,
        handshake: Handshake,
        newcomer: Newcomer,
        metrics: Arc<Metrics>,
        node_closing: &CancellationToken,
    ) -> ConnectionSlot {
        ConnectionSlot {
            provisional: node.accept(&handshake),
            handshake,
            newcomer,
            closing: node_closing.child_token(),
            unauthenticated_calls: AtomicUsize::new(0),
            unauthenticated_bytes: AtomicUsize::new(0),
            unauthenticated_header_bytes: AtomicUsize::new(0),
            has_credentials: AtomicBool::new(false),
            node,
            metrics,
            permit: OnceLock::new(),
            first_call: Budget::new(Limit::Connections, Load::requests(1)),
        }
    }

    /// Starts to load what the admission of a call needs.
    #[inline]
    pub fn prefetch(&self, reach: Reach) {
        match reach {
            Reach::Near => prefetch(self),
            Reach::Far => prefetch_shared(&self.first_call),
        }
    }

    /// How many more bytes may be read from the connection, or `None` if there is no limit.
    pub fn read_limit(&self) -> Option<usize> {
        let left = || 2 * UNAUTHENTICATED_BYTES - self.unauthenticated_bytes.load(Relaxed);
        (!self.has_credentials.load(Relaxed)).then(left)
    }

    /// Charges bytes against that limit.
    pub fn note_read(&self, bytes: usize) {
        self.unauthenticated_bytes.fetch_add(bytes, Relaxed);
    }

    /// Charges headers by their decoded size. False if the connection must be closed.
    pub fn charge_headers(&self, bytes: usize) -> bool {
        self.has_credentials.load(Relaxed)
            || self.unauthenticated_header_bytes.fetch_add(bytes, Relaxed) + bytes
                <= 2 * UNAUTHENTICATED_HEADER_BYTES
    }

    pub fn share_for_unread(&self) -> Permit {
        self.node.share_for_unread()
    }

    pub fn is_unread_overdrawn(&self) -> bool {
        self.node.is_unread_overdrawn()
    }

    /// For a call that has no credentials for any data, whether or not it needs them.
    pub fn note_unauthenticated(&self) {
        if self.permit.get().is_some() {
            return;
        }
        let calls = self.unauthenticated_calls.fetch_add(1, Relaxed) + 1;
        if calls > 2 * UNAUTHENTICATED_CALLS {
            self.provisional.evict();
        } else if calls > UNAUTHENTICATED_CALLS
            || self.read_limit().is_some_and(|left| left < UNAUTHENTICATED_BYTES)
            || self.unauthenticated_header_bytes.load(Relaxed) > UNAUTHENTICATED_HEADER_BYTES
        {
            self.closing.cancel();
        }
    }

    /// The limit on HTTP/2's streams. A client's library holds further calls back and tells nobody,
    /// so the limit is one that is never reached: the node runs out of room first, and says so.
    pub fn stream_limit(&self) -> u32 {
        self.node.most_calls().max(LEAST_STREAM_LIMIT).try_into().unwrap_or(u32::MAX)
    }

    /// For a client whose certificate covers some data, or that needs no credentials here. Its first call may be
    /// two round trips away.
    pub fn welcome(&self, pass: Option<&Arc<Pass>>) {
        _ = self.establish(Class::CONNECTION, pass);
    }

    /// For a call whose credentials have been checked.
    pub fn admit(&self, path: &str, pass: Option<&Arc<Pass>>) -> Result<Permit, Error> {
        let is_for_data = [
            "/flotilla.v1.Store/",
            "/flotilla.v1.Subscriptions/",
            "/flotilla.v1.Feed/",
            "/flotilla.v1.Groups/",
            "/flotilla.v1.Backup/",
        ]
        .iter()
        .any(|service| path.starts_with(service));
        let is_follow = path == "/flotilla.v1.Store/Follow";
        let permit = match self.establish(Class::CONNECTION, pass) {
            Err(limit) if is_for_data => Err(limit),
            _ if is_follow => self.node.acquire(Class::FOLLOWER, pass),
            _ if path.starts_with(REFLECTION) => {
                self.node.acquire(Class::CALL.for_reflection(), pass)
            }
            _ => self.acquire(Class::CALL, pass),
        };
        if is_follow && permit.is_err() {
            self.metrics.subscriptions.refused.inc();
        }
        permit.map_err(refuse)
    }

    /// For a call that another node has forwarded. The connection is that node's, and the call its user's.
    pub fn admit_forwarded(
        &self,
        node: Option<&Arc<Pass>>,
        user: Option<&Arc<Pass>>,
    ) -> Result<Permit, Error> {
        self.establish(Class::CONNECTION.for_forwarding(), node).map_err(refuse)?;
        self.admit_relayed(user)
    }

    /// Likewise on a connection that has room of its own already.
    pub fn admit_relayed(&self, user: Option<&Arc<Pass>>) -> Result<Permit, Error> {
        self.acquire(Class::CALL.for_forwarding(), user).map_err(refuse)
    }

    /// For a call for data, on a connection that has had one admitted.
    pub fn admit_another(&self, pass: Option<&Arc<Pass>>) -> Result<Permit, Error> {
        self.acquire(Class::CALL, pass).map_err(refuse)
    }

    /// For a call that needs no credentials, or whose credentials cover no data.
    pub fn admit_unauthenticated(&self, path: &str) -> Result<Permit, Error> {
        let call = match path.starts_with(REFLECTION) {
            true => Class::HEALTH_CHECK.for_reflection(),
            false => Class::HEALTH_CHECK,
        };
        self.acquire(call, None).map_err(refuse)
    }

    fn acquire(&self, call: Class, pass: Option<&Arc<Pass>>) -> Result<Permit, Limit> {
        self.first_call.acquire(Load::requests(1)).or_else(|_| self.node.acquire(call, pass))
    }

    /// For a connection that has shown credentials: finds it room of its own, if it has none yet.
    fn establish(&self, class: Class, pass: Option<&Arc<Pass>>) -> Result<(), Limit> {
        if !self.has_credentials.swap(true, Relaxed) {
            self.handshake.vouch();
            self.newcomer.get_through();
        }
        if self.permit.get().is_none() {
            _ = self.permit.set(self.node.acquire_connection(class, pass)?);
            self.provisional.leave_pool();
        }
        Ok(())
    }
}
