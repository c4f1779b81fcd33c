//! The gate between a node's links and its Raft groups. It does no I/O.
//!
//! The [`RollbackCheck`] makes every decision. This gives it rounds and decoded frames, and has
//! what it witnesses saved in the log.
//!
//! It also makes the *fence*. A disk that is in doubt may have a twin that is still running, and a
//! peer that confirms the one must never again count the other. So:
//!
//! 1. Such a node syncs a batch before it admits anyone. No other copy can honour that batch's stamp.
//! 2. A peer that answers one of its replicas first syncs every stamp that it holds.
//! 3. That peer [passes the fence on](crate::fences), to whoever joins the group later.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use flotilla_types::codec::Malformed;
use flotilla_types::{BatchNo, Incarnation, Moment, NodeId};

use crate::fences::FenceNo;
use crate::message::{self, LiveFrame};
use crate::testimony::{self, Testimony};
use crate::{BootId, RollbackCheck};

const ROUND: Duration = Duration::from_millis(125);
/// How long a stamp waits for a batch to ride in, before it gets one of its own.
const STAMP_PATIENCE: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
pub struct Gate {
    pub check: RollbackCheck,
    me: NodeId,
    /// The newest batch that holds more than stamps. If the others advanced our own stamp,
    /// neighbours would keep each other writing for ever.
    substantial: BatchNo,
    /// Nobody is admitted until this batch is synced, and our stamp names it.
    fence: BatchNo,
    /// Stamps that no batch holds yet, and by when one must.
    unsaved: BTreeSet<(NodeId, Incarnation)>,
    save_by: Moment,
    /// Later fences go in the next batch. They need none of their own, since only what a batch holds can rely on them.
    fences_saved: FenceNo,
    next_round: Moment,
    sessions_begun: u64,
    was_open: bool,
}

impl Gate {
    /// `last` is where the recovered log ends. All of it must be durable. A running peer is never
    /// silent for as long as `suspect_after`.
    pub fn new(
        me: NodeId,
        testimony: Testimony,
        boot: BootId,
        last: BatchNo,
        suspect_after: Duration,
        now: Moment,
    ) -> Gate {
        // The first round may end at once.
        let silence_rounds = 1 + suspect_after.div_duration_f64(ROUND).ceil() as u32;
        Gate {
            me,
            fences_saved: testimony.fences.newest(),
            check: RollbackCheck::new(testimony, boot, last, silence_rounds),
            substantial: last,
            fence: BatchNo(0),
            unsaved: BTreeSet::new(),
            save_by: Moment::NEVER,
            next_round: now + ROUND,
            sessions_begun: 0,
            was_open: false,
        }
    }

    /// For a disk that is in doubt. Call it before anything else.
    pub fn raise_fence(&mut self) {
        self.fence = self.substantial.next();
    }

    /// Admits one more peer, if any is ready. Frames may be sent to it from now on.
    pub fn admit_next(&mut self) -> Option<(NodeId, Incarnation)> {
        let is_fenced = self.check.stamp(self.substantial).batch >= self.fence;
        is_fenced.then(|| self.check.admit_next())?
    }

    /// Whether the host must make a batch, though it has no records.
    pub fn needs_batch(&self) -> bool {
        self.substantial < self.fence
    }

    /// Puts every stamp that is held into this turn's batch.
    pub fn save_stamps(&mut self) {
        if !self.unsaved.is_empty() {
            self.save_by = Moment(0);
        }
    }

    /// No frame of an earlier session may be given after this.
    pub fn link_up(&mut self, peer: NodeId, incarnation: Incarnation) {
        self.sessions_begun += 1;
        self.check.link_up(peer, incarnation, self.sessions_begun);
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
            LiveFrame::Stamped(stamp, news, payload) => {
                self.check.on_fences(self.me, peer, news);
                if let Some(incarnation) = self.check.on_stamp(peer, stamp) {
                    self.unsaved.insert((peer, incarnation));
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

    /// What must go before the next one to `peer` in place of that, if anything.
    pub fn prefix_with_fences(&mut self, peer: NodeId) -> Option<Bytes> {
        let news = self.check.fences_for(peer)?;
        Some(message::fenced(self.check.stamp(self.substantial), &news))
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
        let newest = self.check.testimony().fences.newest();
        let saved = std::mem::replace(&mut self.fences_saved, newest);
        let has_record = first.is_some() || !self.unsaved.is_empty() || saved < newest;
        if substantial || has_record {
            self.check.marks.note(batch, now);
        }
        if !has_record {
            return None;
        }
        self.save_by = Moment::NEVER;
        let held = self.check.testimony();
        let stamps = std::mem::take(&mut self.unsaved).into_iter();
        let stamps =
            stamps.map(|(node, incarnation)| (node, incarnation, held.stamp_of(node, incarnation)));
        Some(testimony::encode(first.as_slice(), stamps, held.fences.after(saved)))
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
            let mut gate = Gate::new(id, testimony, BootId(boot), last, 6 * ROUND, Moment(0));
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
        fn heartbeat(&self, now: Moment, to: &mut Node) -> bool {
            to.gate.receive(now, self.id, self.gate.frame_prefix()).unwrap().is_some()
        }

        /// The same, with its fences.
        fn frame(&mut self, to: &mut Node) -> bool {
            let prefix = self.gate.prefix_with_fences(to.id).unwrap_or(self.gate.frame_prefix());
            to.gate.receive(Moment(0), self.id, prefix).unwrap().is_some()
        }

        fn poll(&mut self, now: Moment, to: &mut Node) {
            self.gate.poll(now, |_, frame| _ = to.gate.receive(now, self.id, frame));
            while self.gate.admit_next().is_some() {}
        }
    }

    fn converse(now: Moment, x: &mut Node, y: &mut Node) {
        while x.gate.next_deadline().min(y.gate.next_deadline()) <= now {
            x.poll(now, y);
            y.poll(now, x);
        }
    }

    fn link(x: &mut Node, y: &mut Node) {
        x.gate.link_up(y.id, Incarnation(0));
        y.gate.link_up(x.id, Incarnation(0));
        converse(Moment(0), x, y);
    }

    #[test]
    fn a_witness_that_was_out_of_reach_still_convicts_after_its_own_restart() {
        let (mut a, mut b) = (Node::boot(A, 1, vec![], &[B]), Node::boot(B, 1, vec![], &[A]));
        link(&mut a, &mut b);
        b.turn(Moment(0), true);
        let copy = b.log.clone();
        b.turn(Moment(0), true);
        assert!(b.heartbeat(Moment(0), &mut a));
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
        while !c.heartbeat(now, &mut b) {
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
        assert!(b.heartbeat(Moment(0), &mut a));

        // Its connections are dead, but it has the same boot id, and writes on.
        reverted.gate.check.link_down(A);
        (0..10).for_each(|_| reverted.turn(Moment(0), true));
        link(&mut a, &mut reverted);
        assert_eq!(reverted.gate.check.conviction().map(|conviction| conviction.witness), Some(A));
    }

    #[test]
    fn a_reverted_machine_cannot_count_past_a_stamp_before_it_notices_that_its_links_are_dead() {
        let (mut a, mut b) = (Node::boot(A, 1, vec![], &[B]), Node::boot(B, 1, vec![], &[A]));
        link(&mut a, &mut b);
        b.turn(Moment(10), true);
        let mut reverted = b.clone();
        b.turn(Moment(20), true);
        assert!(b.heartbeat(Moment(20), &mut a));

        (21..30).for_each(|now| reverted.turn(Moment(now), true));
        link(&mut a.clone(), &mut b);
        link(&mut a, &mut reverted);
        assert_eq!(b.gate.check.conviction(), None);
        assert_eq!(reverted.gate.check.conviction().map(|conviction| conviction.witness), Some(A));
    }

    const D: NodeId = NodeId(4);

    /// A has met a copy of B's disk, and D the original, which still runs. Returns A, D and the original.
    fn beside_two_copies() -> [Node; 3] {
        let [mut a, mut d, mut original] = [A, D, B].map(|id| Node::boot(id, 1, vec![], &[]));
        a.gate.check.keep_fences(A);
        original.turn(Moment(0), true);
        link(&mut a, &mut original);
        assert!(original.frame(&mut a));
        original.gate.check.link_down(A);
        let mut copy = Node::boot(B, 2, original.log.clone(), &[]);
        copy.turn(Moment(0), true);
        for (witness, b) in [(&mut a, &mut copy), (&mut d, &mut original)] {
            link(witness, b);
            assert!(b.frame(witness));
        }
        a.gate.check.link_down(B);
        // D's questions about the original go unanswered, so it learns nothing from a cross-check.
        a.gate.link_up(D, Incarnation(0));
        d.gate.link_up(A, Incarnation(0));
        for now in (1..=20).map(|round| Moment(0) + round * ROUND) {
            let is_passed = |frame: &Bytes| !matches!(frame[0], 3 | 4);
            let (mut to_a, mut to_d) = (Vec::new(), Vec::new());
            d.gate.poll(now, |to, frame| to_a.extend((to == A).then_some(frame)));
            a.gate.poll(now, |_, frame| to_d.push(frame));
            to_a.into_iter().filter(is_passed).for_each(|it| _ = a.gate.receive(now, D, it));
            to_d.into_iter().filter(is_passed).for_each(|it| _ = d.gate.receive(now, A, it));
            while a.gate.admit_next().or(d.gate.admit_next()).is_some() {}
            assert!(original.frame(&mut d));
        }
        [a, d, original]
    }

    #[test]
    fn a_fence_shuts_out_a_running_copy_with_the_first_frame_that_arrives() {
        let [mut a, mut d, mut original] = beside_two_copies();
        let _lost = a.gate.prefix_with_fences(D);
        assert!(!a.gate.check.has_told_fences(D));
        assert!(a.frame(&mut d) && !original.frame(&mut d));

        d.gate.check.link_down(A);
        d.poll(Moment(0), &mut original);
        assert_eq!(original.gate.check.conviction().map(|it| it.witness), Some(A));
    }

    #[test]
    fn fences_go_with_frames_only_until_the_peer_has_them() {
        let [mut a, mut d, _] = beside_two_copies();
        (0..2).for_each(|_| assert!(a.frame(&mut d) && d.frame(&mut a)));
        assert!(a.frame(&mut d) && a.gate.check.has_told_fences(D));
        assert_eq!((a.gate.prefix_with_fences(D), d.gate.prefix_with_fences(A)), (None, None));
    }

    #[test]
    fn a_fence_is_in_the_first_batch_after_its_frame() {
        let [mut a, mut d, original] = beside_two_copies();
        assert!(a.frame(&mut d));
        d.turn(Moment(0), true);

        let (mut d, mut b) = (Node::boot(D, 2, d.log, &[]), Node::boot(B, 3, original.log, &[]));
        link(&mut d, &mut b);
        assert_eq!(b.gate.check.conviction().map(|it| it.witness), Some(A));
    }

    #[test]
    fn fences_keep_their_bytes() {
        let [mut a, mut d, _] = beside_two_copies();
        let frame = a.gate.prefix_with_fences(D).unwrap();
        d.gate.receive(Moment(0), A, frame.clone()).unwrap();
        let stored = Bytes::from(d.gate.check.testimony().encode());
        expect_test::expect_file!["../tests/fixtures/v8/fences.hex"]
            .assert_eq(&format!("{frame:x}\n{stored:x}\n"));
    }

    #[test]
    fn idle_neighbours_stop_writing() {
        let (mut a, mut b) = (Node::boot(A, 1, vec![], &[B]), Node::boot(B, 1, vec![], &[A]));
        link(&mut a, &mut b);
        b.turn(Moment(0), true);
        for now in (1..50).map(|second| Moment(second * 1_000_000)) {
            assert!(a.heartbeat(now, &mut b) && b.heartbeat(now, &mut a));
            a.turn(now, false);
            b.turn(now, false);
        }
        assert_eq!((a.log.len(), b.log.len()), (1, 1));
        assert_eq!(a.gate.next_deadline(), Moment::NEVER);
    }
}
