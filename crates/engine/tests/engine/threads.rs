//! Commits, jobs, reads and power losses, each on threads of their own. A seed fixes only the commits.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use flotilla_disk::SimDisk;
use flotilla_engine::{Snapshot, Store};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::history::{FIRST_SEALING_SEED, floor_of, for_histories, live};
use crate::rig::*;
use crate::workload::Workload;

const COMMITS: u64 = 150;

struct Race {
    rig: Rig,
    /// By checkpoint. Each is here before its commit begins.
    expected: Mutex<Vec<Arc<Contents>>>,
    /// The last checkpoint whose commit has returned.
    confirmed: AtomicU64,
    now_ms: AtomicU64,
}

impl Race {
    fn commit(&self, load: &mut Workload) {
        let last = self.confirmed.load(SeqCst);
        let mut next = Contents::clone(&self.expected.lock()[last as usize]);
        let dropped: Vec<_> = (0..load.pick(&[0, 0, 0, 1, 3])).map(|_| load.range(last)).collect();
        let floor = floor_of(&next) + u8::from(load.rng.random_ratio(1, 8));
        let changes = load.changes(last + 1, floor);
        next.retain(|key, _| !dropped.iter().any(|range| range.contains(key)));
        for (key, value) in changes.clone() {
            next.remove(&key);
            next.extend(value.map(|value| (key, value)));
        }
        self.expected.lock().push(next.into());
        self.confirmed.store(self.rig.commit(&dropped, &changes).unwrap().checkpoint(), SeqCst);
        if load.rng.random_ratio(1, 20) {
            self.rig.store.purge(Duration::from_secs(2));
        }
        // Or the other threads would see few of the checkpoints.
        thread::sleep(Duration::from_millis(load.pick(&[0, 0, 5, 50])));
    }

    fn work(&self) {
        let now = Duration::from_millis(self.now_ms.fetch_add(50, SeqCst));
        match self.rig.store.next_job(now) {
            Some(mut job) => while !job.step().unwrap().is_last {},
            None => thread::sleep(Duration::from_millis(1)),
        }
    }

    fn read(&self) {
        let confirmed = self.confirmed.load(SeqCst);
        let snapshot = self.rig.store.snapshot();
        self.check(&snapshot, confirmed);
        self.check(&snapshot.refreshed().unwrap_or(snapshot), confirmed);
    }

    fn lose_power(&self) {
        let confirmed = self.confirmed.load(SeqCst);
        let image = self.rig.disk.image();
        image.power_loss();
        let store = Store::open(Arc::new(image), "state", options()).unwrap();
        self.check(&store.snapshot(), confirmed);
    }

    fn check(&self, snapshot: &Snapshot, confirmed: u64) {
        assert!(snapshot.checkpoint() >= confirmed, "checkpoint {confirmed} is lost");
        let all = self.expected.lock()[snapshot.checkpoint() as usize].clone();
        let expected = live(&*all, &all);
        assert!(live(&contents(snapshot, EVERYTHING).unwrap(), &all) == expected);
        for (key, value) in expected.into_iter().step_by(7) {
            assert_eq!(snapshot.get(key, None).unwrap().as_deref(), Some(&value[..]));
        }
    }
}

#[test]
#[ignore = "part of `make long-checks`"]
fn every_read_and_every_restart_is_right_while_commits_and_jobs_race() {
    for_histories(200, |seed| {
        let mut load = Workload {
            rng: SmallRng::seed_from_u64(seed),
            values: 0,
            scale: 600,
            seals: seed >= FIRST_SEALING_SEED,
        };
        let race = &Race {
            rig: load.open(Arc::new(SimDisk::new(seed))).unwrap(),
            expected: vec![Arc::default()].into(),
            confirmed: 0.into(),
            now_ms: 0.into(),
        };
        // It is dropped when the commits end, in a panic too.
        let committing = Arc::new(());
        thread::scope(move |scope| {
            for task in [Race::work, Race::work, Race::work, Race::read, Race::lose_power] {
                let committing = Arc::downgrade(&committing);
                scope.spawn(move || {
                    while committing.strong_count() > 0 {
                        task(race);
                    }
                });
            }
            (0..COMMITS).for_each(|_| race.commit(&mut load));
        });
    });
}
