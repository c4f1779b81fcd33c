//! A replica to which anything may happen at any time, with the log that it recovers from.

use std::fmt::Debug;
use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_shard::*;
use flotilla_types::{Answer, Error, Query, ShardTime, TokenRange};

use super::consumer::{Consumer, Source};
use super::steps::Disturbance;
use crate::batches::run_together;
use crate::increments::Chain;
use crate::reference::Appends;
use crate::replica::{Outcome, chunks, finish, list_partitions};

pub struct Subject<'a> {
    engine: &'a dyn Engine,
    view: Arc<dyn View>,
    shard: Shard,
    log: Vec<(Bytes, Outcome)>,
    stage: Stage,
    /// With the length of the log when it was taken.
    snapshot: Option<(SnapshotReader, usize)>,
    lookups: Vec<(Result<Read, Error>, Answer)>,
    backups: Chain,
    lists: Arc<ChangeLists>,
    pub consumers: Vec<Consumer>,
    pub checkpoint_during_fetch: bool,
}

enum Stage {
    Idle,
    Frozen(Checkpoint),
    Unheard(Arc<dyn View>),
    Committed,
}

impl<'a> Subject<'a> {
    pub fn new(engine: &'a dyn Engine, tokens: TokenRange) -> Subject<'a> {
        Subject {
            engine,
            view: engine.view(),
            shard: Shard::new(SlotRange { slot: Slot(254), tokens }),
            log: Vec::new(),
            stage: Stage::Idle,
            snapshot: None,
            lookups: Vec::new(),
            backups: Chain::default(),
            lists: Arc::default(),
            consumers: Vec::new(),
            checkpoint_during_fetch: false,
        }
    }

    pub fn apply(&mut self, command: &Bytes) -> (Outcome, Appends) {
        let (outcome, appends) = self.run(command);
        self.log.push((command.clone(), outcome.clone()));
        (outcome, appends)
    }

    /// Checks the answer now, and again from a lookup that waits while the shard moves on.
    pub fn expect(&mut self, query: &Query, answer: Result<Answer, Error>) {
        match answer {
            Ok(answer) => self.expect_of(query, answer, |it, view| it.read(query.clone(), view)),
            Err(error) => assert_eq!(self.shard.read(query.clone(), &self.view).err(), Some(error)),
        }
    }

    pub fn expect_later(&mut self, query: Query, answer: Answer) {
        self.lookups.push((self.shard.read(query, &self.view), answer));
    }

    pub fn expect_partitions(&mut self, prefixes: Vec<Bytes>, limit: u32, names: Vec<Bytes>) {
        let mut listed = Vec::new();
        for (query, page) in list_partitions(&self.shard, &self.view, &prefixes, limit) {
            assert!(limit == 0 || page.names.len() <= limit as usize);
            listed.extend(page.names.iter().cloned());
            self.expect_later(query, Answer::Names(page));
        }
        assert_eq!(listed, names, "{prefixes:?}");
    }

    fn expect_of(
        &mut self,
        asked: &dyn Debug,
        answer: Answer,
        read: impl Fn(&Shard, &Arc<dyn View>) -> Result<Read, Error>,
    ) {
        assert_eq!(finish(read(&self.shard, &self.view)).unwrap(), answer, "{asked:?}");
        self.lookups.push((read(&self.shard, &self.view), answer));
    }

    pub fn for_each_consumer(&mut self, act: impl Fn(&mut Consumer, Source)) {
        self.consumers.iter_mut().for_each(|it| act(it, (&self.shard, &self.lists, &self.view)));
    }

    /// As `restore --partition` reads it from a backup.
    pub fn contents(&mut self, partition: Bytes) -> Contents {
        let mut reader = ContentsReader::new(partition);
        chunks(self.shard.snapshot(&self.view), 300).iter().for_each(|it| reader.take(it).unwrap());
        reader.finish()
    }

    pub fn chores_due(&self) -> Option<ShardTime> {
        self.shard.chores_due()
    }

    /// Also takes a backup, of which ten in eleven are increments, and checks that they lead here.
    pub fn digest(&mut self) -> u128 {
        let digest = self.shard.snapshot(&self.view).digest().unwrap();
        if self.backups.layers.len() > 10 {
            self.backups = Chain::default();
        }
        self.backups.add(self.shard.snapshot(&self.view));
        assert_eq!(self.backups.digest(self.shard.tokens()), digest, "the backups differ");
        digest
    }

    pub fn disturb(&mut self, disturbance: Disturbance) {
        match disturbance {
            Disturbance::AdvanceCheckpoint => self.advance_checkpoint(),
            Disturbance::CommitUnheard => {
                self.stage = match mem::replace(&mut self.stage, Stage::Idle) {
                    Stage::Frozen(it) => Stage::Unheard(self.engine.commit(it).unwrap()),
                    stage => stage,
                };
            }
            Disturbance::Restart => self.restart(),
            Disturbance::TakeSnapshot => {
                self.snapshot = Some((self.shard.snapshot(&self.view), self.log.len()));
            }
            Disturbance::InstallSnapshot { chunk_bytes, checkpoint_every } => {
                self.install_snapshot(chunk_bytes, checkpoint_every);
            }
            Disturbance::RunLookups => self.run_lookups(),
        }
    }

    fn run_lookups(&mut self) {
        let mut deferred = Vec::new();
        for (read, answer) in self.lookups.drain(..) {
            match read.unwrap() {
                Read::Ready(found) => assert_eq!(found, answer),
                Read::Deferred(lookup) => deferred.push((answer, lookup)),
            }
        }
        let (finished, _) = run_together(deferred);
        finished
            .into_iter()
            .for_each(|(answer, found)| assert_eq!(found.map(Into::into), Ok(answer)));
    }

    fn run(&mut self, command: &Bytes) -> (Outcome, Appends) {
        let mut appends = Appends::new();
        for _ in 0..2 {
            let copy = Bytes::copy_from_slice;
            let mut note = |change: &Change| {
                self.consumers.iter_mut().for_each(|it| it.hear(change));
                if let ChangeKind::Appended(new) = change.kind {
                    appends.push((copy(change.partition), copy(change.name), new.to_record()));
                }
            };
            let mut fetch = match self.shard.apply(command, &self.view, Some(&mut note)) {
                Applied::Done(outcome) => return (outcome, appends),
                Applied::Needs(fetch) => fetch,
                Applied::Malformed(error) => panic!("{error}"),
            };
            // Later commands are not known yet, but they use the same keys and ids as these.
            self.shard.read_ahead(&mut fetch, self.log.iter().rev().map(|(past, _)| &past[..]));
            if mem::take(&mut self.checkpoint_during_fetch) {
                (0..5).for_each(|_| self.advance_checkpoint());
            }
            self.shard.supply(run_together(vec![((), fetch)]).0.remove(0).1.unwrap());
        }
        panic!("a command needed a second fetch");
    }

    fn advance_checkpoint(&mut self) {
        self.stage = match mem::replace(&mut self.stage, Stage::Idle) {
            Stage::Idle => {
                let changed = self.shard.buffered_bytes() > 0;
                let shards = Vec::from_iter(self.shard.freeze());
                assert_eq!(shards.len(), usize::from(changed));
                let records = vec![Self::progress(&self.shard, self.log.len())];
                Stage::Frozen(Checkpoint { shards, records, ..Checkpoint::default() })
            }
            Stage::Frozen(checkpoint) => {
                let list = checkpoint.list.clone();
                self.view = self.engine.commit(checkpoint).unwrap();
                self.lists = self.lists.with(list.get().unwrap().clone(), 600).into();
                Stage::Committed
            }
            Stage::Unheard(view) => {
                self.view = view;
                Stage::Committed
            }
            Stage::Committed => {
                self.shard.checkpointed();
                Stage::Idle
            }
        };
    }

    /// The host's record: under the shard's slot, how much of the log the checkpoint covers.
    fn progress(shard: &Shard, applied: usize) -> (u64, Option<Vec<u8>>) {
        (shard.slot().0.into(), Some(applied.to_string().into()))
    }

    fn restart(&mut self) {
        self.view = self.engine.view();
        let Stored { mut records, mut shards } = load(&self.view).unwrap();
        assert!(records.len() <= 1 && shards.len() <= 1, "what was dropped has come back");
        self.shard = shards.pop().unwrap_or(Shard::new(self.shard.slot_range()));
        self.stage = Stage::Idle;
        let applied =
            records.pop().map(|(_, text)| str::from_utf8(&text).unwrap().parse().unwrap());
        self.replay_from(applied.unwrap_or(0));
    }

    fn install_snapshot(&mut self, chunk_bytes: usize, checkpoint_every: usize) {
        let Some((reader, applied)) = self.snapshot.take() else { return };
        let old = self.shard.slot();
        let mut shard = Shard::new(Slot(old.0 + 1));
        let chunks = chunks(reader, chunk_bytes);
        for (number, chunk) in chunks.iter().enumerate() {
            shard.install(chunk, self.engine).unwrap();
            if number % checkpoint_every == 0 && number < 4 * checkpoint_every {
                let shards = Vec::from_iter(shard.freeze());
                self.engine.commit(Checkpoint { shards, ..Checkpoint::default() }).unwrap();
                shard.checkpointed();
            }
        }
        // The shard goes on, and is read, before it is told that the last of the snapshot is stored.
        let records = vec![Self::progress(&shard, applied), (old.0.into(), None)];
        let mut shards = Vec::from_iter(shard.freeze());
        if matches!(self.stage, Stage::Idle) {
            shards.extend(self.shard.freeze());
        }
        self.view = self
            .engine
            .commit(Checkpoint {
                shards,
                records,
                dropped: vec![old.into()],
                ..Checkpoint::default()
            })
            .unwrap();
        (self.shard, self.stage) = (shard, Stage::Committed);
        self.replay_from(applied);
    }

    fn replay_from(&mut self, applied: usize) {
        self.consumers.iter_mut().for_each(Consumer::stop_listening);
        self.lists = Arc::default();
        // A checkpoint in the middle of a replay would claim the whole log.
        self.checkpoint_during_fetch = false;
        for index in applied..self.log.len() {
            let (command, outcome) = self.log[index].clone();
            assert_eq!(self.run(&command).0, outcome, "a replay had another outcome");
        }
    }
}
