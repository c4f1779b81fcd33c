//! A consumer of the feed that reads pages, stops listening and crashes as the dice say.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_shard::feed::{PageRequest, Position};
use flotilla_shard::{ChangeLists, Shard, View};
use flotilla_types::ShardId;
use flotilla_types::feed::{Change, Kind, Mirror};
use rand::prelude::*;

/// A leader's state, as a page is asked for.
pub type Source<'a> = (&'a Shard, &'a Arc<ChangeLists>, &'a Arc<dyn View>);

pub struct Consumer {
    dice: StdRng,
    request: PageRequest,
    is_listening: bool,
    pub mirror: Mirror,
    saved: Vec<u8>,
    /// The last record of each log since it last began to listen, or a restore began the log.
    last_records: BTreeMap<(Bytes, Bytes), u64>,
}

impl Consumer {
    pub fn new(seed: u64, prefix: &'static str, page_bytes: usize) -> Consumer {
        let position = Position::decode(ShardId(0), &[]).unwrap();
        Consumer {
            dice: StdRng::seed_from_u64(seed),
            request: PageRequest { position, prefix: prefix.into(), page_bytes, group: None },
            is_listening: false,
            mirror: Mirror::default(),
            saved: Vec::new(),
            last_records: BTreeMap::new(),
        }
    }

    pub fn hear(&mut self, change: &flotilla_shard::Change) {
        if let flotilla_shard::ChangeKind::LogRestored = change.kind {
            let [partition, log] = [change.partition, change.name].map(Bytes::copy_from_slice);
            self.last_records.remove(&(partition, log));
        }
        if self.is_listening {
            let PageRequest { position, prefix, .. } = &mut self.request;
            let is_wanted = |it: &Change| it.partition.starts_with(prefix) && position.wants(it);
            let wanted = change.for_feed(&mut Default::default()).filter(is_wanted);
            position.raise(change.version);
            wanted.into_iter().for_each(|it| self.apply(it));
        }
    }

    pub fn stop_listening(&mut self) {
        self.is_listening = false;
        self.last_records.clear();
        self.request.position.rewind();
    }

    /// Does one thing, and checks the copy if that should have left it exact.
    pub fn step(&mut self, source: Source, truth: impl FnOnce() -> Mirror) {
        match self.dice.random_range(0..40) {
            0..2 => self.stop_listening(),
            2 => self.crash(),
            3..6 => {
                self.saved.clear();
                self.request.position.encode(ShardId(0), &mut self.saved);
            }
            6 => {
                self.read_page(source, false);
                self.crash();
            }
            7 | 8 => self.check(source, truth()),
            9..24 => self.read_page(source, true),
            _ => {}
        }
    }

    pub fn check(&mut self, source: Source, mut truth: Mirror) {
        while !self.request.position.is_whole() || self.request.position.is_sweeping() {
            self.read_page(source, true);
        }
        if self.request.position.may_lack_expiry(source.0.standing(), true) {
            self.request.position.begin_sweep();
        }
        while self.request.position.is_sweeping() {
            self.read_page(source, true);
        }
        truth.partitions.retain(|(_, name), _| name.starts_with(&self.request.prefix));
        assert_eq!(self.mirror, truth, "the feed's copy differs, with {:?}", self.request);
    }

    fn crash(&mut self) {
        self.request.position = Position::decode(ShardId(0), &self.saved).unwrap();
        self.stop_listening();
    }

    fn read_page(&mut self, (shard, lists, view): Source, is_finished: bool) {
        if self.request.position.is_whole() {
            self.request.position.begin_sweep();
        }
        let mut page = shard.walk(self.request.clone(), lists, view).unwrap().run().unwrap();
        if !is_finished {
            page.changes.truncate(self.dice.random_range(0..=page.changes.len()));
        }
        if self.saved.is_empty() {
            // Its copy is no longer empty.
            self.saved.push(0);
        }
        page.changes.unpack().for_each(|it| self.apply(it));
        (self.request.position, self.is_listening) = (page.position, true);
    }

    fn apply(&mut self, change: Change) {
        let Change { kind, partition, token, name, version, .. } = change.clone();
        let had = self.mirror.partitions.get(&(token, partition.clone()));
        match kind {
            Kind::Put => {
                let had = had.and_then(|it| it.keys.get(&name));
                assert!(had.is_none_or(|it| it.0 <= version), "a key went back to {change:?}");
            }
            Kind::Record(_) => {
                let last = self.last_records.insert((partition, name), version);
                assert!(last < Some(version), "{change:?} came after {last:?}");
            }
            _ => {}
        }
        self.mirror.apply(change);
    }
}
