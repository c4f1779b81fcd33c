//! What a connection decides from a call's headers, before HTTP/2 has made a request of them.
//!
//! A plain stub that retries without a budget can send more writes than a node could even refuse as
//! calls. So beyond a few in each period, those that there is no room for are refused here, unread.

use std::time::Duration;

use flotilla_http2::{Glance, Incoming, Refusal, Service};
use flotilla_multiraft::admission::Account;
use hyper::Request;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::slot::ConnectionSlot;
use super::unary_writes;
use crate::server::auth::RELAYED_FOR;

/// So many become calls all the same, and pass if they turn out to be retries. It is for the whole node,
/// since each costs ten refusals, and a storm may come on any number of connections.
const EXAMINED_PER_PERIOD: usize = 64;
const PERIOD: Duration = Duration::from_millis(100);

/// How many calls have been examined in this period, and when it ends.
#[derive(Default)]
pub struct Examined(Mutex<(usize, Option<Instant>)>);

impl Examined {
    fn try_add(&self) -> bool {
        let (now, (count, period_ends)) = (Instant::now(), &mut *self.0.lock());
        if *period_ends <= Some(now) {
            (*count, *period_ends) = (0, Some(now + PERIOD));
        }
        *count += 1;
        *count <= EXAMINED_PER_PERIOD
    }
}

pub struct Screened<'a, S> {
    pub service: S,
    pub slot: &'a ConnectionSlot,
    pub account: &'a Account,
    pub examined: &'a Examined,
}

impl<S: Service> Service for Screened<'_, S> {
    type Future = S::Future;
    type Body = S::Body;

    fn call(&mut self, request: Request<Incoming>) -> S::Future {
        self.service.call(request)
    }

    fn refuse(&mut self, call: &Glance) -> Option<(&'static Refusal, Duration)> {
        let timeout =
            unary_writes::timeout(self.account, call.behind_for, || call.header("grpc-timeout"))?;
        // A connection with no credentials has limits of its own, and must learn nothing of the node.
        let is_direct = self.slot.read_limit().is_none() && call.header(RELAYED_FOR).is_none();
        let is_refused = is_direct
            && unary_writes::is_write(call.header(":path")?)
            && (unary_writes::is_stale(call.behind_for, timeout)
                || self.account.room_for_writes(timeout) <= call.new_calls
                    && !self.examined.try_add());
        is_refused.then(|| unary_writes::refuse_unread(self.account, timeout))
    }

    fn charge_headers(&mut self, bytes: usize) -> bool {
        self.slot.charge_headers(bytes)
    }
}
