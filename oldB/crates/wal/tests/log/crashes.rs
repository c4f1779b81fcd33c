//! Faults at every write, sync, rename and delete.

use std::error::Error;

use super::*;

/// A user of the log that remembers what it was promised.
#[derive(Clone)]
struct Client {
    /// Batch `n` is at `n - 1`.
    appended: Vec<Bytes>,
    confirmed: usize,
    needed: usize,
    /// Makes a batch differ from an earlier one that had its number and was lost.
    attempts: u64,
}

impl Client {
    fn new() -> Client {
        Client { appended: Vec::new(), confirmed: 0, needed: 1, attempts: 0 }
    }

    /// Opens the log and checks it. Whatever is replayed counts as confirmed from then on.
    fn recover(&mut self, disk: &Arc<SimDisk>, story: &str) -> Result<Wal, Box<dyn Error>> {
        let (wal, replayed) = match open(disk, SMALL, self.needed as u64) {
            Err(OpenError::Io(error)) => return Err(error.into()),
            opened => opened.unwrap_or_else(|error| panic!("{story}: {error}")),
        };
        let last = wal.last().0 as usize;
        assert!((self.confirmed..=self.appended.len()).contains(&last), "{story}: ends at {last}");
        let expected =
            (self.needed..=last).map(|no| (BatchNo(no as u64), self.appended[no - 1].clone()));
        let expected: Batches = expected.collect();
        assert!(replayed == expected, "{story}: wrong batches replayed");
        self.appended.truncate(last);
        self.confirmed = last;
        if let Ok(read) = wal.reader().read(BatchNo(self.needed as u64), usize::MAX) {
            assert!(read == expected, "{story}: wrong batches read");
        }
        Ok(wal)
    }

    /// Small groups, groups of several batches, groups larger than a segment, and releases.
    fn work(
        &mut self,
        disk: &Arc<SimDisk>,
        groups: usize,
        story: &str,
    ) -> Result<(), Box<dyn Error>> {
        const GROUPS: [&[usize]; 7] =
            [&[10], &[3000, 0, 3000], &[4060], &[20_000], &[1], &[9000], &[100, 100]];
        let mut wal = self.recover(disk, story)?;
        for (round, lengths) in GROUPS.iter().cycle().take(groups).enumerate() {
            for &len in *lengths {
                self.attempts += 1;
                let batch = payload(self.attempts, len);
                wal.append(wal.last().next(), &[batch.slice(..len / 2), batch.slice(len / 2..)]);
                self.appended.push(batch);
            }
            self.confirmed = wal.sync()?.0 as usize;
            if round % 12 == 11 {
                self.needed = self.confirmed + round / 12 % 2;
                wal.release(BatchNo(self.needed as u64), BatchNo(self.needed as u64));
            }
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    PowerCut,
    /// The process stops, and the page cache outlives it.
    IoError,
}

impl Fault {
    /// Runs `client` into this fault. Returns false if it finished first.
    fn strike(
        self,
        step: u64,
        disk: &Arc<SimDisk>,
        client: &mut Client,
        groups: usize,
        story: &str,
    ) -> bool {
        match self {
            Fault::PowerCut => disk.cut_power_after(step),
            Fault::IoError => disk.fail_after(step),
        }
        let outcome = client.work(disk, groups, story);
        if disk.fault_pending() {
            outcome.unwrap_or_else(|error| panic!("{story}: {error}"));
            return false;
        }
        if let Fault::PowerCut = self {
            disk.power_loss();
        }
        true
    }
}

fn carries_on(disk: &Arc<SimDisk>, mut client: Client, story: &str) {
    for groups in [0, 2, 0] {
        client.work(disk, groups, story).unwrap_or_else(|error| panic!("{story}: {error}"));
        disk.power_loss();
    }
    flotilla_wal::inspect(&**disk, |_, _| ()).unwrap_or_else(|error| panic!("{story}: {error}"));
}

fn once_at_every_step(fault: Fault) {
    for seed in 0..8 {
        for step in 0.. {
            let story = format!("seed {seed}, {fault:?} at step {step}");
            let (disk, mut client) = (new_disk(seed << 32 | step), Client::new());
            if !fault.strike(step, &disk, &mut client, 30, &story) {
                assert!(step > 100, "the workload should create, recycle and delete segments");
                break;
            }
            carries_on(&disk, client, &story);
        }
    }
}

/// The second fault strikes every step of the recovery from the first.
fn twice_at_every_step(first: Fault, second: Fault) {
    for step in 0.. {
        let (disk, mut client) = (new_disk(step), Client::new());
        if !first.strike(step, &disk, &mut client, 16, &format!("{first:?} at step {step}")) {
            break;
        }
        for second_step in 0.. {
            let story = format!("{first:?} at step {step}, then {second:?} at step {second_step}");
            let (disk, mut client) = (Arc::new(disk.image()), client.clone());
            if !second.strike(second_step, &disk, &mut client, 1, &story) {
                break;
            }
            carries_on(&disk, client, &story);
        }
    }
}

#[test]
fn a_power_cut_at_any_step_loses_nothing_confirmed() {
    once_at_every_step(Fault::PowerCut);
}

#[test]
fn what_is_replayed_after_a_failed_sync_survives_a_later_power_cut() {
    once_at_every_step(Fault::IoError);
}

#[test]
fn recovery_from_a_power_cut_can_be_interrupted_at_any_step() {
    twice_at_every_step(Fault::PowerCut, Fault::PowerCut);
    twice_at_every_step(Fault::PowerCut, Fault::IoError);
}

#[test]
fn recovery_from_a_failed_write_can_be_interrupted_at_any_step() {
    twice_at_every_step(Fault::IoError, Fault::PowerCut);
    twice_at_every_step(Fault::IoError, Fault::IoError);
}

#[test]
fn a_long_run_of_crashes_loses_nothing_confirmed() {
    for seed in 0..100 {
        let (disk, mut client) = (new_disk(seed), Client::new());
        for crash in 0..40 {
            let draw = disk.salt();
            let fault = [Fault::PowerCut, Fault::IoError][(draw % 2) as usize];
            let step = (draw >> 8) % [12, 100][(draw >> 1) as usize % 2];
            fault.strike(step, &disk, &mut client, 100, &format!("seed {seed}, crash {crash}"));
        }
        carries_on(&disk, client, &format!("seed {seed}"));
    }
}

#[test]
fn a_failed_write_or_sync_is_final() {
    for step in 0..2 {
        let disk = new_disk(step);
        let (mut wal, _) = open(&disk, Options::default(), 1).unwrap();
        disk.fail_after(step);
        write(&mut wal, 10).unwrap_err();
        let operations = disk.operations();
        wal.sync().unwrap_err();
        write(&mut wal, 10).unwrap_err();
        assert_eq!(disk.operations(), operations);
        assert_eq!(wal.reader().read(BatchNo(1), 100).unwrap(), []);
    }
}

#[test]
fn many_batches_share_one_write_and_one_sync() {
    let disk = new_disk(0);
    let (mut wal, _) = open(&disk, Options::default(), 1).unwrap();
    let before = disk.operations();
    batches(1..=100, 200).into_iter().for_each(|(no, batch)| wal.append(no, &[batch]));
    assert_eq!(wal.sync().unwrap(), BatchNo(100));
    assert_eq!(disk.operations() - before, 3, "the group, its parity and the sync");
}
