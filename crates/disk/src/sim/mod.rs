//! A seeded disk in memory that keeps no more than [`Disk`] promises.
//!
//! An *operation* is anything that changes the disk: a write, sync, creation, rename or removal.

mod contents;
mod names;

use std::collections::BTreeMap;
use std::fmt;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::{Mutex, MutexGuard};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::{Disk, File, Metadata, PAGE_BYTES, check_direct_write};
use contents::{Contents, SECTOR_BYTES};
use names::{Inode, Names, ROOT};

pub struct SimDisk(Arc<Mutex<State>>);

#[derive(Clone)]
struct State {
    rng: SmallRng,
    names: Names,
    /// A named inode that is not here is a directory.
    files: BTreeMap<Inode, Stored>,
    last_inode: Inode,
    capacity_bytes: u64,
    operations: u64,
    read_bytes: u64,
    written_bytes: u64,
    cut_power_at: Option<u64>,
    fail_at: Option<u64>,
    /// Bytes that cannot be read until they have been written again.
    bad_sectors: Vec<(Inode, usize)>,
    fill_at: Option<u64>,
    /// The first write from this operation on goes wrong in this way.
    stray: Option<(u64, Stray)>,
    powered: bool,
    /// Files that were opened before a power loss stay dead after it.
    boot: u64,
}

/// How a write can go wrong, and still be reported as done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stray {
    /// The old bytes stay.
    Lost,
    /// They stay, and the new ones overwrite some other pages of any file.
    Misdirected,
}

#[derive(Clone, Default)]
struct Stored {
    contents: Contents,
    handles: usize,
}

impl SimDisk {
    pub fn new(seed: u64) -> SimDisk {
        SimDisk(Arc::new(Mutex::new(State {
            rng: SmallRng::seed_from_u64(seed),
            names: Names::default(),
            files: BTreeMap::new(),
            last_inode: ROOT,
            capacity_bytes: 1 << 40,
            operations: 0,
            read_bytes: 0,
            written_bytes: 0,
            cut_power_at: None,
            fail_at: None,
            bad_sectors: Vec::new(),
            fill_at: None,
            stray: None,
            powered: true,
            boot: 0,
        })))
    }

    /// Loses, reorders and tears whatever is unsynced, cancels planned faults, and powers up again.
    pub fn power_loss(&self) {
        let state = &mut *self.0.lock();
        state.names.power_loss(&mut state.rng);
        for file in state.files.values_mut() {
            file.contents.power_loss(&mut state.rng);
            file.handles = 0;
        }
        state.cut_power_at = None;
        state.fail_at = None;
        state.powered = true;
        state.boot += 1;
        state.collect_garbage();
    }

    /// Lets `operations` more succeed. Then every call fails until [`SimDisk::power_loss`].
    pub fn cut_power_after(&self, operations: u64) {
        let mut state = self.0.lock();
        state.cut_power_at = Some(state.operations + operations);
    }

    /// Lets `operations` more succeed, and fails the next one only.
    pub fn fail_after(&self, operations: u64) {
        let mut state = self.0.lock();
        state.fail_at = Some(state.operations + operations);
    }

    /// After `operations` more, the capacity becomes what the files then take.
    pub fn fill_after(&self, operations: u64) {
        let mut state = self.0.lock();
        state.fill_at = Some(state.operations + operations);
    }

    /// Damage: after `operations` more, the next write strays.
    pub fn stray_after(&self, operations: u64, how: Stray) {
        let mut state = self.0.lock();
        state.stray = Some((state.operations + operations, how));
    }

    /// Whether a planned power cut or failure is still to come.
    pub fn fault_pending(&self) -> bool {
        let state = self.0.lock();
        [state.cut_power_at, state.fail_at].iter().flatten().any(|at| *at >= state.operations)
    }

    /// How many operations have been tried so far.
    pub fn operations(&self) -> u64 {
        self.0.lock().operations
    }

    /// All that has been read so far.
    pub fn read_bytes(&self) -> u64 {
        self.0.lock().read_bytes
    }

    /// All that has been written so far.
    pub fn written_bytes(&self) -> u64 {
        self.0.lock().written_bytes
    }

    /// Writes that would take the files beyond this fail with [`ErrorKind::StorageFull`].
    pub fn set_capacity(&self, bytes: u64) {
        let mut state = self.0.lock();
        (state.capacity_bytes, state.fill_at) = (bytes, None);
    }

    pub fn used_bytes(&self) -> u64 {
        self.0.lock().used_bytes(ROOT)
    }

    /// An independent copy, inodes and unsynced writes included. After a
    /// [`power_loss`](SimDisk::power_loss) it is what a block-level snapshot would hold.
    pub fn image(&self) -> SimDisk {
        let mut state = self.0.lock();
        // Real copies do not draw the same salts.
        let rng = SmallRng::seed_from_u64(state.rng.random());
        SimDisk(Arc::new(Mutex::new(State { rng, ..state.clone() })))
    }

    /// Damage: flips one bit of a file, counted from its start.
    pub fn flip_bit(&self, path: &str, bit: u64) {
        self.damage(path, |contents| contents.cached[(bit / 8) as usize] ^= 1 << (bit % 8));
    }

    /// Damage: any read that includes this byte fails with `EIO`, until it is written or [mended](Self::mend_sectors).
    pub fn spoil_sector(&self, path: &str, byte: u64) {
        let mut state = self.0.lock();
        let inode = state.names.find(path).expect("the file to damage exists");
        state.bad_sectors.push((inode, byte as usize));
    }

    pub fn mend_sectors(&self) {
        self.0.lock().bad_sectors.clear();
    }

    /// Damage: cuts a file short.
    pub fn truncate(&self, path: &str, len: u64) {
        self.damage(path, |contents| contents.truncate(len as usize));
    }

    fn damage(&self, path: &str, harm: impl FnOnce(&mut Contents)) {
        let mut state = self.0.lock();
        let inode = state.names.find(path).expect("the file to damage exists");
        harm(state.contents(inode));
    }

    fn powered(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.0.lock();
        if state.powered { Ok(state) } else { Err(no_power()) }
    }

    fn operate(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.powered()?;
        state.count_operation()?;
        Ok(state)
    }

    fn handle(
        &self,
        state: &mut State,
        inode: Inode,
        is_direct: bool,
    ) -> io::Result<Arc<dyn File>> {
        state.files.get_mut(&inode).ok_or(ErrorKind::IsADirectory)?.handles += 1;
        Ok(Arc::new(SimFile { disk: SimDisk(self.0.clone()), inode, boot: state.boot, is_direct }))
    }
}

fn no_power() -> io::Error {
    io::Error::other("the simulated disk lost power")
}

impl State {
    fn count_operation(&mut self) -> io::Result<()> {
        let this = Some(self.operations);
        self.operations += 1;
        if this == self.fill_at {
            self.capacity_bytes = self.used_bytes(ROOT);
        }
        if this == self.cut_power_at {
            self.powered = false;
            return Err(no_power());
        }
        if this == self.fail_at { Err(io::Error::other("simulated I/O error")) } else { Ok(()) }
    }

    fn overwrite_anywhere(&mut self, bytes: &[u8]) {
        let nth = self.rng.random_range(0..self.files.len());
        let cached = &mut self.files.values_mut().nth(nth).expect("it is in range").contents.cached;
        let page = self.rng.random_range(0..cached.len().div_ceil(PAGE_BYTES).max(1));
        cached[page * PAGE_BYTES..].iter_mut().zip(bytes).for_each(|(old, new)| *old = *new);
    }

    fn link_new(&mut self, path: &str) -> io::Result<Inode> {
        self.last_inode += 1;
        self.names.relink(self.last_inode, None, Some(path))?;
        Ok(self.last_inode)
    }

    fn contents(&mut self, inode: Inode) -> &mut Contents {
        &mut self.files.get_mut(&inode).expect("a file, not a directory").contents
    }

    fn used_bytes(&self, inode: Inode) -> u64 {
        match self.files.get(&inode) {
            Some(file) => file.contents.allocated_bytes() as u64,
            None => self.names.list(inode).map(|(_, child)| self.used_bytes(child)).sum(),
        }
    }

    fn free_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.used_bytes(ROOT))
    }

    fn check_space(&mut self, inode: Inode, range: &Range<usize>) -> io::Result<()> {
        let growth = self.contents(inode).growth(range) as u64;
        if growth > 0 && growth > self.free_bytes() {
            return Err(ErrorKind::StorageFull.into());
        }
        Ok(())
    }

    fn remove(&mut self, path: &str) -> io::Result<()> {
        let inode = self.names.find(path)?;
        self.names.relink(inode, Some(path), None)
    }

    fn collect_garbage(&mut self) {
        self.files.retain(|inode, file| file.handles > 0 || self.names.mentions(*inode));
    }
}

impl Disk for SimDisk {
    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let mut state = self.operate()?;
        let inode = state.names.find(path).or_else(|_| state.link_new(path))?;
        state.files.entry(inode).or_default().contents.truncate(0);
        self.handle(&mut state, inode, false)
    }

    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let mut state = self.powered()?;
        let inode = state.names.find(path)?;
        self.handle(&mut state, inode, false)
    }

    fn open_direct(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let mut state = self.powered()?;
        let inode = state.names.find(path)?;
        self.handle(&mut state, inode, true)
    }

    fn create_dir(&self, path: &str) -> io::Result<()> {
        let mut state = self.operate()?;
        state.names.find(path).or_else(|_| state.link_new(path)).map(drop)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.operate()?;
        let inode = state.names.find(from)?;
        state.names.relink(inode, Some(from), Some(to))
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.operate()?.remove(path)
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        let state = self.powered()?;
        Ok(state.names.list(state.names.find(dir)?).map(|(name, _)| name.to_owned()).collect())
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        let mut state = self.operate()?;
        let dir = state.names.find(dir)?;
        state.names.sync(dir);
        state.collect_garbage();
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.powered()?.free_bytes())
    }

    fn salt(&self) -> u64 {
        self.0.lock().rng.random()
    }
}

impl fmt::Debug for SimDisk {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("SimDisk")
    }
}

#[derive(Debug)]
struct SimFile {
    disk: SimDisk,
    inode: Inode,
    boot: u64,
    is_direct: bool,
}

impl SimFile {
    fn state(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.disk.powered()?;
        if state.boot == self.boot { Ok(state) } else { Err(no_power()) }
    }
}

impl File for SimFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut state = self.state()?;
        let range = offset as usize..offset as usize + buffer.len();
        if state.bad_sectors.iter().any(|(inode, at)| *inode == self.inode && range.contains(at)) {
            return Err(rustix::io::Errno::IO.into());
        }
        state.read_bytes += buffer.len() as u64;
        let bytes = state.contents(self.inode).cached.get(range);
        buffer.copy_from_slice(bytes.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if self.is_direct {
            check_direct_write(offset, bytes)?;
        }
        let mut state = self.state()?;
        state.check_space(self.inode, &(offset as usize..offset as usize + bytes.len()))?;
        let range = offset as usize..offset as usize + bytes.len();
        state.bad_sectors.retain(|(inode, at)| *inode != self.inode || !range.contains(at));
        state.written_bytes += bytes.len() as u64;
        let operation = state.operations;
        let outcome = state.count_operation();
        if let Some((_, how)) = state.stray.take_if(|(from, _)| *from <= operation) {
            state.contents(self.inode).allocate(offset as usize..offset as usize + bytes.len());
            if how == Stray::Misdirected {
                state.overwrite_anywhere(bytes);
            }
            return outcome;
        }
        let written =
            if outcome.is_ok() { bytes.len() } else { state.rng.random_range(0..=bytes.len()) };
        state.contents(self.inode).write(offset as usize, &bytes[..written]);
        outcome
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.state()?;
        let outcome = state.count_operation();
        if outcome.is_ok() {
            state.contents(self.inode).sync();
        } else if state.powered {
            state.contents(self.inode).fail_sync();
        }
        outcome
    }

    fn allocate(&self, range: Range<u64>) -> io::Result<()> {
        let (mut state, range) = (self.state()?, range.start as usize..range.end as usize);
        state.check_space(self.inode, &range)?;
        state.count_operation()?;
        state.contents(self.inode).allocate(range);
        Ok(())
    }

    fn punch_hole(&self, range: Range<u64>) -> io::Result<()> {
        let mut state = self.state()?;
        state.count_operation()?;
        state.contents(self.inode).punch_hole(range.start as usize..range.end as usize);
        Ok(())
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        let mut state = self.state()?;
        state.count_operation()?;
        state.contents(self.inode).set_len(len as usize);
        Ok(())
    }

    fn sector_bytes(&self) -> usize {
        if self.is_direct { SECTOR_BYTES } else { 1 }
    }

    fn fd(&self) -> Option<BorrowedFd<'_>> {
        None
    }

    fn set_modified(&self, _: SystemTime) -> io::Result<()> {
        self.state().map(drop)
    }

    fn metadata(&self) -> io::Result<Metadata> {
        let mut state = self.state()?;
        let contents = state.contents(self.inode);
        Ok(Metadata {
            len: contents.cached.len() as u64,
            allocated_bytes: contents.allocated_bytes() as u64,
            inode: self.inode,
            born: None,
            modified: None,
            changed: None,
        })
    }
}

impl Drop for SimFile {
    fn drop(&mut self) {
        let mut state = self.disk.0.lock();
        if state.boot == self.boot {
            state.files.get_mut(&self.inode).expect("open files are kept").handles -= 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// For many seeds: which of two pages hold ones after `act` and a power loss.
    fn survivors(act: impl Fn(&SimDisk, &dyn File)) -> BTreeSet<[bool; 2]> {
        let outcome = |seed| {
            let disk = SimDisk::new(seed);
            let file = disk.create("f").unwrap();
            file.write_at(0, &[0; 2 * PAGE_BYTES]).unwrap();
            file.sync().and(disk.sync_dir("")).unwrap();
            file.write_at(0, &[1; 2 * PAGE_BYTES]).unwrap();
            act(&disk, &*file);
            disk.power_loss();
            let mut pages = [[0; PAGE_BYTES]; 2];
            disk.open("f").unwrap().read_at(0, pages.as_flattened_mut()).unwrap();
            pages.map(|page| page == [1; PAGE_BYTES])
        };
        (0..200).map(outcome).collect()
    }

    #[test]
    fn synced_pages_survive_and_unsynced_ones_survive_in_any_order() {
        assert_eq!(survivors(|_, file| file.sync().unwrap()), [[true, true]].into());
        assert_eq!(survivors(|_, _| ()).len(), 4);
    }

    #[test]
    fn a_sync_after_a_failed_one_proves_nothing() {
        let outcomes = survivors(|disk, file| {
            disk.fail_after(0);
            file.sync().unwrap_err();
            file.sync().unwrap();
        });
        assert!(outcomes.contains(&[false, false]));
    }

    #[test]
    fn an_unsynced_rename_happens_whole_or_not_at_all() {
        let outcome = |seed| {
            let disk = SimDisk::new(seed);
            disk.create_dir("a").and(disk.create("a/f")).unwrap();
            disk.sync_dir("a").and(disk.sync_dir("")).and(disk.rename("a", "b")).unwrap();
            disk.power_loss();
            ["a/f", "b/f"].map(|path| disk.open(path).is_ok())
        };
        assert_eq!(
            (0..20).map(outcome).collect::<BTreeSet<_>>(),
            [[true, false], [false, true]].into()
        );
    }
}
