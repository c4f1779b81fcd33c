//! Writes a large manifest afresh, a piece at a time, while commits go on extending the old one.

use std::sync::Arc;

use super::chain::{Chain, PIECES};
use super::record;
use crate::Result;
use crate::blob::BlobWriter;
use crate::heap::Purpose;
use crate::store::Shared;
use crate::version::Version;

/// Records that only define runs. No root names them until a save has added a last one.
pub(crate) struct Base {
    writer: BlobWriter,
    version: Arc<Version>,
    chain: Chain,
}

impl Base {
    pub fn new(shared: &Shared) -> Base {
        // First, so that its records are dated no later than what they hold.
        let writer = BlobWriter::new(shared.context.storage.clone(), Purpose::Replacement);
        Base { writer, version: shared.version(), chain: Chain::default() }
    }

    pub fn written_bytes(&self) -> u64 {
        self.writer.written_bytes
    }

    /// Returns whether it has become the manifest.
    pub fn step(&mut self, shared: &Shared) -> Result<bool> {
        let all = &self.version.partitions;
        let mut pieces = all.chunks(all.len().div_ceil(PIECES));
        let Some(partitions) = pieces.nth(self.chain.records.len()) else {
            // The long sync, before anyone is kept waiting for the manifest.
            shared.context.storage.heap.sync()?;
            let mut manifest = shared.manifest.lock();
            manifest.save_on(std::mem::take(&mut self.chain), &shared.version())?;
            return Ok(true);
        };
        let (contents, runs) = record::encode_definitions(partitions, &mut self.chain);
        self.writer.push_block(&contents);
        self.chain.push(Arc::new(self.writer.finish(true)?), runs);
        Ok(false)
    }
}
