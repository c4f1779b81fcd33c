//! What a connection decides from a call's headers, before HTTP/2 has made a request of them.
//!
//! A plain stub that retries without a budget can send more writes than a node could even refuse as
//! calls. So beyond a few in each period, those that there is no room for are refused here, unread.
//! If they are a [flood](super::flood), the client is made to keep them.

use std::time::Duration;

use flotilla_http2::{Glance, Incoming, Refusal, Service};
use flotilla_multiraft::admission::{Account, Load, Permit};
use hyper::Request;
use tokio::time::Instant;

use super::flood::Flood;
use super::slot::ConnectionSlot;
use super::unary_writes;
use crate::server::auth::RELAYED_FOR;

/// So many become calls all the same, and pass if they turn out to be retries.
const EXAMINED_PER_PERIOD: usize = 32;
const PERIOD: Duration = Duration::from_millis(100);

pub struct Screened<'a, S> {
    service: S,
    slot: &'a ConnectionSlot,
    account: &'a Account,
    unread: Permit,
    examined: usize,
    period_ends: Instant,
    flood: Flood,
}

impl<'a, S> Screened<'a, S> {
    pub fn new(service: S, slot: &'a ConnectionSlot, account: &'a Account) -> Self {
        let unread = slot.share_for_unread();
        Screened {
            service,
            slot,
            account,
            unread,
            examined: 0,
            flood: Flood::default(),
            period_ends: Instant::now(),
        }
    }

    /// Only of a write that is stale, or that there is no room for.
    fn timeout_if_unwanted(&self, call: &Glance) -> Option<Duration> {
        let timeout =
            unary_writes::timeout(self.account, call.behind_for, || call.header("grpc-timeout"))?;
        // A connection with no credentials has limits of its own, and must learn nothing of the node.
        let is_direct = self.slot.read_limit().is_none() && call.header(RELAYED_FOR).is_none();
        let is_unwanted = is_direct
            && unary_writes::is_write(call.header(":path")?)
            && (unary_writes::is_stale(call.behind_for, timeout)
                || self.account.room_for_writes(timeout) <= call.new_calls);
        is_unwanted.then_some(timeout)
    }

    fn may_examine(&mut self) -> bool {
        let now = Instant::now();
        if self.period_ends <= now {
            (self.examined, self.period_ends) = (0, now + PERIOD);
        }
        self.examined += 1;
        self.examined <= EXAMINED_PER_PERIOD
    }
}

impl<S: Service> Service for Screened<'_, S> {
    type Future = S::Future;
    type Body = S::Body;

    fn call(&mut self, request: Request<Incoming>) -> S::Future {
        self.service.call(request)
    }

    fn refuse(&mut self, call: &Glance) -> Option<(&'static Refusal, Duration)> {
        let unwanted = self.timeout_if_unwanted(call);
        if !call.is_around_respite {
            self.flood.count(unwanted.is_some());
        }
        let timeout = unwanted?;
        let is_refused = unary_writes::is_stale(call.behind_for, timeout) || !self.may_examine();
        is_refused.then(|| unary_writes::refuse_unread(self.account, timeout))
    }

    fn ask_for_respite(&mut self) -> Option<Duration> {
        self.flood.judge(|| self.account.front_share())
    }

    fn charge_headers(&mut self, bytes: usize) -> bool {
        self.slot.charge_headers(bytes)
    }

    fn charge_unread(&mut self, bytes: usize) -> bool {
        self.unread.resize(Load::bytes(bytes));
        self.unread.room().bytes > 0
    }

    fn is_overdrawn(&self) -> bool {
        self.slot.is_unread_overdrawn()
    }
}
