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
use flotilla_types::{Limit, NodeId, ShardId};

use crate::clients::Asker;
use crate::shape::Shape;

/// The connection that all `follow` streams share. Other clients count from 1.
const FOLLOWERS: u64 = 0;

pub(crate) struct FrontEnd {
    admission: Arc<Admission>,
    ledger: Ledger,
    /// By client.
    accounts: BTreeMap<u64, Arc<Account>>,
    /// Each request that is admitted and unanswered, by its ticket's tag.
    charged: BTreeMap<u64, Charged>,
    /// What they hold in the host, by a count of our own.
    bytes: usize,
    byte_limit: usize,
}

struct Charged {
    admitted: Admitted,
    charge: Charge,
    bytes: usize,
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
            byte_limit: shape.admission_limits.bytes,
        }
    }

    pub fn admit(
        &mut self,
        asker: Asker,
        tag: u64,
        shard: ShardId,
        operation: &Operation,
    ) -> Result<(), Limit> {
        let client = match asker {
            Asker::Call { client, .. } => client,
            Asker::Follower { .. } => FOLLOWERS,
            Asker::Nobody => return Ok(()),
        };
        let account = self.accounts.entry(client).or_insert_with(|| self.admission.open_account());
        // As for a stream's message, room is reserved by a guess, which may be too high or too low.
        let mut admitted = account.admit(Load::one(2 * OVERHEAD_BYTES))?;
        let charge = self.ledger.enter(&mut admitted, shard, operation)?;
        admitted.settle();
        let bytes = operation.cost().bytes;
        self.charged.insert(tag, Charged { admitted, charge, bytes });
        self.bytes += bytes;
        assert!(
            self.bytes <= self.byte_limit,
            "admission let in {} bytes, which is too much",
            self.bytes
        );
        Ok(())
    }

    pub fn look_up(&mut self, tag: u64) -> Result<(), Limit> {
        if let Some(Charged { admitted, charge, bytes }) = self.charged.get_mut(&tag) {
            *charge = self.ledger.look_up(admitted, *charge)?;
            admitted.settle();
            self.bytes -= std::mem::take(bytes);
        }
        Ok(())
    }

    pub fn on_reply(&mut self, tag: u64, reply: &Reply) {
        if let Some(Charged { mut admitted, charge, bytes }) = self.charged.remove(&tag) {
            self.ledger.finish(&mut admitted, charge, reply);
            self.bytes -= bytes;
        }
    }

    pub fn adapt(&mut self, elapsed: Duration, map: Option<&Arc<ClusterMap>>) {
        self.ledger.adapt(elapsed, map);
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
