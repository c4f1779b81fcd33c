//! Replication by node pair: one list of appends and one of reads for each neighbour, for all shards
//! together, each answered with one number. `docs/replication.md` explains the whole.
//!
//! This module knows lists, numbers and sessions, and nothing of Raft. What an append or a reply
//! means to a replica is in `replica/fast_path.rs`.

mod batching;
mod outstanding;
mod receiver;
mod sender;

use flotilla_types::{BatchNo, NodeId};

pub use self::batching::Batching;
pub use self::receiver::Receiver;
pub use self::sender::Sender;
use crate::Map;
use crate::env::Env;
use crate::lane::{Lane, Ready};
use crate::links::Link;

#[derive(Default)]
pub struct MultiAppends {
    pub sender: Sender,
    /// The lanes' work, in a turn that one thread runs.
    pub ready: Ready,
    /// One for each session, so that no number outlives it.
    pub receivers: Map<NodeId, Receiver>,
}

impl MultiAppends {
    pub fn begin_session(&mut self, peer: NodeId) {
        self.sender.begin_session(peer);
        self.receivers.insert(peer, Receiver::default());
    }

    pub fn end_session(&mut self, peer: NodeId, lanes: &mut [Lane]) {
        self.sender.end_session(peer, lanes);
        self.receivers.remove(&peer);
    }

    /// Does what must come before the lanes run. Clients' requests go only if the timer `fires`.
    pub fn run(&mut self, fires: bool, lanes: &mut [Lane], env: &Env) {
        self.sender.begin_turn(env.synced, env.now);
        for (&peer, receiver) in &mut self.receivers {
            receiver.run(peer, lanes, env);
        }
        self.sender.repack(lanes);
        if fires {
            self.sender.send_requests(lanes, env);
        }
    }

    /// Hands a link what is to go to `peer`. Call once the turn's batch has been issued.
    pub fn flush(&mut self, peer: NodeId, link: &mut Link, bulk: &mut Vec<u8>, issued: BatchNo) {
        self.sender.flush(peer, &mut link.outgoing, bulk);
        if self.sender.forget_overdue(peer) {
            link.resync();
        }
        self.receivers.get_mut(&peer).expect("it has a session").flush(link, issued);
    }
}
