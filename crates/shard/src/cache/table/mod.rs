//! A map from bytes to bytes that forgets whatever it must to stay within a number of bytes.
//!
//! It is split into stripes by hash, each with its own lock, index and memory. A cell holds
//!
//! ```text
//! key length u16 │ value length u16 │ key │ value
//! ```
//!
//! Eviction is CLOCK with a probationary share. A hit earns a row credit, a small row more than a
//! large one. A hand goes round and evicts the rows that have none. It takes credit from the others
//! only while too few have none, so a flood of rows that are never read again displaces only its like.
//! Among those, a small row's chance to be passed over makes it last as much longer as it is smaller.
//! A large row is worth less for its bytes, so it gets into a full table, and earns credit, only by chance.
//! Where the hand takes credit or evicts, a row may leave a much smaller *remnant* in its place.

mod index;
mod pages;
mod slab;
#[cfg(test)]
mod tests;

use std::hash::Hasher;
use std::sync::Arc;

use flotilla_types::prefetch::{Reach, prefetch_start};
use foldhash::SharedSeed;
use foldhash::quality::FoldHasher;
use parking_lot::{Mutex, MutexGuard};

use self::index::{Bucket, Index, MOST_CREDIT};
use self::pages::{Pages, SLACK_BYTES, SPARE_PAGES};
use self::slab::{Cell, LARGEST_PAGE_BYTES, Slab};

/// Smaller stripes would waste too much in pages that are partly used, above all when they shrink.
const SMALLEST_STRIPE_BYTES: usize = 16 << 20;
/// Larger ones would hold their locks too long while their indexes grow.
const LARGEST_STRIPE_BYTES: usize = 32 << 20;
const ENOUGH_STRIPES: usize = 64;
const SMALLEST_PAGE_BYTES: usize = 256;
const PREAMBLE_BYTES: usize = 4;
/// One part in this many of the bytes is kept for rows without credit.
const PROBATION: usize = 4;
/// A hit earns one credit, and one more for each time that its row fits into this.
const CREDIT_BYTES: usize = 2 << 10;
/// A row without credit that is at least this large is evicted as soon as the hand comes to it.
const NEVER_SPARED_BYTES: usize = 512;
/// A larger row gets into a full table, and earns credit, only by chance.
const SMALL_ROW_BYTES: usize = 2 << 10;
/// However large a row is, it has one chance in so many.
const LONGEST_ODDS: f64 = 32.0;
/// Odd, so that the hand comes to every bucket. Long, so that it empties the index evenly.
const STRIDE: usize = 0x9e37_79b1;
/// About as long as a row takes to rewrite.
const SPINS: usize = 16;
/// Some microseconds. Waiting for a lock in any other way gives a busy core up for milliseconds.
const PATIENT_SPINS: usize = 256;
/// The processor sees the rest of a longer row coming.
const PREFETCH_BYTES: usize = 768;

pub(super) trait Remnants: std::fmt::Debug + Send + Sync {
    /// Any shorter value to keep for a row that is evicted, or loses credit. That one has no remnant.
    fn remnant(&self, key: &[u8], value: &[u8], is_evicted: bool) -> Option<Vec<u8>>;
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CacheStats {
    pub rows: u64,
    /// All the memory that they and their index take.
    pub bytes: u64,
    pub evictions: u64,
}

#[derive(Debug)]
pub(super) struct Table {
    stripes: Box<[Aligned]>,
    hasher: SecretHasher,
    most_bytes: usize,
    page_bytes: usize,
}

#[derive(Debug)]
#[repr(align(128))] // Keeps the locks off each other's cache lines.
struct Aligned(Mutex<Stripe>);

#[derive(Debug)]
struct Stripe {
    index: Index,
    slab: Slab,
    hasher: SecretHasher,
    remnants: Arc<dyn Remnants>,
    capacity_bytes: usize,
    /// Of the cells in use, and of those whose rows have no credit.
    cell_bytes: usize,
    probation_bytes: usize,
    hand: usize,
    /// How often chance has decided something.
    draws: u64,
    evictions: u64,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Hash(u64);

/// Derives all of the hash's constants from the seed. `FixedState::with_seed` keeps the public ones,
/// and some keys then collide under every seed.
#[derive(Clone, Debug)]
struct SecretHasher(u64, SharedSeed);

impl SecretHasher {
    #[inline]
    fn hash_one(&self, value: impl std::hash::Hash) -> u64 {
        let mut hasher = FoldHasher::with_seed(self.0, &self.1);
        value.hash(&mut hasher);
        hasher.finish()
    }
}

/// One key's row, if it has one, with its stripe locked.
pub(super) struct Entry<'a> {
    stripe: MutexGuard<'a, Stripe>,
    key: &'a [u8],
    hash: u32,
    found: Option<(usize, Cell)>,
}

impl Table {
    /// It takes memory only as it fills. Clients that knew `seed` could choose keys that collide.
    pub fn new(bytes: usize, seed: u64, remnants: Arc<dyn Remnants>) -> Table {
        let count = (bytes / SMALLEST_STRIPE_BYTES).clamp(1, ENOUGH_STRIPES);
        let count = count.max(bytes / LARGEST_STRIPE_BYTES);
        let page_bytes = (bytes / count / 128).next_power_of_two();
        let page_bytes = page_bytes.clamp(SMALLEST_PAGE_BYTES, LARGEST_PAGE_BYTES);
        let hasher = SecretHasher(seed, SharedSeed::from_u64(seed));
        let stripe = || Stripe {
            index: Index::new(),
            slab: Slab::new(Pages::new((bytes / count + SLACK_BYTES) / page_bytes + 1, page_bytes)),
            hasher: hasher.clone(),
            remnants: remnants.clone(),
            capacity_bytes: bytes / count,
            cell_bytes: 0,
            probation_bytes: 0,
            hand: 0,
            draws: 0,
            evictions: 0,
        };
        Table {
            stripes: (0..count).map(|_| Aligned(Mutex::new(stripe()))).collect(),
            hasher,
            most_bytes: bytes,
            page_bytes,
        }
    }

    /// Near enough, with its key.
    pub fn largest_row_bytes(&self) -> usize {
        self.page_bytes / 16 * 15
    }

    pub fn stats(&self) -> CacheStats {
        let mut total = CacheStats::default();
        for stripe in &self.stripes {
            let stripe = stripe.0.lock();
            total.rows += stripe.index.len() as u64;
            total.bytes += stripe.bytes() as u64;
            total.evictions += stripe.evictions;
        }
        total
    }

    /// It never grows beyond what it was made with.
    pub fn set_capacity(&self, bytes: usize) {
        for stripe in &self.stripes {
            let mut stripe = stripe.0.lock();
            stripe.capacity_bytes = bytes.min(self.most_bytes) / self.stripes.len();
            stripe.evict();
        }
    }

    #[inline]
    pub fn hash(&self, key: &[u8]) -> Hash {
        Hash(self.hasher.hash_one(key))
    }

    #[inline]
    pub fn prefetch(&self, hash: Hash, reach: Reach) {
        let Some(stripe) = self.stripe(hash).try_lock() else { return };
        match reach {
            Reach::Near => stripe.index.prefetch(hash.0 as u32),
            Reach::Far => {
                if let Some((_, cell)) = stripe.index.candidates(hash.0 as u32).next() {
                    let row = stripe.slab.get(cell);
                    prefetch_start(row, row.len().min(PREFETCH_BYTES));
                }
            }
        }
    }

    pub fn entry<'a>(&'a self, key: &'a [u8], hash: Hash) -> Entry<'a> {
        let stripe = self.stripe(hash);
        Entry::new(spin_for(stripe, PATIENT_SPINS).unwrap_or_else(|| stripe.lock()), key, hash)
    }

    /// Gives up rather than wait for a lock, whose holder may have lost its core.
    #[inline]
    pub fn try_entry<'a>(&'a self, key: &'a [u8], hash: Hash) -> Option<Entry<'a>> {
        Some(Entry::new(spin_for(self.stripe(hash), SPINS)?, key, hash))
    }

    #[inline]
    pub fn is_locked(&self, hash: Hash) -> bool {
        self.stripe(hash).is_locked()
    }

    #[inline]
    pub fn stripe_number(&self, hash: Hash) -> usize {
        (((hash.0 >> 32) * self.stripes.len() as u64) >> 32) as usize
    }

    #[inline]
    fn stripe(&self, hash: Hash) -> &Mutex<Stripe> {
        &self.stripes[self.stripe_number(hash)].0
    }
}

#[inline]
fn spin_for(stripe: &Mutex<Stripe>, spins: usize) -> Option<MutexGuard<'_, Stripe>> {
    (0..spins).find_map(|_| {
        stripe.try_lock().or_else(|| {
            std::hint::spin_loop();
            None
        })
    })
}

impl<'a> Entry<'a> {
    #[inline]
    fn new(stripe: MutexGuard<'a, Stripe>, key: &'a [u8], hash: Hash) -> Entry<'a> {
        let hash = hash.0 as u32;
        let has_key = |&(_, cell): &(usize, Cell)| split(stripe.slab.get(cell)).0 == key;
        let found = stripe.index.candidates(hash).find(has_key);
        Entry { stripe, key, hash, found }
    }

    #[inline]
    pub fn value(&self) -> Option<&[u8]> {
        Some(split(self.stripe.slab.get(self.found?.1)).1)
    }

    /// Notes that the row has saved a trip to the engine.
    #[inline]
    pub fn earn_credit(&mut self) {
        let Some((place, cell)) = self.found else { return };
        let stripe = &mut *self.stripe;
        let bytes = stripe.slab.get(cell).len();
        if bytes > SMALL_ROW_BYTES && !stripe.wins(bytes as f64 / SMALL_ROW_BYTES as f64) {
            return;
        }
        let bucket = stripe.index.at(place);
        if bucket.credit() == 0 {
            stripe.probation_bytes -= bytes;
        }
        let credit = usize::from(bucket.credit()) + 1 + CREDIT_BYTES / bytes;
        bucket.set_credit(credit.min(MOST_CREDIT.into()) as u8);
    }

    /// Whether a row that a read has just made should be kept. In a full table a large one displaces many others,
    /// and most are never read again. So its chance falls with the square of its size, and it gets in once it has
    /// been asked for often. journal/decisions/what-the-engine-costs.md has the measurements.
    pub fn admits(&mut self, bytes: usize) -> bool {
        let stripe = &mut *self.stripe;
        let is_full = stripe.bytes() + bytes > stripe.capacity_bytes / 16 * 15;
        if bytes <= SMALL_ROW_BYTES || self.found.is_some() || !is_full {
            return true;
        }
        stripe.wins((bytes as f64 / SMALL_ROW_BYTES as f64).powi(2))
    }

    /// The value is `head` and then `parts`. The row keeps its credit, and goes if it is too large.
    pub fn set(mut self, head: &[u8], parts: &[&[u8]]) {
        self.stripe.put(self.key, self.hash, self.found, head, parts);
        self.stripe.evict();
    }

    pub fn remove(mut self) {
        if let Some((place, _)) = self.found {
            self.stripe.remove(place);
        }
    }
}

impl Stripe {
    fn bytes(&self) -> usize {
        self.slab.pages.resident_bytes() + self.index.bytes()
    }

    /// It does once in so many `odds`.
    fn wins(&mut self, odds: f64) -> bool {
        self.draws += 1;
        (self.hasher.hash_one(self.draws) as f64) < u64::MAX as f64 / odds.min(LONGEST_ODDS)
    }

    fn is_overfull(&self) -> bool {
        let room = self.capacity_bytes.saturating_sub(self.index.bytes());
        (self.slab.pages.used() + SPARE_PAGES) * self.slab.pages.page_bytes() > room
    }

    fn put(
        &mut self,
        key: &[u8],
        hash: u32,
        found: Option<(usize, Cell)>,
        head: &[u8],
        parts: &[&[u8]],
    ) {
        let value_len = head.len() + parts.iter().map(|part| part.len()).sum::<usize>();
        let len = PREAMBLE_BYTES + key.len() + value_len;
        let Some(bytes) = self.slab.cell_bytes_for(len) else {
            found.inspect(|&(place, _)| _ = self.remove(place));
            return;
        };
        let cell = match found {
            Some((_, cell)) if self.slab.get(cell).len() == bytes => cell,
            found => {
                let credit = found.map_or(0, |(place, _)| self.remove(place).credit());
                let cell = self.slab.allocate(len);
                self.index.insert(Bucket::new(hash, cell, credit));
                self.cell_bytes += bytes;
                self.probation_bytes += if credit == 0 { bytes } else { 0 };
                cell
            }
        };
        let lengths = [key.len(), value_len].map(|len| (len as u16).to_ne_bytes());
        let mut rest = self.slab.get_mut(cell);
        for part in [lengths.as_flattened(), key, head].iter().chain(parts) {
            rest.split_off_mut(..part.len())
                .expect("the cell was chosen to fit")
                .copy_from_slice(part);
        }
    }

    fn remove(&mut self, place: usize) -> Bucket {
        let bucket = self.index.remove(place);
        let bytes = self.slab.get(bucket.cell).len();
        self.cell_bytes -= bytes;
        self.probation_bytes -= if bucket.credit() == 0 { bytes } else { 0 };
        self.slab.free(bucket.cell, |contents, from, to| {
            let hash = self.hasher.hash_one(split(contents).0) as u32;
            let indexed = self.index.candidates(hash).find(|&(_, cell)| cell == from);
            self.index.at(indexed.expect("every row is indexed").0).cell = to;
        });
        bucket
    }

    /// Replaces the row at the hand with its remnant, and returns whether it has one.
    fn shorten(&mut self, is_evicted: bool) -> bool {
        let cell = self.index.at(self.hand).cell;
        let (key, value) = split(self.slab.get(cell));
        let Some(remnant) = self.remnants.remnant(key, value, is_evicted) else { return false };
        let (hash, key) = (self.hasher.hash_one(key) as u32, key.to_vec());
        self.put(&key, hash, Some((self.hand, cell)), &remnant, &[]);
        true
    }

    fn evict(&mut self) {
        while self.is_overfull() && self.index.len() > 0 {
            self.hand = self.hand.wrapping_add(STRIDE) % (1 << 32);
            let bucket = self.index.at(self.hand);
            if bucket.is_empty() {
                continue;
            }
            if bucket.credit() == 0 {
                let draw = self.hasher.hash_one(self.hand) as usize % NEVER_SPARED_BYTES;
                if draw < self.slab.get(bucket.cell).len() && !self.shorten(true) {
                    self.remove(self.hand);
                    self.evictions += 1;
                }
            } else if self.probation_bytes <= self.cell_bytes / PROBATION {
                bucket.set_credit(bucket.credit() - 1);
                if bucket.credit() == 0 {
                    self.probation_bytes += self.slab.get(bucket.cell).len();
                }
                self.shorten(false);
            }
        }
        self.slab.pages.give_back_surplus();
    }
}

/// A cell's key and value.
#[inline]
fn split(cell: &[u8]) -> (&[u8], &[u8]) {
    let length = |at: usize| usize::from(u16::from_ne_bytes([cell[at], cell[at + 1]]));
    let (key, rest) = cell[PREAMBLE_BYTES..].split_at(length(0));
    (key, &rest[..length(2)])
}
