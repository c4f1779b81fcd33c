//! The production [`RollbackCheck`] of each of the three nodes, and the links between them.
//!
//! A handshake runs to its end within one [`Step`]. The checks are large, but take few distinct
//! values. So each value is kept once, a state of the model only points to it, and each step from
//! it is computed once.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::hash::{Hash, Hasher};
use std::sync::{LazyLock, Mutex};

use flotilla_types::{BatchNo, Life, NodeId};
use flotilla_witness::{BootId, Message, PATIENCE_ROUNDS, RollbackCheck, Stamp, Testimony};

use crate::cluster::{A, B, C, NODES, WITNESSES};

const LIFE: Life = Life(0);
/// No answer outlives its step, so sessions need not be told apart.
const SESSION: u64 = 0;
const SILENCE_ROUNDS: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// B syncs a batch.
    Write,
    /// A frame with this stamp of B's reaches the witness.
    Frame {
        witness: usize,
        stamp: Stamp,
    },
    /// `confer`: whether A and C answer each other meanwhile.
    Link {
        witness: usize,
        confer: bool,
    },
    /// `forgets`: it had not yet saved what it witnessed.
    RestartWitness {
        witness: usize,
        forgets: bool,
    },
    /// B waits for the witnesses that are in reach. Its wait for any other has run out.
    RestartB {
        boot: BootId,
        awaited: [bool; 3],
    },
    Copy,
    /// Each of these is followed by a restart.
    Restore,
    Wipe,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Checks {
    nodes: [RollbackCheck; 3],
    /// Whether B and this witness are in one session. A witness does not notice that B has ended.
    connected: [bool; 3],
    /// Of B's log.
    synced: BatchNo,
    has_written_since_start: bool,
    copy: Option<(Testimony, BatchNo)>,
}

fn id(node: usize) -> NodeId {
    NodeId(node as u32)
}

fn start(testimony: Testimony, boot: BootId, last: BatchNo, awaited: [bool; 3]) -> RollbackCheck {
    let mut check = RollbackCheck::new(testimony, boot, last, SILENCE_ROUNDS);
    check.await_neighbours(NODES.into_iter().filter(|&node| awaited[node]).map(id));
    check
}

impl Checks {
    fn take(&mut self, step: Step) {
        match step {
            Step::Write => {
                self.synced = self.synced.next();
                self.has_written_since_start = true;
                self.nodes[B].on_batch(self.synced);
                self.nodes[B].on_synced(self.synced);
            }
            Step::Frame { witness, stamp } => _ = self.nodes[witness].on_stamp(id(B), stamp),
            Step::Link { witness, confer } => self.link(witness, confer),
            Step::RestartWitness { witness, forgets } => self.restart_witness(witness, forgets),
            Step::RestartB { boot, awaited } => {
                self.nodes[B] =
                    start(self.nodes[B].testimony().clone(), boot, self.synced, awaited);
                (self.connected, self.has_written_since_start) = Default::default();
            }
            Step::Copy => self.copy = Some((self.nodes[B].testimony().clone(), self.synced)),
            Step::Restore | Step::Wipe => {
                let (testimony, synced) = self.copy.take().unwrap_or_default();
                self.nodes[B] = start(testimony, BootId::default(), synced, [false; 3]);
                self.synced = synced;
            }
        }
    }

    fn restart_witness(&mut self, witness: usize, forgets: bool) {
        let saved =
            if forgets { Testimony::default() } else { self.nodes[witness].testimony().clone() };
        self.nodes[witness] = start(saved, BootId::default(), BatchNo(0), [false; 3]);
        self.nodes[witness].link_up(id(A + C - witness), LIFE, SESSION);
        self.nodes[B].link_down(id(witness));
        self.connected[witness] = false;
    }

    fn link(&mut self, witness: usize, confer: bool) {
        self.nodes[witness].link_up(id(B), LIFE, SESSION);
        self.nodes[B].link_up(id(witness), LIFE, SESSION);
        self.connected[witness] = true;
        for _ in 0..=PATIENCE_ROUNDS {
            for witness in WITNESSES {
                self.nodes[witness].on_round();
                // Beats, whose stamps say nothing.
                let peers = [(B, self.connected[witness]), (A + C - witness, confer)];
                for (peer, _) in peers.into_iter().filter(|&(_, is_heard)| is_heard) {
                    self.nodes[witness].on_stamp(id(peer), Stamp::default());
                }
            }
            while self.exchange(confer) {}
        }
    }

    /// Returns whether anything was delivered.
    fn exchange(&mut self, confer: bool) -> bool {
        let mut is_delivered = false;
        for from in NODES {
            for (to, message) in self.nodes[from].poll() {
                let to = to.0 as usize;
                let arrives = match (from, to) {
                    (B, witness) | (witness, B) => self.connected[witness],
                    // Nobody doubts A or C, so they need not check each other.
                    _ => confer && matches!(message, Message::Query(_) | Message::Reply(_)),
                };
                if arrives {
                    self.nodes[to].on_message(id(from), message);
                    is_delivered = true;
                }
            }
            while self.nodes[from].admit_next().is_some() {}
        }
        is_delivered
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Links(&'static Checks);

impl Default for Links {
    /// Everyone is linked.
    fn default() -> Links {
        static FIRST: LazyLock<Links> = LazyLock::new(|| {
            let nodes =
                NODES.map(|_| start(Testimony::default(), BootId(1), BatchNo(0), [false; 3]));
            let mut checks = Checks {
                nodes,
                connected: [false; 3],
                synced: BatchNo(0),
                has_written_since_start: false,
                copy: None,
            };
            WITNESSES.into_iter().for_each(|witness| checks.restart_witness(witness, false));
            WITNESSES.into_iter().for_each(|witness| checks.link(witness, false));
            Links::keep(checks)
        });
        *FIRST
    }
}

impl Links {
    pub fn take(&mut self, step: Step) {
        thread_local!(static KNOWN: RefCell<HashMap<(Links, Step), Links>> = RefCell::default());
        let before = *self;
        let compute = || {
            let mut checks = before.0.clone();
            checks.take(step);
            Links::keep(checks)
        };
        *self = KNOWN.with_borrow_mut(|known| *known.entry((before, step)).or_insert_with(compute));
    }

    fn keep(checks: Checks) -> Links {
        static ALL: LazyLock<Mutex<HashSet<&Checks>>> = LazyLock::new(Mutex::default);
        let mut all = ALL.lock().unwrap();
        let kept = all.get(&checks).copied().unwrap_or_else(|| Box::leak(Box::new(checks)));
        all.insert(kept);
        Links(kept)
    }

    pub fn is_connected(self, witness: usize) -> bool {
        self.0.connected[witness]
    }

    /// Whether `node` acts on a frame from `peer`.
    pub fn accepts(self, node: usize, peer: usize) -> bool {
        self.0.nodes[node].accepts(id(peer))
    }

    pub fn is_b_convicted(self) -> bool {
        self.0.nodes[B].conviction().is_some()
    }

    /// What B's next frame carries.
    pub fn stamp(self) -> Stamp {
        self.0.nodes[B].stamp(self.0.synced)
    }

    /// Whether B has written nothing since it started, or since its copy was taken.
    pub fn is_next_batch_a_first(self) -> bool {
        !self.0.has_written_since_start || self.batches_since_copy() == Some(0)
    }

    /// How many batches B has synced since its copy was taken.
    pub fn batches_since_copy(self) -> Option<u64> {
        self.0.copy.as_ref().map(|(_, last)| self.0.synced.0 - last.0)
    }
}

impl PartialEq for Links {
    fn eq(&self, other: &Links) -> bool {
        std::ptr::eq(self.0, other.0)
    }
}

impl Eq for Links {}

impl Hash for Links {
    fn hash<H: Hasher>(&self, state: &mut H) {
        std::ptr::hash(self.0, state);
    }
}
