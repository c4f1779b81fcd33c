//! One worker's live subscriptions, packed small: a row and its names, and two indexes of row numbers.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::sync::Arc;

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
    topic: Topic,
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
        let kind = match target {
            Target::Log { .. } => Kind::Log,
            Target::Key => Kind::Key,
            Target::Prefix => Kind::Prefix,
        };
        Row { stream, id, after, topic: Topic::new(partition, kind, name), target: *target, shard }
    }

    pub fn partition(&self) -> &[u8] {
        &self.topic.0[Topic::PARTITION_AT..self.topic.name_at()]
    }

    pub fn name(&self) -> &[u8] {
        &self.topic.0[self.topic.name_at()..]
    }

    pub fn name_bytes(&self) -> usize {
        self.topic.0.len() - Topic::PARTITION_AT
    }

    fn place(&self, number: u32) -> Place {
        (Token::of(self.partition()), Some(self.topic.clone()), number)
    }
}

#[derive(Clone, Copy)]
pub(super) enum Kind {
    Log,
    Key,
    Prefix,
}

/// What a row wants. It is no hash, since callers choose the names, and could make any number collide.
///
/// ```text
/// kind u8 │ length of the partition u16 │ partition │ log, key or prefix
/// ```
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Topic(Arc<[u8]>);

impl Topic {
    const PARTITION_AT: usize = 3;

    fn new(partition: &[u8], kind: Kind, name: &[u8]) -> Topic {
        let [high, low] = (partition.len() as u16).to_be_bytes();
        Topic([&[kind as u8, high, low], partition, name].concat().into())
    }

    /// `None` unless it is of this partition and kind.
    #[inline]
    fn name_in(&self, partition: &[u8], kind: Kind) -> Option<&[u8]> {
        let (head, name) = self.0.split_at(self.name_at());
        (head[0] == kind as u8 && head[Topic::PARTITION_AT..] == *partition).then_some(name)
    }

    fn name_at(&self) -> usize {
        Topic::PARTITION_AT + usize::from(u16::from_be_bytes([self.0[1], self.0[2]]))
    }
}

/// In the index, with a row's number. Only the bound of a search has no topic.
type Place = (Token, Option<Topic>, u32);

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
    /// In order, so that one search serves a name, a prefix or a whole shard.
    by_topic: BTreeSet<Place>,
    /// The rows that each cell's tokens have. Most changes are to a partition with none, and need no search.
    /// Empty while there are no rows.
    crowds: Vec<u32>,
    watches: usize,
}

/// Of [`Table::crowds`].
const CROWD_CELLS: usize = 4096;

#[inline]
fn crowd_cell(token: Token) -> usize {
    token.0 as usize % CROWD_CELLS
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
        let place = row.place(number);
        self.crowds.resize(CROWD_CELLS, 0);
        self.crowds[crowd_cell(place.0)] += 1;
        self.by_topic.insert(place);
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
        let place = row.place(number);
        self.crowds[crowd_cell(place.0)] -= 1;
        self.by_topic.remove(&place);
        self.watches -= usize::from(!matches!(row.target, Target::Log { .. }));
        if let Ok(entry) = ids.0.find_entry(hash(row.id), |&it| it == number) {
            entry.remove();
        }
        if self.rows.is_empty() {
            (self.rows, self.crowds) = Default::default();
        }
        row
    }

    pub fn find(&self, id: u64, ids: &Ids) -> Option<u32> {
        ids.0.find(hash(id), |&it| self.row(it).id == id).copied()
    }

    /// `None` if it has no rows, as far as its token shows.
    #[inline]
    pub fn of_partition<'a>(&'a self, token: Token, partition: &'a [u8]) -> Option<Rows<'a>> {
        self.crowds.get(crowd_cell(token)).filter(|&&rows| rows > 0)?;
        let mut from_token = self.by_topic.range((token, None, 0)..).take_while(|it| it.0 == token);
        let first = from_token.next()?;
        let only = from_token.next().is_none().then_some(first);
        Some(Rows { by_topic: &self.by_topic, token, partition, only })
    }

    pub fn within(&self, tokens: TokenRange) -> impl Iterator<Item = u32> {
        let found = self.by_topic.range((tokens.first, None, 0)..);
        found.take_while(move |it| it.0 <= tokens.last).map(|it| it.2)
    }
}

/// Finds the numbers of one partition's rows, without going through those that are not asked for.
#[derive(Clone, Copy)]
pub(super) struct Rows<'a> {
    by_topic: &'a BTreeSet<Place>,
    token: Token,
    partition: &'a [u8],
    /// If its token has no other, as is usual. That needs no further search.
    only: Option<&'a Place>,
}

impl Rows<'_> {
    pub fn named(self, kind: Kind, name: &[u8]) -> impl Iterator<Item = u32> {
        self.from(kind, name, <[u8]>::eq)
    }

    pub fn starting_with(self, kind: Kind, prefix: &[u8]) -> impl Iterator<Item = u32> {
        self.from(kind, prefix, <[u8]>::starts_with)
    }

    fn from(
        self,
        kind: Kind,
        name: &[u8],
        matches: fn(&[u8], &[u8]) -> bool,
    ) -> impl Iterator<Item = u32> {
        let search = || {
            let first = Topic::new(self.partition, kind, name);
            self.by_topic.range((self.token, Some(first), 0)..)
        };
        let found =
            self.only.into_iter().chain(self.only.is_none().then(search).into_iter().flatten());
        found.map_while(move |it| {
            matches(it.1.as_ref()?.name_in(self.partition, kind)?, name).then_some(it.2)
        })
    }

    /// The watches of `key`'s prefixes. Each `Err` is some other watch, which has cost a further search.
    pub fn of_prefixes(self, key: &[u8]) -> impl Iterator<Item = Result<u32, u32>> {
        let wanted = Topic::new(self.partition, Kind::Prefix, key);
        let up_to = move |topic| self.by_topic.range(..=(self.token, Some(topic), u32::MAX));
        let mut below = up_to(wanted.clone());
        std::iter::from_fn(move || {
            let (_, Some(Topic(found)), number) = below.next_back()? else { return None };
            if wanted.0.starts_with(found) {
                return Some(Ok(*number));
            }
            // Any prefix that comes before it is also one of what it has in common with the key.
            let name = found.strip_prefix(&wanted.0[..wanted.name_at()])?;
            let common = name.iter().zip(key).take_while(|(ours, theirs)| ours == theirs).count();
            below = up_to(Topic(wanted.0[..wanted.name_at() + common].into()));
            Some(Err(*number))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn table(watches: impl Iterator<Item = Subscription>) -> Table {
        let (mut table, mut ids) = (Table::default(), Ids::default());
        for (id, wanted) in (0..).zip(watches) {
            table.insert(Row::new(StreamId(0), id, ShardId(0), &wanted, 0), &mut ids);
        }
        table
    }

    #[test]
    fn a_partitions_only_row_is_found_by_its_kind_and_name_for_as_long_as_it_lasts() {
        let (mut table, mut ids) = (Table::default(), Ids::default());
        for (id, room) in (0..).zip(["room", "other"]) {
            let wanted = Subscription::prefix(room, "key");
            table.insert(Row::new(StreamId(0), id, ShardId(0), &wanted, 0), &mut ids);
        }
        let token = Token::of(b"room");
        let rows = table.of_partition(token, b"room").unwrap();
        assert!(rows.named(Kind::Prefix, b"key").eq([0]));
        assert!(rows.starting_with(Kind::Prefix, b"k").eq([0]));
        assert_eq!(
            rows.named(Kind::Prefix, b"k").count() + rows.named(Kind::Log, b"key").count(),
            0
        );
        let colliding = table.of_partition(token, b"moor").unwrap();
        assert_eq!(colliding.named(Kind::Prefix, b"key").count(), 0);
        table.remove(0, &mut ids);
        assert!(table.of_partition(token, b"room").is_none());
    }

    #[test]
    fn every_search_finds_what_a_look_at_each_row_would() {
        let names = Vec::from_iter((1..64).map(|it| format!("{it:b}")[1..].to_string()));
        for step in 1..8 {
            let watched = Vec::from_iter(names.iter().step_by(step).flat_map(|it| [it, it]));
            let watches =
                |room| watched.iter().map(move |&it| Subscription::prefix(room, it.clone()));
            let table = table(["room", "room0", "roo"].into_iter().flat_map(watches));
            let rows = table.of_partition(Token::of(b"room"), b"room").unwrap();
            let those = |holds: &dyn Fn(&str) -> bool| {
                BTreeSet::from_iter(
                    (0..watched.len() as u32).filter(|&it| holds(watched[it as usize])),
                )
            };
            for name in &names {
                let key = name.as_bytes();
                assert_eq!(
                    those(&|it| name.starts_with(it)),
                    rows.of_prefixes(key).flatten().collect()
                );
                assert_eq!(
                    those(&|it| it.starts_with(name)),
                    rows.starting_with(Kind::Prefix, key).collect()
                );
                assert_eq!(those(&|it| it == name), rows.named(Kind::Prefix, key).collect());
                assert_eq!(rows.starting_with(Kind::Key, key).count(), 0);
            }
        }
    }
}
