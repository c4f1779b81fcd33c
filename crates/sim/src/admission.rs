//! The server's admission, in front of each host. A request is charged until its one reply.
//!
//! Probes skip it, as the control plane's calls do, so a full node is no excuse from the 5 s.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flotilla_multiraft::admission::{Admission, Load, OVERHEAD_BYTES, Share};
use flotilla_types::NodeId;

use crate::clients::Asker;
use crate::shape::Shape;

/// The connection that all `follow` streams share. Other clients count from 1.
const FOLLOWERS: u64 = 0;

pub(crate) struct FrontEnd {
    admission: Arc<Admission>,
    /// By client.
    shares: BTreeMap<u64, Share>,
    /// The client and cost of each request that is admitted and unanswered, by its ticket's tag.
    charged: BTreeMap<u64, (u64, usize)>,
    byte_limit: usize,
}

impl FrontEnd {
    pub fn new(shape: &Shape) -> FrontEnd {
        let Load { requests, bytes } = shape.admission_limits;
        let admission = Arc::new(Admission::with_limits(requests, bytes));
        FrontEnd { admission, shares: BTreeMap::new(), charged: BTreeMap::new(), byte_limit: bytes }
    }

    pub fn admit(&mut self, asker: Asker, tag: u64, cost: usize) -> bool {
        let client = match asker {
            Asker::Call { client, .. } => client,
            Asker::Follower { .. } => FOLLOWERS,
            Asker::Nobody => return true,
        };
        let share = self.shares.entry(client).or_insert_with(|| Share::new(self.admission.clone()));
        // As for a stream's message, room is reserved by a guess, which may be too high or too low.
        let is_admitted = match share.reserve(Load::one(2 * OVERHEAD_BYTES)) {
            Some(reservation) => share.redeem(reservation).admit(cost),
            None => share.gate().admit(cost),
        };
        self.charged.extend(is_admitted.then_some((tag, (client, cost))));
        let bytes: usize = self.charged.values().map(|(_, cost)| cost).sum();
        assert!(bytes <= self.byte_limit, "admission let in {bytes} bytes, which is too much");
        is_admitted
    }

    pub fn on_reply(&mut self, tag: u64) {
        if let Some((client, cost)) = self.charged.remove(&tag) {
            self.shares[&client].release(Load::one(cost));
        }
    }

    pub fn adapt(&self, elapsed: Duration) {
        self.admission.adapt(elapsed);
    }

    /// Once the node is quiet, each client has as much room as one that has never called.
    pub fn check_idle(&self, node: NodeId) {
        let room = |share: &Share| share.gate().room();
        let whole = room(&Share::new(self.admission.clone()));
        let held = self.admission.in_flight();
        assert!(
            held == Load::default() && self.shares.values().all(|share| room(share) == whole),
            "node {node} never gave back the room that it admitted: it holds {held:?}"
        );
    }
}
