//! How RocksDB is tuned. `journal/state-engine.md` has the measurements.

use std::sync::Arc;
use std::time::Duration;

use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, DBCompressionType, Env, EnvOptions,
    IngestExternalFileOptions, LogLevel, Options, SliceTransform,
};

use super::view::LiveViews;
pub(crate) use crate::knob;
use crate::{EngineError, keys};

pub(super) const FILE_BYTES: u64 = 64 << 20;
/// The most that one step of pushing runs down should read, and so the free disk that it needs.
pub(super) const PIECE_BYTES: u64 = 256 << 20;
/// Files are written back in steps this small, so that the shared log's syncs do not queue behind
/// a whole file.
const BYTES_PER_SYNC: u64 = 512 << 10;
/// Garbage that the janitor's estimates missed stays no longer than this.
const REWRITE_EVERY: Duration = Duration::from_secs(7 * 24 * 3600);

#[derive(Clone, Debug)]
pub struct RocksOptions {
    /// Bounds the memory for data, index and filter blocks together. It fills only as they are read.
    pub cache_bytes: usize,
    /// For compaction, at the lowest CPU priority. All engines in a process share them.
    pub background_threads: usize,
    /// How long writes must have been few before garbage is compacted away for its own sake.
    pub reclaim_after: Duration,
}

impl Default for RocksOptions {
    fn default() -> RocksOptions {
        let reclaim_after = Duration::from_secs(10);
        RocksOptions { cache_bytes: 256 << 20, background_threads: 2, reclaim_after }
    }
}

pub(super) fn database(
    settings: &RocksOptions,
    views: Arc<LiveViews>,
    partitioned: bool,
) -> Result<Options, EngineError> {
    let mut options = Options::default();
    let threads = settings.background_threads.clamp(1, 64) as i32;
    let mut env = Env::new()?;
    env.set_low_priority_background_threads(threads);
    if knob("NICE", 1) == 1 {
        env.lower_thread_pool_cpu_priority();
    }
    options.set_env(&env);
    // The one knob that replaces these would start flush threads, which have nothing to do here.
    #[expect(deprecated)]
    {
        options.set_max_background_compactions(threads);
        options.set_max_background_flushes(1);
    }
    options.set_max_file_opening_threads(4);

    // An idle engine writes nothing, wakes for nothing and reserves no disk.
    options.set_stats_dump_period_sec(0);
    options.set_stats_persist_period_sec(0);
    options.set_log_level(LogLevel::Warn);
    options.set_keep_log_file_num(2);
    options.set_max_log_file_size(1 << 20);
    options.set_allow_fallocate(false);
    options.set_max_manifest_file_size(4 << 20);
    options.set_avoid_unnecessary_blocking_io(true);

    options.set_level_zero_file_num_compaction_trigger(knob("TRIGGER", 4) as i32);
    options.set_write_buffer_size(64 << 20);
    if knob("MEMTABLE", 0) == 1 {
        options.set_max_write_buffer_number(3);
        options.set_allow_concurrent_memtable_write(false);
        options.set_memtable_prefix_bloom_ratio(0.02);
    }
    options.set_allow_mmap_reads(knob("MMAP", 0) == 1);
    if knob("STYLE", 0) == 2 {
        options.set_compaction_style(rocksdb::DBCompactionStyle::Universal);
        let mut universal = rocksdb::UniversalCompactOptions::default();
        universal.set_size_ratio(knob("RATIO", 1) as i32);
        universal.set_min_merge_width(knob("WIDTH", 2) as i32);
        universal.set_max_read_amp(knob("RUNS", knob("TRIGGER", 4)) as i32);
        options.set_universal_compaction_options(&universal);
    }
    options.set_max_bytes_for_level_base(((knob("BASE", 512) / knob("SCALE", 1)) as u64) << 20);
    options.set_target_file_size_base(FILE_BYTES / knob("SCALE", 1) as u64);
    options.set_max_compaction_bytes(512 << 20);
    options.set_bytes_per_sync(BYTES_PER_SYNC);
    options.set_compression_type(DBCompressionType::None);
    options.set_periodic_compaction_seconds(REWRITE_EVERY.as_secs());
    if knob("STYLE", 0) == 0 {
        options.set_disable_auto_compactions(true);
        options.set_num_levels(super::tiers::LEVELS as i32);
        options.set_max_compaction_bytes(PIECE_BYTES);
        // No level is ever too full, so RocksDB wants none above those in use, and ingests to level 0.
        options.set_max_bytes_for_level_base(1 << 50);
        options.set_max_bytes_for_level_multiplier(1.0);
    }
    options.set_compaction_filter_factory(super::view::GarbageFilters(views));

    options.set_prefix_extractor(SliceTransform::create("flotilla.1", keys::group, Some(|_| true)));
    options.set_block_based_table_factory(&tables(settings, partitioned));
    Ok(options)
}

fn tables(settings: &RocksOptions, partitioned: bool) -> BlockBasedOptions {
    let mut tables = BlockBasedOptions::default();
    tables.set_block_cache(&Cache::new_hyper_clock_cache(settings.cache_bytes, 0));
    tables.set_block_size(knob("BLOCK", 4096));
    if knob("LRU", 0) == 1 {
        tables.set_block_cache(&Cache::new_lru_cache(settings.cache_bytes));
    }
    if knob("FIXED", 0) == 1 {
        tables.set_block_cache(&Cache::new_hyper_clock_cache(
            settings.cache_bytes,
            knob("BLOCK", 4096),
        ));
    }
    tables.set_metadata_block_size(knob("META", 4096));
    tables.set_block_restart_interval(knob("RESTART", 16) as i32);
    if knob("HASH", 0) == 1 {
        tables.set_data_block_index_type(rocksdb::DataBlockIndexType::BinaryAndHash);
    }
    match knob("PIN", 1) {
        1 => tables.set_unpartitioned_pinning_tier(rocksdb::BlockBasedPinningTier::All),
        2 => tables.set_partition_pinning_tier(rocksdb::BlockBasedPinningTier::All),
        _ => {}
    }
    // Filters hold groups, not keys: one entry for an item, and one for all of a log's records.
    tables.set_bloom_filter(10.0, false);
    tables.set_whole_key_filtering(false);
    // In small pieces and within the cache, so that neither memory nor a miss grows with the data.
    if partitioned {
        tables.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
        tables.set_partition_filters(true);
    }
    tables.set_cache_index_and_filter_blocks(true);
    tables.set_pin_top_level_index_and_filter(true);
    tables
}

pub(super) fn checkpoint_file() -> EnvOptions {
    let mut options = EnvOptions::default();
    options.set_bytes_per_sync(BYTES_PER_SYNC);
    options.set_allow_fallocate(false);
    options
}

pub(super) fn ingestion() -> IngestExternalFileOptions {
    let mut options = IngestExternalFileOptions::default();
    options.set_move_files(true);
    // The writer evicts the file from the page cache, yet it holds the data most likely to be read.
    // This brings it back in one pass, and checks what reached the disk before the log lets go.
    options.set_verify_checksums_before_ingest(knob("KEEP", 0) == 0);
    options.set_verify_checksums_readahead_size(1 << 20);
    options
}
