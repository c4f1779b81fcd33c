//! The gate between a node's links and its Raft groups. It does no I/O.
//!
//! A session opens with a greeting each way, which holds the sender's stamp of the receiver. The
//! peer is *admitted* once our disk has honoured that stamp, and until then no Raft frame passes
//! in either direction. After a start nobody is admitted until every neighbour has greeted us or
//! a second has passed, so that two stale replicas cannot outrun a witness.
//!
//! A frame's stamp is held before the frame is acted on. So a leader that has counted a follower
//! for an entry can always convict a disk that has lost it.
//!
//! ```text
//! greeting     0, the sender's stamp of the receiver
//! live frame   1, the sender's own stamp, then the host's frame
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Malformed};
use flotilla_types::{BatchNo, Life, Moment, NodeId};

use crate::testimony::{self, Testimony};
use crate::{BootId, Stamp};

const GREETING: u8 = 0;
const STAMPED: u8 = 1;

/// Frames may be dropped, so a greeting is repeated until the peer shows that it has arrived.
const ROUND: Duration = Duration::from_millis(125);
/// The wait is counted in rounds, so that a paused process does not sleep through it.
const ROUNDS_AT_START: u8 = 8;
/// How long a stamp waits for a batch to ride in, before it gets one of its own.
const STAMP_PATIENCE: Duration = Duration::from_millis(100);

/// Proof that this node's disk has lost something that it once promised to keep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("node {witness} saw this disk hold {promised}, which it has lost: it is an old copy")]
pub struct Conviction {
    pub witness: NodeId,
    pub promised: Stamp,
}

#[derive(Debug)]
pub struct Gate {
    testimony: Testimony,
    boot: BootId,
    /// The log ended here at the start, so the next batch is this boot's first.
    recovered: BatchNo,
    synced: BatchNo,
    /// The newest batch that holds more than stamps. If the others advanced our own stamp,
    /// neighbours would keep each other writing for ever.
    substantial: BatchNo,
    /// Stamps that no batch holds yet, and by when one must.
    unsaved: BTreeSet<(NodeId, Life)>,
    save_by: Moment,
    sessions: BTreeMap<NodeId, Session>,
    /// The neighbours that have not greeted this boot, once it is known who they are.
    awaited: Option<BTreeSet<NodeId>>,
    rounds_left: u8,
    next_round: Moment,
    conviction: Option<Conviction>,
}

#[derive(Debug)]
struct Session {
    life: Life,
    greeting_due: bool,
    /// The peer has sent a stamped frame, so it has had our greeting.
    answered: bool,
    honoured: bool,
    admitted: bool,
}

impl Gate {
    /// `last` is where the recovered log ends. All of it must be durable.
    pub fn new(testimony: Testimony, boot: BootId, last: BatchNo, now: Moment) -> Gate {
        Gate {
            testimony,
            boot,
            recovered: last,
            synced: last,
            substantial: last,
            unsaved: BTreeSet::new(),
            save_by: Moment::NEVER,
            sessions: BTreeMap::new(),
            awaited: None,
            rounds_left: ROUNDS_AT_START,
            next_round: now + ROUND,
            conviction: None,
        }
    }

    /// Names the neighbours to hear from before anyone is admitted. Only the first call counts.
    pub fn await_neighbours(&mut self, neighbours: impl IntoIterator<Item = NodeId>) {
        let unheard = |peer: &NodeId| !self.sessions.get(peer).is_some_and(|s| s.honoured);
        self.awaited.get_or_insert_with(|| neighbours.into_iter().filter(unheard).collect());
    }

    fn is_open(&self) -> bool {
        self.rounds_left == 0 || self.awaited.as_ref().is_some_and(BTreeSet::is_empty)
    }

    /// Once this is set, nobody is admitted, and the node must stop using its disk.
    pub fn conviction(&self) -> Option<Conviction> {
        self.conviction
    }

    /// No frame of an earlier session may be given after this.
    pub fn link_up(&mut self, peer: NodeId, life: Life) {
        let session =
            Session { life, greeting_due: true, answered: false, honoured: false, admitted: false };
        self.sessions.insert(peer, session);
    }

    pub fn link_down(&mut self, peer: NodeId) {
        self.sessions.remove(&peer);
    }

    pub fn admits(&self, peer: NodeId) -> bool {
        self.conviction.is_none() && self.sessions.get(&peer).is_some_and(|s| s.admitted)
    }

    /// Admits one more peer, if any is ready.
    pub fn admit_next(&mut self) -> Option<(NodeId, Life)> {
        (self.is_open() && self.conviction.is_none()).then_some(())?;
        let (&peer, session) = self.sessions.iter_mut().find(|(_, s)| s.honoured && !s.admitted)?;
        session.admitted = true;
        Some((peer, session.life))
    }

    /// Takes a frame from the live channel, and returns the host's part if it may pass.
    pub fn receive(
        &mut self,
        now: Moment,
        peer: NodeId,
        frame: Bytes,
    ) -> Result<Option<Bytes>, Malformed> {
        let (stamp, payload) = split_frame(&frame)?;
        let Some(session) = self.sessions.get_mut(&peer) else { return Ok(None) };
        match payload {
            None if self.testimony.boots.honours(stamp, self.synced) => {
                session.honoured = true;
                if let Some(awaited) = &mut self.awaited {
                    awaited.remove(&peer);
                }
            }
            None => self.conviction = Some(Conviction { witness: peer, promised: stamp }),
            Some(_) => {
                session.answered = true;
                if self.testimony.hold(peer, session.life, stamp) {
                    self.unsaved.insert((peer, session.life));
                    self.save_by = self.save_by.min(now + STAMP_PATIENCE);
                }
            }
        }
        Ok(payload.filter(|_| self.admits(peer)).map(|payload| frame.slice_ref(payload)))
    }

    /// Runs the timers, and gives `send` the greetings that are due.
    pub fn greet(&mut self, now: Moment, mut send: impl FnMut(NodeId, Bytes)) {
        let new_round = now >= self.next_round;
        if new_round {
            self.next_round = now + ROUND;
            self.rounds_left = self.rounds_left.saturating_sub(1);
        }
        for (&peer, session) in &mut self.sessions {
            if std::mem::take(&mut session.greeting_due) || (new_round && !session.answered) {
                send(peer, prefix(GREETING, self.testimony.stamp_of(peer, session.life)));
            }
        }
    }

    /// What goes before each of the host's live frames, as of now.
    pub fn frame_prefix(&self) -> Bytes {
        prefix(STAMPED, self.testimony.boots.stamp(self.synced.min(self.substantial)))
    }

    pub fn on_synced(&mut self, batch: BatchNo) {
        self.synced = self.synced.max(batch);
    }

    /// The record that `batch` must carry, if any. Call it in every turn, with whether the host
    /// has records of its own: if it has none, a record calls for a batch all the same.
    pub fn record(&mut self, now: Moment, batch: BatchNo, substantial: bool) -> Option<Vec<u8>> {
        if substantial {
            self.substantial = batch;
        } else if now < self.save_by {
            return None;
        }
        let first = (batch == self.recovered.next()).then_some(Stamp { boot: self.boot, batch });
        if first.is_none() && self.unsaved.is_empty() {
            return None;
        }
        if let Some(first) = first {
            self.testimony.boots.begin(first);
        }
        self.save_by = Moment::NEVER;
        let stamps = std::mem::take(&mut self.unsaved).into_iter();
        let stamps = stamps.map(|(node, life)| (node, life, self.testimony.stamp_of(node, life)));
        Some(testimony::encode(first.as_slice(), stamps))
    }

    /// For a checkpoint, which must not be published before the latest batch is durable.
    pub fn testimony(&self) -> &Testimony {
        &self.testimony
    }

    pub fn next_deadline(&self) -> Moment {
        if self.sessions.values().any(|session| session.greeting_due) {
            return Moment(0);
        }
        let waiting = !self.is_open() || self.sessions.values().any(|session| !session.answered);
        self.save_by.min(if waiting { self.next_round } else { Moment::NEVER })
    }
}

/// A live frame's stamp, and the host's part unless it is a greeting.
pub fn split_frame(frame: &[u8]) -> Result<(Stamp, Option<&[u8]>), Malformed> {
    let mut input = Decoder(frame);
    match (input.byte()?, Stamp::decode(&mut input)?) {
        (GREETING, stamp) => Ok((stamp, None)),
        (STAMPED, stamp) => Ok((stamp, Some(input.0))),
        _ => Err(Malformed("a frame is neither a greeting nor stamped")),
    }
}

fn prefix(kind: u8, stamp: Stamp) -> Bytes {
    let mut out = Vec::with_capacity(19);
    out.push(kind);
    stamp.encode(&mut out);
    out.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: NodeId = NodeId(1);
    const B: NodeId = NodeId(2);
    const C: NodeId = NodeId(3);

    /// A gate, and a log of its records.
    struct Node {
        id: NodeId,
        gate: Gate,
        log: Vec<Option<Vec<u8>>>,
    }

    impl Node {
        fn boot(id: NodeId, boot: u64, log: Vec<Option<Vec<u8>>>, neighbours: &[NodeId]) -> Node {
            let mut testimony = Testimony::default();
            log.iter().flatten().for_each(|record| testimony.merge(record).unwrap());
            let mut gate = Gate::new(testimony, BootId(boot), BatchNo(log.len() as u64), Moment(0));
            gate.await_neighbours(neighbours.iter().copied());
            Node { id, gate, log }
        }

        fn turn(&mut self, now: Moment, substantial: bool) {
            let batch = BatchNo(self.log.len() as u64 + 1);
            let record = self.gate.record(now, batch, substantial);
            if substantial || record.is_some() {
                self.log.push(record);
                self.gate.on_synced(batch);
            }
        }

        /// Returns whether the frame passed.
        fn beat(&self, now: Moment, to: &mut Node) -> bool {
            to.gate.receive(now, self.id, self.gate.frame_prefix()).unwrap().is_some()
        }

        fn greet(&mut self, to: &mut Node) {
            self.gate.greet(Moment(0), |_, frame| _ = to.gate.receive(Moment(0), self.id, frame));
            while to.gate.admit_next().is_some() {}
        }
    }

    fn link(x: &mut Node, y: &mut Node) {
        x.gate.link_up(y.id, Life(0));
        y.gate.link_up(x.id, Life(0));
        x.greet(y);
        y.greet(x);
    }

    #[test]
    fn a_witness_that_was_out_of_reach_still_convicts_after_its_own_restart() {
        let (mut a, mut b) = (Node::boot(A, 1, vec![], &[B]), Node::boot(B, 1, vec![], &[A]));
        link(&mut a, &mut b);
        b.turn(Moment(0), true);
        let copy = b.log.clone();
        b.turn(Moment(0), true);
        assert!(b.beat(Moment(0), &mut a));
        a.turn(Moment(0) + STAMP_PATIENCE, false);

        let (mut a, mut b) = (Node::boot(A, 2, a.log, &[B]), Node::boot(B, 2, copy, &[]));
        (0..10).for_each(|_| b.turn(Moment(0), true));
        link(&mut a, &mut b);
        assert_eq!(b.gate.conviction().map(|conviction| conviction.witness), Some(A));
        assert!(!b.gate.admits(A));
    }

    #[test]
    fn nobody_is_admitted_until_all_have_greeted_or_a_second_has_passed() {
        let (mut b, mut c) = (Node::boot(B, 1, vec![], &[A, C]), Node::boot(C, 1, vec![], &[B]));
        link(&mut b, &mut c);
        let mut now = Moment(0);
        while b.gate.admit_next().is_none() {
            assert!(!c.beat(now, &mut b));
            now = b.gate.next_deadline();
            b.gate.greet(now, |_, _| ());
        }
        assert_eq!(now, Moment(1_000_000));
        assert!(c.beat(now, &mut b));
    }

    #[test]
    fn idle_neighbours_stop_writing() {
        let (mut a, mut b) = (Node::boot(A, 1, vec![], &[B]), Node::boot(B, 1, vec![], &[A]));
        link(&mut a, &mut b);
        b.turn(Moment(0), true);
        for now in (1..50).map(|second| Moment(second * 1_000_000)) {
            assert!(a.beat(now, &mut b) && b.beat(now, &mut a));
            a.turn(now, false);
            b.turn(now, false);
        }
        assert_eq!((a.log.len(), b.log.len()), (1, 1));
        assert_eq!(a.gate.next_deadline(), Moment::NEVER);
    }
}
