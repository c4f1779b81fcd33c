//! How a replica's damage is found and mended, and how a group without a majority is rescued.

pub mod borrow;
mod give_up;
mod quarantine;
pub mod reread;
pub mod rescue;
pub mod scrub;
pub mod split;
pub mod stopped;

use super::Replica;
use crate::ReplicaOrder;
use crate::raft_types::membership::ReplicaId;
use crate::raft_types::numbers::Term;
use crate::replica::env::Env;
use crate::replica::group::group;
use crate::replica::outbox::Outbox;

impl Replica {
    pub(super) fn obey(&mut self, order: ReplicaOrder, env: &Env, out: &mut Outbox) {
        match order {
            ReplicaOrder::Rescue(high_water) => self.rescue(high_water, env, out),
            ReplicaOrder::Excuse => self.excuse_silent_peers(),
            ReplicaOrder::CatchUp { round } => {
                self.barrier.ask_where_logs_end(group!(self), round, out)
            }
            ReplicaOrder::Fence => {
                // An idle leader would not find out, and would pass for one that can serve.
                if let Some(leader) = self.consensus.leader().filter(|&it| it != self.id) {
                    self.ask_to_be_replaced(leader, out);
                }
                self.fence(env, out)
            }
            ReplicaOrder::Borrow { node, serial, planned_in } => {
                self.borrow_from(ReplicaId { node, serial }, Term(planned_in), env, out)
            }
        }
    }
}
