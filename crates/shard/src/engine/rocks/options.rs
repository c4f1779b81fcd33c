//! How RocksDB is tuned. `journal/state-engine.md` has the measurements.

use std::path::Path;
use std::sync::Arc;

use flotilla_disk::IoScheduler;
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, BlockBasedPinningTier, Cache, DBCompressionType, Env,
    EnvOptions, IngestExternalFileOptions, LogLevel, Options, SliceTransform,
};

use super::tiers::LEVELS;
use super::view::GarbageFilters;
use crate::{EngineError, keys};

pub(super) const FILE_BYTES: u64 = 32 << 20;
/// The most that one step of pushing runs down should read, and so the free disk that it needs.
pub(super) const PIECE_BYTES: u64 = 96 << 20;
const STEP_BYTES: u64 = flotilla_disk::STEP_BYTES as u64;
const LEAST_CACHE_BYTES: u64 = 64 << 20;
const STORED_PER_CACHED: u64 = 40;

#[derive(Clone, Debug)]
pub struct RocksOptions {
    /// Bounds the memory for filters, indexes and blocks. It fills only as they are read.
    pub cache_bytes: usize,
    pub scheduler: Arc<IoScheduler>,
}

impl Default for RocksOptions {
    fn default() -> RocksOptions {
        RocksOptions { cache_bytes: 256 << 20, scheduler: Arc::default() }
    }
}

pub(super) fn database(
    cache: &Cache,
    direct_io: bool,
    filters: GarbageFilters,
) -> Result<Options, EngineError> {
    let mut options = for_files(merged_tables(cache));
    let mut env = Env::new()?;
    env.lower_thread_pool_cpu_priority();
    options.set_env(&env);
    options.set_max_background_jobs(1);
    options.set_max_file_opening_threads(4);

    // An idle engine writes nothing, wakes for nothing and reserves no disk.
    options.set_stats_dump_period_sec(0);
    options.set_stats_persist_period_sec(0);
    options.set_log_level(LogLevel::Warn);
    options.set_keep_log_file_num(2);
    options.set_max_log_file_size(1 << 20);
    options.set_allow_fallocate(false);
    options.set_max_manifest_file_size(4 << 20);
    // Whoever drops the last reader of a merged file does not wait for its deletion.
    options.set_avoid_unnecessary_blocking_io(true);

    // The page cache would hold whole blocks for the sake of one row each.
    options.set_use_direct_reads(direct_io);
    options.set_use_direct_io_for_flush_and_compaction(direct_io);

    options.set_disable_auto_compactions(true);
    options.set_num_levels(LEVELS as i32);
    // No level is ever too full, so RocksDB wants none above those in use, and ingests to level 0.
    options.set_max_bytes_for_level_base(1 << 50);
    options.set_max_bytes_for_level_multiplier(1.0);
    options.set_target_file_size_base(FILE_BYTES);
    options.set_max_compaction_bytes(PIECE_BYTES);
    options.set_writable_file_max_buffer_size(STEP_BYTES);
    options.set_bytes_per_sync(STEP_BYTES);
    // Each step waits for the last, so a merge goes at the disk's pace and never fills its queue.
    options.set_strict_bytes_per_sync(true);
    options.set_compaction_readahead_size(STEP_BYTES as usize);
    options.set_compaction_filter_factory(filters);
    Ok(options)
}

/// A checkpoint's filter and index are each one block, which is quicker to probe. Every read probes
/// these files, and they are small and few enough for the blocks to stay pinned.
pub(super) fn checkpoint_file(direct: bool) -> (Options, EnvOptions) {
    let mut writing = EnvOptions::default();
    writing.set_writable_file_max_buffer_size(STEP_BYTES as usize);
    writing.set_bytes_per_sync(STEP_BYTES);
    writing.set_allow_fallocate(false);
    writing.set_use_direct_writes(direct);
    (for_files(tables()), writing)
}

/// Whether the file system that holds `file` lets I/O go around the page cache.
pub(super) fn allows_direct_io(file: &Path) -> bool {
    #[cfg(target_os = "linux")]
    return rustix::fs::open(file, rustix::fs::OFlags::DIRECT, rustix::fs::Mode::empty()).is_ok();
    #[cfg(not(target_os = "linux"))]
    return false;
}

/// Room for every filter and index, and for a few blocks of data. Rows make better use of the rest.
pub(super) fn wanted_cache_bytes(stored_bytes: u64) -> usize {
    (LEAST_CACHE_BYTES + stored_bytes / STORED_PER_CACHED) as usize
}

pub(super) fn ingestion() -> IngestExternalFileOptions {
    let mut options = IngestExternalFileOptions::default();
    options.set_move_files(true);
    options
}

fn for_files(tables: BlockBasedOptions) -> Options {
    let mut options = Options::default();
    options.set_compression_type(DBCompressionType::None);
    options.set_prefix_extractor(SliceTransform::create("flotilla.2", keys::group, Some(|_| true)));
    options.set_block_based_table_factory(&tables);
    options
}

fn tables() -> BlockBasedOptions {
    let mut tables = BlockBasedOptions::default();
    tables.set_block_size(4 << 10);
    // Filters hold groups, not keys: one entry for a partition's items, and one for a log's records.
    tables.set_bloom_filter(14.0, false);
    tables.set_whole_key_filtering(false);
    tables
}

/// Filters and indexes come in small pieces and live in the cache, so that neither their memory nor
/// the cost of a miss grows with the data.
fn merged_tables(cache: &Cache) -> BlockBasedOptions {
    let mut tables = tables();
    tables.set_block_cache(cache);
    tables.set_cache_index_and_filter_blocks(true);
    tables.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    tables.set_partition_filters(true);
    tables.set_metadata_block_size(16 << 10);
    tables.set_pin_top_level_index_and_filter(true);
    tables.set_unpartitioned_pinning_tier(BlockBasedPinningTier::All);
    tables
}
