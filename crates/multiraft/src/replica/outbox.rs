//! What one worker's replicas produce in a turn.

use std::collections::BTreeSet;

use flotilla_shard::{Lookup, Slot};
use flotilla_types::{Error, Moment, NodeId, ShardId};

use crate::api::report::Counters;
use crate::catch_up::Notice;
use crate::format::batch::Records;
use crate::format::frame::Urgency;
use crate::format::message::ReplicaStatus;
use crate::raft_types::membership::ReplicaId;
use crate::raft_types::pool::Pool;
use crate::replica::LastWrites;
use crate::replica::trickle::Trickle;
use crate::subscribe::registry::Registry;
use crate::{GivenUp, Job, MalformedCommand, Map, Reply, Ticket};

#[derive(Default)]
pub struct Outbox {
    /// For this turn's batch of the shared log.
    pub records: Records,
    pub messages: Map<NodeId, Queues>,
    /// The peers that `messages` holds anything for.
    pub addressed: Vec<NodeId>,
    pub answers: Answers,
    pub spent: Spent,
    pub notes: Notes,
    pub to_save: ToSave,
    /// They outlast the turn, and lie here so that applying can reach them.
    pub subscriptions: Registry,
    /// The leaders that wait to propose long lists of maximum ages in a later turn, by when they were due.
    pub list_queue: BTreeSet<(Moment, ShardId)>,
    /// Of the writes that a majority has no room for.
    pub trickle: Trickle,
    pub counters: Counters,
    pub spare_entries: Pool,
    pub last_writes: LastWrites,
}

/// What the driver takes as soon as the worker has run.
#[derive(Default)]
pub struct Answers {
    pub replies: Vec<(Ticket, Reply)>,
    pub lookups: Vec<(Ticket, ShardId, Lookup)>,
    pub malformed: Vec<MalformedCommand>,
    pub split: Vec<(ShardId, NodeId)>,
}

/// How much this turn has done, of the things that one turn may do only so much of.
#[derive(Default)]
pub struct Spent {
    /// The stored data that this turn's reads have copied.
    pub read_bytes: usize,
    /// The long lists of maximum ages that this turn has proposed.
    pub list_bytes: usize,
    /// What this turn's commands have added to the shards' buffers.
    pub applied_bytes: usize,
    /// What this turn's writes have taken of the [ration](crate::replica::ration).
    pub rationed_bytes: usize,
    /// The entries that this turn has searched for first attempts without finding one.
    pub vain_comparisons: u64,
}

/// What the supervisor takes at the end of the turn, besides records and messages.
#[derive(Default)]
pub struct Notes {
    pub jobs: Vec<Job>,
    /// What followers now need from catch-up, or `None` when they no longer do.
    pub needs: Vec<(ShardId, ReplicaId, Notice)>,
    /// The nodes on which leaders would add a learner, or `None` when they no longer would.
    pub moves: Vec<(ShardId, NodeId, Option<Urgency>)>,
    /// Other members' answers, for the check of whether this node is stoppable.
    pub statuses: Vec<(ShardId, ReplicaId, ReplicaStatus)>,
    /// Shards of which another member has just read all its state.
    pub readable_elsewhere: Vec<ShardId>,
    pub given_up: Vec<GivenUp>,
    pub membership_changed: bool,
    /// A replica has ignored messages, so its peers must tell it again where they stand.
    pub dropped_messages: bool,
    /// A replica has answered one that rejoins, whose stamp this turn's batch must therefore hold.
    pub has_attested: bool,
    /// A replica has been born a voter, so the disk may have lost its earlier self.
    pub doubts_disk: bool,
    /// A replica waits for a read, and has more left to apply than its leader may.
    pub has_apply_backlog: bool,
    /// A leader has waited for its reads for too long.
    pub is_held_up: bool,
}

/// What the replica being visited asks of the next checkpoint.
#[derive(Default)]
pub struct ToSave {
    /// It has changed what a checkpoint saves, with no record or index to show it.
    pub has_replayed: bool,
    /// It can go on only once it has been saved again.
    pub awaits_checkpoint: bool,
    /// Slots that it no longer needs once it has been saved again.
    pub spent_slots: Vec<Slot>,
}

/// Encoded messages for one peer. Only [`promise::send`](crate::replica::promise::send) adds to them.
#[derive(Default)]
pub struct Queues {
    pub now: Vec<u8>,
    /// These leave only once everything written so far, this turn's records included, is durable.
    pub after_sync: Vec<u8>,
}

impl Outbox {
    /// A read is asked for in a few bytes, and may be answered in a megabyte. Once a worker has copied
    /// this much in a turn, each of its replicas answers only one.
    pub fn has_read_enough(&self) -> bool {
        self.spent.read_bytes >= 4 << 20
    }

    pub fn fail(&mut self, ticket: Ticket, error: Error) {
        if ticket.caller == Ticket::PROBE {
            return self.subscriptions.on_probe_failed(ticket, error);
        }
        self.counters.refused += 1;
        self.answers.replies.push((ticket, Reply::Failed(error)));
    }
}
