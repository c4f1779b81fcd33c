//! What a data directory says about itself after restarts, restores, power cuts and convictions.

use std::sync::Arc;

use flotilla_disk::{Disk, PAGE_BYTES, SimDisk, read_checked, write_atomic};
use flotilla_types::BatchNo;
use flotilla_witness::Suspicion::{Restored, Unproved};
use flotilla_witness::{
    BootId, Custody, CustodyError, LogEnd, Place, Safeguards, StampFiles, Suspicion, set_aside,
};

const DATA: &[&str] = &["log", "state"];

fn open(disk: &Arc<SimDisk>) -> Result<(Custody, StampFiles), CustodyError> {
    Custody::open(disk.clone(), DATA, &Safeguards::default())
}

fn place(disk: &Arc<SimDisk>) -> Option<Place> {
    Some(Place { disk: disk.clone(), name: "stamp".into() })
}

/// A data directory, with where its log ends and which boot wrote that.
struct Volume {
    disk: Arc<SimDisk>,
    log: (u64, u64),
}

impl Volume {
    fn copy(&self) -> Volume {
        Volume { disk: Arc::new(self.disk.image()), log: self.log }
    }
}

struct Machine {
    volume: Volume,
    safeguards: Safeguards,
    boot: u64,
    process: Option<(Custody, StampFiles)>,
}

impl Machine {
    /// One that has written two batches.
    fn new(seed: u64, stamp_dir: Option<&Arc<SimDisk>>) -> Machine {
        let volume = Volume { disk: Arc::new(SimDisk::new(seed)), log: (0, 0) };
        let safeguards = Safeguards { stamp_file: stamp_dir.and_then(place), ..Default::default() };
        let mut machine = Machine { volume, safeguards, boot: 0, process: None };
        machine.reboot();
        assert_eq!(machine.start(), None);
        (0..2).for_each(|_| machine.write().unwrap());
        machine
    }

    fn reboot(&mut self) {
        self.volume.disk.power_loss();
        self.safeguards.memory = place(&Arc::new(SimDisk::new(0)));
    }

    fn try_start(&mut self) -> Result<Option<Suspicion>, CustodyError> {
        self.boot += 1;
        let Volume { disk, log: (batch, writer) } = &self.volume;
        let (batch, written_by, continued_by) =
            (BatchNo(*batch), BootId(*writer), BootId(self.boot));
        let (custody, stamps) =
            self.process.insert(Custody::open(disk.clone(), DATA, &self.safeguards)?);
        Ok(custody.judge(LogEnd { batch, written_by, continued_by }, stamps)?)
    }

    fn start(&mut self) -> Option<Suspicion> {
        self.try_start().unwrap()
    }

    fn sync_log(&mut self) {
        self.volume.log = (self.volume.log.0 + 1, self.boot);
    }

    fn write(&mut self) -> std::io::Result<()> {
        self.sync_log();
        self.process.as_mut().unwrap().1.record(BatchNo(self.volume.log.0))
    }

    fn rejoin(&mut self) {
        self.write().unwrap();
        let (custody, stamps) = self.process.as_mut().unwrap();
        stamps.confirm().and(custody.rejoined()).unwrap();
    }

    fn must_reach(&self) -> u64 {
        self.process.as_ref().unwrap().0.must_reach().0
    }
}

#[test]
fn a_restart_of_the_process_is_proved_even_between_a_sync_and_its_stamp() {
    let mut machine = Machine::new(1, None);
    for _ in 0..3 {
        assert_eq!([machine.start(), machine.start()], [None; 2]);
        machine.sync_log();
    }
    machine.safeguards.strict_rejoin = true;
    assert_eq!(machine.start(), Some(Unproved));
}

#[test]
fn after_a_reboot_the_stamp_proves_nothing_until_the_node_has_rejoined() {
    let mut machine = Machine::new(1, None);
    machine.reboot();
    assert_eq!(machine.start(), Some(Unproved));
    machine.write().unwrap();
    assert_eq!(machine.start(), Some(Unproved));
    machine.rejoin();
    assert_eq!(machine.start(), None);
}

#[test]
fn a_volume_that_lacks_one_batch_is_never_proved_however_often_it_is_restored() {
    let mut machine = Machine::new(1, None);
    let copy = machine.volume.copy();
    machine.write().unwrap();
    machine.volume = copy.copy();
    assert_eq!(machine.start(), Some(Restored));
    machine.volume = copy;
    assert_eq!(machine.start(), Some(Unproved));
}

#[test]
fn a_longer_log_from_before_a_restore_is_not_proved() {
    let mut machine = Machine::new(1, None);
    let earlier = machine.volume.copy();
    (0..9).for_each(|_| machine.write().unwrap());
    let longer = std::mem::replace(&mut machine.volume, earlier);
    machine.start();
    machine.rejoin();
    machine.volume = longer;
    assert_eq!(machine.start(), Some(Unproved));
}

#[test]
fn a_stamp_that_stayed_behind_does_not_prove_a_volume_that_has_run_elsewhere() {
    let mut machine = Machine::new(1, None);
    let left_behind = machine.safeguards.memory.clone();
    machine.reboot();
    machine.start();
    machine.rejoin();
    machine.safeguards.memory = left_behind;
    assert_eq!(machine.start(), Some(Unproved));
}

#[test]
fn a_start_on_an_empty_directory_that_joins_nothing_does_not_make_the_volume_old() {
    let mut machine = Machine::new(1, None);
    let copy = machine.volume.copy();
    machine.write().unwrap();
    for (volume, verdict) in [(machine.volume.copy(), None), (copy, Some(Restored))] {
        for seed in 2..5 {
            Custody::open(Arc::new(SimDisk::new(seed)), DATA, &machine.safeguards).unwrap();
        }
        machine.volume = volume;
        assert_eq!(machine.start(), verdict);
    }
}

#[test]
fn an_empty_directory_that_is_restarted_before_its_first_log_is_proved_and_then_takes_over() {
    let mut machine = Machine::new(1, None);
    let empty = Volume { disk: Arc::new(SimDisk::new(2)), log: (0, 0) };
    Custody::open(empty.disk.clone(), DATA, &machine.safeguards).unwrap();
    let earlier = std::mem::replace(&mut machine.volume, empty);
    assert_eq!(machine.start(), None);
    machine.rejoin();
    machine.volume = earlier;
    assert_eq!(machine.start(), Some(Restored));
}

#[test]
fn a_start_on_an_empty_directory_that_joins_and_stores_nothing_does_not_make_the_volume_old() {
    let mut machine = Machine::new(1, None);
    let empty = Volume { disk: Arc::new(SimDisk::new(2)), log: (0, 0) };
    let volume = std::mem::replace(&mut machine.volume, empty);
    machine.start();
    machine.volume = volume;
    assert_ne!(machine.start(), Some(Restored), "it is taken for an old copy");
}

#[test]
fn empty_directories_that_never_became_whole_leave_a_volume_unproved_and_an_older_copy_exposed() {
    for (has_stamp_dir, is_current) in [(false, false), (false, true), (true, false), (true, true)]
    {
        let other = Arc::new(SimDisk::new(9));
        let mut machine = Machine::new(1, has_stamp_dir.then_some(&other));
        let copy = machine.volume.copy();
        machine.write().unwrap();
        let volume = machine.volume.copy();
        for seed in 2..4 {
            machine.volume = Volume { disk: Arc::new(SimDisk::new(seed)), log: (0, 0) };
            machine.start();
            (0..5).for_each(|_| machine.write().unwrap());
            assert_eq!(machine.start(), None);
        }
        machine.volume = if is_current { volume.copy() } else { copy };
        assert_eq!(machine.start(), Some(if is_current { Unproved } else { Restored }));
        machine.rejoin();
        machine.volume = volume;
        assert!(machine.start().is_some());
    }
}

/// The volume goes back by one batch, and `harm` is done to each page of the stamp in turn.
fn restore_beside_a_bad_stamp(harm: impl Fn(&SimDisk, u64)) {
    for page in [0, PAGE_BYTES as u64] {
        let other = Arc::new(SimDisk::new(2));
        write_atomic(&*other, "neighbour", b"the device answers").unwrap();
        let mut machine = Machine::new(1, Some(&other));
        let copy = machine.volume.copy();
        machine.write().unwrap();
        machine.volume = copy;
        machine.reboot();
        harm(&other, page);
        assert!(machine.start().is_some(), "the old copy is proved");
    }
}

#[test]
fn a_stamp_with_a_page_that_cannot_be_read_proves_no_old_copy() {
    restore_beside_a_bad_stamp(|disk, at| disk.spoil_sector("stamp", at));
}

#[test]
fn a_stamp_with_a_flipped_bit_proves_no_old_copy() {
    restore_beside_a_bad_stamp(|disk, at| disk.flip_bit("stamp", 8 * at));
}

#[test]
fn a_stamp_with_a_blank_page_proves_no_old_copy() {
    restore_beside_a_bad_stamp(|disk, at| {
        disk.open("stamp").unwrap().write_at(at, &[0; 48]).unwrap()
    });
}

#[test]
fn a_start_that_finds_half_a_stamp_makes_no_proof_of_it_wherever_the_power_is_cut() {
    let harms: [fn(&SimDisk, u64); 2] =
        [|disk, at| disk.flip_bit("stamp", 8 * at), |disk, at| disk.spoil_sector("stamp", at)];
    for (seed, step) in (0..40).flat_map(|seed| (0..20).map(move |step| (seed, step))) {
        let other = Arc::new(SimDisk::new(!seed));
        write_atomic(&*other, "neighbour", b"the device answers").unwrap();
        let mut machine = Machine::new(seed, Some(&other));
        (0..seed / 4 % 2).for_each(|_| machine.write().unwrap());
        let copy = machine.volume.copy();
        machine.write().unwrap();
        harms[seed as usize % 2](&other, seed / 2 % 2 * PAGE_BYTES as u64);
        machine.volume = copy.copy();
        machine.reboot();
        other.cut_power_after(step);
        machine.try_start().ok();

        other.power_loss();
        machine.volume = copy;
        machine.reboot();
        assert!(machine.start().is_some(), "seed {seed}, step {step}");
    }
}

#[test]
fn a_start_that_accepts_no_proof_leaves_none_for_the_next() {
    let mut machine = Machine::new(1, Some(&Arc::new(SimDisk::new(2))));
    machine.safeguards.strict_rejoin = true;
    machine.start();
    machine.safeguards.strict_rejoin = false;
    assert_eq!(machine.start(), Some(Unproved));
}

#[test]
fn a_stamp_file_that_cannot_be_read_is_replaced_only_once_the_disk_is_judged() {
    let other = Arc::new(SimDisk::new(2));
    let mut machine = Machine::new(1, Some(&other));
    write_atomic(&*other, "neighbour", b"the device answers").unwrap();
    let spoil = |page: usize| other.spoil_sector("stamp", (page * PAGE_BYTES) as u64);
    let is_unreadable = |machine: &Machine| {
        let opened = Custody::open(machine.volume.disk.clone(), DATA, &machine.safeguards);
        opened.unwrap().1.unreadable_proof().is_some()
    };
    spoil(1);
    assert_eq!((is_unreadable(&machine), machine.start()), (true, Some(Unproved)));
    (0..2).for_each(spoil);
    assert_eq!([is_unreadable(&machine), is_unreadable(&machine)], [true; 2]);
    machine.start();
    assert!(!is_unreadable(&machine));
}

#[test]
fn a_directory_that_loses_power_at_once_still_shows_where_its_log_ends() {
    for seed in 0..30 {
        let disk = Arc::new(SimDisk::new(seed));
        open(&disk).unwrap();
        disk.power_loss();
        flotilla_witness::condemn(&*disk).unwrap();
        let last = flotilla_witness::Condemned::read(disk, true).unwrap();
        assert!(last.is_all_kept(BatchNo(0)), "seed {seed}");
    }
}

#[test]
fn an_earlier_incarnations_volume_counts_as_restored() {
    let mut machine = Machine::new(1, None);
    let empty = Volume { disk: Arc::new(SimDisk::new(2)), log: (0, 0) };
    let earlier = std::mem::replace(&mut machine.volume, empty);
    assert_eq!([machine.start(), machine.start()], [None; 2]);
    machine.rejoin();
    machine.volume = earlier;
    assert_eq!(machine.start(), Some(Restored));
}

#[test]
fn with_a_stamp_file_a_power_cut_at_any_step_raises_no_suspicion_and_claims_no_unsynced_batch() {
    for (seed, step) in (0..30).flat_map(|seed| (0..30).map(move |step| (seed, step))) {
        let other = Arc::new(SimDisk::new(!seed));
        let mut machine = Machine::new(seed, Some(&other));
        other.cut_power_after(step);
        while machine.try_start().is_ok() && machine.write().is_ok() {}
        machine.reboot();
        other.power_loss();

        assert_eq!(machine.start(), None, "seed {seed}, step {step}");
        let last = machine.volume.log.0;
        assert!((last - 1..=last).contains(&machine.must_reach()));
    }
}

#[test]
fn a_restore_that_was_noticed_is_remembered_through_any_power_cut_until_the_node_has_rejoined() {
    for (seed, step) in (0..30).flat_map(|seed| (0..20).map(move |step| (seed, step))) {
        let mut machine = Machine::new(seed, None);
        machine.volume.log.0 -= 1;
        machine.volume.disk.cut_power_after(step);
        machine.try_start().ok();
        machine.volume.disk.power_loss();

        assert_eq!(machine.start(), Some(Restored), "seed {seed}, step {step}");
        machine.reboot();
        assert_eq!(machine.start(), Some(Restored));
        machine.rejoin();
        assert_eq!(machine.start(), None);
    }
}

#[test]
fn a_stamp_file_exposes_an_image_of_the_machine_and_without_it_nothing_is_proved() {
    let other = Arc::new(SimDisk::new(2));
    let mut machine = Machine::new(1, Some(&other));
    let image = machine.volume.copy();
    machine.write().unwrap();

    machine.volume = image.copy();
    machine.reboot();
    assert_eq!((machine.start(), machine.must_reach()), (Some(Restored), 3));
    other.remove("stamp").unwrap();
    machine.volume = image;
    machine.reboot();
    assert_eq!(machine.start(), Some(Unproved));
}

/// The old device goes on proving the disk as it was then, so the peers must fence that off.
#[test]
fn a_restart_onto_another_device_for_the_stamp_file_is_not_proved_by_the_stamp_in_memory() {
    let mut machine = Machine::new(1, Some(&Arc::new(SimDisk::new(2))));
    assert_eq!(machine.start(), None);
    machine.safeguards.stamp_file = place(&Arc::new(SimDisk::new(3)));
    assert_eq!(machine.start(), Some(Unproved));
    machine.rejoin();
    assert_eq!(machine.start(), None);
}

#[test]
fn a_stamp_file_of_format_4_still_says_how_far_the_log_must_reach_and_proves_nothing() {
    let other = Arc::new(SimDisk::new(2));
    let mut machine = Machine::new(1, Some(&other));
    other.open("stamp").unwrap().write_at(24, &[0; 24]).unwrap();
    other.truncate("stamp", PAGE_BYTES as u64 + 24);
    machine.volume.disk.truncate("stamp", 0);
    machine.reboot();
    assert_eq!((machine.start(), machine.must_reach()), (Some(Unproved), 2));
}

#[test]
fn a_new_incarnation_begins_only_once_the_old_files_are_salvaged_whenever_the_power_is_cut() {
    for (seed, step) in (0..30).flat_map(|seed| (0..40).map(move |step| (seed, step))) {
        let disk = Arc::new(SimDisk::new(seed));
        let old = open(&disk).unwrap().0.incarnation();
        for name in ["log", "state"] {
            write_atomic(&*disk, name, b"precious").unwrap();
        }
        let reincarnate = || {
            Custody::reincarnate(disk.clone(), &Safeguards::default(), |incarnation| {
                set_aside::put(&*disk, "log")?;
                Ok::<_, CustodyError>(write_atomic(&*disk, "owner", &incarnation.0.to_le_bytes())?)
            })
        };
        flotilla_witness::condemn(&*disk).unwrap();
        disk.cut_power_after(step);
        reincarnate().ok();
        disk.power_loss();
        if let Err(CustodyError::Nameless) = open(&disk) {
            reincarnate().unwrap();
        }

        let (custody, _) = open(&disk).unwrap();
        assert!(
            custody.incarnation() != old && custody.suspicion().is_none(),
            "seed {seed}, step {step}"
        );
        assert_eq!(
            read_checked(&*disk, "owner").unwrap().unwrap(),
            custody.incarnation().0.to_le_bytes()
        );
        let exists = |path: &str| disk.open(path).is_ok();
        assert!(exists("state") && !exists("log") && exists("set-aside/1-log"));
    }
}

#[test]
fn data_is_never_given_a_new_identity_and_a_later_format_is_refused() {
    let disk = Arc::new(SimDisk::new(1));
    disk.create_dir("state").unwrap();
    assert!(matches!(open(&disk), Err(CustodyError::Nameless)));
    write_atomic(&*disk, "identity", &[9, 0, 0, 0, 9]).unwrap();
    assert!(matches!(open(&disk), Err(CustodyError::Format(9))));
}

fn with_a_synced_stamp(seed: u64) -> Machine {
    let mut machine = Machine::new(seed, None);
    machine.safeguards.syncs_own_stamp = true;
    assert_eq!(machine.start(), None);
    machine.write().unwrap();
    machine
}

/// What the next start would say of logs that end with each of these batches.
fn own_stamp_ends_by<const N: usize>(machine: &Machine, ends: [u64; N]) -> [bool; N] {
    let (_, stamps) =
        Custody::open(machine.volume.disk.clone(), DATA, &machine.safeguards).unwrap();
    ends.map(|it| stamps.own_ends_by(BatchNo(it)))
}

#[test]
fn a_synced_stamp_in_the_directory_outlasts_a_power_loss_and_shows_where_the_log_ends() {
    for seed in 0..50 {
        let mut machine = with_a_synced_stamp(seed);
        machine.reboot();
        assert_eq!(own_stamp_ends_by(&machine, [2, 3, 4]), [false, true, true], "seed {seed}");
        assert_eq!((machine.start(), machine.must_reach()), (Some(Unproved), 3), "seed {seed}");
    }
}

#[test]
fn a_power_loss_while_that_stamp_is_written_leaves_the_logs_end_known() {
    for (seed, step) in (0..50).flat_map(|seed| [(seed, 0), (seed, 1)]) {
        let mut machine = with_a_synced_stamp(seed);
        machine.volume.disk.cut_power_after(step);
        machine.write().unwrap_err();
        machine.reboot();
        assert_eq!(own_stamp_ends_by(&machine, [2, 4]), [false, true], "seed {seed}, step {step}");
    }
}

#[test]
fn that_stamp_never_passes_a_log_without_its_last_write_whichever_pages_are_damaged() {
    for pages in [&[0][..], &[1], &[0, 1]] {
        let machine = with_a_synced_stamp(1);
        pages
            .iter()
            .for_each(|it| machine.volume.disk.flip_bit("stamp", it * 8 * PAGE_BYTES as u64));
        assert_eq!(own_stamp_ends_by(&machine, [2]), [false], "{pages:?}");
    }
}
