//! Two copies of one node and two witnesses, each running the production [`RollbackCheck`].
//!
//! Either copy may connect to either witness, in the other's place too, and may fall silent and
//! wake again. The witnesses' messages to each other take any time, short of their patience.

use std::collections::VecDeque;

use flotilla_types::{BatchNo, Incarnation, NodeId};
use flotilla_witness::{BootId, Message, RollbackCheck, Stamp, Testimony};
use stateright::{Model, Property};

/// The copies both go by this id, and the witnesses by their indexes.
const NODE: NodeId = NodeId(2);
const INCARNATION: Incarnation = Incarnation(0);
const ORIGINAL: usize = 0;
const CLONE: usize = 1;
/// The image holds this batch, and each copy may write one more.
const IMAGE: BatchNo = BatchNo(1);

/// The parts of the cross-check, so that each can be taken out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CloneRule {
    AWitnessObjectsToASecondProcess,
    ASilentProcessMustPassAgain,
    StampsAreRelayed,
}

#[derive(Clone, Copy, Debug)]
pub struct Clones {
    pub without: Option<CloneRule>,
    pub connections: u8,
    pub rounds: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    copies: [RollbackCheck; 2],
    witnesses: [Witness; 2],
    connections: u8,
    rounds: u8,
    /// For the properties: a witness has acted on a frame that the copy sent after its own write.
    has_promised: [bool; 2],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Witness {
    check: RollbackCheck,
    copy: Option<usize>,
    is_copy_silent: bool,
    /// From the other witness.
    inbox: VecDeque<Message>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Connect {
        copy: usize,
        witness: usize,
    },
    Disconnect(usize),
    Deliver(usize),
    /// A round passes at this witness, in which its copy is not heard.
    Silence(usize),
    /// Its copy is heard again.
    Wake(usize),
    /// Its copy syncs a batch, and sends it a frame.
    Write(usize),
}

fn id(witness: usize) -> NodeId {
    NodeId(witness as u32)
}

fn boot(copy: usize) -> BootId {
    BootId(1 + copy as u64)
}

fn start(testimony: Testimony, boot: BootId, last: BatchNo) -> RollbackCheck {
    let mut check = RollbackCheck::new(testimony, boot, last, 1);
    check.await_neighbours([]);
    check
}

impl State {
    /// The copy whose frames `witness` acts on.
    fn accepted(&self, witness: usize) -> Option<usize> {
        self.witnesses[witness].copy.filter(|_| self.witnesses[witness].check.accepts(NODE))
    }

    fn disconnect(&mut self, witness: usize) {
        let Witness { check, copy, is_copy_silent, .. } = &mut self.witnesses[witness];
        check.link_down(NODE);
        *is_copy_silent = false;
        if let Some(copy) = copy.take() {
            self.copies[copy].link_down(id(witness));
        }
    }

    fn connect(&mut self, copy: usize, witness: usize) {
        self.disconnect(witness);
        self.witnesses[witness].copy = Some(copy);
        self.witnesses[witness].check.link_up(NODE, INCARNATION, self.connections.into());
        self.copies[copy].link_up(id(witness), INCARNATION, self.connections.into());
    }

    fn write(&mut self, witness: usize) -> Option<()> {
        let Witness { check, copy, is_copy_silent, .. } = &mut self.witnesses[witness];
        let copy =
            copy.filter(|&copy| !*is_copy_silent && self.copies[copy].accepts(id(witness)))?;
        self.copies[copy].on_batch(IMAGE.next());
        self.copies[copy].on_synced(IMAGE.next());
        check.on_stamp(NODE, self.copies[copy].stamp(IMAGE.next()));
        self.has_promised[copy] |= check.accepts(NODE);
        Some(())
    }

    /// Delivers what copies and witnesses say to each other. Returns whether there was anything.
    fn exchange(&mut self) -> bool {
        let mut is_delivered = false;
        for from in 0..2 {
            for (to, message) in self.witnesses[from].check.poll() {
                let Witness { copy, is_copy_silent, .. } = self.witnesses[from];
                if to != NODE {
                    self.witnesses[1 - from].inbox.push_back(message);
                } else if let Some(copy) = copy.filter(|_| !is_copy_silent) {
                    self.copies[copy].on_message(id(from), message);
                    is_delivered = true;
                }
            }
            for (to, message) in self.copies[from].poll() {
                let witness = &mut self.witnesses[to.0 as usize];
                if !witness.is_copy_silent {
                    witness.check.on_message(NODE, message);
                    is_delivered = true;
                }
            }
            while self.witnesses[from].check.admit_next().is_some() {}
            while self.copies[from].admit_next().is_some() {}
        }
        is_delivered
    }

    /// Nobody doubts the witnesses, so they need not greet each other.
    fn settle(&mut self) {
        while self.exchange() {}
        for witness in &mut self.witnesses {
            witness
                .inbox
                .retain(|message| matches!(message, Message::Query(_) | Message::Reply(_)));
        }
    }
}

impl Clones {
    fn deliver(&self, s: &mut State, to: usize) -> Option<()> {
        let witness = &mut s.witnesses[to];
        let mut message = witness.inbox.pop_front()?;
        match (&mut message, self.without, witness.copy, witness.is_copy_silent) {
            // The witness is led to think that the question is about its own copy.
            (
                Message::Query(query),
                Some(CloneRule::AWitnessObjectsToASecondProcess),
                Some(copy),
                false,
            )
            | (
                Message::Query(query),
                Some(CloneRule::ASilentProcessMustPassAgain),
                Some(copy),
                true,
            ) => {
                query.boot = boot(copy);
            }
            (Message::Reply(reply), Some(CloneRule::StampsAreRelayed), ..) => {
                reply.stamp = Stamp::default();
            }
            _ => {}
        }
        witness.check.on_message(id(1 - to), message);
        Some(())
    }
}

impl Model for Clones {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut original = start(Testimony::default(), boot(ORIGINAL), BatchNo(0));
        original.on_batch(IMAGE);
        original.on_synced(IMAGE);
        let clone = start(original.testimony().clone(), boot(CLONE), IMAGE);
        let witnesses = [0, 1].map(|witness| {
            let mut check = start(Testimony::default(), BootId::default(), BatchNo(0));
            check.link_up(id(1 - witness), INCARNATION, 0);
            Witness { check, copy: None, is_copy_silent: false, inbox: VecDeque::new() }
        });
        let copies = [original, clone];
        vec![State { copies, witnesses, connections: 0, rounds: 0, has_promised: [false; 2] }]
    }

    fn actions(&self, s: &State, actions: &mut Vec<Action>) {
        for (witness, Witness { copy, is_copy_silent, .. }) in s.witnesses.iter().enumerate() {
            actions.extend([Action::Deliver(witness), Action::Write(witness)]);
            if s.connections < self.connections {
                actions.extend([ORIGINAL, CLONE].map(|copy| Action::Connect { copy, witness }));
            }
            if copy.is_some() {
                actions.push(Action::Disconnect(witness));
                actions.extend(is_copy_silent.then_some(Action::Wake(witness)));
                actions.extend((s.rounds < self.rounds).then_some(Action::Silence(witness)));
            }
        }
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut s = last.clone();
        match action {
            Action::Connect { copy, witness } => {
                s.connections += 1;
                s.connect(copy, witness);
            }
            Action::Disconnect(witness) => s.disconnect(witness),
            Action::Deliver(witness) => self.deliver(&mut s, witness)?,
            Action::Silence(witness) => {
                s.rounds += 1;
                s.witnesses[witness].is_copy_silent = true;
                s.witnesses[witness].check.on_round();
                s.witnesses[witness].check.on_stamp(id(1 - witness), Stamp::default());
            }
            Action::Wake(witness) => {
                s.witnesses[witness].is_copy_silent = false;
                s.witnesses[witness].check.on_stamp(NODE, Stamp::default());
            }
            Action::Write(witness) => s.write(witness)?,
        }
        s.settle();
        (s != *last).then_some(s)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONE_COPY, |_, s| {
                s.accepted(0).zip(s.accepted(1)).is_none_or(|(first, second)| first == second)
            }),
            Property::<Self>::always(PROMISES_ARE_KEPT, |_, s| {
                (0..2)
                    .filter_map(|witness| s.accepted(witness))
                    .all(|copy| !s.has_promised[1 - copy])
            }),
            Property::<Self>::always(ORIGINAL_PASSES, |_, s| {
                s.copies[ORIGINAL].conviction().is_none() || s.has_promised[CLONE]
            }),
            Property::<Self>::sometimes(CLONE_TAKES_OVER, |_, s| {
                s.has_promised[CLONE] && s.copies[ORIGINAL].conviction().is_some()
            }),
        ]
    }
}

pub const ONE_COPY: &str = "the witnesses never deal with different copies at once";
pub const PROMISES_ARE_KEPT: &str =
    "no witness deals with a copy that lacks what the other promised";
const ORIGINAL_PASSES: &str = "the original is convicted only after the clone has taken its place";
const CLONE_TAKES_OVER: &str = "a clone that lacks nothing can replace an original that is away";
