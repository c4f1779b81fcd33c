//! The gRPC front end: checks and admits requests, and gets them to the host or the leader.
//!
//! Only the host answers a request, and only as a shard's leader. Routes decide no more than who
//! is asked, so a stale one costs a redirect and never a wrong answer.

mod caller_name;
mod ceilings;
pub mod forward;
mod forwarders;
pub mod grpc;
pub mod http;
pub mod local;
pub mod rows;
mod upstream;

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use flotilla_control::{Control, Membership};
use flotilla_multiraft::admission::Account;
use flotilla_placement::NodeState;
use flotilla_proto::metadata;
use flotilla_security::{Dialer, Pass};
use flotilla_types::{Error, Moment, NodeId};
use tokio::sync::{Notify, watch};
use tokio_util::sync::CancellationToken;
use tonic::metadata::MetadataMap;

pub use self::caller_name::CallerName;
use self::forward::{Forwarder, Sharing};
pub use self::forwarders::Shown;
pub use self::grpc::services;
use self::local::Local;
use crate::driver::HostHandle;
use crate::os::clock;
use crate::server::auth::RELAYED_FOR;
use crate::server::limits::buffers::Buffers;
use crate::server::limits::connections::{ConnectionBudget, RELAY_WINDOW_BYTES};
use crate::server::limits::errands::Errands;
use crate::subscribe::forwarding::OwnClient;
use crate::subscribe::pauses::Pauses;
use crate::subscribe::relay::Relays;
use crate::telemetry::metrics::Metrics;

/// For calls that name none.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
/// A header that only forwarding nodes send.
pub const FINGERPRINT: &str = "flotilla-fingerprint";

pub struct Front {
    pub host: Arc<HostHandle>,
    control: Control<Local>,
    membership: watch::Receiver<Option<Membership>>,
    pub metrics: Arc<Metrics>,
    dialer: Dialer,
    forwarder: Forwarder,
    /// For followers, which would otherwise use up the streams of the other connection.
    pub relay: Forwarder,
    pub relays: Relays<tonic::Streaming<flotilla_proto::v1::FollowReply>>,
    /// For `Subscribe`, whose unread replies would otherwise take the followers' buffers at a leader.
    pub subscriber: Forwarder,
    pub own_client: OwnClient,
    pub pauses: Pauses,
    pub errands: Errands,
    recent_leaders: ceilings::RecentLeaders,
    pub connections: Arc<ConnectionBudget>,
    retiring: AtomicBool,
    /// Once it is cancelled, streams answer what they have taken and end.
    pub closing: CancellationToken,
    /// Connections that have carried data end at this, since their calls were judged under an earlier name.
    pub renamed: Notify,
    /// A forwarded call has named a user or a node that this one does not know.
    map_may_be_old: Notify,
}

/// What a call's connection and headers say.
#[derive(Clone)]
pub struct Context {
    pub account: Arc<Account>,
    pub buffers: Buffers,
    pub deadline: Moment,
    pub may_forward: bool,
    pub name: CallerName,
    /// This node.
    pub node: NodeId,
    /// The secured node that has made it, if it says.
    pub sender: Option<NodeId>,
    /// Another node has passed it on.
    pub is_relayed: bool,
    /// Of a forwarded write, as the first node saw it.
    pub fingerprint: Option<u32>,
    /// The node that was last asked while the call was a row, and why that leads elsewhere.
    pub earlier: Option<(NodeId, Error)>,
    /// Its caller's, or that of the user for whom another node makes it. That one's rights bound the call, and its
    /// memory pays for it. `None` on a node that is not secured. On one that is, no call gets here without a pass.
    pub pass: Option<Arc<Pass>>,
    /// The other end of its connection.
    pub from: Option<IpAddr>,
}

impl Context {
    /// How a call that is passed on names its user.
    pub fn user(&self) -> metadata::OnBehalf {
        let pass = self.pass.as_deref();
        metadata::OnBehalf::of(pass.map_or("", |it| &it.user), pass.map_or("", |it| &it.credential))
    }
}

/// The part of a [`Context`] that the call's connection gives it.
#[derive(Clone)]
pub struct Origin {
    pub account: Arc<Account>,
    pub buffers: Buffers,
    pub pass: Option<Arc<Pass>>,
    pub from: Option<IpAddr>,
}

impl Origin {
    fn of<T>(request: &tonic::Request<T>) -> Origin {
        request.extensions().get().cloned().expect("each routed call is given one")
    }
}

impl Front {
    pub fn new(
        host: Arc<HostHandle>,
        control: Control<Local>,
        metrics: Arc<Metrics>,
        dialer: Dialer,
        connections: Arc<ConnectionBudget>,
    ) -> Front {
        Front {
            own_client: OwnClient::new(dialer.clone()),
            pauses: Pauses::new(clock::moment()),
            errands: Errands::default(),
            recent_leaders: Default::default(),
            connections,
            host,
            membership: control.newest_membership(),
            control,
            metrics,
            forwarder: Forwarder::new(dialer.clone(), 256 << 10, Sharing::ByAll),
            relay: Forwarder::new(dialer.clone(), RELAY_WINDOW_BYTES, Sharing::ByCredential),
            subscriber: Forwarder::new(dialer.clone(), RELAY_WINDOW_BYTES, Sharing::ByCredential),
            dialer,
            relays: Relays::default(),
            retiring: AtomicBool::new(false),
            closing: CancellationToken::new(),
            renamed: Notify::new(),
            map_may_be_old: Notify::new(),
        }
    }

    /// Whether a load balancer should send calls here, or else why not. A few shards without a
    /// leader are no reason to stop: other nodes could do no better for them.
    pub fn readiness(&self) -> Result<(), &'static str> {
        if self.membership().or(Err("not yet part of a cluster"))?.state() == NodeState::Removed {
            return Err("removed from its cluster");
        }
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

    pub fn membership(&self) -> Result<Membership, Error> {
        self.with_membership(Membership::clone)
    }

    pub fn check_addressee(&self, headers: &hyper::HeaderMap) -> Result<(), tonic::Status> {
        let header = |name: &str| headers.get(name)?.to_str().ok();
        self.with_membership(|it| metadata::check_addressee(header, it.map.cluster(), it.node))
            .unwrap_or(Ok(()))
    }

    fn with_membership<T>(&self, read: impl FnOnce(&Membership) -> T) -> Result<T, Error> {
        self.membership.borrow().as_ref().map(read).ok_or(Error::NotLeader { leader: None })
    }

    pub(crate) fn routes_version_and_epoch(&self) -> (u64, u32) {
        self.with_membership(|it| (it.map.version(), it.map.epoch().0.into())).unwrap_or((0, 0))
    }

    fn context<T>(&self, request: &tonic::Request<T>) -> Result<(Context, Membership), Error> {
        self.context_of(request.metadata(), Origin::of(request))
    }

    /// Every call comes through here first, except the batched stream. That outlasts epochs, so each of
    /// its messages says which this node is in.
    pub fn context_of(
        &self,
        headers: &MetadataMap,
        origin: Origin,
    ) -> Result<(Context, Membership), Error> {
        let (context, membership) = self.context_in_any_epoch(headers, origin)?;
        metadata::check_epoch(headers, membership.map.epoch())?;
        Ok((context, membership))
    }

    pub fn context_in_any_epoch(
        &self,
        headers: &MetadataMap,
        Origin { account, buffers, pass, from }: Origin,
    ) -> Result<(Context, Membership), Error> {
        let membership = self.membership()?;
        let name = CallerName::of(headers, pass.as_deref(), &membership.map)?;
        let sender = pass.as_ref().and_then(|_| forwarders::sender_in(headers));
        self.check_sender(sender, &membership.map)?;
        metadata::check_pin(headers, membership.map.cluster())?;
        let context = Context {
            account,
            buffers,
            deadline: clock::moment() + time_allowed(timeout_of(headers)),
            earlier: None,
            may_forward: !headers.contains_key(metadata::NO_FORWARD),
            name,
            node: membership.node,
            sender,
            is_relayed: headers.contains_key(RELAYED_FOR),
            fingerprint: headers.get(FINGERPRINT).and_then(|it| it.to_str().ok()?.parse().ok()),
            pass,
            from,
        };
        Ok((context, membership))
    }
}

/// Giving up a little early leaves time to tell the caller whether its write was applied.
fn time_allowed(timeout: Option<Duration>) -> Duration {
    timeout.map_or(DEFAULT_TIMEOUT, |timeout| timeout - timeout / 16)
}

fn timeout_of(headers: &MetadataMap) -> Option<Duration> {
    parse_timeout(headers.get("grpc-timeout")?.to_str().ok()?)
}

/// gRPC's format: up to eight digits and a letter for the unit.
pub fn parse_timeout(text: &str) -> Option<Duration> {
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
