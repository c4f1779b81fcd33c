//! Scans that are about as far along go together, so that a rack's return costs one reading of the WAL, and not one
//! for each of its nodes.
//!
//! Each peer keeps its own [`Scan`](super::scan::Scan), pace and credit. When one takes a step, those that are not far
//! ahead of it *ride* in the same job, and keep what they want of what it reads. They take no step of their own while
//! it can, so their cursors meet. One whose peer takes too little stops riding, falls behind, and holds up nobody.

use flotilla_types::{BatchNo, Moment, NodeId};
use flotilla_wal::Reader;

use super::log::LogFeed;
use super::scan::{self, ScanStep, ScanStepDone};
use crate::format::frame::Urgency;
use crate::{Config, JobError};

/// A peer, and the number of its session.
pub type Recipient = (NodeId, u64);

/// One feed, whose turn it is to send from the WAL.
pub struct Scanning<'a> {
    pub recipient: Recipient,
    pub log: &'a mut LogFeed,
    pub urgency: Urgency,
    pub credit_bytes: usize,
    /// What it last found has yet to be taken from the credit.
    pub is_repacking: bool,
}

/// A job. The first step chooses what is read.
pub struct Convoy {
    recipients: Vec<Recipient>,
    steps: Vec<ScanStep>,
    chunk_bytes: usize,
}

pub struct ConvoyDone {
    pub steps: Vec<(Recipient, ScanStepDone)>,
    pub read_bytes: usize,
}

impl Scanning<'_> {
    /// How far `other` is ahead, if that is less than it has left, so that riding at most doubles its time.
    /// Writes never wait for a convoy.
    fn gap_to(&self, other: &Scanning, head: BatchNo) -> Option<u64> {
        let (ours, theirs) = (self.log.cursor()?.0, other.log.cursor()?.0);
        let are_alike = self.urgency == other.urgency && self.urgency != Urgency::Stalled;
        let is_small = |gap: &u64| *gap <= head.0.saturating_sub(theirs);
        theirs.checked_sub(ours).filter(|gap| are_alike && is_small(gap))
    }

    fn can_go_on(&self) -> bool {
        self.credit_bytes > 0 || self.log.is_in_step()
    }

    fn sendable_bytes(&self) -> usize {
        if self.is_repacking { 0 } else { self.credit_bytes }
    }
}

impl Convoy {
    /// Those that are due. `head` is the last batch synced.
    pub fn form(
        scans: &mut [Scanning],
        now: Moment,
        head: BatchNo,
        config: &Config,
    ) -> Vec<Convoy> {
        for place in 0..scans.len() {
            let trails = |it: &Scanning| it.can_go_on() && it.gap_to(&scans[place], head) > Some(0);
            scans[place].log.is_waiting = scans.iter().any(trails);
        }
        let mut convoys = Vec::new();
        for first in 0..scans.len() {
            if scans[first].sendable_bytes() == 0 || now < scans[first].log.ready_at() {
                continue;
            }
            let rides =
                |&it: &usize| it != first && scans[first].gap_to(&scans[it], head).is_some();
            let places = Vec::from_iter([first].into_iter().chain((0..scans.len()).filter(rides)));
            let step = |place: usize| {
                let scan = &mut scans[place];
                let credit_bytes = scan.sendable_bytes();
                Some((scan.recipient, scan.log.begin_step(now, head, credit_bytes, config)?))
            };
            let (recipients, steps) = places.into_iter().filter_map(step).unzip();
            convoys.push(Convoy { recipients, steps, chunk_bytes: config.chunk_bytes() });
        }
        convoys
    }

    pub fn run(self, log: &Reader) -> Result<ConvoyDone, JobError> {
        let done = scan::run(self.steps, log, self.chunk_bytes)?;
        let read_bytes = done[0].outcome.read_bytes;
        Ok(ConvoyDone { steps: self.recipients.into_iter().zip(done).collect(), read_bytes })
    }
}
