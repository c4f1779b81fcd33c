//! One lane's live subscriptions, packed small: a row and its names, and two indexes of row numbers.

use std::collections::BTreeSet;
use std::hash::BuildHasher;

use flotilla_types::{ShardId, Subscription, Target, Token, TokenRange};
use foldhash::fast::FixedState;
use hashbrown::HashTable;
use slab::Slab;

use super::StreamId;

pub(super) struct Row {
    pub stream: StreamId,
    pub id: u64,
    /// Of a log: records up to here are not wanted.
    pub after: u64,
    /// The partition, and then the log, key or prefix.
    names: Box<[u8]>,
    partition_bytes: u16,
    pub target: Target,
    pub shard: ShardId,
}

impl Row {
    pub fn new(
        stream: StreamId,
        id: u64,
        shard: ShardId,
        wanted: &Subscription,
        after: u64,
    ) -> Row {
        let Subscription { partition, name, target, .. } = wanted;
        let (names, partition_bytes) =
            ([&**partition, name].concat().into(), partition.len() as u16);
        Row { stream, id, after, names, partition_bytes, target: *target, shard }
    }

    pub fn partition(&self) -> &[u8] {
        &self.names[..self.partition_bytes.into()]
    }

    pub fn name(&self) -> &[u8] {
        &self.names[self.partition_bytes.into()..]
    }

    pub fn name_bytes(&self) -> usize {
        self.names.len()
    }

    fn topic(&self) -> Topic {
        match self.target {
            Target::Log { .. } => Topic::log(self.name()),
            Target::Key => Topic::key(self.name()),
            Target::Prefix => Topic::PREFIXES,
        }
    }
}

/// Narrows a search within a partition. Names that share one are told apart by their rows.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Topic(u32);

impl Topic {
    pub const PREFIXES: Topic = Topic(0);
    const LAST: Topic = Topic(u32::MAX);

    pub fn log(name: &[u8]) -> Topic {
        Topic(hash(name) as u32 | 1)
    }

    pub fn key(name: &[u8]) -> Topic {
        Topic(hash(name) as u32 & !1 | 2)
    }
}

fn hash(value: impl std::hash::Hash) -> u64 {
    FixedState::default().hash_one(value)
}

/// One stream's rows, by their ids.
#[derive(Default)]
pub(super) struct Ids(HashTable<u32>);

impl Ids {
    pub fn rows(&self) -> impl Iterator<Item = u32> {
        self.0.iter().copied()
    }
}

#[derive(Default)]
pub(super) struct Table {
    rows: Slab<Row>,
    /// In order, so that one search serves a name, a partition or a whole shard.
    by_topic: BTreeSet<(Token, Topic, u32)>,
    watches: usize,
}

impl Table {
    #[inline]
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    #[inline]
    pub fn has_watches(&self) -> bool {
        self.watches > 0
    }

    pub fn row(&self, number: u32) -> &Row {
        &self.rows[number as usize]
    }

    pub fn insert(&mut self, row: Row, ids: &mut Ids) {
        let (number, id) = (self.rows.vacant_key() as u32, row.id);
        self.by_topic.insert((Token::of(row.partition()), row.topic(), number));
        self.watches += usize::from(!matches!(row.target, Target::Log { .. }));
        if self.rows.len() == self.rows.capacity() {
            // Doubling would leave up to half of it unused.
            self.rows.reserve_exact(self.rows.len() / 8 + 4);
        }
        self.rows.insert(row);
        ids.0.insert_unique(hash(id), number, |&it| hash(self.row(it).id));
    }

    pub fn remove(&mut self, number: u32, ids: &mut Ids) -> Row {
        let row = self.rows.remove(number as usize);
        self.by_topic.remove(&(Token::of(row.partition()), row.topic(), number));
        self.watches -= usize::from(!matches!(row.target, Target::Log { .. }));
        if let Ok(entry) = ids.0.find_entry(hash(row.id), |&it| it == number) {
            entry.remove();
        }
        if self.rows.is_empty() {
            self.rows = Slab::new();
        }
        row
    }

    pub fn find(&self, id: u64, ids: &Ids) -> Option<u32> {
        ids.0.find(hash(id), |&it| self.row(it).id == id).copied()
    }

    /// The rows of one topic, or with `None` of all, among the partitions of `token`.
    #[inline]
    pub fn of_token(&self, token: Token, topic: Option<Topic>) -> impl Iterator<Item = &Row> {
        let (first, last) = (topic.unwrap_or(Topic::PREFIXES), topic.unwrap_or(Topic::LAST));
        let found = self.by_topic.range((token, first, 0)..);
        found.take_while(move |it| (it.0, it.1) <= (token, last)).map(|it| self.row(it.2))
    }

    pub fn within(&self, tokens: TokenRange) -> impl Iterator<Item = u32> {
        let (first, last) =
            ((tokens.first, Topic::PREFIXES, 0), (tokens.last, Topic::LAST, u32::MAX));
        self.by_topic.range(first..=last).map(|it| it.2)
    }
}
