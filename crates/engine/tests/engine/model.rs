//! Random histories of commits, jobs, reads and faults, checked against a map in memory.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use flotilla_disk::{ReadBatch, ReadMethod};
use flotilla_engine::{Direction, Error, Job, Result, Scan, Snapshot};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::rig::*;

struct History {
    rng: SmallRng,
    rig: Rig,
    jobs: Vec<Job>,
    /// What each of some snapshots must show. The last is the newest.
    held: Vec<(Arc<Snapshot>, Contents)>,
    /// What a commit that failed would have left.
    in_doubt: Option<Contents>,
}

fn without_garbage(mut contents: Contents, all: &Contents) -> Contents {
    let floor = all.get(FLOOR).map_or(0, |floor| floor[0]);
    contents.retain(|key, value| key[0] != EXPIRING || value[0] >= floor);
    contents
}

/// Runs a read with or without a batch.
fn read<T>(batched: bool, mut read: impl FnMut(Option<&mut ReadBatch>) -> Result<T>) -> Result<T> {
    let mut batch = batched.then(|| ReadBatch::new(ReadMethod::Plain));
    loop {
        match read(batch.as_mut()) {
            Err(Error::WouldBlock) => assert!(batch.as_mut().unwrap().submit() > 0),
            outcome => return outcome,
        }
    }
}

impl History {
    fn key(&mut self) -> Vec<u8> {
        let rng = &mut self.rng;
        let mut key = vec![[MIRRORED, PLAIN, LOGS, EXPIRING][rng.random_range(0..4)]];
        key.extend([rng.random_range(0..40) * 6, rng.random_range(0..3)]);
        // Some keys are prefixes of others, and some differ only after a long prefix.
        key.extend(vec![0; [0, 0, 1, 30][rng.random_range(0..4)]]);
        key.extend((0..rng.random_range(0..3)).map(|_| [0, 1, 7, 255][rng.random_range(0..4)]));
        key
    }

    fn range(&mut self) -> Range<Vec<u8>> {
        let (start, other) = (self.key(), self.key());
        match self.rng.random_range(0..4) {
            0 => start..other,
            1 => start[..2].to_vec()..vec![start[0], start[1] + 7],
            2 => start[..3].to_vec()..[&start[..3], &[255; 3]].concat(),
            _ => start[..3].to_vec()..[&start[..3], &other[3..], &[9]].concat(),
        }
    }

    fn commit(&mut self) -> Result<()> {
        let mut next = self.held.last().unwrap().1.clone();
        let drops = [0, 0, 0, 1, 3][self.rng.random_range(0..5)];
        let mut dropped: Vec<_> = (0..drops).map(|_| self.range()).collect();
        dropped.retain(|range| !range.contains(&FLOOR.to_vec()));
        next.retain(|key, _| !dropped.iter().any(|range| range.contains(key)));
        let floor =
            next.get(FLOOR).map_or(0, |floor| floor[0]) + u8::from(self.rng.random_ratio(1, 8));
        let mut changes = Changes::from([(FLOOR.to_vec(), Some(vec![floor]))]);
        for _ in 0..[0, 3, 100, 600][self.rng.random_range(0..4)] {
            let len = match self.rng.random_range(0..500) {
                0 => 40_000,
                _ => self.rng.random_range(1..200),
            };
            let mut value = vec![self.rng.random(); len];
            value[0] = floor + self.rng.random_range(0..4);
            changes.insert(self.key(), self.rng.random_ratio(5, 6).then_some(value));
        }
        changes.retain(|key, _| key[0] != LOGS);
        let checkpoint = self.rig.store.snapshot().checkpoint() + 1;
        let of = if self.rng.random_ratio(1, 10) { checkpoint / 2 } else { checkpoint };
        for _ in 0..self.rng.random_range(0..100) {
            let group = [LOGS, self.rng.random_range(0..40) * 6, 0];
            let key = [&group[..], &log_suffix(of), &[self.rng.random()]].concat();
            changes.insert(key, Some(vec![self.rng.random(); 100]));
        }
        for (key, value) in changes.clone() {
            next.remove(&key);
            next.extend(value.map(|value| (key, value)));
        }
        match self.rig.commit(&dropped, &changes) {
            Ok(snapshot) => {
                self.held.retain(|_| self.rng.random_ratio(1, 2));
                self.held.push((snapshot, next));
            }
            Err(Error::Full) => {}
            Err(error) => {
                self.in_doubt = Some(next);
                return Err(error);
            }
        }
        Ok(())
    }

    fn work(&mut self) -> Result<()> {
        for _ in 0..self.rng.random_range(1..30) {
            self.rig.now += Duration::from_millis(self.rng.random_range(0..400));
            if self.jobs.len() < 3 {
                self.jobs.extend(self.rig.store.next_job(self.rig.now));
            }
            let at = self.rng.random_range(0..3);
            if let Some(job) = self.jobs.get_mut(at)
                && (job.step()?.is_last || self.rng.random_ratio(1, 100))
            {
                self.jobs.remove(at);
            }
        }
        Ok(())
    }

    fn check_reads(&mut self) -> Result<()> {
        let (key, range, batched) = (self.key(), self.range(), self.rng.random());
        let direction = [Direction::Forward, Direction::Backward][self.rng.random_range(0..2)];
        let (snapshot, all) = &self.held[self.rng.random_range(0..self.held.len())];
        let live =
            |found: Vec<(Vec<u8>, Vec<u8>)>| without_garbage(found.into_iter().collect(), all);

        let found = read(batched, |batch| snapshot.get(&key, batch))?;
        assert!(found.is_none() || snapshot.may_contain(&key));
        let entry =
            |value: Option<&[u8]>| Vec::from_iter(value.map(|it| (key.clone(), it.to_vec())));
        assert_eq!(live(entry(found.as_deref())), live(entry(all.get(&key).map(|it| &it[..]))));

        let group =
            Some(group(&range.start)).filter(|it| it.len() == 3 && range.end.starts_with(it));
        let scan = Scan { keys: &range.start[..]..&range.end[..], direction, group };
        let found = read(batched, |batch| {
            let mut found = Vec::new();
            snapshot.scan(scan.clone(), batch, |key, value| {
                found.push((key.to_vec(), value.to_vec()));
                Ok::<_, Error>(true)
            })?;
            Ok(found)
        })?;
        assert!(found.is_sorted_by(|a, b| a.0 != b.0 && (a.0 < b.0) == (direction == Direction::Forward)));
        let expected = all.iter().filter(|(key, _)| range.contains(*key));
        assert!(live(found) == live(expected.map(|(k, v)| (k.clone(), v.clone())).collect()));
        Ok(())
    }

    fn restart(&mut self, loses_power: bool) {
        self.jobs.clear();
        let (_, confirmed) = self.held.pop().unwrap();
        self.held.clear();
        let disk = self.rig.disk.clone();
        disk.set_capacity(1 << 40);
        if loses_power || disk.fault_pending() {
            disk.power_loss();
        }
        if self.rng.random_ratio(1, 3) {
            disk.cut_power_after(self.rng.random_range(0..8));
            _ = Rig::open(disk.clone());
            disk.power_loss();
        }
        self.rig = Rig::open(disk).unwrap();
        let snapshot = self.rig.store.snapshot();
        let found = contents(&snapshot, EVERYTHING).unwrap();
        let matches = |all: &Contents| {
            without_garbage(found.clone(), all) == without_garbage(all.clone(), all)
        };
        let expected = self.in_doubt.take().filter(matches).unwrap_or(confirmed);
        assert!(matches(&expected), "a restart found neither the last checkpoint nor the next");
        self.held.push((snapshot, expected));
    }

    fn step(&mut self) -> Result<()> {
        let disk = self.rig.disk.clone();
        match self.rng.random_range(0..100) {
            0..25 => self.commit()?,
            25..55 => self.work()?,
            55..92 => (0..5).try_for_each(|_| self.check_reads())?,
            92 => self.rig.store.purge(Duration::from_secs(20)),
            93 => disk.set_capacity(disk.used_bytes() + self.rng.random_range(0..100_000)),
            94 | 95 => disk.set_capacity(1 << 40),
            96 => disk.cut_power_after(self.rng.random_range(0..60)),
            97 => disk.fail_after(self.rng.random_range(0..60)),
            number => self.restart(number == 98),
        }
        Ok(())
    }
}

/// `SEEDS=first..end` runs others.
#[test]
fn every_read_is_right_and_every_commit_outlasts_a_power_loss() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..40".into());
    let (first, end) = seeds.split_once("..").expect("a range");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        let (rng, rig) = (SmallRng::seed_from_u64(seed), Rig::new(seed));
        let held = vec![(rig.store.snapshot(), Contents::new())];
        let mut history = History { rng, rig, jobs: Vec::new(), held, in_doubt: None };
        for _ in 0..400 {
            match history.step() {
                Ok(()) => {}
                Err(Error::Io(_)) => history.restart(true),
                Err(error) => panic!("{error}"),
            }
        }
    }
}
