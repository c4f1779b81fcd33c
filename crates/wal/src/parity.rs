//! The page of parity that follows each group, and how the last group is rebuilt from it.
//!
//! After a power loss nothing says whether the last group was synced. If it was, it was whole, so
//! one page that has gone bad since can be worked out from the others. If it was not, it may be
//! rebuilt all the same, which is as if the write had finished. So neither raises a suspicion.
//!
//! The next group begins on that very page, so parity takes no lasting space. A power loss during
//! that write leaves either the parity, or a header which proves that the group was synced. Only if
//! it garbles the page does that count as a second bad one.
//!
//! The parity is the XOR of the group's other pages, and of the seed of the group before it. That
//! ties it to its place in the log: what a recovery has dropped can never be rebuilt later.
//! The page sum says which page is the bad one, without a checksum of the body for each guess.

use std::io;
use std::sync::Arc;

use flotilla_disk::PAGE_BYTES;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::cursor::{Group, Scan};
use crate::format::{GROUP_HEADER_BYTES, GroupHeader, PAGE};
use crate::segment::Segment;

pub const SUM_BYTES: usize = size_of::<u64>();

type Page = [u8; PAGE_BYTES];

/// Fills in the page sum and the parity page, which end `group` and are zero.
pub fn protect(group: &mut [u8], previous_seed: u64) {
    let [pages @ .., last, parity] = group.as_chunks_mut().0 else {
        panic!("a group is too short")
    };
    last[PAGE_BYTES - SUM_BYTES..].copy_from_slice(&page_sum(pages).to_le_bytes());
    xor(parity, &previous_seed.to_le_bytes());
    pages.iter().chain([&*last]).for_each(|page| xor(parity, page));
}

/// The group at `offset`, if it was written next after `previous` and has at most one bad page.
pub fn rebuild(segment: &Arc<Segment>, offset: u64, previous: &Group) -> io::Result<Option<Group>> {
    let (seed, previous_seed) = (segment.header.seed(offset), previous.seed());
    let mut scan = Scan::new(segment.clone(), offset)?;
    let Some(header) = find_header(&mut scan, offset, seed, previous_seed)? else {
        return Ok(None);
    };
    let length = header.disk_bytes() as usize + PAGE_BYTES;
    let mut group = scan.read(offset, length)?.to_vec();
    if group.len() < length {
        return Ok(None);
    }
    mend(group.as_chunks_mut().0, previous_seed);
    let batches = header.batches(&group[GROUP_HEADER_BYTES..][..header.body_bytes], seed);
    Ok(batches.is_some().then(|| Group { segment: segment.clone(), offset, header, batches }))
}

/// If the header itself is bad, so is the group's length, and each is tried in turn.
fn find_header(
    scan: &mut Scan,
    offset: u64,
    seed: u64,
    previous_seed: u64,
) -> io::Result<Option<GroupHeader>> {
    let mut header = GroupHeader::decode(scan.read(offset, GROUP_HEADER_BYTES)?, seed);
    let mut rebuilt = [0; GROUP_HEADER_BYTES];
    xor(&mut rebuilt, &previous_seed.to_le_bytes());
    let mut next = offset + PAGE;
    while header.is_none()
        && let start @ [_, ..] = scan.read(next, GROUP_HEADER_BYTES)?
    {
        xor(&mut rebuilt, start);
        header = GroupHeader::decode(&rebuilt, seed);
        next += PAGE;
    }
    Ok(header)
}

/// Puts one bad page right. If there are more, it spoils one, and the body's checksum still fails.
fn mend(group: &mut [Page], previous_seed: u64) {
    let mut error = [0; PAGE_BYTES];
    xor(&mut error, &previous_seed.to_le_bytes());
    group.iter().for_each(|page| xor(&mut error, page));

    let [pages @ .., last, _parity] = group else { panic!("a group is too short") };
    let stored = u64::from_le_bytes(*last.last_chunk().expect("a page holds a sum"));
    let discrepancy = stored ^ page_sum(pages);
    let explains_it = |(number, page): &(u64, &mut Page)| {
        let mut mended = **page;
        xor(&mut mended, &error);
        page_hash(*number, page) ^ page_hash(*number, &mended) == discrepancy
    };
    let bad = (0..).zip(pages).find(explains_it).map_or(last, |(_, page)| page);
    xor(bad, &error);
}

fn page_sum(pages: &[Page]) -> u64 {
    (0..).zip(pages).fold(0, |sum, (number, page)| sum ^ page_hash(number, page))
}

fn page_hash(number: u64, page: &Page) -> u64 {
    xxh3_64_with_seed(page, number)
}

fn xor(into: &mut [u8], bytes: &[u8]) {
    into.iter_mut().zip(bytes).for_each(|(into, byte)| *into ^= byte);
}
