//! The production engine: RocksDB, written only by ingesting one sorted file for each checkpoint.
//!
//! ```text
//! commit:  write and sync `incoming` ─► ingest it (one synced manifest edit) ─► sync the `SEAL`
//! ```
//!
//! The manifest edit is the commit point, so a crash leaves the old checkpoint or the new one.
//! RocksDB's own log, memtable and choice of compactions are never used.

mod compactor;
mod damage;
mod janitor;
mod manifest;
mod options;
mod pieces;
mod sample;
mod seal;
mod shredder;
mod tiers;
mod view;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, fs, io};

use flotilla_disk::{IoClass, IoScheduler, STEP_BYTES};
use flotilla_types::codec::{Decoder, Encode};
use parking_lot::Mutex;
use rocksdb::{Cache, DB, ErrorKind, SstFileWriter, properties};

use self::compactor::Compactor;
use self::damage::Damage;
use self::janitor::{Footprint, Janitor};
pub use self::options::RocksOptions;
use self::sample::Sample;
use self::seal::Seal;
use self::view::{GarbageFilters, LiveViews, RocksView};
use crate::{Checkpoint, Debt, Engine, EngineError, EngineStats, View};

/// Holds the format and the number of the last checkpoint, as two varints.
const ENGINE_KEY: &[u8] = &[0];
const FORMAT: u64 = 3;
const INCOMING: &str = "incoming";

pub struct RocksEngine {
    db: Arc<DB>,
    views: Arc<LiveViews>,
    current: Mutex<Arc<RocksView>>,
    compactor: Arc<Compactor>,
    janitor: Janitor,
    damage: Damage,
    /// Where the next checkpoint is written. Locked for a whole commit.
    incoming: Mutex<PathBuf>,
    direct_io: bool,
    cache: Mutex<Cache>,
    most_cache_bytes: usize,
    scheduler: Arc<IoScheduler>,
}

impl RocksEngine {
    /// Opens the engine in the directory `path`, or creates one if nothing was ever committed there.
    pub fn open(path: impl AsRef<Path>, settings: RocksOptions) -> Result<Self, EngineError> {
        let path = path.as_ref();
        let seal = Seal::open(path)?;
        manifest::check(path, seal.checkpoint > 0)?;
        let incoming = path.join(INCOMING);
        if incoming.try_exists()? {
            fs::remove_file(&incoming)?;
        }
        let views = Arc::new(LiveViews::default());
        let scheduler = settings.scheduler.clone();
        let filters = GarbageFilters { views: views.clone(), scheduler: scheduler.clone() };
        let direct_io = options::allows_direct_io(&path.join(seal::NAME));
        let cache = Cache::new_hyper_clock_cache(settings.cache_bytes, 0);
        let mut options = options::database(&cache, direct_io, filters)?;
        options.create_if_missing(seal.checkpoint == 0);
        let damage = Damage::default();
        options.add_event_listener(damage.clone());
        let db = Arc::new(DB::open(&options, path)?);

        // RocksDB takes a manifest that was cut short for one whose last write was torn.
        let number = last_checkpoint(&db)?;
        if number < seal.checkpoint {
            return Err(EngineError::Damaged(format!(
                "checkpoint {} was committed, but the manifest ends at checkpoint {number}",
                seal.checkpoint
            )));
        }
        let current = Mutex::new(views.create(db.clone(), number));
        let compactor = Compactor::new(db.clone(), scheduler.clone(), damage.clone());
        let janitor = Janitor::new(compactor.clone(), views.clone(), seal);
        let incoming = Mutex::new(incoming);
        let engine = RocksEngine {
            db,
            views,
            current,
            compactor,
            janitor,
            damage,
            incoming,
            direct_io,
            cache: Mutex::new(cache),
            most_cache_bytes: settings.cache_bytes,
            scheduler,
        };
        engine.janitor.record(number, Footprint::default())?;
        engine.fit_cache();
        engine.compactor.start_merges()?;
        Ok(engine)
    }
}

impl Engine for RocksEngine {
    fn view(&self) -> Arc<dyn View> {
        self.current.lock().clone()
    }

    fn commit(&self, mut checkpoint: Checkpoint) -> Result<Arc<dyn View>, EngineError> {
        let incoming = self.incoming.lock();
        self.compactor.check()?;
        let before = self.current.lock().clone();
        let number = before.number + 1;
        let mut sample = Sample::default();
        let bytes = self.write_file(&incoming, number, &mut checkpoint, &mut sample)?;
        self.db.ingest_external_file_opts(&options::ingestion(), vec![&*incoming])?;
        self.fit_cache();

        let footprint = sample
            .footprint(&*before, checkpoint.dropped_ranges())
            .or_else(|error| self.damage.absorb(error).map(|()| Footprint::default()))?;
        self.janitor.record(number, footprint)?;
        let view = self.views.create(self.db.clone(), number);
        *self.current.lock() = view.clone();
        self.compactor.on_checkpoint(bytes, before.reads())?;
        Ok(view)
    }

    fn debt(&self) -> Debt {
        self.compactor.debt()
    }

    fn stats(&self) -> EngineStats {
        let property = |name| self.db.property_int_value(name).ok().flatten().unwrap_or(0);
        let shelves = self.compactor.shelves().unwrap_or_default();
        EngineStats {
            disk_bytes: property(properties::TOTAL_SST_FILES_SIZE),
            sorted_runs: tiers::runs(&shelves) as u64,
            compaction_debt_bytes: self.compactor.merging_bytes(),
            cache_bytes: property(properties::BLOCK_CACHE_USAGE),
        }
    }

    fn damage(&self) -> Vec<crate::Damage> {
        let Some(EngineError::Damaged(why)) = self.damage.get() else { return Vec::new() };
        vec![crate::Damage::everywhere(why.clone())]
    }
}

impl Drop for RocksEngine {
    /// Views may outlive the engine, and the last closes the database. That must not be one that a
    /// compaction has borrowed, or it would wait for itself.
    fn drop(&mut self) {
        self.janitor.stop(|| self.compactor.stop());
        self.db.cancel_all_background_work(true);
    }
}

impl fmt::Debug for RocksEngine {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("RocksEngine").field(&self.db.path()).finish()
    }
}

impl RocksEngine {
    fn fit_cache(&self) {
        let stored_bytes = self.db.property_int_value(properties::TOTAL_SST_FILES_SIZE);
        let wanted = options::wanted_cache_bytes(stored_bytes.ok().flatten().unwrap_or(0));
        self.cache.lock().set_capacity(wanted.min(self.most_cache_bytes));
    }

    /// Returns the file's size, once it is synced.
    fn write_file(
        &self,
        path: &Path,
        number: u64,
        checkpoint: &mut Checkpoint,
        sample: &mut Sample,
    ) -> Result<u64, EngineError> {
        let (format, writing) = options::checkpoint_file(self.direct_io);
        let mut file = SstFileWriter::create_with_env_options(&format, &writing);
        file.open(path)?;
        let mut stamp = Vec::new();
        stamp.varint(FORMAT);
        stamp.varint(number);
        file.put(ENGINE_KEY, stamp)?;
        let mut step_bytes = 0;
        checkpoint.write(&mut |key, value| {
            step_bytes += key.len() + value.map_or(0, <[u8]>::len);
            if step_bytes >= STEP_BYTES {
                self.scheduler.admit(IoClass::Checkpoint, std::mem::take(&mut step_bytes));
            }
            sample.offer(key, value);
            Ok(match value {
                Some(value) => file.put(key, value),
                None => file.delete(key),
            }?)
        })?;
        for range in checkpoint.dropped_ranges() {
            file.delete_range(range.start, range.end)?;
        }
        file.finish()?;
        Ok(file.file_size())
    }
}

fn last_checkpoint(db: &DB) -> Result<u64, EngineError> {
    let Some(stamp) = db.get(ENGINE_KEY)? else { return Ok(0) };
    let mut decoder = Decoder(&stamp);
    match decoder.varint()? {
        FORMAT => Ok(decoder.varint()?),
        other => {
            Err(EngineError::Io(format!("it has format {other}, and this version reads {FORMAT}")))
        }
    }
}

impl From<rocksdb::Error> for EngineError {
    fn from(error: rocksdb::Error) -> EngineError {
        let damaged = match error.kind() {
            ErrorKind::Corruption => true,
            // The C interface has no code for a missing file, only these words.
            ErrorKind::IOError => error.as_ref().starts_with("IO error: No such file or directory"),
            // Damage costs a node its data, so nothing that a bug of ours could cause counts as it.
            _ => false,
        };
        if damaged { EngineError::Damaged(error.into()) } else { EngineError::Io(error.into()) }
    }
}

impl From<io::Error> for EngineError {
    fn from(error: io::Error) -> EngineError {
        EngineError::Io(error.to_string())
    }
}
