//! Runs the command's own code against a store in memory, with tiny windows and batches.

mod histories;
mod old_ledgers;
mod parts;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use bytes::Bytes;
use flotilla_types::{Condition, Error, Item, Mutation, Record, RecordKind, WallTime, Write};
use serde_json::json;

use super::lines::LEDGER_PREFIX;
use super::*;

const START_MS: u64 = 1_600_000_000_000;

type Line = (Bytes, Mutation);

#[derive(Default)]
struct Model {
    keys: RefCell<BTreeMap<(Bytes, Bytes), Item>>,
    /// All but bookkeeping, each with its writer's number. It checks no order of times, as if each log had been dropped since.
    written: RefCell<Vec<(usize, Line)>>,
    version: Cell<u64>,
    /// If there is a limit. The last of these is applied, but not acknowledged.
    writes_left: Cell<Option<u64>>,
}

struct Writer<'a>(&'a Model, usize);

impl Store for Writer<'_> {
    async fn write(&self, write: impl Fn() -> Write) -> Result<u64, Error> {
        tokio::task::yield_now().await;
        let (Writer(model, writer), Write { partition, guards, mutations, .. }) = (self, write());
        if model.writes_left.replace(model.writes_left.get().map(|it| it.saturating_sub(1)))
            == Some(0)
        {
            return Err(Error::Interrupted);
        }
        let version = model.item(&partition, &guards[0].key).map(|item| item.version);
        if guards[0].condition != version.map_or(Condition::Absent, Condition::Version) {
            return Err(Error::GuardFailed { guard: 0, version });
        }
        for mutation in mutations {
            if let Mutation::Put { key, value } = &mutation {
                model.put(partition.clone(), key.clone(), value.clone());
                if key.starts_with(LEDGER_PREFIX.as_bytes()) {
                    continue;
                }
            }
            model.written.borrow_mut().push((*writer, (partition.clone(), mutation)));
        }
        (model.writes_left.get() != Some(0)).then(|| model.version.get()).ok_or(Error::Interrupted)
    }

    async fn get(&self, partition: &Bytes, key: &Bytes) -> Result<Option<Item>, Error> {
        tokio::task::yield_now().await;
        Ok(self.0.item(partition, key))
    }

    async fn latest(&self, partition: &Bytes, _: &Bytes) -> Result<Vec<Record>, Error> {
        let record = |(_, (room, mutation)): &(usize, Line)| match mutation.clone() {
            Mutation::AppendAt { record: value, time, .. } if room == partition => {
                Some(Record { position: 1, time, kind: RecordKind::Data, value })
            }
            _ => None,
        };
        Ok(self.0.written.borrow().iter().filter_map(record).collect())
    }
}

impl Model {
    fn item(&self, partition: &Bytes, key: &Bytes) -> Option<Item> {
        self.keys.borrow().get(&(partition.clone(), key.clone())).cloned()
    }

    fn put(&self, partition: impl Into<Bytes>, key: impl Into<Bytes>, value: impl Into<Bytes>) {
        self.version.update(|version| version + 1);
        let item = Item::new(key.into(), value.into(), self.version.get());
        self.keys.borrow_mut().insert((partition.into(), item.key.clone()), item);
    }

    /// Of a key of `room`.
    fn value(&self, key: &'static str) -> Bytes {
        self.item(&"room".into(), &key.into()).unwrap().value
    }

    /// `flags` is the part, if any, and then those that it comes after.
    async fn run(
        &self,
        writer: usize,
        lines: &[Line],
        flags: &str,
        size: usize,
    ) -> Result<u64, String> {
        let text = |bytes: &Bytes| String::from_utf8(bytes.to_vec()).unwrap();
        let file = String::from_iter(lines.iter().map(|(room, mutation)| {
            let mut line = match mutation {
                Mutation::Put { key, value } => json!({"key": text(key), "value": text(value)}),
                Mutation::AppendAt { log, record, time } => {
                    json!({"log": text(log), "value": text(record), "time_ms": time.0})
                }
                _ => unreachable!(),
            };
            line["partition"] = text(room).into();
            format!("{line}\n")
        }));
        let open = || Lines::new(Box::new(std::io::Cursor::new(file.clone())));
        let read = || {
            let mut lines = open();
            async move || lines.next_window(size * 300)
        };
        let mut flags = flags.split_whitespace().map(String::from);
        let survey = Survey::of(open(), flags.next(), flags.collect()).unwrap();
        let importer = Importer::new(Writer(self, writer), size);
        let plan = Plan::make(&importer.store, survey, read).await.context(NOTHING);
        let done = async { plan?.carry_out(&importer, read()).await }.await;
        done.map(|_| importer.counts.imported.get()).map_err(|error| format!("{error:#}"))
    }

    /// Returns how many lines it imported.
    async fn takes(&self, words: &str, flags: &str) -> u64 {
        self.run(0, &lines(words), flags, 2).await.unwrap()
    }

    async fn refuses(&self, words: &str, flags: &str, cause: &str) {
        let before = self.version.get();
        let error = self.run(0, &lines(words), flags, 2).await.expect_err(words);
        assert!(error.starts_with(NOTHING) && error.contains(cause), "{error}, not {cause}");
        assert_eq!(self.version.get(), before);
    }

    async fn is_killed(&self, words: &str, flags: &str, after_writes: u64) {
        self.writes_left.set(Some(after_writes));
        self.run(0, &lines(words), flags, 2).await.unwrap_err();
        self.writes_left.set(None);
    }
}

/// Each word is `KEY=VALUE`, or a record as `TEXT@SECONDS`. Its partition is `room`, unless `PARTITION:` comes first.
fn lines(words: &str) -> Vec<Line> {
    let bytes = |text: &str| Bytes::from(text.to_owned());
    let line = |word: &str| {
        let (room, word) = word.split_once(':').unwrap_or(("room", word));
        let mutation = match word.split_once('=') {
            Some((key, value)) => Mutation::Put { key: bytes(key), value: bytes(value) },
            None => {
                let (text, seconds) = word.split_once('@').unwrap();
                let time = WallTime(START_MS + 1000 * seconds.parse::<u64>().unwrap());
                Mutation::AppendAt { log: "log".into(), record: bytes(text), time }
            }
        };
        (bytes(room), mutation)
    };
    words.split(' ').map(line).collect()
}
