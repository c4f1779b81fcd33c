//! One simulated file: what the page cache shows, and what the device holds where that differs.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{Rng, RngExt};

use crate::PAGE_BYTES;

pub const SECTOR_BYTES: usize = 512;

#[derive(Clone, Default)]
pub struct Contents {
    pub cached: Vec<u8>,
    durable_len: usize,
    /// By page number.
    unsaved: BTreeMap<usize, UnsavedPage>,
    /// Whole pages that take no space.
    holes: BTreeSet<usize>,
}

#[derive(Clone)]
struct UnsavedPage {
    on_device: Vec<u8>,
    /// A sync failed, so the page counts as clean until it is written again.
    forgotten: bool,
}

/// The pages that `range` touches.
fn pages(range: &Range<usize>) -> Range<usize> {
    range.start / PAGE_BYTES..range.end.div_ceil(PAGE_BYTES)
}

impl Contents {
    pub fn allocated_bytes(&self) -> usize {
        self.cached.len() - self.holes.len() * PAGE_BYTES
    }

    /// How much more space it would take if `range` were written.
    pub fn growth(&self, range: &Range<usize>) -> usize {
        range.end.saturating_sub(self.cached.len())
            + self.holes.range(pages(range)).count() * PAGE_BYTES
    }

    pub fn allocate(&mut self, range: Range<usize>) {
        self.cached.resize(self.cached.len().max(range.end), 0);
        self.holes.extract_if(pages(&range), |_| true).for_each(drop);
    }

    pub fn punch_hole(&mut self, range: Range<usize>) {
        let end = range.end.min(self.cached.len());
        if range.start < end {
            self.write(range.start, &vec![0; end - range.start]);
            self.holes.extend(range.start.div_ceil(PAGE_BYTES)..end / PAGE_BYTES);
        }
    }

    pub fn set_len(&mut self, len: usize) {
        self.truncate(len);
        self.holes.extend(self.cached.len().div_ceil(PAGE_BYTES)..len / PAGE_BYTES);
        self.cached.resize(len, 0);
    }

    pub fn write(&mut self, offset: usize, bytes: &[u8]) {
        let end = offset + bytes.len();
        self.allocate(offset..end);
        for page in pages(&(offset..end)) {
            let old =
                &self.cached[page * PAGE_BYTES..self.cached.len().min((page + 1) * PAGE_BYTES)];
            let unsaved = || UnsavedPage { on_device: old.to_vec(), forgotten: false };
            self.unsaved.entry(page).or_insert_with(unsaved).forgotten = false;
        }
        self.cached[offset..end].copy_from_slice(bytes);
    }

    pub fn sync(&mut self) {
        self.unsaved.retain(|_, page| page.forgotten);
        self.durable_len = self.cached.len();
    }

    pub fn fail_sync(&mut self) {
        self.unsaved.values_mut().for_each(|page| page.forgotten = true);
    }

    pub fn truncate(&mut self, len: usize) {
        self.cached.truncate(len);
        self.durable_len = self.durable_len.min(len);
        self.unsaved.split_off(&len.div_ceil(PAGE_BYTES));
        self.holes.split_off(&(len / PAGE_BYTES));
    }

    pub fn power_loss(&mut self, rng: &mut SmallRng) {
        // Nearly all and nearly nothing are the outcomes that fool recovery, so favour them.
        let loss = [0.0, 0.05, 0.5, 1.0][rng.random_range(0..4)];
        for (page, UnsavedPage { mut on_device, forgotten }) in std::mem::take(&mut self.unsaved) {
            let end = self.cached.len().min((page + 1) * PAGE_BYTES);
            let cached = &mut self.cached[page * PAGE_BYTES..end];
            on_device.resize(cached.len(), 0);
            if !rng.random_bool(if forgotten { 0.8 } else { loss }) {
                continue;
            }
            self.holes.remove(&page);
            match rng.random_range(0..4) {
                0 => rng.fill_bytes(cached),
                1 => (cached.chunks_mut(SECTOR_BYTES).zip(on_device.chunks(SECTOR_BYTES)))
                    .filter(|_| rng.random())
                    .for_each(|(new, old)| new.copy_from_slice(old)),
                _ => cached.copy_from_slice(&on_device),
            }
        }
        if rng.random_bool(loss) {
            self.truncate(rng.random_range(self.durable_len..=self.cached.len()));
        }
        self.durable_len = self.cached.len();
    }
}
