//! The sending end of the bulk channel: within the receiver's grant, and reliable for a session.
//!
//! The receiver takes frames only in order, and we resend those that it has not acknowledged. So one
//! lost frame does not restart a snapshot of gigabytes.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use flotilla_types::Moment;
use flotilla_types::codec::Encode;

use crate::format::frame::Grant;

const RESEND_AFTER: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Stream {
    /// Sections for the next frame.
    pub outgoing: Vec<u8>,
    grant: Option<Grant>,
    sent_frames: u64,
    sent_bytes: u64,
    /// Bounded by the grant.
    unacknowledged: VecDeque<Vec<Bytes>>,
    progress_at: Moment,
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
    pub fn has_credit(&self) -> bool {
        let owed = self.sent_bytes + self.outgoing.len() as u64;
        self.grant.is_some_and(|grant| owed < grant.limit_bytes)
    }

    pub fn is_drained(&self) -> bool {
        self.outgoing.is_empty() && self.unacknowledged.is_empty()
    }

    pub fn take_frames(&mut self, now: Moment, mut send: impl FnMut(Vec<Bytes>)) {
        if self.unacknowledged.is_empty() || self.progress_at + RESEND_AFTER <= now {
            self.unacknowledged.iter().cloned().for_each(&mut send);
            self.progress_at = now;
        }
        if let Some(grant) = self.grant.filter(|_| !self.outgoing.is_empty()) {
            self.sent_frames += 1;
            self.sent_bytes += self.outgoing.len() as u64;
            let mut header = Vec::new();
            header.fixed(grant.stream);
            header.varint(self.sent_frames);
            let frame = vec![header.into(), std::mem::take(&mut self.outgoing).into()];
            self.unacknowledged.push_back(frame.clone());
            send(frame);
        }
    }
}
