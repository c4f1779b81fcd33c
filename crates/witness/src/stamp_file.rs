//! Files that say how far the log is synced. They are written after each sync, before anything
//! relies on it, so they never lead the log and never trail an acknowledgement.
//!
//! | Where | Synced | What it is for |
//! |---|---|---|
//! | The data directory | Only under `disk_never_restored` | It tells a damaged last batch from a torn one, and for certain if it is synced |
//! | A tmpfs | No need | It proves the disk current after a restart of the process. No image of a disk holds it |
//! | `stamp_dir`, if set | Each time | It proves that after a reboot too |
//!
//! ```text
//! two pages, written in turn so that a torn write spares one, all little-endian:
//! | incarnation: 8 | batch: 8 | XXH3 of both: 8 | the batch's boot: 8 | the running boot: 8 | XXH3 of all: 8 |
//! ```
//!
//! The second half is the proof. It is zero while the disk is in doubt, and formats 3 and 4 lack it.
//! A batch's number alone would prove too much: a restored log writes the same numbers again, and a
//! stamp stays behind when its volume moves to another machine.
//!
//! Only a new batch takes the other page. So the two are at most one sync apart, and a log that goes
//! beyond one of them holds all that the other can have said.
//!
//! A third page may keep the first half of the last stamp of a volume that an empty directory has *displaced*,
//! until that directory is whole. It proves nothing, and only spares that volume from being called old.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use flotilla_disk::{Disk, File, PAGE_BYTES, read_what_is_left, replace};
use flotilla_types::{BatchNo, Incarnation};
use xxhash_rust::xxh3::xxh3_64;

use crate::BootId;

const HALF_BYTES: usize = 24;
const DISPLACED_AT: usize = 2 * PAGE_BYTES;
/// Without a third page.
const USUAL_BYTES: usize = PAGE_BYTES + 2 * HALF_BYTES;
/// The most that a stamp file holds.
pub const STAMP_FILE_BYTES: u64 = (DISPLACED_AT + 2 * HALF_BYTES) as u64;

/// A file in the root of a disk.
#[derive(Clone, Debug)]
pub struct Place {
    pub disk: Arc<dyn Disk>,
    pub name: String,
}

/// Where a log ends. The default is that of an incarnation that has yet to make one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LogEnd {
    pub batch: BatchNo,
    pub written_by: BootId,
    /// The boot that writes any later batch.
    pub continued_by: BootId,
}

#[derive(Clone, Copy, Debug)]
struct Page {
    incarnation: Incarnation,
    batch: BatchNo,
    /// Those of a [`LogEnd`], if the disk was known to be current.
    boots: Option<[BootId; 2]>,
}

/// All of a node's stamp files. They belong to whoever syncs the log.
#[derive(Debug)]
pub struct StampFiles {
    pub(crate) incarnation: Incarnation,
    pub(crate) end: LogEnd,
    pub(crate) is_confirmed: bool,
    pub(crate) local: StampFile,
    pub(crate) memory: Option<StampFile>,
    pub(crate) elsewhere: Option<StampFile>,
}

impl StampFiles {
    /// Call it when the log has synced `batch`, and tell nobody so until it has returned.
    pub fn record(&mut self, batch: BatchNo) -> io::Result<()> {
        self.end = LogEnd { batch, written_by: self.end.continued_by, ..self.end };
        self.write()
    }

    /// The disk is known to be current, so from now on the stamps prove it.
    pub fn confirm(&mut self) -> io::Result<()> {
        if std::mem::replace(&mut self.is_confirmed, true) { Ok(()) } else { self.write() }
    }

    /// The disk may be old after all, so the stamps prove nothing until they are confirmed again.
    pub fn doubt(&mut self) -> io::Result<()> {
        self.is_confirmed = false;
        let page = self.page();
        self.all().try_for_each(|it| it.write_both(page))
    }

    /// The boot that last held the stamp in memory, and so has ended. Ask before the disk is judged.
    pub fn predecessor(&self) -> Option<BootId> {
        let pages = self.memory.iter().flat_map(|it| it.pages).flatten();
        let boots = pages.filter_map(|it| Some((it.batch, it.boots?)));
        // A boot that has written nothing is later than the one that wrote the batch.
        Some(boots.max_by_key(|&(batch, [writer, running])| (batch, writer != running))?.1[1])
    }

    /// The file in `stamp_dir`, if it has a page that could not be read. Judging the
    /// disk replaces that page, which a later start might have read.
    pub fn unreadable_proof(&self) -> Option<&str> {
        Some(&self.elsewhere.as_ref()?.spoilt.as_ref()?.name)
    }

    /// Whether the data directory's own stamp rules out that any batch after `last` was acknowledged. That means
    /// something only if the stamp was synced each time, and the disk is no old copy. Ask before the disk is judged.
    pub fn own_ends_by(&self, last: BatchNo) -> bool {
        match self.local.pages.map(|page| page.filter(|it| it.incarnation == self.incarnation)) {
            [Some(one), Some(other)] => one.batch.max(other.batch) <= last,
            // The page that is gone may have spoken of the next sync.
            [Some(only), None] | [None, Some(only)] => only.batch < last,
            [None, None] => false,
        }
    }

    /// The last batch that the node can have acknowledged, if a stamp that may prove the disk says so.
    pub(crate) fn last_acknowledged(&self) -> Option<BatchNo> {
        let file = self.proof().filter(|it| it.is_whole() && it.spoilt.is_none())?;
        let is_ours = |it: &Page| it.incarnation == self.incarnation;
        let newest = file.pages.iter().flatten().max_by_key(|it| it.batch)?;
        (file.pages.iter().flatten().all(is_ours) && newest.boots.is_some()).then_some(newest.batch)
    }

    /// A `stamp_dir` that proves nothing may have replaced one that still proves the disk as it is
    /// now. Only the peers can fence that off, so the stamp in memory is then not enough.
    pub(crate) fn proof(&self) -> Option<&StampFile> {
        self.elsewhere.as_ref().or(self.memory.as_ref())
    }

    /// Call before an incarnation's first log takes the files over.
    pub(crate) fn keep_displaced(&mut self) -> io::Result<()> {
        let incarnation = self.incarnation;
        for file in self.memory.iter_mut().chain(&mut self.elsewhere) {
            let others = file.pages.iter().flatten().filter(|it| it.incarnation != incarnation);
            let newest = others.filter(|it| it.has_log()).max_by_key(|it| it.batch).copied();
            if let Some(page) = newest.filter(|_| file.displaced.is_none()) {
                file.mend()?;
                file.displaced = Some(Page { boots: None, ..page });
                write_displaced(&*file.file, file.displaced)?;
            }
        }
        Ok(())
    }

    /// Call once the disk is judged.
    pub(crate) fn displaced(&self) -> Displaced {
        let files = self.outside().filter(|it| it.displaced.is_some());
        Displaced(files.map(|it| it.file.clone()).collect())
    }

    /// Proves an incarnation that has no log yet. It has acknowledged nothing, and its directory may only
    /// be standing in for a volume that is not mounted. So each file keeps its newest page, until `begin`.
    pub(crate) fn announce(&mut self) -> io::Result<()> {
        self.is_confirmed = true;
        let page = self.page();
        self.all().try_for_each(|file| {
            file.mend()?;
            if file.is_whole() { file.write(page) } else { file.write_both(page) }
        })
    }

    /// The stamp in memory comes last, since its being blank may be the reason to doubt the others.
    fn all(&mut self) -> impl Iterator<Item = &mut StampFile> {
        [&mut self.local].into_iter().chain(&mut self.elsewhere).chain(&mut self.memory)
    }

    /// Those that no copy of the data directory holds.
    pub(crate) fn outside(&self) -> impl Iterator<Item = &StampFile> {
        self.memory.iter().chain(&self.elsewhere)
    }

    /// Makes every file say that the log ends so, whatever it said before.
    pub(crate) fn begin(&mut self, end: LogEnd, is_confirmed: bool) -> io::Result<()> {
        (self.end, self.is_confirmed) = (end, is_confirmed);
        let page = self.page();
        self.all().try_for_each(|file| {
            file.mend()?;
            file.set_back(page.incarnation, page.batch)?;
            // It is back, and the two pages speak for it from now on.
            if file.displaced.take_if(|it| it.incarnation == page.incarnation).is_some() {
                write_displaced(&*file.file, None)?;
            }
            // Either page may hold a proof.
            let is_blank = file.pages.iter().all(Option::is_none);
            if is_confirmed && !is_blank { file.write(page) } else { file.write_both(page) }
        })
    }

    fn page(&self) -> Page {
        let LogEnd { batch, written_by, continued_by } = self.end;
        let boots = self.is_confirmed.then_some([written_by, continued_by]);
        Page { incarnation: self.incarnation, batch, boots }
    }

    fn write(&mut self) -> io::Result<()> {
        let page = self.page();
        self.all().try_for_each(|it| it.write(page))
    }
}

/// The files that have a third page.
#[derive(Debug, Default)]
pub(crate) struct Displaced(Vec<Arc<dyn File>>);

impl Displaced {
    pub fn forget(&mut self) -> io::Result<()> {
        self.0.drain(..).try_for_each(|file| write_displaced(&*file, None))
    }
}

fn write_displaced(file: &dyn File, page: Option<Page>) -> io::Result<()> {
    let fields = page.map(Page::encode).unwrap_or_default();
    file.write_at(DISPLACED_AT as u64, fields.as_flattened())?;
    file.sync()
}

#[derive(Debug)]
pub(crate) struct StampFile {
    file: Arc<dyn File>,
    pages: [Option<Page>; 2],
    next_page: usize,
    displaced: Option<Page>,
    /// Whether each write is.
    is_synced: bool,
    /// Where it is, while it has a page that could not be read.
    spoilt: Option<Place>,
}

impl StampFile {
    /// Creates it, durably and blank, if it is missing.
    pub fn open(place: &Place, is_synced: bool) -> io::Result<StampFile> {
        let (disk, name) = (&*place.disk, &place.name);
        let file = match disk.open(name) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let file = disk.create(name)?;
                file.write_at(0, &[0; USUAL_BYTES])?;
                file.sync()?;
                disk.sync_dir("")?;
                file
            }
            file => file?,
        };
        let (mut bytes, has_bad_pages) = read_what_is_left(disk, name)?;
        bytes.resize(STAMP_FILE_BYTES as usize, 0);
        let spoilt = has_bad_pages.then(|| place.clone());
        let page_at = |start: usize| Page::decode(&bytes[start..][..2 * HALF_BYTES]);
        let (pages, displaced) = ([0, PAGE_BYTES].map(page_at), page_at(DISPLACED_AT));
        let [first, second] = pages.map(|page| page.map(|it| it.batch));
        Ok(StampFile {
            file,
            pages,
            next_page: usize::from(first >= second),
            displaced,
            is_synced,
            spoilt,
        })
    }

    fn is_whole(&self) -> bool {
        self.pages.iter().all(Option::is_some)
    }

    /// Call before any write. To write part of a page, the kernel would have to read the rest.
    fn mend(&mut self) -> io::Result<()> {
        let Some(Place { disk, name }) = self.spoilt.take() else { return Ok(()) };
        let mut bytes = [0; USUAL_BYTES];
        self.displaced = None;
        for (page, bytes) in self.pages.iter().zip(bytes.chunks_mut(PAGE_BYTES)) {
            let fields = page.map(Page::encode).unwrap_or_default();
            bytes[..2 * HALF_BYTES].copy_from_slice(fields.as_flattened());
        }
        replace(&*disk, &name, &bytes)?;
        self.file = disk.open(&name)?;
        Ok(())
    }

    /// How far it says that the log of `incarnation` is synced.
    pub fn reach(&self, incarnation: Incarnation) -> Option<BatchNo> {
        self.pages
            .iter()
            .flatten()
            .filter(|it| it.incarnation == incarnation)
            .map(|it| it.batch)
            .max()
    }

    /// Whether a log of `incarnation` that ends so holds everything that the node has acknowledged.
    pub fn proves(&self, incarnation: Incarnation, end: LogEnd) -> bool {
        let newest =
            |it: &&Page| it.incarnation == incarnation && Some(it.batch) == self.reach(incarnation);
        // A crash may have come between a sync and its stamp.
        let is_met = |it: &Page| {
            it.batch <= end.batch && it.boots.is_some_and(|it| it.contains(&end.written_by))
        };
        // A page that is torn, garbled or blank may have been the newer, and spoken of the next sync.
        let holds_next_sync = |it: &&Page| {
            it.batch < end.batch && it.boots.is_some_and(|[_, running]| running == end.written_by)
        };
        let pages = self.pages.iter().flatten().filter(|it| self.is_whole() || holds_next_sync(it));
        self.spoilt.is_none() && pages.filter(newest).any(is_met)
    }

    /// Whether the node has run on without the log of `incarnation` that ends so.
    pub fn has_outrun(&self, incarnation: Incarnation, end: LogEnd) -> bool {
        let displaced = self.displaced.filter(|it| it.incarnation == incarnation);
        let pages = displaced.map_or(self.pages, |it| [Some(it), None]);
        pages.iter().flatten().any(|it| match it.incarnation == incarnation {
            true => it.batch > end.batch,
            // A new incarnation finds its predecessor's stamp, and replaces that before its first batch.
            false => end.batch > BatchNo(0) && it.has_log(),
        })
    }

    /// Erases it if it speaks of another incarnation, or of a batch after `last`. The older page goes
    /// first, since alone it would prove an old copy.
    fn set_back(&mut self, incarnation: Incarnation, last: BatchNo) -> io::Result<()> {
        if self.pages.iter().flatten().any(|it| it.incarnation != incarnation || it.batch > last) {
            for number in [self.next_page, 1 - self.next_page] {
                self.pages[number] = None;
                self.file.write_at((number * PAGE_BYTES) as u64, &[0; 2 * HALF_BYTES])?;
                self.file.sync()?;
            }
        }
        Ok(())
    }

    fn write(&mut self, page: Page) -> io::Result<()> {
        let newer = 1 - self.next_page;
        let is_same = |it: Page| (it.incarnation, it.batch) == (page.incarnation, page.batch);
        let is_rewrite = self.is_whole() && self.pages[newer].is_some_and(is_same);
        self.write_page(if is_rewrite { newer } else { self.next_page }, page)
    }

    /// The newer goes first. If it is alone, filling the other would make a proof of it.
    fn write_both(&mut self, page: Page) -> io::Result<()> {
        [1 - self.next_page, self.next_page]
            .into_iter()
            .try_for_each(|it| self.write_page(it, page))
    }

    fn write_page(&mut self, number: usize, page: Page) -> io::Result<()> {
        (self.pages[number], self.next_page) = (Some(page), 1 - number);
        self.file.write_at((number * PAGE_BYTES) as u64, page.encode().as_flattened())?;
        if self.is_synced { self.file.sync() } else { Ok(()) }
    }
}

impl Page {
    /// Otherwise it only [announces](StampFiles::announce) its incarnation.
    fn has_log(self) -> bool {
        (self.batch, self.boots) != (BatchNo(0), Some(Default::default()))
    }

    fn encode(self) -> [[u8; 8]; 6] {
        let mut fields = [self.incarnation.0, self.batch.0, 0, 0, 0, 0].map(u64::to_le_bytes);
        fields[2] = xxh3_64(fields[..2].as_flattened()).to_le_bytes();
        if let Some(boots) = self.boots {
            [fields[3], fields[4]] = boots.map(|boot| boot.0.to_le_bytes());
            fields[5] = xxh3_64(fields[..5].as_flattened()).to_le_bytes();
        }
        fields
    }

    /// `None` if it is not legible.
    fn decode(bytes: &[u8]) -> Option<Page> {
        let mut fields = [[0; 8]; 6];
        fields.as_flattened_mut().copy_from_slice(bytes);
        let [incarnation, batch, _, first, second, _] = fields.map(u64::from_le_bytes);
        let page =
            Page { incarnation: Incarnation(incarnation), batch: BatchNo(batch), boots: None };
        let proof = Page { boots: Some([first, second].map(BootId)), ..page };
        [proof, page].into_iter().find(|it| it.encode() == fields)
    }
}
