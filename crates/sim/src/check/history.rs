//! The record of everything that hosts were asked and answered.
//!
//! It is taken at the host's door, not at the client's, so each operation has the least possible
//! room to take effect in, and a reply counts as given even if the network then loses it.
//! What can be judged from one reply is judged at once; the rest is left to [`super::order`].

use std::collections::BTreeMap;

use bytes::Bytes;
use flotilla_types::{
    Answer, Effects, Error, Item, Moment, NodeId, Query, Record, ShardId, Subscription, Write,
    Written,
};

/// When something happened. No two are equal, even in one microsecond.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Tick {
    pub at: Moment,
    number: u64,
}

impl Tick {
    pub const NEVER: Tick = Tick { at: Moment::NEVER, number: 0 };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriteNo(pub(crate) usize);

#[derive(Debug)]
pub(crate) struct WriteRecord {
    pub write: Write,
    /// When each attempt began, except those that were answered "not applied".
    pub attempts: Vec<Tick>,
    /// What the shard decided, and when a host first said so.
    pub outcome: Option<(Tick, Result<Effects, Error>)>,
}

#[derive(Debug)]
pub(crate) struct ReadRecord {
    pub query: Query,
    pub answer: Answer,
    pub began: Tick,
    pub ended: Tick,
}

/// One step of a subscription.
#[derive(Debug)]
pub(crate) enum Followed {
    Record(Record),
    TrimmedBefore(u64),
    Key(Bytes, Option<Item>),
    /// It was told that it has every change up to this version.
    Through(u64),
}

#[derive(Debug)]
pub(crate) struct Stream {
    pub wanted: Subscription,
    pub steps: Vec<Followed>,
}

#[derive(Default)]
pub(crate) struct History {
    ticks: u64,
    pub writes: Vec<WriteRecord>,
    pub reads: Vec<ReadRecord>,
    pub streams: Vec<Stream>,
    pub refusals: Vec<super::cursors::Refusal>,
    acknowledgers: BTreeMap<(ShardId, u64), NodeId>,
}

impl History {
    pub fn tick(&mut self, at: Moment) -> Tick {
        self.ticks += 1;
        Tick { at, number: self.ticks }
    }

    /// Once every disk has gone back in time, terms may be used again.
    pub fn forget_leaders(&mut self) {
        self.acknowledgers.clear();
    }

    /// Of the nodes that have acknowledged a write to `shard`, the one that did so in the latest term.
    pub fn last_acknowledger(&self, shard: ShardId) -> Option<NodeId> {
        self.acknowledgers.range((shard, 0)..=(shard, u64::MAX)).next_back().map(|it| *it.1)
    }

    pub fn add_write(&mut self, write: Write) -> WriteNo {
        self.writes.push(WriteRecord { write, attempts: Vec::new(), outcome: None });
        WriteNo(self.writes.len() - 1)
    }

    pub fn acknowledged(
        &mut self,
        no: WriteNo,
        by: NodeId,
        shard: ShardId,
        written: &Written,
        ended: Tick,
    ) {
        assert_eq!(
            (written.shard, written.leader),
            (shard, by),
            "an acknowledgement is mislabelled"
        );
        let first = *self.acknowledgers.entry((shard, written.term)).or_insert(by);
        assert_eq!(
            first, by,
            "two leaders acknowledged writes to shard {shard} in term {}",
            written.term
        );
        self.decided(no, Ok(written.effects.clone()), ended);
    }

    pub fn failed(&mut self, no: WriteNo, error: &Error, began: Tick, ended: Tick) {
        if is_decision(error) {
            self.decided(no, Err(error.clone().plain()), ended);
        } else if *error != Error::Interrupted {
            // An expired id leaves earlier attempts unknown, but this one must not have run.
            self.writes[no.0].attempts.retain(|attempt| *attempt != began);
        }
    }

    pub fn decided(&mut self, no: WriteNo, outcome: Result<Effects, Error>, ended: Tick) {
        let record = &mut self.writes[no.0];
        let (_, first) = record.outcome.get_or_insert_with(|| (ended, outcome.clone()));
        assert_eq!(*first, outcome, "a retry got a different outcome: {no:?} {:?}", record.write);
    }
}

/// Whether the shard's state, and not the state of one attempt, caused this error.
pub(crate) fn is_decision(error: &Error) -> bool {
    use Error::*;
    matches!(
        error,
        GuardFailed { .. }
            | NotACounter
            | CounterOverflow
            | NoSuchRecord
            | TimeOutOfOrder
            | AtStep { .. }
    )
}
