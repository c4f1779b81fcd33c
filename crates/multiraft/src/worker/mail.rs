//! What the supervisor leaves for a worker, which reads it in order at the start of its next turn.

use std::sync::Arc;

use bytes::Bytes;
use flotilla_shard::{ChangeList, Damage};
use flotilla_types::{NodeId, ShardId};

use super::Worker;
use super::multi_append::List;
use super::replicas::Birth;
use crate::catch_up::Scanned;
use crate::replica::Event;
use crate::replica::env::{Env, Review};

pub enum Mail {
    /// A section of ordinary messages. Some may be for other workers.
    Messages(NodeId, Bytes),
    List(List),
    /// To a list, with the section's tag.
    Reply(NodeId, u8, Bytes),
    /// That worker of the peer has synced its lists up to this turn.
    Settled {
        peer: NodeId,
        sender: u8,
        turn: u64,
    },
    /// Entries that the peer lacks, from the WAL.
    Scanned(NodeId, Vec<Scanned>),
    SessionEnded(NodeId),
    /// The peer must be told where each shared group stands.
    Resync(NodeId),
    Review(Arc<Review>),
    Event(ShardId, Box<Event>),
    Birth(Box<Birth>),
    BadBlock(Box<Damage>),
    BeginCheckpoint,
    CheckpointWritten,
    ChangeList(Arc<ChangeList>),
}

impl Mail {
    /// Whether it was in a frame from `node`.
    pub fn is_from(&self, node: NodeId) -> bool {
        match *self {
            Mail::Messages(peer, _)
            | Mail::List(List { peer, .. })
            | Mail::Reply(peer, ..)
            | Mail::Settled { peer, .. } => peer == node,
            _ => false,
        }
    }
}

impl Worker {
    /// Only queues work. No replica runs yet.
    pub(super) fn read(&mut self, mail: Mail, env: &Env) {
        let Worker { replicas, sender, receiver, .. } = self;
        match mail {
            Mail::Messages(peer, section) => replicas.push_section(peer, section),
            Mail::List(list) => receiver.receive(list),
            Mail::Reply(peer, tag, section) => {
                if sender.on_reply(peer, tag, &section, replicas).is_err() {
                    replicas.out.counters.bad_frames += 1;
                    replicas.out.notes.dropped_messages = true;
                }
            }
            Mail::Settled { peer, sender, turn } => receiver.on_settled(peer, sender, turn),
            Mail::Scanned(peer, found) => sender.queue_scanned(peer, found),
            Mail::SessionEnded(peer) => {
                sender.end_session(peer, replicas);
                receiver.end_session(peer);
            }
            Mail::Resync(peer) => {
                sender.abandon_reads(peer, replicas);
                replicas.owe_resync(peer);
            }
            Mail::Review(review) => {
                review.unanswering.iter().for_each(|&peer| sender.abandon_reads(peer, replicas));
                replicas.begin_review(&review);
                self.review = review;
            }
            Mail::Event(shard, event) => {
                if matches!(*event, Event::Order(crate::ReplicaOrder::Rescue(_))) {
                    replicas.recall_departed(shard, env);
                }
                replicas.push(shard, *event)
            }
            Mail::Birth(birth) => replicas.push_birth(*birth),
            Mail::BadBlock(damage) => {
                replicas.end_stay_of_departed(|slot| damage.touches(slot));
                let slots = replicas.iter().map(|(shard, replica)| (shard, replica.slot_range()));
                for (shard, range) in Vec::from_iter(slots.filter(|it| damage.touches(it.1))) {
                    replicas.push(shard, Event::InBadBlock(range.slot));
                }
            }
            Mail::BeginCheckpoint => replicas.changes.begin_checkpoint(),
            Mail::CheckpointWritten => replicas.changes.on_checkpoint_written(),
            Mail::ChangeList(list) => {
                let lists = &mut replicas.out.subscriptions.lists;
                *lists = Arc::new(lists.with(list, env.config.change_list_bytes()));
            }
        }
    }
}
