//! The gRPC front end: checks and admits requests, and gets them to the host or the leader.
//!
//! Only the host answers a request, and only as a shard's leader. Routes decide no more than who
//! is asked, so a stale one costs a redirect and never a wrong answer.

mod backup;
mod confirm;
mod follow;
mod forward;
mod framing;
mod paced_refusals;
mod relay;
mod service;
mod stream;
mod tail;
mod unary;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use flotilla_control::{Control, Membership};
use flotilla_multiraft::admission::Account;
use flotilla_proto::metadata;
use flotilla_security::{Dialer, Pass};
use flotilla_types::{Error, Moment};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

pub use self::service::services;
use self::{
    confirm::Confirmations, forward::Forwarder, forward::Sharing, relay::Relays, tail::Tails,
};
use crate::clock;
use crate::host::HostHandle;
use crate::limits::buffers::Buffers;
use crate::limits::connections::ConnectionBudget;
use crate::local::Local;
use crate::metrics::Metrics;

/// For calls that name none.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Front {
    host: Arc<HostHandle>,
    control: Control<Local>,
    membership: watch::Receiver<Option<Membership>>,
    metrics: Arc<Metrics>,
    forwarder: Forwarder,
    /// For followers, which would otherwise use up the streams of the other connection.
    relay: Forwarder,
    relays: Relays,
    tails: Arc<Tails>,
    confirmations: Confirmations,
    connections: Arc<ConnectionBudget>,
    retiring: AtomicBool,
    /// Once it is cancelled, streams answer what they have taken and end.
    pub closing: CancellationToken,
}

/// What a call's connection and headers say.
#[derive(Clone)]
struct Context {
    account: Arc<Account>,
    buffers: Buffers,
    deadline: Moment,
    may_forward: bool,
    /// `None` on a node that is not secured. On one that is, no call gets here without a pass.
    pass: Option<Arc<Pass>>,
}

impl Front {
    pub fn new(
        host: Arc<HostHandle>,
        control: Control<Local>,
        metrics: Arc<Metrics>,
        dialer: Dialer,
        connections: Arc<ConnectionBudget>,
        tail_bytes: usize,
    ) -> Front {
        Front {
            tails: Arc::new(Tails::new(host.clone(), tail_bytes)),
            confirmations: Confirmations::new(host.clone()),
            connections,
            host,
            membership: control.membership(),
            control,
            metrics,
            forwarder: Forwarder::new(dialer.clone(), 256 << 10, Sharing::ByAll),
            relay: Forwarder::new(dialer, 64 << 10, Sharing::ByCredential),
            relays: Relays::default(),
            retiring: AtomicBool::new(false),
            closing: CancellationToken::new(),
        }
    }

    /// Whether a load balancer should send calls here, or else why not. A few shards without a
    /// leader are no reason to stop: other nodes could do no better for them.
    pub fn readiness(&self) -> Result<(), &'static str> {
        self.membership().or(Err("not yet part of a cluster"))?;
        let counters = self.host.status().ok_or("recovering")?.counters;
        if self.retiring.load(Relaxed) {
            Err("shutting down")
        } else if counters.leaderless * 2 > counters.replicas {
            Err("most replicas here know no leader")
        } else {
            Ok(())
        }
    }

    pub fn retire(&self) {
        self.retiring.store(true, Relaxed);
    }

    fn membership(&self) -> Result<Membership, Error> {
        self.with_membership(Membership::clone)
    }

    fn with_membership<T>(&self, read: impl FnOnce(&Membership) -> T) -> Result<T, Error> {
        self.membership.borrow().as_ref().map(read).ok_or(Error::NotLeader { leader: None })
    }

    fn routes_version_and_epoch(&self) -> (u64, u32) {
        self.with_membership(|it| (it.map.version(), it.map.epoch().0.into())).unwrap_or((0, 0))
    }

    /// Every call comes through here first, except the batched stream. That outlasts epochs, so each of
    /// its messages says which this node is in.
    fn context<T>(&self, request: &tonic::Request<T>) -> Result<(Context, Membership), Error> {
        let (context, membership) = self.context_in_any_epoch(request)?;
        metadata::check_epoch(request.metadata(), membership.map.epoch())?;
        Ok((context, membership))
    }

    fn context_in_any_epoch<T>(
        &self,
        request: &tonic::Request<T>,
    ) -> Result<(Context, Membership), Error> {
        let (headers, membership) = (request.metadata(), self.membership()?);
        metadata::check_pin(headers, membership.map.cluster())?;
        let timeout =
            headers.get("grpc-timeout").and_then(|text| parse_timeout(text.to_str().ok()?));
        // Giving up a little early leaves time to tell the caller whether its write was applied.
        let timeout = timeout.map_or(DEFAULT_TIMEOUT, |timeout| timeout - timeout / 16);
        let context = Context {
            account: request.extensions().get().cloned().expect("each connection has an account"),
            buffers: request.extensions().get().cloned().expect("and buffers"),
            deadline: clock::moment() + timeout,
            may_forward: !headers.contains_key(metadata::NO_FORWARD),
            pass: request.extensions().get().cloned(),
        };
        Ok((context, membership))
    }
}

/// gRPC's format: up to eight digits and a letter for the unit.
fn parse_timeout(text: &str) -> Option<Duration> {
    let (digits, unit) = text.split_at_checked(text.len().checked_sub(1)?)?;
    let unit = match unit {
        "H" => Duration::from_secs(3600),
        "M" => Duration::from_secs(60),
        "S" => Duration::from_secs(1),
        "m" => Duration::from_millis(1),
        "u" => Duration::from_micros(1),
        "n" => Duration::from_nanos(1),
        _ => return None,
    };
    Some(unit * digits.parse().ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timeout_is_understood_or_ignored() {
        assert_eq!(parse_timeout("250m"), Some(Duration::from_millis(250)));
        assert!(parse_timeout("4294967295H").is_some());
        assert!(["", "S", "5", "-1S", "9é"].into_iter().all(|text| parse_timeout(text).is_none()));
    }
}
