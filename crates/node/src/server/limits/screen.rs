//! What a connection decides from a call's headers, before HTTP/2 has made a request of them.
//!
//! A plain stub that retries without a budget can send more writes than a node could even refuse as
//! calls. So beyond a few in each period, those that there is no room for are refused here, unread.
//! If they are a [flood](super::flood), the client is made to keep them.

use std::sync::Arc;
use std::time::Duration;

use flotilla_http2::{Glance, Refusal};
use flotilla_multiraft::admission::{Account, Load, Permit};
use flotilla_types::prefetch::Reach;
use tokio::time::Instant;

use super::flood::Flood;
use super::slot::ConnectionSlot;
use crate::api::rows::admission;
use crate::server::auth::RELAYED_FOR;

/// So many become calls all the same, and pass if they turn out to be retries.
const EXAMINED_PER_PERIOD: usize = 32;
const PERIOD: Duration = Duration::from_millis(100);

pub struct Screen {
    slot: Arc<ConnectionSlot>,
    /// That of its unary calls, once it has made one.
    account: Arc<Account>,
    /// How many different ones those have had, roughly. Unread, several users' calls cannot be told apart.
    accounts: usize,
    unread: Permit,
    examined: usize,
    period_ends: Instant,
    flood: Flood,
}

impl Screen {
    pub fn new(slot: Arc<ConnectionSlot>, account: Arc<Account>) -> Screen {
        let unread = slot.share_for_unread();
        Screen {
            slot,
            account,
            accounts: 0,
            unread,
            examined: 0,
            flood: Flood::default(),
            period_ends: Instant::now(),
        }
    }

    #[inline]
    pub fn prefetch(&self, reach: Reach) {
        self.slot.prefetch(reach);
        self.account.prefetch(reach);
    }

    pub fn note_account(&mut self, account: &Arc<Account>) {
        if !Arc::ptr_eq(&self.account, account) {
            (self.account, self.accounts) = (account.clone(), self.accounts + 1);
        }
    }

    /// Only of a write that is stale, or that there is no room for.
    fn timeout_if_unwanted(&self, call: &Glance) -> Option<Duration> {
        let timeout =
            admission::timeout(&self.account, call.behind_for, || call.header("grpc-timeout"))?;
        // A connection with no credentials has limits of its own, and must learn nothing of the node.
        let is_direct = self.slot.read_limit().is_none() && call.header(RELAYED_FOR).is_none();
        let is_unwanted = is_direct
            && admission::is_write(call.header(":path")?)
            && (admission::is_stale(call.behind_for, timeout)
                || self.accounts <= 1 && self.account.room_for_writes(timeout) <= call.new_calls);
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

    pub fn refuse(&mut self, call: &Glance) -> Option<(&'static Refusal, Duration)> {
        let unwanted = self.timeout_if_unwanted(call);
        if !call.is_around_respite {
            self.flood.count(unwanted.is_some());
        }
        let timeout = unwanted?;
        let is_refused = admission::is_stale(call.behind_for, timeout) || !self.may_examine();
        is_refused.then(|| admission::refuse_unread(&self.account, timeout))
    }

    pub fn ask_for_respite(&mut self) -> Option<Duration> {
        self.flood.judge(|| self.account.front_share())
    }

    pub fn charge_unread(&mut self, bytes: usize) -> bool {
        // Without credentials it has limits of its own, and must take no room from clients.
        if self.slot.read_limit().is_some() {
            return true;
        }
        self.unread.resize(Load::bytes(bytes));
        self.unread.room().bytes > 0
    }
}
