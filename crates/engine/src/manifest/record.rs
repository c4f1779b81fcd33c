//! One record of the manifest.
//!
//! ```text
//! record      [run, blob] │ checkpoint │ [partition]
//! partition   keys │ [number of a run] │ [keys dropped │ checkpoint] │ [keys lost]
//! run         checkpoint │ flags u8 │ date │ keys │ [filter] │ [segment] │ [hold] │ [landmarks](crate::run::Landmarks)
//! flags       1 if it prepends + 2 if it has the date + 4 if it has chunks + 8 if some may be strays
//!             + 16 if it has the landmarks
//! filter      whether it holds whole keys u8 │ handle
//! segment     keys │ offset of its index │ handle │ bytes of its chunks
//! hold        id of the volume u64 │ its address / 4096 │ its pages │ keys │ [first page │ pages]
//! keys        start, blob │ end, blob
//! ```
//!
//! Only a run that has chunks has the holds, and the bytes of each segment's (format 7).
//!
//! `[x]` is a count and that many of `x`. Runs are numbered from 0 through the whole chain. Only the
//! last record's partitions count, so any other may end after its runs.

use std::collections::hash_map::Entry;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_disk::PAGE_BYTES;
use flotilla_types::codec::{Decoder, Encode, Malformed};
use foldhash::HashMap;

use super::chain::Chain;
use crate::blob::{Blob, CHECKSUM_BYTES, Handle};
use crate::chunks::{Hold, Holds, Volume};
use crate::heap::Heap;
use crate::partition::Partition;
use crate::run::{Filter, Landmarks, Run, Segment};
use crate::version::Version;
use crate::{Key, Result};

const PREPENDS: u8 = 1;
const DATED: u8 = 2;
const SEALED: u8 = 4;
const STRAYS: u8 = 8;
const HAS_LANDMARKS: u8 = 16;
/// No store gets this far, and sums of such numbers do not overflow.
const LAST_CHECKPOINT: u64 = 1 << 62;
/// Likewise for the chunks of one segment.
const MOST_SEALED_BYTES: u64 = 1 << 40;

/// The start of the next record of `chain`, and how many runs it defines: those that `chain` lacks.
pub(super) fn encode_definitions(
    partitions: &[Arc<Partition>],
    chain: &mut Chain,
) -> (Vec<u8>, usize) {
    let runs = partitions.iter().flat_map(|it| &it.runs);
    let new = Vec::from_iter(runs.filter(|run| chain.number_of(run).is_none()));
    let (mut out, mut definition) = (Vec::new(), Vec::new());
    list(&mut out, new.iter().enumerate(), |out, (at, run)| {
        definition.clear();
        encode_run(&mut definition, run);
        out.blob(&definition);
        chain.define(run, chain.count() + at as u64, definition.len());
    });
    (out, new.len())
}

/// The same for a whole record.
pub(super) fn encode(version: &Version, chain: &mut Chain) -> (Vec<u8>, usize) {
    let (mut out, runs) = encode_definitions(&version.partitions, chain);
    out.varint(version.checkpoint);
    list(&mut out, &version.partitions, |out, partition| {
        encode_keys(out, &partition.keys);
        list(out, &partition.runs, |out, run| {
            out.varint(chain.number_of(run).expect("it is defined"))
        });
        list(out, Vec::from_iter(partition.dropped.iter()), |out, (keys, checkpoint)| {
            encode_keys(out, keys);
            out.varint(*checkpoint);
        });
        list(out, Vec::from_iter(partition.lost.iter()), encode_keys);
    });
    (out, runs)
}

fn encode_run(out: &mut Vec<u8>, run: &Run) {
    out.varint(run.checkpoint);
    let is_sealed = run.sealed_bytes > 0 || run.holds.bytes > 0;
    let flags = [
        (run.prepends, PREPENDS),
        (run.date.is_some(), DATED),
        (is_sealed, SEALED),
        (run.holds.has_strays, STRAYS),
        (run.landmarks.is_some(), HAS_LANDMARKS),
    ];
    out.push(flags.iter().map(|&(is_set, flag)| u8::from(is_set) * flag).sum());
    run.date.into_iter().for_each(|date| out.varint(date));
    encode_keys(out, &run.keys);
    list(out, &run.filter, |out, filter| {
        out.push(filter.has_keys.into());
        filter.blob.encode(out);
    });
    list(out, &run.segments, |out, segment| {
        encode_keys(out, &segment.keys);
        out.varint(segment.index_offset as u64);
        segment.blob.encode(out);
        if is_sealed {
            out.varint(segment.sealed_bytes);
        }
    });
    if is_sealed {
        list(out, run.holds.all(), |out, hold| encode_hold(out, hold));
    }
    run.landmarks.iter().for_each(|it| it.encode(out));
}

fn encode_hold(out: &mut Vec<u8>, hold: &Hold) {
    out.fixed(hold.volume.id);
    out.varint(hold.volume.address / PAGE_BYTES as u64);
    out.varint(hold.volume.pages.into());
    encode_keys(out, &hold.keys);
    list(out, &hold.pages, |out, pages| {
        out.varint(pages.start.into());
        out.varint(pages.len() as u64);
    });
}

fn encode_keys(out: &mut Vec<u8>, keys: &Range<Key>) {
    out.blob(&keys.start);
    out.blob(&keys.end);
}

fn list<T>(
    out: &mut Vec<u8>,
    items: impl IntoIterator<Item = T, IntoIter: ExactSizeIterator>,
    mut encode: impl FnMut(&mut Vec<u8>, T),
) {
    let items = items.into_iter();
    out.varint(items.len() as u64);
    items.for_each(|item| encode(out, item));
}

/// The version that a chain of records ends with. Claims the extents of its runs.
pub(super) fn decode(
    records: &[Arc<Blob>],
    contents: &[Bytes],
    heap: &Arc<Heap>,
) -> Result<(Arc<Version>, Chain)> {
    let (definitions, chain, segments, filters, volumes) = Default::default();
    let mut loader = Loader { heap, definitions, chain, segments, filters, volumes };
    let mut last = None;
    for (record, contents) in records.iter().zip(contents) {
        let definitions = unlist(last.insert(Decoder(contents)), |decoder| Ok(decoder.blob()?))?;
        loader.chain.push(record.clone(), definitions.len());
        loader.definitions.extend(definitions);
    }
    let Some(decoder) = &mut last else { return Ok(Default::default()) };
    let checkpoint = decoder.varint()?;
    let partitions = unlist(decoder, |decoder| loader.partition(decoder))?;
    check_order(partitions.iter().map(|partition| &partition.keys))?;
    let version = Version::new(checkpoint, partitions);
    if checkpoint > LAST_CHECKPOINT || version.runs().any(|run| run.checkpoint > checkpoint) {
        return Err(Malformed("a checkpoint's number is too high").into());
    }
    Ok((version, loader.chain))
}

struct Loader<'a> {
    heap: &'a Arc<Heap>,
    definitions: Vec<&'a [u8]>,
    chain: Chain,
    /// By the id of the blob, since runs may share them.
    segments: HashMap<u64, Arc<Segment>>,
    filters: HashMap<u64, Arc<Filter>>,
    volumes: HashMap<u64, Arc<Volume>>,
}

impl Loader<'_> {
    fn partition(&mut self, decoder: &mut Decoder) -> Result<Arc<Partition>> {
        let mut partition = Partition::new(decode_keys(decoder)?);
        partition.runs = unlist(decoder, |decoder| {
            let number = decoder.varint()?;
            let definition = self.definitions.get(number as usize);
            let definition = *definition.ok_or(Malformed("a run is not defined"))?;
            let run = self.run(&mut Decoder(definition))?;
            self.chain.define(&run, number, definition.len());
            Ok(run)
        })?;
        partition.dropped.extend(unlist(decoder, |it| Ok((decode_keys(it)?, it.varint()?)))?);
        partition.lost.extend(unlist(decoder, decode_keys)?);
        Ok(partition.seal())
    }

    fn run(&mut self, decoder: &mut Decoder) -> Result<Arc<Run>> {
        let (checkpoint, flags) = (decoder.varint()?, decoder.byte()?);
        let (prepends, is_sealed) = (flags & PREPENDS != 0, flags & SEALED != 0);
        let date = (flags & DATED != 0).then(|| decoder.varint()).transpose()?;
        let keys = decode_keys(decoder)?;
        let filter = unlist(decoder, |decoder| self.filter(decoder))?.pop();
        let segments = unlist(decoder, |decoder| self.segment(decoder, &keys, is_sealed))?;
        check_order(segments.iter().map(|segment| &segment.keys))?;
        let all =
            if is_sealed { unlist(decoder, |decoder| self.hold(decoder))? } else { Vec::new() };
        let holds = Holds::new(all, flags & STRAYS != 0)?;
        let landmarks =
            (flags & HAS_LANDMARKS != 0).then(|| Landmarks::decode(decoder)).transpose()?;
        Ok(Arc::new(Run {
            landmarks,
            prepends,
            date,
            holds,
            ..Run::new(checkpoint, keys, segments, filter)
        }))
    }

    fn hold(&mut self, decoder: &mut Decoder) -> Result<Arc<Hold>> {
        let (id, address) = (decoder.fixed()?, decoder.varint()?.saturating_mul(PAGE_BYTES as u64));
        let (length, keys) = (decoder.varint32()?, decode_keys(decoder)?);
        let pages = unlist(decoder, |decoder| {
            let first = decoder.varint32()?;
            Ok(first..first.saturating_add(decoder.varint32()?))
        })?;
        let volume =
            self.volumes.entry(id).or_insert_with(|| Volume::unclaimed(id, address, length));
        Hold::claim(volume.clone(), keys, pages.into(), self.heap)
    }

    fn filter(&mut self, decoder: &mut Decoder) -> Result<Arc<Filter>> {
        let (has_keys, handle) = (decoder.byte()? == 1, Handle::decode(decoder)?);
        Ok(match self.filters.entry(handle.id) {
            Entry::Occupied(known) => known.get().clone(),
            Entry::Vacant(new) => {
                new.insert(Arc::new(Filter::open(handle.claim(self.heap)?, has_keys)?)).clone()
            }
        })
    }

    fn segment(
        &mut self,
        decoder: &mut Decoder,
        run: &Range<Key>,
        is_sealed: bool,
    ) -> Result<Arc<Segment>> {
        let (keys, index_offset) = (decode_keys(decoder)?, decoder.varint32()? as usize);
        let handle = Handle::decode(decoder)?;
        let sealed_bytes = if is_sealed { decoder.varint()?.min(MOST_SEALED_BYTES) } else { 0 };
        // Runs that share a segment have no key in common. So few need be looked up.
        let may_be_shared = keys.start < run.start || run.end < keys.end;
        if may_be_shared && let Some(known) = self.segments.get(&handle.id) {
            return Ok(known.clone());
        }
        let blob = handle.claim(self.heap)?;
        if index_offset + CHECKSUM_BYTES > blob.len {
            return Err(Malformed("an index is outside its segment").into());
        }
        let segment = Arc::new(Segment { keys, blob, index_offset, sealed_bytes });
        self.segments.extend(may_be_shared.then(|| (segment.blob.id, segment.clone())));
        Ok(segment)
    }
}

fn decode_keys(decoder: &mut Decoder) -> Result<Range<Key>> {
    let keys = Key::from_slice(decoder.blob()?)..Key::from_slice(decoder.blob()?);
    if keys.start.is_empty() || keys.is_empty() {
        return Err(Malformed("a range of keys is empty").into());
    }
    Ok(keys)
}

fn check_order<'a>(ranges: impl Iterator<Item = &'a Range<Key>>) -> Result<(), Malformed> {
    let is_sorted = ranges.is_sorted_by(|a, b| a.end <= b.start);
    is_sorted.then_some(()).ok_or(Malformed("ranges of keys are out of order"))
}

fn unlist<'a, T>(
    decoder: &mut Decoder<'a>,
    mut decode: impl FnMut(&mut Decoder<'a>) -> Result<T>,
) -> Result<Vec<T>> {
    (0..decoder.varint()?).map(|_| decode(decoder)).collect()
}
