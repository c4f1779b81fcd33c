//! A history is cut into parts anywhere. They are imported alone, joined and edited, and killed and run again
//! two at once, with tiny windows and batches. What is written must always be the start of the history.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use bytes::Bytes;
use flotilla_types::{Condition, Error, Item, Mutation, Record, WallTime, Write};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;

use super::lines::LEDGER_PREFIX;
use super::*;

type Line = (Bytes, Mutation);

#[derive(Default)]
struct Model {
    keys: RefCell<BTreeMap<(Bytes, Bytes), Item>>,
    /// All but bookkeeping. It checks no order of times, as if each log had been dropped since.
    written: RefCell<Vec<Line>>,
    version: Cell<u64>,
    /// The last of these is applied, but not acknowledged.
    writes_left: Cell<u64>,
}

impl Store for &Model {
    async fn write(&self, write: impl Fn() -> Write) -> Result<u64, Error> {
        tokio::task::yield_now().await;
        let Write { partition, guards, mutations, .. } = write();
        self.writes_left.set(self.writes_left.get().checked_sub(1).ok_or(Error::Interrupted)?);
        let version = self.get(&partition, &guards[0].key).await?.map(|item| item.version);
        if guards[0].condition != version.map_or(Condition::Absent, Condition::Version) {
            return Err(Error::GuardFailed { guard: 0, version });
        }
        self.version.update(|version| version + 1);
        for mutation in mutations {
            if let Mutation::Put { key, value } = &mutation {
                let item = Item::new(key.clone(), value.clone(), self.version.get());
                self.keys.borrow_mut().insert((partition.clone(), key.clone()), item);
                if key.starts_with(LEDGER_PREFIX.as_bytes()) {
                    continue;
                }
            }
            self.written.borrow_mut().push((partition.clone(), mutation));
        }
        if self.writes_left.get() == 0 { Err(Error::Interrupted) } else { Ok(self.version.get()) }
    }

    async fn get(&self, partition: &Bytes, key: &Bytes) -> Result<Option<Item>, Error> {
        Ok(self.keys.borrow().get(&(partition.clone(), key.clone())).cloned())
    }

    async fn ledgers(&self, _: &Bytes) -> Result<Vec<Item>, Error> {
        unreachable!("no ledger here is from release 0.2")
    }

    async fn latest(&self, _: &Bytes, _: &Bytes) -> Result<Vec<Record>, Error> {
        unreachable!("every ledger here has its tail")
    }
}

impl Model {
    async fn run(&self, lines: &[Line], part: Option<usize>, size: usize) -> anyhow::Result<usize> {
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
        let survey = Survey::of(open(), part.map(|it| it.to_string()).as_deref())?;
        let importer = Importer { batch_entries: size, ..Importer::new(self, survey.file) };
        let mut lines = open();
        import(&importer, survey.targets, async || lines.next_window(size * 300)).await
    }

    /// Returns how many lines have been written.
    fn assert_begins(&self, history: &[Line], seed: u64) -> usize {
        let written = self.written.borrow();
        for target in history.iter().chain(&*written).map(target_of) {
            let of = |lines: &[Line]| {
                Vec::from_iter(lines.iter().filter(|it| target_of(it) == target).cloned())
            };
            assert!(
                of(history).starts_with(&of(&written)),
                "seed {seed}: {:?} of {:?}",
                of(&written),
                of(history)
            );
        }
        written.len()
    }
}

fn target_of((room, mutation): &Line) -> (Bytes, bool) {
    (room.clone(), matches!(mutation, Mutation::Put { .. }))
}

/// With few `values`, lines repeat. Times always do.
fn draw_history(dice: &mut StdRng, values: u64) -> Vec<Line> {
    let mut time = WallTime(1_700_000_000_000);
    let line = |_| {
        time.0 += u64::from(dice.random_ratio(1, 4));
        let mut text = |choices: u64| Bytes::from(dice.random_range(0..choices).to_string());
        let (room, key, value) = (text(2), text(2), text(values));
        match dice.random() {
            true => (room, Mutation::Put { key, value }),
            false => (room, Mutation::AppendAt { log: "log".into(), record: value, time }),
        }
    };
    (0..40).map(line).collect()
}

/// Since no line is ever written twice, no rerun can undo a live put or delete either.
#[tokio::test]
async fn each_line_is_written_once_whatever_is_split_joined_edited_killed_or_run_again() {
    for seed in 0..1000 {
        let dice = &mut StdRng::seed_from_u64(seed);
        let repeats = seed % 2 == 0;
        let history = draw_history(dice, if repeats { 2 } else { u64::MAX });
        let (model, mut cuts) = (Model::default(), vec![0]);
        for part in 0..5 {
            cuts.push(cuts[part] + dice.random_range(3..=8));
            let so_far = &history[..cuts[part + 1]];
            let name_of = |part| (part > 0 || seed % 4 < 2).then_some(part);
            for _ in 0..dice.random_range(0..4) {
                let (first, size) = (dice.random_range(0..=part), dice.random_range(1..4));
                model.writes_left.set(dice.random_range(1..12));
                let (lines, name, end) = match dice.random() {
                    true => {
                        (&history[cuts[first]..cuts[first + 1]], name_of(first), cuts[first + 1])
                    }
                    false => (so_far, None, so_far.len()),
                };
                let outcomes =
                    tokio::join!(model.run(lines, name, size), model.run(lines, name, 2));
                let written = model.assert_begins(so_far, seed);
                assert!(
                    outcomes.0.or(outcomes.1).is_err() || written >= end,
                    "seed {seed}: lines are missing"
                );
            }

            model.writes_left.set(u64::MAX);
            let (lines, size) = (&so_far[cuts[part]..], dice.random_range(1..4));
            let is_untouched = model.written.borrow().len() == cuts[part];
            if let Err(refusal) = model.run(lines, name_of(part), size).await {
                assert!(repeats || !is_untouched, "seed {seed}: {refusal:#}");
                model.assert_begins(so_far, seed);
                let joined = model.run(so_far, None, size).await;
                joined.unwrap_or_else(|why| panic!("seed {seed}: the way out failed: {why:#}"));
            } else {
                let mut edited = lines.to_vec();
                match &mut edited[dice.random_range(0..lines.len())].1 {
                    Mutation::Put { value, .. } | Mutation::AppendAt { record: value, .. } => {
                        *value = "edited".into()
                    }
                    _ => unreachable!(),
                }
                assert!(
                    model.run(&edited, name_of(part), size).await.is_err(),
                    "seed {seed}: an edit passed"
                );
                assert!(
                    model.run(lines, name_of(part), size).await.is_ok(),
                    "seed {seed}: a rerun failed"
                );
            }
            assert_eq!(model.assert_begins(so_far, seed), so_far.len(), "seed {seed}");
        }
    }
}

#[tokio::test]
async fn a_part_that_comes_late_puts_no_key_over_that_of_a_later_part() {
    let model = Model { writes_left: Cell::new(u64::MAX), ..Model::default() };
    let import = async |month: usize, key: &'static str| {
        let (value, time) = (Bytes::from(month.to_string()), WallTime(1 << 40 | month as u64));
        let record = Mutation::AppendAt { log: value.clone(), record: "hi".into(), time };
        let put = Mutation::Put { key: key.into(), value };
        model.run(&[put, record].map(|it| ("room".into(), it)), Some(month), 2).await.is_ok()
    };
    assert!(import(1, "topic").await && import(4, "role").await);
    assert!(!import(2, "role").await, "it was put over a later value");
    assert!(import(3, "topic").await);
    let value = |key: &'static str| model.keys.borrow()[&("room".into(), key.into())].value.clone();
    assert_eq!([value("role"), value("topic")], ["4", "3"]);

    model.keys.borrow_mut().get_mut(&("room".into(), "role".into())).unwrap().value = "live".into();
    assert!(!import(2, "role").await, "it was put over a live value");

    for key in ["role", "topic"] {
        model.keys.borrow_mut().remove(&("room".into(), key.into()));
        assert!(!import(2, key).await, "it brought a deleted key back");
    }
    assert!(import(2, "new").await);
}
