//! Opens the state engine.

use std::sync::Arc;

use flotilla_disk::{IoClass, IoScheduler, RealDisk};
use flotilla_shard::{Engine, EngineError, RunsEngine, RunsOptions, Writers};

use crate::Config;
use crate::lifecycle::data_dir::ENGINE;
use crate::os::process;
use crate::os::spare_time::in_spare_time;

/// Of a checkpoint, for one thread. It takes about 20 ms to write.
const LEAST_SHARE_BYTES: usize = 4 << 20;

pub fn open(
    disk: &Arc<RealDisk>,
    config: &Config,
    scheduler: Arc<IoScheduler>,
) -> Result<Arc<dyn Engine>, EngineError> {
    // One long compaction must not hold up all the short ones.
    let threads = (process::cores() / 4).clamp(2, 4);
    let cache_bytes = config.engine_cache_bytes();
    let for_writers = scheduler.clone();
    let writers = Writers::new(process::cores().min(16), LEAST_SHARE_BYTES, move |work| {
        in_spare_time(|| for_writers.is_behind(IoClass::Checkpoint), work)
    });
    let mut options = RunsOptions { threads, scheduler, writers, ..RunsOptions::new(cache_bytes) };
    options.store.scarce_disk_bytes = config.host().scarce_disk_bytes();
    Ok(Arc::new(RunsEngine::open(disk.clone(), ENGINE, options)?))
}
