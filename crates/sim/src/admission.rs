//! The server's admission, in front of each host. A request is charged until its one reply.
//!
//! Probes skip it, as the control plane's calls do, so a full node is no excuse from the 5 s.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flotilla_multiraft::admission::{
    Account, Admission, Admitted, Batch, Charge, Ledger, Load, OVERHEAD_BYTES, Turnstile,
};
use flotilla_multiraft::{Operation, Reply, Request, Ticket};
use flotilla_placement::ClusterMap;
use flotilla_types::{Limit, Moment, NodeId, Share};

use crate::clients::{Asker, Attempt};
use crate::shape::Shape;

/// The connection that all `follow` streams share. Other clients count from 1.
const FOLLOWERS: u64 = 0;

pub(crate) struct FrontEnd {
    admission: Arc<Admission>,
    pub ledger: Ledger,
    turnstile: Turnstile<Waiting>,
    /// See [`Shape::users`].
    users: u64,
    /// By client.
    accounts: BTreeMap<u64, Arc<Account>>,
    /// Each request that is admitted and unanswered, by its ticket's tag.
    charged: BTreeMap<u64, Charged>,
    /// What they hold in the host, by a count of our own.
    bytes: usize,
    byte_limit: usize,
    /// The time of the host's turns, until admission has been told of it.
    pub busy: Duration,
}

/// A request that is admitted, and has yet to reach the host.
struct Waiting {
    request: Request,
    admitted: Admitted,
    since: Moment,
}

impl Batch for Waiting {
    fn admitted(&mut self) -> &mut Admitted {
        &mut self.admitted
    }
}

/// A request for the host, or one that is refused.
pub(crate) type Verdict = Result<Request, (Ticket, Limit)>;

struct Charged {
    admitted: Admitted,
    charge: Charge,
    bytes: usize,
    since: Moment,
}

impl FrontEnd {
    pub fn new(shape: &Shape, node: NodeId) -> FrontEnd {
        let admission = Arc::new(Admission::new(shape.admission_limits));
        FrontEnd {
            ledger: Ledger::new(admission.clone(), node),
            admission,
            turnstile: Turnstile::default(),
            users: shape.users,
            accounts: BTreeMap::new(),
            charged: BTreeMap::new(),
            bytes: 0,
            busy: Duration::ZERO,
            byte_limit: shape.admission_limits.bytes,
        }
    }

    /// `None` if it has to wait at the turnstile.
    pub fn admit(
        &mut self,
        &Attempt { asker, timeout, .. }: &Attempt,
        request: Request,
        now: Moment,
    ) -> Option<Verdict> {
        let client = match asker {
            Asker::Call { client, .. } => client,
            Asker::Follower { .. } => FOLLOWERS,
            Asker::Nobody => return Some(Ok(request)),
        };
        let open = || match client.checked_rem(self.users) {
            Some(user) => self.admission.open_account_of(&user.to_string(), Share::default()),
            None => self.admission.open_account(),
        };
        let account = self.accounts.entry(client).or_insert_with(open);
        if let Operation::Write(command) = &request.operation
            && account.room_for_writes(timeout) == 0
            && !command.id().is_some_and(|id| account.let_retry_pass(id))
        {
            account.on_refused_writes();
            return Some(Err((request.ticket, Limit::Requests)));
        }
        // As for a stream's message, room is reserved by a guess, which may be too high or too low.
        let guess = Load::one(2 * OVERHEAD_BYTES);
        let admitted = match request.operation {
            Operation::Write(_) => account.admit(guess),
            Operation::Read(_) => account.admit_reads(guess, || timeout),
        };
        let mut waiting = match admitted {
            Ok(admitted) => Waiting { request, admitted, since: now },
            Err(limit) => return Some(Err((request.ticket, limit))),
        };
        if self.turnstile.is_on() && !self.turnstile.let_in(&mut waiting.admitted, now) {
            self.turnstile.hold(waiting);
            return None;
        }
        Some(self.enter(waiting))
    }

    /// Those whose turn has come.
    pub fn release(&mut self, now: Moment) -> Vec<Verdict> {
        let mut released = Vec::new();
        self.turnstile.release(now, |waiting| released.push(waiting));
        released.into_iter().map(|waiting| self.enter(waiting)).collect()
    }

    fn enter(&mut self, Waiting { request, mut admitted, since }: Waiting) -> Verdict {
        let Request { ticket, shard, operation, .. } = &request;
        let charge = self.ledger.enter(&mut admitted, *shard, operation).map_err(|limit| {
            self.turnstile.on_left(&mut admitted, 1, || since);
            (*ticket, limit)
        })?;
        admitted.settle();
        let bytes = operation.cost().bytes;
        self.charged.insert(ticket.tag, Charged { admitted, charge, bytes, since });
        self.bytes += bytes;
        assert!(
            self.bytes <= self.byte_limit,
            "admission let in {} bytes, which is too much",
            self.bytes
        );
        Ok(request)
    }

    pub fn look_up(&mut self, tag: u64) -> Result<(), Limit> {
        if let Some(Charged { admitted, charge, bytes, .. }) = self.charged.get_mut(&tag) {
            *charge = self.ledger.look_up(admitted, *charge)?;
            admitted.settle();
            self.bytes -= std::mem::take(bytes);
        }
        Ok(())
    }

    pub fn on_reply(&mut self, tag: u64, reply: &Reply, is_retry: bool, now: Moment) {
        if is_retry {
            self.ledger.on_retry_answered();
        }
        if let Some(Charged { mut admitted, charge, bytes, since }) = self.charged.remove(&tag) {
            if !is_retry && reply.ends_a_proposal() {
                self.ledger.record_wait(&admitted, now - since);
            } else if charge.is_queued_read() && reply.answers_a_read() {
                self.ledger.record_read_wait(&admitted, now - since);
            }
            self.turnstile.on_left(&mut admitted, 1, || now);
            self.ledger.finish(&mut admitted, charge, reply);
            self.bytes -= bytes;
        }
    }

    /// The host counts as busy for `least_share` of the time, even if the story charges it none.
    pub fn adapt(&mut self, elapsed: Duration, least_share: f64, map: Option<&Arc<ClusterMap>>) {
        let busy = self.busy.min(elapsed);
        self.busy -= busy;
        let host_share = busy.div_duration_f64(elapsed).max(least_share);
        self.ledger.adapt(elapsed, host_share, map);
        self.admission.tend_users(elapsed, false);
        self.turnstile.adapt(self.admission.outlook(host_share));
    }

    /// Once the node is quiet, each client has as much room as one that has never called.
    pub fn check_idle(&self, node: NodeId) {
        let fresh = match self.users {
            0 => self.admission.open_account(),
            _ => self.admission.open_account_of("", Share::default()),
        };
        let (whole, held) = (fresh.room(), self.admission.in_flight());
        assert!(
            self.ledger.is_clear() && self.accounts.values().all(|account| account.room() == whole),
            "node {node} never gave back the room that it admitted: it holds {held:?}"
        );
    }
}
