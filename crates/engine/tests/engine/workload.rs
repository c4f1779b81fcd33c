//! Random options, keys and checkpoints, chosen to collide.

use std::ops::Range;
use std::sync::Arc;

use flotilla_disk::SimDisk;
use flotilla_engine::{Options, Result};
use flotilla_types::FormatVersion;
use rand::RngExt;
use rand::rngs::SmallRng;

use crate::rig::*;

/// A value is its expiry, this, a serial number of four bytes, its complement, and filler.
pub const TAG: &[u8; 8] = b"<value> ";
/// A log that is larger than a partition.
const LONG_LOG: [u8; 3] = [LOGS, 120, 0];

pub struct Workload {
    pub rng: SmallRng,
    /// How many values it has made.
    pub values: u32,
    /// The most changes in a checkpoint.
    pub scale: usize,
    /// Whether its store seals some values.
    pub seals: bool,
}

/// Which of its values `bytes` holds.
pub fn serials(bytes: &[u8]) -> impl Iterator<Item = u32> {
    let tagged = bytes.windows(TAG.len() + 8).filter_map(|window| window.strip_prefix(TAG));
    let both = tagged.map(|both| u64::from_le_bytes(both.try_into().unwrap()));
    both.filter_map(|both| Some(both as u32).filter(|serial| !serial == (both >> 32) as u32))
}

impl Workload {
    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.rng.random_range(0..choices.len())]
    }

    pub fn options(&mut self) -> Options {
        let mut options = Options {
            filter_bytes: self.pick(&[0, 2 << 10, 1 << 20]),
            cache_bytes: self.pick(&[0, 256 << 10]),
            segment_bytes: self.pick(&[1, 4, 16]) << 10,
            file_bytes: self.pick(&[32, 128, 512]) << 10,
            partition_bytes: self.pick(&[16, 32, 64, 256]) << 10..=1 << 20,
            ..options()
        };
        options.scarce_disk_bytes =
            if options.cache_bytes == 0 { 0..0 } else { 86 << 10..224 << 10 };
        for family in &mut options.families {
            (family.block_bytes, family.fan_in) = (self.pick(&[64, 512]), self.pick(&[2, 4, 8]));
            family.compressed = self.rng.random_ratio(1, 4);
            family.overwrites = self.rng.random_ratio(3, 4);
            if family.prefix == EXPIRING && options.filter_bytes > 0 {
                family.date = Some(date);
            }
        }
        if self.seals {
            // Each chunk takes a page, so a large history seals only its longest values.
            let chunk_bytes = if self.scale < 100 { 60 } else { self.pick(&[190, 210]) };
            // A small one has few commits, and must still merge some.
            options.families.iter_mut().filter(|_| self.scale < 100).for_each(|it| it.fan_in = 2);
            return with_sealing(options, chunk_bytes, self.rng.random_ratio(1, 4));
        }
        options
    }

    /// With other options each time.
    pub fn open(&mut self, disk: Arc<SimDisk>) -> Result<Rig> {
        let rig = Rig::open_with(disk, self.options())?;
        // A node that has restarted holds chunks before it learns that it may write more.
        if self.seals && (rig.store.stats().sealed_bytes == 0 || self.rng.random_ratio(3, 4)) {
            rig.store.allow_format(FormatVersion::V7);
        }
        Ok(rig)
    }

    pub fn key(&mut self) -> Vec<u8> {
        let mut key = vec![self.pick(&[MIRRORED, PLAIN, LOGS, EXPIRING])];
        key.extend([self.rng.random_range(0..40) * 6, self.rng.random_range(0..3)]);
        // Some keys are prefixes of others, and some differ only after a long prefix.
        key.extend(vec![0; self.pick(&[0, 0, 1, 30])]);
        key.extend((0..self.rng.random_range(0..3)).map(|_| self.pick(&[0, 1, 7, 255])));
        key
    }

    /// `checkpoint` is the last.
    pub fn range(&mut self, checkpoint: u64) -> Range<Vec<u8>> {
        let (start, other) = (self.key(), self.key());
        let in_long_log = |suffix: &[u8]| [&LONG_LOG, suffix].concat();
        match self.rng.random_range(0..12) {
            0 | 1 => start..other,
            2..5 => start[..2].to_vec()..vec![start[0], start[1] + 7],
            5 | 6 => start[..3].to_vec()..[&start[..3], &[255; 3]].concat(),
            7 | 8 => start[..3].to_vec()..[&start[..3], &other[3..], &[9]].concat(),
            9 => in_long_log(&[])..in_long_log(&[255; 4]),
            _ => {
                let newest = self.rng.random_range(0..=checkpoint);
                let oldest = self.rng.random_range(0..=newest);
                in_long_log(&log_suffix(newest))..in_long_log(&log_suffix(oldest))
            }
        }
    }

    pub fn changes(&mut self, checkpoint: u64, floor: u8) -> Changes {
        let mut changes = Changes::from([(FLOOR.to_vec(), Some(vec![floor]))]);
        for _ in 0..self.pick(&[0, 3, self.scale / 6, self.scale]) {
            let (key, value) = (self.key(), self.value(floor));
            changes.insert(key, self.rng.random_ratio(5, 6).then_some(value));
        }
        changes.retain(|key, _| key[0] != LOGS);
        let of = if self.rng.random_ratio(1, 20) { checkpoint / 2 } else { checkpoint };
        let long_share = self.pick(&[0.0, 0.5, 1.0]);
        for _ in 0..self.rng.random_range(0..self.scale / 6) {
            let any = [LOGS, self.rng.random_range(0..40) * 6, 0];
            let group = if self.rng.random_bool(long_share) { LONG_LOG } else { any };
            let key = [&group[..], &log_suffix(of), &[self.rng.random()]].concat();
            changes.insert(key, Some(self.value(floor)));
        }
        changes
    }

    fn value(&mut self, floor: u8) -> Vec<u8> {
        let filler = match self.rng.random_range(0..500) {
            0 => 40_000,
            _ => self.rng.random_range(0..200),
        };
        let expiry = floor.saturating_add(self.rng.random_range(0..4));
        self.values += 1;
        let serial = [self.values, !self.values].map(u32::to_le_bytes);
        [&[expiry], &TAG[..], serial.as_flattened(), &vec![self.rng.random(); filler]].concat()
    }
}
