//! Opens the state engine.

use std::sync::Arc;

use flotilla_disk::{IoScheduler, RealDisk};
use flotilla_shard::{Engine, EngineError, RunsEngine, RunsOptions};

use crate::Config;
use crate::lifecycle::data_dir::ENGINE;
use crate::os::process;

pub fn open(
    disk: &Arc<RealDisk>,
    config: &Config,
    scheduler: Arc<IoScheduler>,
) -> Result<Arc<dyn Engine>, EngineError> {
    // One long compaction must not hold up all the short ones.
    let threads = (process::cores() / 4).clamp(2, 4);
    let cache_bytes = config.engine_cache_bytes();
    let mut options = RunsOptions { threads, scheduler, ..RunsOptions::new(cache_bytes) };
    options.store.scarce_disk_bytes = config.host().scarce_disk_bytes();
    Ok(Arc::new(RunsEngine::open(disk.clone(), ENGINE, options)?))
}
