//! The live channel to one peer: what waits to go, and whether anything was lost.
//!
//! Groups never retransmit on a timer of their own. Instead frames are numbered, and after a gap
//! or a new session both nodes *resync*: each tells the other where it stands in every group that
//! they share. So no group sleeps through a change.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use flotilla_types::{Awake, BatchNo, Moment};

use crate::MAX_FRAME_BYTES;
use crate::format::frame::{Grant, Heartbeat, LiveHeader, Settled, Want};
use crate::format::health::Health;
use crate::format::parts::Parts;

/// A resync is as large as the groups are many, so it must not be what overflows a link again.
const RESYNC_GAP: Duration = Duration::from_millis(250);
/// Of messages that wait for a hung disk. More are dropped, and repaired by a resync.
const MAX_HELD_BYTES: usize = 16 << 20;
/// For the header, and for the gate's fences, which take under 80 bytes for each disk that the cluster has had.
const ROOM_BEFORE_SECTIONS: usize = 16 << 20;

#[derive(Default)]
pub struct Link {
    /// Sections for the next frame.
    pub outgoing: Parts,
    /// Sections that go with the next frame, or else when the batching timer fires.
    pub unhurried: Vec<u8>,
    pub want: Option<Want>,
    pub grant: Option<Grant>,
    /// Added to the echo, so that the peer overlooks the same part of a round trip as we do.
    pub excused: Duration,
    /// Sections that may go once their batch is synced.
    held: VecDeque<(BatchNo, Vec<u8>)>,
    held_bytes: usize,
    sent: u64,
    sent_at: Moment,
    /// What the last frame said. A change is news, and goes at once.
    told: Option<(bool, Health)>,
    received: u64,
    echo: Awake,
    ask_resync: bool,
    owe_resync: bool,
    next_resync_at: Moment,
}

impl Link {
    /// Returns false for a frame that is older than one already taken.
    pub fn accept(&mut self, header: &LiveHeader) -> bool {
        if header.number <= self.received {
            return false;
        }
        if header.number != self.received + 1 {
            self.resync();
        }
        self.received = header.number;
        self.echo = header.heartbeat.awake;
        self.owe_resync |= header.resync;
        true
    }

    pub fn resync(&mut self) {
        self.ask_resync = true;
        self.owe_resync = true;
    }

    pub fn resync_due(&self) -> Moment {
        if self.owe_resync { self.next_resync_at } else { Moment::NEVER }
    }

    /// Whether replicas should tell this peer where they stand, in this turn.
    pub fn take_resync(&mut self, now: Moment) -> bool {
        let due = self.resync_due() <= now;
        if due {
            self.owe_resync = false;
            self.next_resync_at = now + RESYNC_GAP;
        }
        due
    }

    /// Lets `write` add sections that must not leave before `batch` is durable.
    pub fn hold(&mut self, batch: BatchNo, write: impl FnOnce(&mut Vec<u8>)) {
        if self.held_bytes > MAX_HELD_BYTES {
            return self.resync();
        }
        if self.held.back().is_none_or(|(last, _)| *last != batch) {
            self.held.push_back((batch, Vec::new()));
        }
        let (_, sections) = self.held.back_mut().expect("just ensured");
        let before = sections.len();
        write(sections);
        self.held_bytes += sections.len() - before;
    }

    pub fn release(&mut self, synced: BatchNo) {
        while let Some((_, sections)) = self.held.pop_front_if(|(batch, _)| *batch <= synced) {
            self.held_bytes -= sections.len();
            self.outgoing.open.extend_from_slice(&sections);
        }
    }

    /// Whether the next frame will be more than a heartbeat.
    pub fn has_news(&self, hears_you: bool, health: Health) -> bool {
        !self.outgoing.is_empty()
            || self.want.is_some()
            || self.grant.is_some()
            || self.ask_resync
            || self.told != Some((hears_you, health.without_ailments()))
    }

    pub fn hurry(&mut self) {
        self.outgoing.open.append(&mut self.unhurried);
    }

    /// Whether there is anything to say, or nothing was said since `quiet_since`.
    pub fn is_due(&self, quiet_since: Option<Moment>, hears_you: bool, health: Health) -> bool {
        self.has_news(hears_you, health) || quiet_since.is_some_and(|since| self.sent_at <= since)
    }

    /// Makes a frame if one is due.
    pub fn take_frame(
        &mut self,
        now: Moment,
        quiet_since: Option<Moment>,
        hears_you: bool,
        heartbeat: Heartbeat,
        settled: &Settled,
    ) -> Option<impl Iterator<Item = Bytes> + use<>> {
        let telling = Some((hears_you, heartbeat.health.without_ailments()));
        if !self.is_due(quiet_since, hears_you, heartbeat.health) {
            return None;
        }
        self.hurry();
        let mut sections = std::mem::take(&mut self.outgoing);
        if sections.len() > MAX_FRAME_BYTES - ROOM_BEFORE_SECTIONS {
            sections = Parts::default();
            self.resync();
        }
        self.sent += 1;
        self.sent_at = now;
        self.told = telling;
        let (want, grant) = (self.want.take(), self.grant.take());
        let resync = std::mem::take(&mut self.ask_resync);
        let mut header = Vec::with_capacity(96);
        LiveHeader {
            number: self.sent,
            echo: self.echo + self.excused,
            excused: self.excused,
            hears_you,
            resync,
            heartbeat,
            settled: *settled,
            want,
            grant,
        }
        .encode(&mut header);
        Some([header.into()].into_iter().chain(sections.finish()))
    }
}
