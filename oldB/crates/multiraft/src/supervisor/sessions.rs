//! A session with each peer, and the frames that come in on it.

use std::hash::BuildHasher;

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Malformed};
use flotilla_types::{Incarnation, NodeId};

use super::Supervisor;
use crate::catch_up::Feed;
use crate::format::frame::LiveHeader;
use crate::format::multi_append::{APPENDS, READS};
use crate::format::{LANES, sections};
use crate::worker::Worker;
use crate::worker::links::Link;
use crate::worker::multi_append::MultiAppends;
use crate::{Channel, LARGE_FRAME_BYTES};

/// Everything that lasts as long as one connection to a peer.
pub struct Session {
    pub number: u64,
    pub link: Link,
    pub feed: Feed,
}

impl Supervisor {
    pub(super) fn on_frame(
        &mut self,
        worker: &mut Worker,
        peer: NodeId,
        channel: Channel,
        payload: Bytes,
    ) {
        self.counters.frames_received += 1;
        let outcome = match channel {
            Channel::Live => self.on_stamped_frame(worker, peer, payload),
            Channel::Bulk => self.on_bulk_frame(worker, peer, &payload),
        };
        if outcome.is_err() {
            self.counters.bad_frames += 1;
            // It is as good as lost, though its number may have been taken.
            self.sessions.get_mut(&peer).into_iter().for_each(|it| it.link.resync());
        }
    }

    pub(super) fn begin_session(
        &mut self,
        worker: &mut Worker,
        peer: NodeId,
        incarnation: Incarnation,
    ) {
        self.sessions_begun += 1;
        let number = self.sessions_begun;
        let (link, feed) = (Link::default(), Feed::new(&self.config));
        self.sessions.insert(peer, Session { number, link, feed });
        self.peers.on_link_up(peer, incarnation, self.vitals.awake.advance(self.vitals.now.moment));
        let stream = foldhash::quality::FixedState::with_seed(self.seed).hash_one(number);
        self.intake.begin_session(peer, stream);
        worker.multi_appends.begin_session(peer);
    }

    pub(super) fn end_session(&mut self, worker: &mut Worker, peer: NodeId) {
        if let Some(session) = self.sessions.remove(&peer) {
            session.feed.abandon(&mut worker.lanes);
            self.intake.end_session(peer);
            worker.multi_appends.end_session(peer, &mut worker.lanes);
            self.peers.on_link_down(peer);
        }
    }

    pub(super) fn on_live_frame(
        &mut self,
        worker: &mut Worker,
        peer: NodeId,
        payload: &Bytes,
    ) -> Result<(), Malformed> {
        let Some(Session { link, feed, .. }) = self.sessions.get_mut(&peer) else { return Ok(()) };
        let mut input = Decoder(payload);
        let header = LiveHeader::decode(&mut input)?;
        let sections = sections(input.0)?;
        if !link.accept(&header) {
            return Ok(());
        }
        let now = self.vitals.now.moment;
        let awake = self.vitals.awake.advance(now);
        if payload.len() >= LARGE_FRAME_BYTES {
            self.peers.on_large_frame(peer, payload.len(), awake);
        }
        if self.peers.on_heartbeat(peer, &header, now, awake) {
            link.resync();
        }
        if let Some(want) = header.want {
            self.intake.on_want(peer, want, now, awake);
        }
        if let Some(grant) = header.grant {
            feed.stream.on_grant(grant, now);
        }
        let MultiAppends { sender, receivers, .. } = &mut worker.multi_appends;
        let receiver = receivers.get_mut(&peer).expect("it has a session");
        receiver.on_settled(header.settled);
        for (tag, section) in sections {
            match tag {
                APPENDS | READS => receiver.receive(tag, Channel::Live, payload.slice_ref(section)),
                lane if usize::from(lane) < LANES => {
                    worker.lanes[usize::from(lane)].push_section(peer, payload.slice_ref(section))
                }
                _ => sender.on_reply(peer, tag, section, &mut worker.lanes)?,
            }
        }
        Ok(())
    }

    fn on_bulk_frame(
        &mut self,
        worker: &mut Worker,
        peer: NodeId,
        payload: &Bytes,
    ) -> Result<(), Malformed> {
        let mut input = Decoder(payload);
        if !self.gate.check.accepts(peer) || !self.intake.accept(peer, &mut input)? {
            return Ok(());
        }
        self.counters.catch_up_bytes_received += input.0.len() as u64;
        self.vitals.unmeasured_bytes += input.0.len() as u64;
        let mut outcome = Ok(());
        for (tag, section) in sections(input.0)? {
            let section = payload.slice_ref(section);
            if tag == APPENDS {
                let receiver = worker.multi_appends.receivers.get_mut(&peer);
                receiver.expect("it has a session").receive(tag, Channel::Bulk, section);
            } else {
                let new_slot = || self.checkpointer.new_slot();
                outcome =
                    outcome.and(self.intake.on_snapshot_section(peer, tag, section, new_slot));
            }
        }
        outcome
    }
}
