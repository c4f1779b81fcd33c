//! The page of parity that is written with each group, and how the last group is rebuilt from it.
//!
//! After a power loss nothing says whether the last group was synced. If it was, it was whole, so
//! one page that has gone bad since can be worked out from the others. If it was not, it may be
//! rebuilt all the same, which is as if the write had finished. So neither raises a suspicion.
//!
//! A power loss may garble every page of the next write. So parity goes to two *slots* at the start
//! of the segment, in turn. In a segment that has none, it follows its group, and the next group
//! begins on that very page.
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

pub const SLOTS: [u64; 2] = [PAGE, 2 * PAGE];
/// Where the first group of a segment with slots begins.
pub const PAST_SLOTS: u64 = 3 * PAGE;

type Page = [u8; PAGE_BYTES];

pub struct Rebuilt {
    pub group: Group,
    /// The offset of the parity that served.
    pub parity: u64,
}

/// The slot that the next group must use, if the last one's parity is at `parity`.
pub fn slot_after(parity: u64) -> u64 {
    SLOTS[usize::from(parity == SLOTS[0])]
}

/// Whether groups that follow `last` may write to the slots of its segment: no group lies there.
pub fn has_slots(last: &Group) -> io::Result<bool> {
    let first = Scan::new(last.segment.clone(), PAGE)?.next_group()?;
    Ok(last.offset >= PAST_SLOTS
        && last.segment.header.first_offset() == PAST_SLOTS
        && first.is_none_or(|first| first.offset >= PAST_SLOTS))
}

/// Fills in the page sum and the parity page, which end `group` and are zero.
pub fn protect(group: &mut [u8], previous_seed: u64) {
    let [pages @ .., last, parity] = group.as_chunks_mut().0 else {
        panic!("a group is too short")
    };
    last[PAGE_BYTES - SUM_BYTES..].copy_from_slice(&page_sum(pages).to_le_bytes());
    xor(parity, &previous_seed.to_le_bytes());
    pages.iter().chain([&*last]).for_each(|page| xor(parity, page));
}

/// The group at `offset`, if it was written next after `previous` and has at most one bad page. `on_header` is shown
/// each header that can be read or worked out there, even if the rest of its group cannot.
pub fn rebuild(
    segment: &Arc<Segment>,
    offset: u64,
    previous: &Group,
    mut on_header: impl FnMut(&GroupHeader),
) -> io::Result<Option<Rebuilt>> {
    let (seed, previous_seed) = (segment.header.seed(offset), previous.seed());
    let mut scan = Scan::new(segment.clone(), offset)?;
    let slots = SLOTS.into_iter().filter(|_| offset >= PAST_SLOTS);
    // In this order, or a page of zeros where a slot would be could take the credit for a header.
    for slot in [None].into_iter().chain(slots.map(Some)) {
        let Some(header) = find_header(&mut scan, offset, slot, seed, previous_seed)? else {
            continue;
        };
        on_header(&header);
        let parity = slot.unwrap_or(offset + header.disk_bytes());
        let mut pages = scan.read(offset, header.disk_bytes() as usize)?.to_vec();
        pages.extend(scan.read(parity, PAGE_BYTES)?);
        if pages.len() < header.disk_bytes() as usize + PAGE_BYTES {
            continue;
        }
        mend(pages.as_chunks_mut().0, previous_seed);
        let batches = header.batches(&pages[GROUP_HEADER_BYTES..][..header.body_bytes], seed);
        if batches.is_some() {
            let group = Group { segment: segment.clone(), offset, header, batches };
            return Ok(Some(Rebuilt { group, parity }));
        }
    }
    Ok(None)
}

/// If the header itself is bad, so is the group's length, and each is tried in turn.
fn find_header(
    scan: &mut Scan,
    offset: u64,
    slot: Option<u64>,
    seed: u64,
    previous_seed: u64,
) -> io::Result<Option<GroupHeader>> {
    let mut header = GroupHeader::decode(scan.read(offset, GROUP_HEADER_BYTES)?, seed);
    let mut rebuilt = [0; GROUP_HEADER_BYTES];
    xor(&mut rebuilt, &previous_seed.to_le_bytes());
    let mut others = slot.into_iter().chain((offset + PAGE..).step_by(PAGE_BYTES));
    while header.is_none()
        && let Some(next) = others.next()
        && let start @ [_, ..] = scan.read(next, GROUP_HEADER_BYTES)?
    {
        xor(&mut rebuilt, start);
        header = GroupHeader::decode(&rebuilt, seed);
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
