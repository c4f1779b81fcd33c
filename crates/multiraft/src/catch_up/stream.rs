//! The sending end of the bulk channel: within the receiver's grant, and reliable for a session.
//!
//! The receiver takes frames only in order, and we resend those that it has not acknowledged. So one
//! lost frame does not restart a snapshot of gigabytes.
//!
//! No timer can tell a lost frame from a slow one, whose copies would fill a narrow link. So we send a
//! short *probe* behind them. The channel keeps its order: if the probe comes without them, they are lost.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use flotilla_types::Moment;
use flotilla_types::codec::Encode;

use crate::format::frame::{Grant, PROBE};

const PROBE_AFTER: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Stream {
    /// Sections for the next frame.
    pub outgoing: Vec<u8>,
    unsent: Vec<Vec<u8>>,
    grant: Option<Grant>,
    sent_frames: u64,
    pushed_bytes: u64,
    /// Bounded by the grant.
    unacknowledged: VecDeque<Vec<Bytes>>,
    progress_at: Moment,
    /// How many of those that the receiver has asked for have been made.
    resends: u64,
}

impl Stream {
    pub fn on_grant(&mut self, grant: Grant, now: Moment) {
        let outstanding = self.sent_frames.saturating_sub(grant.received_frames) as usize;
        let acknowledged = self.unacknowledged.len().saturating_sub(outstanding);
        if self.unacknowledged.drain(..acknowledged).len() > 0 {
            self.progress_at = now;
        }
        self.grant = Some(grant);
    }

    /// Any credit buys a whole chunk. The overdraft is repaid from the next grant.
    pub fn credit_bytes(&self) -> usize {
        let owed = self.pushed_bytes + self.outgoing.len() as u64;
        self.grant.map_or(0, |grant| grant.limit_bytes.saturating_sub(owed) as usize)
    }

    pub fn seals(&self) -> u64 {
        self.grant.map_or(0, |grant| grant.seals)
    }

    pub fn is_drained(&self) -> bool {
        self.outgoing.is_empty() && self.unsent.is_empty() && self.unacknowledged.is_empty()
    }

    /// Gives `sections` a frame of their own.
    pub fn push_frame(&mut self, sections: Vec<u8>) {
        if !sections.is_empty() {
            self.pushed_bytes += sections.len() as u64;
            self.unsent.push(sections);
        }
    }

    pub fn take_frames(&mut self, now: Moment, mut send: impl FnMut(Vec<Bytes>)) {
        let Some(grant) = self.grant else { return };
        let header = |fields: &[u64]| {
            let mut header = Vec::new();
            header.fixed(grant.stream);
            fields.iter().for_each(|&field| header.varint(field));
            Bytes::from(header)
        };
        if self.unacknowledged.is_empty() || grant.resends > self.resends {
            self.unacknowledged.iter().cloned().for_each(&mut send);
            (self.progress_at, self.resends) = (now, grant.resends);
        } else if self.progress_at + PROBE_AFTER <= now {
            send(vec![header(&[PROBE, self.sent_frames, self.resends])]);
            self.progress_at = now;
        }
        let outgoing = std::mem::take(&mut self.outgoing);
        self.push_frame(outgoing);
        for sections in self.unsent.drain(..) {
            self.sent_frames += 1;
            let frame = vec![header(&[self.sent_frames]), sections.into()];
            self.unacknowledged.push_back(frame.clone());
            send(frame);
        }
    }
}
