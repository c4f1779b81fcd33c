//! Joins a log's packs into large ones, which the engine seals (format 7).
//!
//! A *stretch* is a series of neighbouring packs of one log. It is cut from its oldest end, into chunks that
//! each end just short of a page once they are compressed. The log's newest records stay inline, where later
//! ones will join them. Each replica cuts for itself, and nothing that it answers or sends depends on how.
//!
//! It keeps the [invariant of packs](crate::pack) as a compaction does. But it also joins a snapshot's packs,
//! if it is given every run: those hold whole checkpoints, which take a snapshot's pieces in order, so no
//! record is missing between two that are there.

use std::ops::Range;

use flotilla_disk::PAGE_BYTES;
use flotilla_engine::{Chunk, Result, Scope, Sealer, Sealing, Shelf};

use crate::keys::{self, Key};
use crate::outline;
use crate::pack::{self, Builder, Origin, Packed};

/// Two pages hold about a hundred chat messages, so a page of fifty lies in one chunk or two.
pub(super) const SEALING: Sealing = Sealing {
    chunk_bytes: 2 * PAGE_BYTES,
    compressed: true,
    sealer: |scope| Box::new(PackSealer::new(scope)),
    // So large a pack of a snapshot or a backup was a chunk where it came from, or is one large record.
    ready: |key, pack| {
        (pack::origin(pack) == Origin::Installed).then(|| outline_of(key, pack).ok())?
    },
};

/// These three are multiples of what a chunk is to take on the disk. The first is the most that is joined.
const LONGEST_CHUNK: usize = 8;
const LONGEST_STRETCH: usize = 32;
/// So much is worth a try, however well other logs have compressed.
const LONG_ENOUGH: usize = 3;
/// Where an older run may have the rest of the log, only so many chunks are worth stranding that.
const LEAST_CHUNKS_OVER_OLDER_RUNS: usize = 4;
/// The share of its pages that a chunk is meant to fill. The rest allows for a wrong estimate.
const FILL: f64 = 0.98;
/// With so much it tries no other size.
const GOOD_FILL: f64 = 0.875;
const MOST_TRIES: usize = 3;
/// About what a record takes besides its value.
const RECORD_BYTES: usize = 10;
/// And a pack besides its records, with its key and its first times.
const PACK_OVERHEAD_BYTES: usize = 64;

struct PackSealer {
    scope: Scope,
    /// What the keys of the last log begin with.
    log: Key,
    /// Nothing newer of that log has been seen.
    is_at_head: bool,
    /// The stretch: its origin, and whether it has records without checksums.
    kind: (Origin, bool),
    /// The newest position of each of its packs, and where that lies in `bytes`.
    packs: Vec<(u64, Range<usize>)>,
    bytes: Vec<u8>,
    cutter: Cutter,
}

struct Cutter {
    chunk_bytes: usize,
    /// What recent chunks took, as a share of their records.
    ratio: f64,
    pack: Builder,
}

fn size_of(record: &Packed) -> usize {
    RECORD_BYTES + record.value.len()
}

fn size_of_all(records: &[Packed]) -> usize {
    records.iter().map(size_of).sum()
}

/// How many of the last of `records` take no more than `bytes`.
fn oldest_within(records: &[Packed], bytes: usize) -> usize {
    let mut sum = 0;
    let fits = |record: &&Packed| {
        sum += size_of(record);
        sum <= bytes
    };
    records.iter().rev().take_while(fits).count()
}

impl Sealer for PackSealer {
    #[inline]
    fn push(&mut self, key: &[u8], pack: &[u8], shelf: &mut dyn Shelf) -> Result<()> {
        let newest = keys::position_of(key)?;
        let kind = (pack::origin(pack), pack::has_unchecked(newest, pack));
        let may_join = kind == self.kind
            && (kind.0 == Origin::Appended || self.scope.has_every_run)
            && self.bytes.len() < LONGEST_STRETCH * self.scope.chunk_bytes;
        if *self.log != *keys::without_position(key) {
            self.end_stretch(Some(key), shelf)?;
            self.enter(key, true);
        } else if !may_join {
            self.end_stretch(Some(key), shelf)?;
        }
        self.kind = kind;
        self.packs.push((newest, self.bytes.len()..self.bytes.len() + pack.len()));
        self.bytes.extend_from_slice(pack);
        Ok(())
    }

    fn flush(&mut self, next_chunk: Option<&[u8]>, shelf: &mut dyn Shelf) -> Result<()> {
        self.end_stretch(next_chunk, shelf)?;
        next_chunk.inspect(|key| self.enter(key, false));
        Ok(())
    }

    fn outline(&mut self, key: &[u8], pack: &[u8]) -> Result<Vec<u8>> {
        outline_of(key, pack)
    }
}

fn outline_of(key: &[u8], pack: &[u8]) -> Result<Vec<u8>> {
    let records: Vec<_> = pack::records(keys::position_of(key)?, pack).collect::<Result<_, _>>()?;
    Ok(outline::encode(&records, pack::origin(pack)))
}

impl PackSealer {
    fn new(scope: Scope) -> PackSealer {
        let (log, packs, bytes, pack) = Default::default();
        let cutter =
            Cutter { chunk_bytes: scope.chunk_bytes, ratio: 1.0 / LONG_ENOUGH as f64, pack };
        PackSealer {
            scope,
            log,
            is_at_head: true,
            kind: (Origin::Appended, false),
            packs,
            bytes,
            cutter,
        }
    }

    fn enter(&mut self, key: &[u8], is_at_head: bool) {
        self.log.clear();
        self.log.extend_from_slice(keys::without_position(key));
        self.is_at_head = is_at_head;
    }

    /// What stays inline of a log's newest records, so that its latest few need no chunk.
    fn head_bytes(&self) -> usize {
        if self.is_at_head { self.scope.chunk_bytes / 8 * 3 } else { 0 }
    }

    /// The least that is made a chunk. No later record will join what lies behind another.
    fn least_bytes(&self) -> usize {
        let full = self.cutter.full_bytes().min(LONG_ENOUGH * self.scope.chunk_bytes);
        if self.is_at_head { full } else { full / 3 }
    }

    /// `next` is the key that follows it, if that is known.
    #[inline]
    fn end_stretch(&mut self, next: Option<&[u8]>, shelf: &mut dyn Shelf) -> Result<()> {
        if self.packs.is_empty() {
            return Ok(());
        }
        let least = match self.scope.has_oldest_run {
            true => self.head_bytes() + self.least_bytes(),
            false => LEAST_CHUNKS_OVER_OLDER_RUNS * self.cutter.full_bytes(),
        };
        if self.bytes.len() < least || !self.seal(next, shelf)? {
            for (newest, place) in &self.packs {
                shelf.keep_inline(&keys::record(&self.log, *newest), &self.bytes[place.clone()])?;
            }
        }
        self.packs.clear();
        self.bytes.clear();
        self.is_at_head = false;
        Ok(())
    }

    /// Shelves the stretch. Returns false, and does nothing, if its packs overlap, as only a forged snapshot's can.
    fn seal(&mut self, next: Option<&[u8]>, shelf: &mut dyn Shelf) -> Result<bool> {
        let (mut records, mut firsts) = (Vec::new(), Vec::new());
        let (origin, head_bytes, least_bytes) =
            (self.kind.0, self.head_bytes(), self.least_bytes());
        for (newest, place) in &self.packs {
            firsts.push(records.len());
            for record in pack::records(*newest, &self.bytes[place.clone()]) {
                records.push(record?);
            }
        }
        if !records.is_sorted_by(|a, b| a.position > b.position) {
            return Ok(false);
        }
        let head = records.len()
            - oldest_within(&records, size_of_all(&records).saturating_sub(head_bytes));
        // No key may come after the last that it was given. So unless another follows, the oldest pack is not cut.
        let last_key = records.last().map(|it| keys::record(&self.log, it.position));
        let mut least = match next.zip(last_key).is_some_and(|(next, last)| *last < *next) {
            true => 1,
            false => records.len() - firsts.last().expect("there is a pack"),
        };
        let (mut end, mut chunks) = (records.len(), Vec::new());
        while head + least <= end
            && size_of_all(&records[head..end]) >= least_bytes
            && let Some((count, chunk)) =
                self.cutter.cut(&records[head..end], least, origin, shelf)?
        {
            chunks.push((&records[end - count..end], chunk));
            (end, least) = (end - count, 1);
        }
        let key = |records: &[Packed]| keys::record(&self.log, records[0].position);
        firsts.retain(|first| *first < end);
        firsts.push(end);
        for inline in firsts.windows(2).map(|it| &records[it[0]..it[1]]) {
            shelf.keep_inline(&key(inline), self.cutter.pack(inline, origin))?;
        }
        for (sealed, chunk) in chunks.iter().rev() {
            shelf.seal(&key(sealed), &outline::encode(sealed, origin), chunk)?;
        }
        Ok(true)
    }
}

impl Cutter {
    /// The records that would fill a chunk.
    fn full_bytes(&self) -> usize {
        ((self.chunk_bytes as f64 * FILL / self.ratio) as usize)
            .min(LONGEST_CHUNK * self.chunk_bytes)
    }

    fn pack(&mut self, records: &[Packed], origin: Origin) -> &[u8] {
        self.pack.clear();
        records.iter().for_each(|record| self.pack.push(*record, origin));
        self.pack.bytes()
    }

    /// Makes a chunk of the oldest of `records`, and of at `least` so many. Returns how many it took.
    /// `None` if they take less room inline.
    fn cut(
        &mut self,
        records: &[Packed],
        least: usize,
        origin: Origin,
        shelf: &mut dyn Shelf,
    ) -> Result<Option<(usize, Chunk)>> {
        let (mut tries, mut ratio) = (Vec::<(usize, Chunk)>::new(), self.ratio);
        while tries.len() < MOST_TRIES {
            let count = self.count_that_fits(records, least, ratio);
            if tries.iter().any(|it| it.0 == count) {
                break;
            }
            let taken = &records[records.len() - count..];
            let chunk = shelf.compress(self.pack(taken, origin))?;
            let stored = chunk.stored_bytes();
            ratio = stored as f64 / size_of_all(taken) as f64;
            self.ratio += (ratio - self.ratio) / 4.0;
            tries.push((count, chunk));
            if self.fill_of(stored) >= GOOD_FILL {
                break;
            }
        }
        let fill = |(_, chunk): &(usize, Chunk)| self.fill_of(chunk.stored_bytes());
        let best = tries.into_iter().max_by(|a, b| fill(a).total_cmp(&fill(b)));
        Ok(best.filter(|(count, chunk)| {
            let padded = chunk.stored_bytes().next_multiple_of(self.page_bytes());
            padded as f64 * GOOD_FILL
                <= (PACK_OVERHEAD_BYTES + size_of_all(&records[records.len() - count..])) as f64
        }))
    }

    /// How many of the oldest would fill their pages well, if they shrank by `ratio`. Where the usual number
    /// of pages will not do it takes more, or else fewer.
    fn count_that_fits(&self, records: &[Packed], least: usize, ratio: f64) -> usize {
        let (page, longest) = (self.page_bytes(), LONGEST_CHUNK * self.chunk_bytes);
        let (usual, mut best) = (self.chunk_bytes / page, (0.0, least));
        for pages in (usual..=longest / page).chain((1..usual).rev()) {
            let room = longest.min(((pages * page) as f64 * FILL / ratio) as usize);
            let count = oldest_within(records, room).max(least);
            let stored = size_of_all(&records[records.len() - count..]) as f64 * ratio;
            // It may turn out a little longer, and must not then need another page.
            let fill = self.fill_of((stored / FILL) as usize) * FILL;
            if fill >= GOOD_FILL {
                return count;
            } else if fill > best.0 {
                best = (fill, count);
            }
        }
        best.1
    }

    /// Only tests have chunks of less than a page.
    fn page_bytes(&self) -> usize {
        PAGE_BYTES.min(self.chunk_bytes)
    }

    fn fill_of(&self, bytes: usize) -> f64 {
        bytes as f64 / bytes.max(1).next_multiple_of(self.page_bytes()) as f64
    }
}
