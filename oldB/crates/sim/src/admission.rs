//! The server's admission, in front of each host. A request is charged until its one reply.
//!
//! Probes skip it, as the control plane's calls do, so a full node is no excuse from the 5 s.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flotilla_multiraft::admission::{
    Account, Admission, Admitted, Charge, Ledger, Load, OVERHEAD_BYTES,
};
use flotilla_multiraft::{Operation, Reply};
use flotilla_placement::ClusterMap;
use flotilla_types::{Limit, Moment, NodeId};

use crate::clients::{Asker, Attempt};
use crate::shape::Shape;

/// The connection that all `follow` streams share. Other clients count from 1.
const FOLLOWERS: u64 = 0;

pub(crate) struct FrontEnd {
    admission: Arc<Admission>,
    pub ledger: Ledger,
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
            accounts: BTreeMap::new(),
            charged: BTreeMap::new(),
            bytes: 0,
            busy: Duration::ZERO,
            byte_limit: shape.admission_limits.bytes,
        }
    }

    pub fn admit(
        &mut self,
        &Attempt { asker, shard, timeout, .. }: &Attempt,
        tag: u64,
        operation: &Operation,
        now: Moment,
    ) -> Result<(), Limit> {
        let client = match asker {
            Asker::Call { client, .. } => client,
            Asker::Follower { .. } => FOLLOWERS,
            Asker::Nobody => return Ok(()),
        };
        let account = self.accounts.entry(client).or_insert_with(|| self.admission.open_account());
        if let Operation::Write(command) = operation
            && account.room_for_writes(timeout) == 0
            && !command.id().is_some_and(|id| account.let_retry_pass(id))
        {
            account.on_refused_writes();
            return Err(Limit::Requests);
        }
        // As for a stream's message, room is reserved by a guess, which may be too high or too low.
        let mut admitted = account.admit(Load::one(2 * OVERHEAD_BYTES))?;
        let charge = self.ledger.enter(&mut admitted, shard, operation)?;
        admitted.settle();
        let bytes = operation.cost().bytes;
        self.charged.insert(tag, Charged { admitted, charge, bytes, since: now });
        self.bytes += bytes;
        assert!(
            self.bytes <= self.byte_limit,
            "admission let in {} bytes, which is too much",
            self.bytes
        );
        Ok(())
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
            }
            self.ledger.finish(&mut admitted, charge, reply);
            self.bytes -= bytes;
        }
    }

    /// The host counts as busy for `least_share` of the time, even if the story charges it none.
    pub fn adapt(&mut self, elapsed: Duration, least_share: f64, map: Option<&Arc<ClusterMap>>) {
        let busy = self.busy.min(elapsed);
        self.busy -= busy;
        self.ledger.adapt(elapsed, busy.div_duration_f64(elapsed).max(least_share), map);
    }

    /// Once the node is quiet, each client has as much room as one that has never called.
    pub fn check_idle(&self, node: NodeId) {
        let (whole, held) = (self.admission.open_account().room(), self.admission.in_flight());
        assert!(
            self.ledger.is_clear() && self.accounts.values().all(|account| account.room() == whole),
            "node {node} never gave back the room that it admitted: it holds {held:?}"
        );
    }
}
