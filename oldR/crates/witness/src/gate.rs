//! The gate between a node's links and its Raft groups. It does no I/O.
//!
//! The [`RollbackCheck`] makes every decision. This gives it rounds and decoded frames, and has
//! what it witnesses saved in the log.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use flotilla_types::codec::Malformed;
use flotilla_types::{BatchNo, Life, Moment, NodeId};

use crate::message::{self, LiveFrame};
use crate::testimony::{self, Testimony};
use crate::{BootId, RollbackCheck};

const ROUND: Duration = Duration::from_millis(125);
/// How long a stamp waits for a batch to ride in, before it gets one of its own.
const STAMP_PATIENCE: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
pub struct Gate {
    pub check: RollbackCheck,
    /// The newest batch that holds more than stamps. If the others advanced our own stamp,
    /// neighbours would keep each other writing for ever.
    substantial: BatchNo,
    /// Stamps that no batch holds yet, and by when one must.
    unsaved: BTreeSet<(NodeId, Life)>,
    save_by: Moment,
    next_round: Moment,
    sessions_begun: u64,
    was_open: bool,
}

impl Gate {
    /// `last` is where the recovered log ends. All of it must be durable. A running peer is never
    /// silent for as long as `suspect_after`.
    pub fn new(
        testimony: Testimony,
        boot: BootId,
        last: BatchNo,
        suspect_after: Duration,
        now: Moment,
    ) -> Gate {
        // The first round may end at once.
        let silence_rounds = 1 + suspect_after.div_duration_f64(ROUND).ceil() as u32;
        Gate {
            check: RollbackCheck::new(testimony, boot, last, silence_rounds),
            substantial: last,
            unsaved: BTreeSet::new(),
            save_by: Moment::NEVER,
            next_round: now + ROUND,
            sessions_begun: 0,
            was_open: false,
        }
    }

    /// No frame of an earlier session may be given after this.
    pub fn link_up(&mut self, peer: NodeId, life: Life) {
        self.sessions_begun += 1;
        self.check.link_up(peer, life, self.sessions_begun);
    }

    /// Takes a frame from the live channel, and returns the host's part if it may pass.
    pub fn receive(
        &mut self,
        now: Moment,
        peer: NodeId,
        frame: Bytes,
    ) -> Result<Option<Bytes>, Malformed> {
        match LiveFrame::decode(&frame)? {
            LiveFrame::Check(message) => {
                self.check.on_message(peer, message);
                Ok(None)
            }
            LiveFrame::Stamped(stamp, payload) => {
                if let Some(life) = self.check.on_stamp(peer, stamp) {
                    self.unsaved.insert((peer, life));
                    self.save_by = self.save_by.min(now + STAMP_PATIENCE);
                }
                Ok(self.check.accepts(peer).then(|| frame.slice_ref(payload)))
            }
        }
    }

    /// Runs the timers, and gives `send` the frames that are due.
    pub fn poll(&mut self, now: Moment, mut send: impl FnMut(NodeId, Bytes)) {
        if now >= self.next_round {
            self.next_round = now + ROUND;
            self.check.on_round();
        }
        self.check.poll().into_iter().for_each(|(peer, message)| send(peer, message.encode()));
    }

    /// True once, when the wait for the neighbours has ended.
    pub fn take_opened(&mut self) -> bool {
        let is_open = self.check.is_open();
        !std::mem::replace(&mut self.was_open, is_open) && is_open
    }

    /// What goes before each of the host's live frames, as of now.
    pub fn frame_prefix(&self) -> Bytes {
        message::stamped(self.check.stamp(self.substantial))
    }

    /// The record that `batch` must carry, if any. Call it in every turn, with whether the host
    /// has records of its own: if it has none, a record calls for a batch all the same.
    pub fn record(&mut self, now: Moment, batch: BatchNo, substantial: bool) -> Option<Vec<u8>> {
        if substantial {
            self.substantial = batch;
        } else if now < self.save_by {
            return None;
        }
        let first = self.check.on_batch(batch);
        let has_record = first.is_some() || !self.unsaved.is_empty();
        if substantial || has_record {
            self.check.marks.note(batch, now);
        }
        if !has_record {
            return None;
        }
        self.save_by = Moment::NEVER;
        let held = self.check.testimony();
        let stamps = std::mem::take(&mut self.unsaved).into_iter();
        let stamps = stamps.map(|(node, life)| (node, life, held.stamp_of(node, life)));
        Some(testimony::encode(first.as_slice(), stamps))
    }

    pub fn next_deadline(&self) -> Moment {
        if self.check.needs_poll() {
            return Moment(0);
        }
        self.save_by.min(if self.check.is_waiting() { self.next_round } else { Moment::NEVER })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: NodeId = NodeId(1);
    const B: NodeId = NodeId(2);
    const C: NodeId = NodeId(3);

    /// A gate, and a log of its records.
    #[derive(Clone)]
    struct Node {
        id: NodeId,
        gate: Gate,
        log: Vec<Option<Vec<u8>>>,
    }

    impl Node {
        fn boot(id: NodeId, boot: u64, log: Vec<Option<Vec<u8>>>, neighbours: &[NodeId]) -> Node {
            let mut testimony = Testimony::default();
            log.iter().flatten().for_each(|record| testimony.merge(record).unwrap());
            let last = BatchNo(log.len() as u64);
            let mut gate = Gate::new(testimony, BootId(boot), last, 6 * ROUND, Moment(0));
            gate.check.await_neighbours(neighbours.iter().copied());
            Node { id, gate, log }
        }

        fn turn(&mut self, now: Moment, substantial: bool) {
            let batch = BatchNo(self.log.len() as u64 + 1);
            let record = self.gate.record(now, batch, substantial);
            if substantial || record.is_some() {
                self.log.push(record);
                self.gate.check.on_synced(batch);
            }
        }

        /// Returns whether the frame passed.
        fn beat(&self, now: Moment, to: &mut Node) -> bool {
            to.gate.receive(now, self.id, self.gate.frame_prefix()).unwrap().is_some()
        }

        fn poll(&mut self, now: Moment, to: &mut Node) {
            self.gate.poll(now, |_, frame| _ = to.gate.receive(now, self.id, frame));
            while self.gate.check.admit_next().is_some() {}
        }
    }

    fn converse(now: Moment, x: &mut Node, y: &mut Node) {
        while x.gate.next_deadline().min(y.gate.next_deadline()) <= now {
            x.poll(now, y);
            y.poll(now, x);
        }
    }

    fn link(x: &mut Node, y: &mut Node) {
        x.gate.link_up(y.id, Life(0));
        y.gate.link_up(x.id, Life(0));
        converse(Moment(0), x, y);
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
        assert_eq!(b.gate.check.conviction().map(|conviction| conviction.witness), Some(A));
        assert!(!b.gate.check.accepts(A));
    }

    #[test]
    fn nobody_is_admitted_until_all_have_greeted_or_a_second_has_passed() {
        let (mut b, mut c) = (Node::boot(B, 1, vec![], &[A, C]), Node::boot(C, 1, vec![], &[B]));
        link(&mut b, &mut c);
        let mut now = Moment(0);
        while !c.beat(now, &mut b) {
            now = b.gate.next_deadline();
            converse(now, &mut b, &mut c);
        }
        assert_eq!(now, Moment(1_000_000));
    }

    #[test]
    fn a_machine_that_is_reverted_with_its_memory_cannot_count_its_way_past_a_stamp() {
        let (mut a, mut b) = (Node::boot(A, 1, vec![], &[B]), Node::boot(B, 1, vec![], &[A]));
        link(&mut a, &mut b);
        b.turn(Moment(0), true);
        let mut reverted = b.clone();
        b.turn(Moment(0), true);
        assert!(b.beat(Moment(0), &mut a));

        // Its connections are dead, but it has the same boot id, and writes on.
        reverted.gate.check.link_down(A);
        (0..10).for_each(|_| reverted.turn(Moment(0), true));
        link(&mut a, &mut reverted);
        assert_eq!(reverted.gate.check.conviction().map(|conviction| conviction.witness), Some(A));
    }

    #[test]
    fn nor_can_one_that_does_so_before_it_notices_that_its_links_are_dead() {
        let (mut a, mut b) = (Node::boot(A, 1, vec![], &[B]), Node::boot(B, 1, vec![], &[A]));
        link(&mut a, &mut b);
        b.turn(Moment(10), true);
        let mut reverted = b.clone();
        b.turn(Moment(20), true);
        assert!(b.beat(Moment(20), &mut a));

        (21..30).for_each(|now| reverted.turn(Moment(now), true));
        link(&mut a.clone(), &mut b);
        link(&mut a, &mut reverted);
        assert_eq!(b.gate.check.conviction(), None);
        assert_eq!(reverted.gate.check.conviction().map(|conviction| conviction.witness), Some(A));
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
