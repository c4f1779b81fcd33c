//! Makes versions durable, and finds the last one again.
//!
//! ```text
//! save:  write a record, twice ─► sync the heap ─► write and sync one root ─► then the other
//! ```
//!
//! The manifest is a short chain of records in the heap. Each defines the runs that no earlier one
//! has, and lists every partition. A chain that has grown long is replaced by a single record.

mod record;
mod root;

use std::sync::Arc;

use flotilla_disk::Disk;

use self::record::Definitions;
use self::root::Roots;
use crate::Result;
use crate::blob::{Blob, BlobWriter};
use crate::heap::Purpose;
use crate::storage::{Reader, Storage};
use crate::version::Version;

/// A root has room for well over this many handles.
const MOST_RECORDS: usize = 64;

#[derive(Debug)]
pub(crate) struct Manifest {
    storage: Arc<Storage>,
    roots: Roots,
    records: Vec<Arc<Blob>>,
    /// The runs that `records` define. `None` if the next record must stand alone.
    defined: Option<Definitions>,
    /// Invariant: whatever a root on disk may name is held here, so that it is not overwritten.
    durable: Arc<Version>,
    /// After a failure to write the roots, nobody knows which of two versions they name.
    failure: Option<(crate::Error, Arc<Version>, Vec<Arc<Blob>>)>,
}

impl Manifest {
    pub fn open(disk: &dyn Disk, dir: &str, storage: Arc<Storage>) -> Result<Manifest> {
        // The roots are made before any file of the heap.
        let (roots, handles) = Roots::open(disk, dir, !storage.heap.has_files())?;
        let records = handles.into_iter().map(|handle| handle.claim(&storage.heap).map(Arc::new));
        let records: Vec<_> = records.collect::<Result<_>>()?;
        let reader = &mut Reader::new(&storage, None);
        let contents = records.iter().map(|record| record.read(0..record.len, reader));
        let durable = record::decode(&contents.collect::<Result<Vec<_>>>()?, &storage.heap)?;
        Ok(Manifest { storage, roots, records, defined: None, durable, failure: None })
    }

    pub fn version(&self) -> &Arc<Version> {
        &self.durable
    }

    /// Of the oldest record.
    pub fn epoch(&self) -> u32 {
        self.records.first().map_or(u32::MAX, |record| record.epoch())
    }

    pub fn save(&mut self, version: &Arc<Version>) -> Result<()> {
        if let Some((error, ..)) = &self.failure {
            return Err(error.clone());
        }
        self.roots.reserve()?;
        let may_extend = !self.is_long() && self.epoch() == self.storage.heap.epoch();
        let is_mostly_live = |defined: &Definitions| defined.len() <= 2 * version.runs().count();
        let defined = self.defined.take().filter(|it| may_extend && is_mostly_live(it));
        let (mut defined, mut records) = match defined {
            Some(defined) => (defined, self.records.clone()),
            None => Default::default(),
        };
        let mut writer = BlobWriter::new(self.storage.clone(), Purpose::Replacement);
        writer.push_block(&record::encode(version, &mut defined));
        records.push(Arc::new(writer.finish(true)?));
        self.storage.heap.sync()?;
        if let Err(error) = self.roots.write(&records) {
            self.failure = Some((error.clone(), version.clone(), records));
            return Err(error);
        }
        (self.records, self.defined, self.durable) = (records, Some(defined), version.clone());
        Ok(())
    }

    fn is_long(&self) -> bool {
        let mut sizes = self.records.iter().map(|record| record.disk_bytes());
        let first = sizes.next().unwrap_or(0);
        self.records.len() >= MOST_RECORDS || sizes.sum::<u64>() >= first
    }
}
