//! What one lane's replicas produce in a turn, for the host to merge with the other lanes'.

use std::collections::{BTreeSet, VecDeque};

use flotilla_shard::{Lookup, Slot};
use flotilla_types::prefetch::prefetch_end;
use flotilla_types::{Error, Moment, NodeId, ShardId};

use crate::api::report::Counters;
use crate::catch_up::Notice;
use crate::format::message::{Message, ReplicaStatus};
use crate::format::run::Run;
use crate::replica::pool::Pool;
use crate::replica::raft::membership::ReplicaId;
use crate::replica::{LastWrites, Proposal};
use crate::subscribe::registry::Registry;
use crate::{Job, MalformedCommand, Map, Reply, Ticket};

/// Cache lines that a typical entry takes.
const ENTRY_LINES: usize = 4;

#[derive(Default)]
pub struct Outbox {
    /// For this turn's batch of the shared log.
    pub records: Vec<u8>,
    /// Encoded messages, by peer and then by [`Route`].
    pub messages: Map<NodeId, [Vec<u8>; 2]>,
    /// The peers that `messages` holds anything for.
    pub addressed: Vec<NodeId>,
    pub replies: Vec<(Ticket, Reply)>,
    pub lookups: Vec<(Ticket, ShardId, Lookup)>,
    /// They outlast the turn, and lie here so that applying can reach them.
    pub subscriptions: Registry,
    /// The stored data that this turn's reads have copied.
    pub read_bytes: usize,
    /// The long lists of maximum ages that this turn has proposed.
    pub list_bytes: usize,
    /// The leaders that wait to propose theirs in a later turn, by when they were due.
    pub list_queue: BTreeSet<(Moment, ShardId)>,
    /// What this turn's commands have added to the shards' buffers.
    pub applied_bytes: usize,
    /// What this turn's writes have taken of the [ration](crate::worker::ration).
    pub rationed_bytes: usize,
    pub jobs: Vec<Job>,
    pub malformed: Vec<MalformedCommand>,
    /// What followers now need from catch-up, or `None` when they no longer do.
    pub needs: Vec<(ShardId, ReplicaId, Notice)>,
    /// Other members' answers, for the check of whether this node is stoppable.
    pub statuses: Vec<(ShardId, ReplicaId, ReplicaStatus)>,
    /// Shards of which another member has just read all its state.
    pub readable_elsewhere: Vec<ShardId>,
    pub membership_changed: bool,
    /// The replica being visited has changed what a checkpoint saves, with no record or index to show it.
    pub has_replayed: bool,
    /// It can go on only once it has been saved again.
    pub awaits_checkpoint: bool,
    /// Slots that it no longer needs once it has been saved again.
    pub spent_slots: Vec<Slot>,
    /// A replica has ignored messages, so its peers must tell it again where they stand.
    pub dropped_messages: bool,
    /// A replica has answered one that rejoins, whose stamp this turn's batch must therefore hold.
    pub has_attested: bool,
    /// A replica waits for a read, and has more left to apply than its leader may.
    pub has_apply_backlog: bool,
    /// A leader has waited for its reads for too long.
    pub is_held_up: bool,
    pub counters: Counters,
    pub spare_entries: Pool<Vec<u8>>,
    pub spare_proposals: Pool<VecDeque<Proposal>>,
    pub last_writes: LastWrites,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    Now,
    /// Only once everything written so far, this turn's records included, is durable.
    AfterSync,
}

impl Outbox {
    pub fn send(&mut self, route: Route, shard: ShardId, message: &Message) {
        self.send_with(route, shard, message, None);
    }

    /// See [`Message::encode`] for `lent`.
    pub fn send_with(
        &mut self,
        route: Route,
        shard: ShardId,
        message: &Message,
        lent: Option<Run<&[u8]>>,
    ) {
        let routes = self.messages.entry(message.to.node).or_default();
        if routes.iter().all(Vec::is_empty) {
            self.addressed.push(message.to.node);
        }
        message.encode(shard, lent, &mut routes[route as usize]);
    }

    /// Gets ready for the lane's next append. A turn writes too little of each lane's for the
    /// processor to see it coming.
    #[inline]
    pub fn prefetch_for_append(&self) {
        prefetch_end(&self.records, ENTRY_LINES);
        self.spare_entries.peek().inspect(|spare| prefetch_end(spare, ENTRY_LINES));
    }

    /// A read is asked for in a few bytes, and may be answered in a megabyte. Once a lane has copied
    /// this much in a turn, each of its replicas answers only one.
    pub fn has_read_enough(&self) -> bool {
        self.read_bytes >= 1 << 20
    }

    pub fn fail(&mut self, ticket: Ticket, error: Error) {
        if ticket.caller == Ticket::PROBE {
            return self.subscriptions.on_probe_failed(ticket, error);
        }
        self.counters.refused += 1;
        self.replies.push((ticket, Reply::Failed(error)));
    }
}

/// Empties a buffer for the next turn, without keeping what one burst made it grow to.
pub fn recycle(buffer: &mut Vec<u8>) {
    buffer.clear();
    if buffer.capacity() > 128 << 10 {
        *buffer = Vec::new();
    }
}
