//! Opens the state engine. There are two for as long as they are being compared.

use std::sync::Arc;

use flotilla_disk::{IoScheduler, RealDisk};
use flotilla_shard::{Engine, EngineError, RocksEngine, RocksOptions, RunsEngine, RunsOptions};
use serde::Deserialize;

use crate::data_dir::ENGINE;
use crate::{Config, process};

/// For a new directory. An existing one keeps the engine that wrote it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum EngineKind {
    Rocksdb,
    #[default]
    Runs,
}

pub fn open(
    disk: &Arc<RealDisk>,
    config: &Config,
    scheduler: Arc<IoScheduler>,
) -> Result<Arc<dyn Engine>, EngineError> {
    let path = disk.root().join(ENGINE);
    let has = |names: [&str; 2]| names.iter().any(|name| path.join(name).exists());
    let kind = match (has(["SEAL", "CURRENT"]), has(["root-a", "root-b"])) {
        (true, false) => EngineKind::Rocksdb,
        (false, true) => EngineKind::Runs,
        _ => config.engine,
    };
    let cache_bytes = config.engine_cache_bytes();
    Ok(match kind {
        EngineKind::Rocksdb => {
            let options = RocksOptions { cache_bytes, scheduler };
            Arc::new(RocksEngine::open(path, options)?)
        }
        EngineKind::Runs => {
            // One long compaction must not hold up all the short ones.
            let threads = (process::cores() / 4).clamp(2, 4);
            let mut options = RunsOptions { threads, scheduler, ..RunsOptions::new(cache_bytes) };
            // More than the quarter of the reserve below which the node is left behind.
            options.store.spared_disk_bytes = config.host().disk_reserve_bytes.min(1 << 30) / 8 * 3;
            Arc::new(RunsEngine::open(disk.clone(), ENGINE, options)?)
        }
    })
}
