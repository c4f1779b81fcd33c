//! What a node's other neighbours say of a peer that it has just met.
//!
//! A clone may be out of reach of every node that could expose it. So before a node deals with a
//! peer, it asks each neighbour that it hears for two things: its stamp of that peer, and whether
//! it hears another process under the same id. Two nodes that meet different copies each ask after
//! they have met their own, so at least one of them learns of the other's.

use std::collections::{BTreeMap, BTreeSet};

use flotilla_types::NodeId;

use crate::Stamp;
use crate::message::{CheckNo, OtherProcess, Reply};
use crate::rollback_check::PATIENCE_ROUNDS;

/// A process that has ended is heard only until its last frames have arrived. One that is still
/// heard after this many rounds is running.
const DUPLICATE_ROUNDS: u8 = 32;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct CrossCheck {
    number: CheckNo,
    has_passed: bool,
    /// Asked in this round.
    asked: BTreeSet<NodeId>,
    /// The latest word of each witness that has replied.
    replies: BTreeMap<NodeId, (Stamp, OtherProcess)>,
    /// Until we stop waiting for those that have not, or have gone quiet after an objection.
    rounds_left: u8,
    /// In how many rounds some witness has objected.
    disputed_rounds: u8,
}

impl CrossCheck {
    pub fn new(number: CheckNo) -> CrossCheck {
        CrossCheck {
            number,
            has_passed: false,
            asked: BTreeSet::new(),
            replies: BTreeMap::new(),
            rounds_left: PATIENCE_ROUNDS,
            disputed_rounds: 0,
        }
    }

    /// Forgets every reply, so that the peer must pass again.
    pub fn restart(&mut self) {
        *self = CrossCheck::new(CheckNo { restarts: self.number.restarts + 1, ..self.number });
    }

    pub fn number(&self) -> CheckNo {
        self.number
    }

    pub fn passed(&self) -> Option<CheckNo> {
        self.has_passed.then_some(self.number)
    }

    pub fn on_round(&mut self) {
        self.asked.clear();
        self.rounds_left = self.rounds_left.saturating_sub(1);
    }

    /// True once a round, until `witness` has said that it hears no other process. That goes on
    /// after the check has passed, since a late objection still limits the harm.
    pub fn should_ask(&mut self, witness: NodeId) -> bool {
        !self.is_content(witness) && self.asked.insert(witness)
    }

    /// Returns whether the peer, which has passed already, should be shown a new stamp.
    pub fn on_reply(&mut self, witness: NodeId, reply: Reply) -> bool {
        if reply.check != self.number {
            return false;
        }
        // A copy that is merely waiting elsewhere does not displace one that is at work here.
        if self.has_passed && reply.other == OtherProcess::Passed {
            self.restart();
        }
        if !self.has_passed && reply.other != OtherProcess::None {
            let is_first_of_round = self.rounds_left < PATIENCE_ROUNDS;
            self.disputed_rounds = self.disputed_rounds.saturating_add(is_first_of_round.into());
            self.rounds_left = PATIENCE_ROUNDS;
        }
        self.replies.insert(witness, (reply.stamp, reply.other));
        self.has_passed && reply.other == OtherProcess::None
    }

    /// `witnesses` are the other neighbours that we hear. Returns whether the check passed just now.
    pub fn try_pass(&mut self, mut witnesses: impl Iterator<Item = NodeId>) -> bool {
        if self.has_passed || self.duplicate_heard_by().is_some() {
            return false;
        }
        self.has_passed = self.rounds_left == 0
            || (self.objector().is_none() && witnesses.all(|witness| self.is_content(witness)));
        if self.has_passed {
            (self.rounds_left, self.disputed_rounds) = (0, 0);
        }
        self.has_passed
    }

    /// A witness that has gone on hearing another process. Only its own word lifts that.
    pub fn duplicate_heard_by(&self) -> Option<NodeId> {
        self.objector().filter(|_| self.disputed_rounds >= DUPLICATE_ROUNDS)
    }

    /// For the peer to honour. While two copies run, neither is shown any: stopping one of them is
    /// the operator's choice.
    pub fn stamps_to_relay(&self) -> Vec<(NodeId, Stamp)> {
        let replies = self.replies.iter().filter(|_| self.has_passed);
        replies.map(|(&witness, &(stamp, _))| (witness, stamp)).collect()
    }

    fn is_content(&self, witness: NodeId) -> bool {
        self.replies.get(&witness).is_some_and(|&(_, other)| other == OtherProcess::None)
    }

    fn objector(&self) -> Option<NodeId> {
        self.replies.keys().copied().find(|&witness| !self.is_content(witness))
    }
}
