//! A history is cut into parts anywhere. They are imported in order and out of it, cut short, joined and edited,
//! and killed and run again two at once.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const PARTS: usize = 5;

struct History {
    seed: u64,
    dice: StdRng,
    parts: Vec<Vec<Line>>,
    /// Otherwise no two lines are the same. Times always repeat.
    repeats: bool,
    model: Model,
}

fn target_of((room, mutation): &Line) -> (Bytes, bool) {
    (room.clone(), matches!(mutation, Mutation::Put { .. }))
}

impl History {
    fn draw(seed: u64) -> History {
        let (mut dice, repeats) = (StdRng::seed_from_u64(seed), seed.is_multiple_of(2));
        let mut time = WallTime(START_MS);
        let mut line = |dice: &mut StdRng| {
            time.0 += u64::from(dice.random_ratio(1, 4));
            let mut text = |choices: u64| Bytes::from(dice.random_range(0..choices).to_string());
            let (room, key, value) = (text(2), text(2), text(if repeats { 2 } else { u64::MAX }));
            match dice.random() {
                true => (room, Mutation::Put { key, value }),
                false => (room, Mutation::AppendAt { log: "log".into(), record: value, time }),
            }
        };
        let part = |_| Vec::from_iter((0..dice.random_range(1..=8)).map(|_| line(&mut dice)));
        let parts = (0..PARTS).map(part).collect();
        History { seed, dice, parts, repeats, model: Model::default() }
    }

    /// Numbers, bare names, or names that say what they follow. The first may have none.
    fn flags(&self, part: usize) -> String {
        let name = |part| format!("part{}", PARTS - part);
        match (part, self.seed / 4 % 3) {
            (0, _) if self.seed % 4 < 2 => String::new(),
            (_, 0) => (part + usize::from(self.seed % 4 < 2)).to_string(),
            (_, 1) => name(part),
            _ => Vec::from_iter((0..=part).rev().map(name)).join(" "),
        }
    }

    async fn run(&self, part: usize, lines: &[Line], size: usize) -> Result<u64, String> {
        let outcome = self.model.run(part, lines, &self.flags(part), size).await;
        assert!(
            outcome.is_err() || self.check(part) >= lines.len(),
            "seed {}: lines are missing",
            self.seed
        );
        outcome
    }

    /// Each target must hold its parts in their order, and of each the start. Returns the lines of `part` that are in.
    fn check(&self, part: usize) -> usize {
        let (written, seed) = (self.model.written.borrow(), self.seed);
        for target in written.iter().map(|it| target_of(&it.1)) {
            let own = Vec::from_iter(written.iter().filter(|it| target_of(&it.1) == target));
            assert!(own.is_sorted_by_key(|it| it.0), "seed {seed}: a part came late in {own:?}");
            for given in own.chunk_by(|a, b| a.0 == b.0) {
                let due = self.parts[given[0].0].iter().filter(|it| target_of(it) == target);
                assert!(
                    given.iter().map(|it| &it.1).eq(due.take(given.len())),
                    "seed {seed}: {given:?}"
                );
            }
        }
        written.iter().filter(|it| it.0 == part).count()
    }

    /// Whether `part` has a record that an earlier part has written in its log's last millisecond, though not last.
    fn repeats_a_tie(&self, part: usize) -> bool {
        let written = self.model.written.borrow();
        let time = |line: &Line| match line.1 {
            Mutation::AppendAt { time, .. } => Some(time),
            _ => None,
        };
        self.parts[part].iter().filter(|it| time(it).is_some()).any(|line| {
            let earlier = written.iter().filter(|it| it.0 < part).map(|it| &it.1);
            let log = Vec::from_iter(earlier.filter(|it| target_of(it) == target_of(line)));
            log.split_last().is_some_and(|(last, others)| {
                time(last) == time(line) && *last != line && others.contains(&line)
            })
        })
    }

    /// Two of the first `count` parts race, whole or cut short, until they are killed.
    async fn race(&mut self, count: usize) {
        let [a, b] = [(); 2].map(|()| {
            let part = self.dice.random_range(0..count);
            let whole = self.parts[part].len();
            (part, whole.min(self.dice.random_range(1..3 * whole)), self.dice.random_range(1..4))
        });
        self.model.writes_left.set(Some(self.dice.random_range(1..12)));
        let run =
            |(part, length, size): (usize, _, _)| self.run(part, &self.parts[part][..length], size);
        _ = tokio::join!(run(a), run(b));
        self.model.writes_left.set(None);
        self.check(0);
    }
}

/// Since no line is ever written twice, no rerun can undo a live put or delete either.
#[tokio::test]
async fn parts_in_order_are_each_written_once_whatever_is_cut_short_joined_edited_killed_or_run_again()
 {
    let (mut whole, mut tied) = (0, 0);
    'seeds: for seed in 0..1200 {
        let mut history = History::draw(seed);
        for part in 0..PARTS {
            for _ in 0..history.dice.random_range(0..4) {
                history.race(part + 1).await;
            }
            let (lines, size) = (history.parts[part].clone(), history.dice.random_range(1..4));
            if let Err(refusal) = history.run(part, &lines, size).await {
                let may_repeat = history.repeats && refusal.contains("may repeat");
                let may_be_bare = seed / 4 % 3 == 1 || history.repeats && seed / 4 % 3 == 2;
                assert!(
                    may_repeat || may_be_bare && refusal.contains("--after"),
                    "seed {seed}: {refusal}"
                );
                tied += usize::from(may_repeat && history.repeats_a_tie(part));
                continue 'seeds;
            }
            let mut edited = lines.clone();
            match &mut edited[history.dice.random_range(0..lines.len())].1 {
                Mutation::Put { value, .. } | Mutation::AppendAt { record: value, .. } => {
                    *value = "edited".into()
                }
                _ => unreachable!(),
            }
            assert!(history.run(part, &edited, size).await.is_err(), "seed {seed}: an edit passed");
            if part > 0 {
                let joined = history.parts[..=part].concat();
                assert!(history.run(0, &joined, size).await.is_err(), "seed {seed}: a join passed");
            }
            for (part, lines) in history.parts[..=part].iter().enumerate() {
                assert_eq!(history.run(part, lines, size).await, Ok(0), "seed {seed}: a rerun");
            }
        }
        whole += 1;
    }
    // Nothing can tell a part that repeats such a record from one that overlaps.
    assert!(
        whole >= 596 && whole + tied > 650,
        "only {whole} histories were imported whole, beside {tied} ties"
    );
}

#[tokio::test]
async fn parts_in_any_order_never_go_over_later_ones_or_go_in_twice() {
    for seed in 0..3000 {
        let mut history = History::draw(seed);
        for _ in 0..12 {
            history.race(PARTS).await;
        }
    }
}
