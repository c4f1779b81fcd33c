//! Whatever the heap writes can be claimed after a restart, also by release 0.3.

use flotilla_disk::SimDisk;

use super::*;

fn open(disk: &Arc<SimDisk>, file_bytes: u64) -> Arc<Heap> {
    let options = Options { file_bytes, segment_bytes: PAGE_BYTES, ..Options::default() };
    disk.create_dir("state").unwrap();
    Heap::open(disk.clone(), "state", &options).unwrap()
}

fn write_a_page(heap: &Arc<Heap>) -> Result<Extent> {
    heap.write(&AlignedBuf::zeroed(PAGE_BYTES), Purpose::Checkpoint, 0)
}

fn release_0_3_claims(addresses: &Range<u64>) -> bool {
    file_of(addresses.start) <= u16::MAX.into() && offsets_of(addresses).end + PAGE < 1 << 36
}

/// A page stands for 256 MiB, so this is 17 TiB.
#[test]
fn a_heap_that_would_fill_65536_of_its_first_files_is_claimed_whole_after_a_restart() {
    let disk = Arc::new(SimDisk::new(1));
    let heap = open(&disk, PAGE);
    heap.settle().unwrap();
    let extents = Vec::from_iter((0..17 << 12).map(|_| write_a_page(&heap).unwrap()));
    let reopened = open(&disk, PAGE);
    let claim = |it: &Extent| reopened.claim(it.addresses.start, PAGE).unwrap();
    let claimed = Vec::from_iter(extents.iter().map(claim));
    reopened.settle().unwrap();
    assert!(claimed.iter().all(|it| release_0_3_claims(&it.addresses)));
    assert!(disk.list("state").unwrap().len() < 3100);
}

#[test]
fn a_heap_that_has_used_every_number_is_full() {
    let disk = Arc::new(SimDisk::new(1));
    let heap = open(&disk, PAGE);
    let full = heap.claim(0, PAGE).unwrap();
    heap.settle().unwrap();
    heap.files.lock().extend((1..=LAST_NEW_FILE).map(|number| (number, full.file.clone())));
    assert_eq!(write_a_page(&heap).map(drop), Err(Error::Full));
    assert_eq!(disk.list("state").unwrap().len(), 1);
}

#[test]
fn no_file_may_grow_beyond_what_can_be_claimed() {
    for file_bytes in [Options::default().file_bytes, 1 << 40] {
        let heap = open(&Arc::new(SimDisk::new(1)), file_bytes);
        heap.create(LAST_NEW_FILE, 0).unwrap();
        let end = heap.space.lock().file_ends[&LAST_NEW_FILE];
        assert!(release_0_3_claims(&heap.claim(end - PAGE, PAGE).unwrap().addresses));
        assert_eq!(file_of(end), LAST_NEW_FILE);
    }
}

#[test]
fn the_files_that_release_0_3_wrote_past_16_tib_are_read() {
    let disk = Arc::new(SimDisk::new(1));
    disk.create_dir("state").unwrap();
    disk.create("state/65536.heap").unwrap().write_at(0, &[7; PAGE_BYTES]).unwrap();
    let extent = open(&disk, PAGE).claim(65_536 << OFFSET_BITS, PAGE).unwrap();
    let mut page = AlignedBuf::zeroed(PAGE_BYTES);
    extent.file.read_at(extent.offset(), &mut page).unwrap();
    assert_eq!(page[..], [7; PAGE_BYTES]);
}

#[test]
fn extents_that_overlap_are_refused() {
    let heap = open(&Arc::new(SimDisk::new(1)), 8 * PAGE);
    let _extents = [heap.claim(PAGE, PAGE).unwrap(), heap.claim(0, PAGE + 1).unwrap()];
    assert_eq!(heap.settle(), Err(Malformed("two extents overlap").into()));
}
