//! A store beside a map in memory, which says what every read, restart and purge must find.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use flotilla_disk::{Disk, PAGE_BYTES, ReadBatch, ReadMethod, SimDisk};
use flotilla_engine::{Access, Direction, Error, Excerpt, Job, Key, Result, Scan, Snapshot, Trail};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::rig::*;
use crate::workload::{Workload, serials};

pub const ROOMY: u64 = 1 << 40;
/// From this seed on, a history's store seals some of its values.
pub const FIRST_SEALING_SEED: u64 = 1 << 20;

/// Runs [some seeds](for_seeds), and half as many again whose stores seal.
pub fn for_histories(count: u64, run: impl Fn(u64) + Sync) {
    for_seeds(count, &run);
    for_seeds(count.div_ceil(2), |seed| run(FIRST_SEALING_SEED + seed));
}

pub struct History {
    pub load: Workload,
    pub rig: Rig,
    jobs: Vec<Job>,
    /// What each of some snapshots must show. The last is the newest.
    held: Vec<(Arc<Snapshot>, Contents)>,
    /// What the commit that failed would have left, and each that has been tried since.
    in_doubt: Vec<Contents>,
    /// The values that the last purge must take out of the files.
    condemned: BTreeSet<u32>,
    /// If so, a read may fail, and the store may refuse to open.
    pub is_harmed: bool,
}

pub fn floor_of(contents: &Contents) -> u8 {
    contents.get(FLOOR).map_or(0, |floor| floor[0])
}

/// The entries of `found` that are not garbage in `all`.
pub fn live<'a>(
    found: impl IntoIterator<Item = (&'a Vec<u8>, &'a Vec<u8>)>,
    all: &Contents,
) -> Vec<(&'a Vec<u8>, &'a Vec<u8>)> {
    let floor = floor_of(all);
    found.into_iter().filter(|(key, value)| key[0] != EXPIRING || value[0] >= floor).collect()
}

/// An excerpt, and what it must show for as long as it shows anything.
pub struct SlowReader {
    excerpt: Arc<Excerpt>,
    ranges: Vec<Range<Key>>,
    all: Contents,
}

impl SlowReader {
    /// Returns whether it still has its excerpt.
    pub fn check(&self) -> bool {
        let Some(snapshot) = self.excerpt.snapshot() else { return false };
        for Range { start, end } in &self.ranges {
            let expected = live(self.all.range(start.to_vec()..end.to_vec()), &self.all);
            assert!(live(&contents(&snapshot, start..end).unwrap(), &self.all) == expected);
            for (key, value) in expected.into_iter().step_by(7) {
                assert_eq!(snapshot.get(key, None).unwrap().as_deref(), Some(&value[..]));
            }
        }
        true
    }
}

/// Runs a read with or without a batch. With one it is done three times: with no trail, with one
/// that is empty, and with the same again. All must agree.
/// The first takes up a trail too, after `most_trips`.
fn read<T: PartialEq>(
    (batched, most_trips): (bool, usize),
    mut read: impl FnMut(Access) -> Result<T>,
) -> Result<T> {
    let first = read_with(batched, most_trips, &mut Trail::default(), &mut read);
    let mut trail = Trail::default();
    for _ in 0..if batched && !matches!(first, Err(Error::Io(_))) { 2 } else { 0 } {
        match read_with(true, 0, &mut trail, &mut read) {
            failure @ Err(Error::Io(_)) => return failure,
            again => assert!(again.ok().as_ref() == first.as_ref().ok(), "a trail changes a read"),
        }
    }
    first
}

fn read_with<T>(
    batched: bool,
    mut trips_without_trail: usize,
    trail: &mut Trail,
    mut read: impl FnMut(Access) -> Result<T>,
) -> Result<T> {
    let mut batch = batched.then(|| ReadBatch::new(ReadMethod::Plain));
    loop {
        let trail = (trips_without_trail == 0).then_some(&mut *trail);
        trips_without_trail = trips_without_trail.saturating_sub(1);
        match read(Access { trail, ..batch.as_mut().into() }) {
            Err(Error::WouldBlock) => assert!(batch.as_mut().unwrap().submit() > 0),
            outcome => return outcome,
        }
    }
}

impl History {
    /// Fails only if the disk does.
    pub fn new(disk: Arc<SimDisk>, seed: u64, scale: usize) -> Result<History> {
        let seals = seed >= FIRST_SEALING_SEED;
        let mut load = Workload { rng: SmallRng::seed_from_u64(seed), values: 0, scale, seals };
        let rig = load.open(disk)?;
        let held = vec![(rig.store.snapshot(), Contents::new())];
        let (jobs, in_doubt, condemned) = Default::default();
        Ok(History { load, rig, jobs, held, in_doubt, condemned, is_harmed: false })
    }

    fn confirmed(&self) -> &Contents {
        &self.held.last().unwrap().1
    }

    fn range(&mut self) -> Range<Vec<u8>> {
        self.load.range(self.rig.store.snapshot().checkpoint())
    }

    pub fn slow_reader(&mut self) -> SlowReader {
        let mut ends: Vec<Key> = (0..6).map(|_| self.load.key()[..].into()).collect();
        ends.sort();
        let ranges: Vec<_> = ends.chunks(2).map(|it| it[0].clone()..it[1].clone()).collect();
        let (snapshot, all) = self.held.last().unwrap();
        SlowReader { excerpt: snapshot.excerpt(&ranges), ranges, all: all.clone() }
    }

    pub fn commit(&mut self) -> Result<()> {
        let drops = self.load.pick(&[0, 0, 0, 1, 3]);
        let dropped: Vec<_> = (0..drops).map(|_| self.range()).collect();
        let rise = self.load.rng.random_ratio(1, 8).into();
        let floor = floor_of(self.confirmed()).saturating_add(rise);
        let changes = self.load.changes(self.rig.store.snapshot().checkpoint() + 1, floor);
        self.commit_these(&dropped, changes)
    }

    pub fn drop_range(&mut self, range: Range<Vec<u8>>) -> Result<()> {
        let floor = (FLOOR.to_vec(), Some(vec![floor_of(self.confirmed())]));
        self.commit_these(&[range], [floor].into())
    }

    fn commit_these(&mut self, dropped: &[Range<Vec<u8>>], changes: Changes) -> Result<()> {
        let store = self.rig.store.clone();
        let batch = write(&store, dropped, &changes)?;
        if self.load.rng.random_ratio(1, 3) {
            self.work()?;
        }
        let mut next = self.confirmed().clone();
        next.retain(|key, _| !dropped.iter().any(|range| range.contains(key)));
        for (key, value) in changes {
            next.remove(&key);
            next.extend(value.map(|value| (key, value)));
        }
        match batch.commit() {
            Ok(snapshot) => {
                self.held.retain(|_| self.load.rng.random_ratio(1, 2));
                self.held.push((snapshot, next));
                self.in_doubt.clear();
                Ok(())
            }
            Err(error) => {
                self.in_doubt.extend((error != Error::Full).then_some(next));
                Err(error)
            }
        }
    }

    /// Some steps of up to three jobs.
    pub fn work(&mut self) -> Result<()> {
        let rng = &mut self.load.rng;
        for _ in 0..rng.random_range(1..60) {
            self.rig.now += Duration::from_millis(rng.random_range(0..400));
            if self.jobs.len() < 3 {
                self.jobs.extend(self.rig.store.next_job(self.rig.now));
            }
            let at = rng.random_range(0..3);
            if let Some(job) = self.jobs.get_mut(at)
                && (job.step()?.is_last || rng.random_ratio(1, 200))
            {
                self.jobs.remove(at);
            }
        }
        let (last, _) = self.held.last_mut().unwrap();
        *last = last.refreshed().unwrap_or(last.clone());
        if !self.condemned.is_empty() && !self.rig.store.is_purging() && !self.is_harmed {
            let (condemned, image) = (std::mem::take(&mut self.condemned), self.rig.disk.image());
            image.power_loss();
            for (path, bytes) in files(&image) {
                assert!(
                    !serials(&bytes).any(|it| condemned.contains(&it)),
                    "{path} was not purged"
                );
            }
        }
        Ok(())
    }

    /// Lets go of old snapshots, and lets the store finish what it has to do.
    pub fn settle(&mut self, seconds: u64) {
        let (_, all) = self.held.drain(..).next_back().unwrap();
        self.jobs.clear();
        self.rig.idle(seconds);
        self.held.push((self.rig.store.snapshot(), all));
    }

    pub fn purge(&mut self) {
        let kept = live(self.confirmed(), self.confirmed()).into_iter();
        let kept: BTreeSet<u32> = kept.filter_map(|(_, value)| serials(value).next()).collect();
        self.condemned = (1..=self.load.values).filter(|it| !kept.contains(it)).collect();
        self.rig.store.purge(Duration::from_secs(self.load.pick(&[2, 20, 100])));
    }

    /// Passes over damage that was to be expected, if it names some of the keys that were asked for.
    fn excuse<T>(&self, outcome: Result<T>, asked: Range<&[u8]>) -> Result<Option<T>> {
        match outcome {
            Err(Error::Damaged(damage)) if self.is_harmed => {
                let named = damage.keys.as_ref().expect("it names its keys");
                assert!(&named.start[..] < asked.end && asked.start < &named.end[..], "{damage:?}");
                Ok(None)
            }
            outcome => outcome.map(Some),
        }
    }

    pub fn check_reads(&mut self) -> Result<()> {
        let (key, range, batched) = (self.load.key(), self.range(), self.load.rng.random());
        // Each chunk takes a trip, so a long scan that begins again after each would take too long.
        let batched = (batched, if self.load.seals { 16 } else { usize::MAX });
        let direction = self.load.pick(&[Direction::Forward, Direction::Backward]);
        let (snapshot, all) = &self.held[self.load.rng.random_range(0..self.held.len())];
        let present = all.range(key.clone()..).next().filter(|_| self.load.rng.random());
        let key = present.map_or(&key, |it| it.0);

        let found = read(batched, |batch| snapshot.get(key, batch));
        assert!(!matches!(found, Ok(Some(_))) || snapshot.may_contain(key));
        assert!(!matches!(found, Ok(Some(_))) || snapshot.may_contain_key(key));
        if let Some(found) = self.excuse(found, key..&[&key[..], &[0]].concat())? {
            let found = found.map(Vec::from);
            assert_eq!(live(Some(key).zip(found.as_ref()), all), live(all.get_key_value(key), all));
        }

        let group =
            Some(group(&range.start)).filter(|it| it.len() == 3 && range.end.starts_with(it));
        let scan = Scan { keys: &range.start[..]..&range.end[..], direction, group };
        let mut found = Vec::new();
        let outcome = read(batched, |batch| {
            found.clear();
            snapshot.scan(scan.clone(), batch, |key, value| {
                found.push((key.to_vec(), value.to_vec()));
                Ok::<_, Error>(true)
            })?;
            Ok(found.clone())
        });
        let is_whole = self.excuse(outcome, scan.keys.clone())?.is_some();
        let mut expected = live(all.iter().filter(|(key, _)| range.contains(*key)), all);
        if direction == Direction::Backward {
            expected.reverse();
        }
        // What a scan shows before it fails must be right too, since its caller may stop there.
        let found = live(found.iter().map(|(key, value)| (key, value)), all);
        assert!(expected.starts_with(&found), "{scan:?} shows something wrong");
        assert!(!is_whole || found.len() == expected.len(), "{scan:?} misses something");
        Ok(())
    }

    /// Reads all of the last checkpoint, and returns the ranges that it could not.
    pub fn check_all(&self) -> Result<Vec<Range<Vec<u8>>>> {
        let (snapshot, all) = self.held.last().unwrap();
        let (mut unread, mut damaged) = (vec![vec![]..vec![255]], Vec::new());
        while let Some(Range { start, end }) = unread.pop() {
            match contents(snapshot, &start..&end) {
                Err(Error::Damaged(damage)) if self.is_harmed => {
                    let keys = damage.keys.expect("it names its keys");
                    let keys = keys.start.to_vec()..keys.end.to_vec();
                    let rest = [start..keys.start.clone(), keys.end.clone()..end];
                    unread.extend(rest.into_iter().filter(|it| !it.is_empty()));
                    damaged.push(keys);
                }
                found => assert!(live(&found?, all) == live(all.range(start..end), all)),
            }
        }
        Ok(damaged)
    }

    /// Gets every key of the last checkpoint, since scans of everything pass the filters by.
    pub fn check_keys(&self) -> Result<()> {
        let (snapshot, all) = self.held.last().unwrap();
        for (key, value) in live(all, all) {
            let found = self.excuse(snapshot.get(key, None), key..&[&key[..], &[0]].concat())?;
            assert!(
                found.is_none_or(|it| it.as_deref() == Some(value) && snapshot.may_contain(key))
            );
        }
        Ok(())
    }

    /// Drops whatever is damaged, as a repair would.
    pub fn repair(&mut self) -> Result<()> {
        let mut damaged = self.check_all()?;
        let reported = self.rig.store.damage().into_iter().map(|it| it.keys.unwrap());
        let reported: Vec<_> = reported.map(|it| it.start.to_vec()..it.end.to_vec()).collect();
        let overlap = |a: &Range<_>, b: &Range<_>| a.start < b.end && b.start < a.end;
        assert!(damaged.iter().all(|it| reported.iter().any(|other| overlap(it, other))));
        damaged.extend(reported);
        let floor = (FLOOR.to_vec(), Some(vec![floor_of(self.confirmed())]));
        self.commit_these(&damaged, [floor].into())
    }

    /// Opens it again, with other options. It must be at the last checkpoint, or the one under way.
    pub fn reopen(&mut self) -> Result<()> {
        self.jobs.clear();
        self.condemned.clear();
        self.rig = self.load.open(self.rig.disk.clone())?;
        let (snapshot, (before, mut all)) = (self.rig.store.snapshot(), self.held.pop().unwrap());
        if snapshot.checkpoint() != before.checkpoint() {
            assert_eq!(snapshot.checkpoint(), before.checkpoint() + 1, "another checkpoint");
            all = self.in_doubt.first().expect("a commit was under way").clone();
        }
        (self.held, self.in_doubt) = (vec![(snapshot, all)], Vec::new());
        self.check_all().map(drop)
    }

    /// Reopens it after a failure, perhaps at the third try.
    pub fn recover(&mut self) -> Result<()> {
        let disk = self.rig.disk.clone();
        for tries_left in (0..self.load.pick(&[1, 1, 2, 3])).rev() {
            if disk.list("").is_err() || disk.fault_pending() || self.load.rng.random() {
                disk.power_loss();
            }
            match (tries_left, self.load.rng.random()) {
                (0, _) => break,
                (_, true) => disk.cut_power_after(self.load.rng.random_range(0..8)),
                (_, false) => disk.fail_after(self.load.rng.random_range(0..8)),
            }
            _ = self.reopen();
        }
        self.reopen()
    }

    /// Spoils some of the heap, behind the store's back.
    pub fn harm(&mut self) {
        let (disk, rng) = (&self.rig.disk, &mut self.load.rng);
        let mut heap = files(disk);
        heap.retain(|(path, bytes)| path.ends_with(".heap") && bytes.len() >= PAGE_BYTES);
        let Some((path, bytes)) = heap.get(rng.random_range(0..heap.len().max(1))) else { return };
        let [page, other] =
            [0; 2].map(|_| rng.random_range(0..bytes.len() / PAGE_BYTES) * PAGE_BYTES);
        // Much of a page may be padding.
        let len = bytes[page..][..PAGE_BYTES].iter().rposition(|byte| *byte != 0).unwrap_or(0);
        let at = (page + rng.random_range(0..=len)) as u64;
        match rng.random_range(0..20) {
            0 => disk.truncate(path, at),
            1..5 => {
                let file = disk.open(path).unwrap();
                _ = file.write_at(page as u64, &bytes[other..][..PAGE_BYTES]);
            }
            _ => disk.flip_bit(path, 8 * at + rng.random_range(0..8)),
        }
        self.is_harmed = true;
    }

    /// What a store does all day, by `choice` out of 90.
    pub fn step(&mut self, choice: u8) -> Result<()> {
        match choice {
            0..25 => self.commit(),
            25..55 => self.work(),
            55..87 => (0..5).try_for_each(|_| self.check_reads()),
            87 => self.repair(),
            88 => self.reopen(),
            _ => {
                self.purge();
                Ok(())
            }
        }
    }

    /// The same, or a fault, by `choice` out of 100. Above that, damage. Returns whether it still opens.
    pub fn endure(&mut self, choice: u8) -> bool {
        let (disk, rng) = (self.rig.disk.clone(), &mut self.load.rng);
        let mut outcome = Ok(());
        match choice {
            0..90 => outcome = self.step(choice),
            90 => disk.set_capacity(disk.used_bytes() + rng.random_range(0..100_000)),
            91..95 => disk.set_capacity(ROOMY),
            95 | 96 => disk.cut_power_after(rng.random_range(0..60)),
            97 | 98 => disk.fail_after(rng.random_range(0..60)),
            99 => outcome = self.recover(),
            _ => self.harm(),
        }
        while let Err(Error::Io(_)) = outcome {
            outcome = self.recover();
        }
        match outcome {
            Ok(()) => true,
            Err(Error::Full) if choice != 88 && self.in_doubt.is_empty() => true,
            Err(Error::Damaged(damage)) if self.is_harmed && damage.keys.is_none() => false,
            Err(error) => panic!("{error:?}"),
        }
    }
}
