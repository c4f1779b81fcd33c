//! How fast deletes and trims may go once half of the disk's reserve has been spent.
//!
//! They free space only later. At first they take some, for their log, their tombstones and their
//! request ids. Unchecked they would take the room that compaction needs to free any. Refused, they
//! could not empty a disk that something else has filled. So they go on, slowly.

use flotilla_shard::Command;
use flotilla_types::Moment;

/// A delete costs about as much as its request id is remembered in, beside its own bytes.
const ID_BYTES: usize = 64;
/// An eighth of the least reserve lasts longer at this rate than ids and tombstones usually do.
const BYTES_PER_S: f64 = (32 << 10) as f64;
/// A larger batch is refused until there is room again, and holds up no smaller one.
const MOST_BYTES: f64 = (1 << 20) as f64;

pub struct Ration {
    /// Below zero if several workers have spent it at once.
    bytes: f64,
    settled_at: Moment,
}

impl Ration {
    pub fn new(now: Moment) -> Ration {
        Ration { bytes: MOST_BYTES, settled_at: now }
    }

    pub fn cost_of(command: &Command) -> usize {
        command.footprint() + ID_BYTES
    }

    pub fn bytes(&self) -> usize {
        self.bytes as usize
    }

    pub fn spend(&mut self, bytes: usize) {
        self.bytes -= bytes as f64;
    }

    pub fn settle(&mut self, now: Moment) {
        let elapsed = now - std::mem::replace(&mut self.settled_at, now);
        let earned_bytes = BYTES_PER_S * elapsed.as_secs_f64();
        self.bytes = (self.bytes + earned_bytes).min(MOST_BYTES);
    }
}
