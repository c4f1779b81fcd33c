//! A small engine's files, and copies in which one block is forged under a good checksum. The fuzzer uses this too.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use flotilla_disk::{Disk, PAGE_BYTES, SimDisk};
use flotilla_engine::{Direction, Error, Options, Result, Scan};
use flotilla_types::FormatVersion;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::rig::*;

/// A blob's id and an offset in it, or `None` for the root.
type Name = Option<(u64, usize)>;

pub struct Sample {
    pub files: Vec<(String, Vec<u8>)>,
    /// For each copy: the number of its file, and where its contents lie.
    pub blocks: BTreeMap<Name, Vec<(usize, Range<usize>)>>,
}

fn open(disk: Arc<SimDisk>) -> Result<Rig> {
    let (segment_bytes, partition_bytes) = (2 << 10, 12 << 10..=1 << 20);
    let options = Options { segment_bytes, partition_bytes, filter_bytes: 160, ..options() };
    Rig::open_with(disk, with_sealing(options, 100, true))
}

fn changes(numbers: Range<u32>) -> Changes {
    let of = |family| puts(family, numbers.clone(), &[1; 30]);
    [MIRRORED, PLAIN, EXPIRING, LOGS].into_iter().flat_map(of).collect()
}

pub fn sample() -> Sample {
    let mut rig = open(Arc::new(SimDisk::new(1))).unwrap();
    rig.commit(&[], &changes(0..110)).unwrap();
    rig.idle(1);
    rig.commit(&[vec![PLAIN, 9]..vec![PLAIN, 40]], &changes(5..9)).unwrap();
    rig.commit(&[], &[(key(PLAIN, 1), None)].into()).unwrap();
    let sample = sample_of(&rig);
    assert!(sample.blocks.len() > 40, "the format has changed");
    sample
}

/// A few chunks, and their pointers and holds.
pub fn sealed_sample() -> Sample {
    let mut rig = open(Arc::new(SimDisk::new(1))).unwrap();
    rig.store.allow_format(FormatVersion::V7);
    for number in 0..8 {
        rig.commit(&[], &puts(LOGS, number..number + 1, &[1; 100])).unwrap();
    }
    rig.idle(60);
    assert!(rig.store.stats().sealed_bytes > 0);
    sample_of(&rig)
}

fn sample_of(rig: &Rig) -> Sample {
    let (files, mut blocks) = (files(&rig.disk), BTreeMap::<_, Vec<_>>::new());
    // After the root's magic, checksum, generation and count. Ids are handed out in order.
    let root = &files.last().unwrap().1;
    let first_record = u64::from_le_bytes(*root[10..].first_chunk().unwrap());
    for (file, (path, bytes)) in files.iter().enumerate() {
        if !path.ends_with(".heap") {
            blocks.entry(None).or_default().push((file, 8..200));
        }
        for start in (0..bytes.len()).step_by(PAGE_BYTES) {
            for id in first_record - 100..first_record + 40 {
                let mut at = start;
                while let Some(len) = block_len(id, at - start, &bytes[at..]) {
                    blocks.entry(Some((id, at - start))).or_default().push((file, at..at + len));
                    at += len + 4;
                }
            }
        }
    }
    Sample { files, blocks }
}

/// Follows `crates/engine/src/blob.rs`.
fn hasher(id: u64, offset: usize) -> crc32fast::Hasher {
    crc32fast::Hasher::new_with_initial(xxh3_64_with_seed(&offset.to_le_bytes(), id) as u32)
}

/// Finds the end of a block by its checksum.
fn block_len(id: u64, offset: usize, bytes: &[u8]) -> Option<usize> {
    let mut hasher = hasher(id, offset);
    let ends_here = |next: &[u8]| {
        let sum = hasher.clone().finalize();
        hasher.update(&next[..1]);
        next == sum.to_le_bytes()
    };
    bytes.windows(4).take(PAGE_BYTES).position(ends_here)
}

pub fn forge(sample: &Sample, which: u8, forgery: &[u8]) -> Arc<SimDisk> {
    let disk = SimDisk::new(2);
    disk.create_dir("state").unwrap();
    for (path, bytes) in &sample.files {
        disk.create(path).unwrap().write_at(0, bytes).unwrap();
    }
    let (name, copies) = sample.blocks.iter().cycle().nth(which.into()).unwrap();
    for (file, place) in copies {
        let (path, bytes) = &sample.files[*file];
        let mut contents = bytes[place.clone()].to_vec();
        contents.iter_mut().zip(forgery).for_each(|(old, new)| *old = *new);
        let (mut hasher, sum_at, before, after) = match *name {
            Some((id, offset)) => (hasher(id, offset), place.end, &[][..], &[][..]),
            None => (crc32fast::Hasher::new(), 4, &bytes[..4], &bytes[place.end..]),
        };
        [before, &contents, after].iter().for_each(|part| hasher.update(part));
        let file = disk.open(path).unwrap();
        file.write_at(place.start as u64, &contents).unwrap();
        file.write_at(sum_at as u64, &hasher.finalize().to_le_bytes()).unwrap();
    }
    disk.set_capacity(4 << 20);
    Arc::new(disk)
}

fn read_all(rig: &Rig) {
    let snapshot = rig.store.snapshot();
    for family in [MIRRORED, PLAIN, EXPIRING, LOGS] {
        for direction in [Direction::Forward, Direction::Backward] {
            let scan = Scan { keys: &[family, 20]..&[family, 240], direction, group: None };
            _ = snapshot.approximate_bytes(scan.keys.clone());
            _ = snapshot.scan(scan, None, |_, _| Ok::<_, Error>(true));
        }
        for key in (0..12).map(|number| key(family, number)) {
            _ = (snapshot.may_contain(&key), snapshot.get(&key, None));
        }
    }
    _ = (rig.store.stats(), rig.store.damage());
}

fn work(rig: &Rig, seconds: Range<u64>) -> Result<()> {
    for now in seconds.map(|it| Duration::from_secs(10 * it)) {
        for mut job in std::iter::from_fn(|| rig.store.next_job(now)).take(50) {
            while !job.step()?.is_last {}
        }
    }
    Ok(())
}

pub fn live(disk: Arc<SimDisk>) -> Result<()> {
    let rig = open(disk.clone())?;
    read_all(&rig);
    work(&rig, 0..2)?;
    rig.commit(&[vec![LOGS, 30]..vec![LOGS, 200]], &changes(0..3))?;
    rig.store.purge(Duration::ZERO);
    work(&rig, 2..7)?;
    drop(rig);
    open(disk).map(|rig| read_all(&rig))
}
