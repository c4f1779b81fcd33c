//! Damage that the engine comes across by itself.
//!
//! RocksDB would refuse every later write, and so stop the checkpoints of a node whose votes may be
//! needed. Instead the damage is noted, merges stop, and runs pile up until the node is refilled.

use std::sync::{Arc, OnceLock};

use rocksdb::event_listener::{DBBackgroundErrorReason, EventListener, MutableStatus};

use crate::EngineError;

#[derive(Clone, Default)]
pub(super) struct Damage(Arc<OnceLock<EngineError>>);

impl Damage {
    pub fn get(&self) -> Option<&EngineError> {
        self.0.get()
    }

    /// Notes `error` if it is damage, and otherwise gives it back.
    pub fn absorb(&self, error: EngineError) -> Result<(), EngineError> {
        let EngineError::Damaged(_) = error else { return Err(error) };
        self.0.get_or_init(|| error);
        Ok(())
    }
}

impl EventListener for Damage {
    fn on_background_error(&self, reason: DBBackgroundErrorReason, status: MutableStatus) {
        // A compaction that fails has changed nothing.
        if reason == DBBackgroundErrorReason::KCompaction
            && let Err(error) = status.result()
            && self.absorb(error.clone().into()).is_ok()
        {
            status.reset();
        }
    }
}
