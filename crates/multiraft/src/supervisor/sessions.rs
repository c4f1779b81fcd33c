//! A session with each peer, and the frames that come in on it.

use std::hash::BuildHasher;

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Malformed};
use flotilla_types::{Incarnation, NodeId};

use super::Supervisor;
use super::link::Link;
use super::pieces::Pieces;
use super::routing::Router;
use crate::catch_up::Feed;
use crate::format::frame::LiveHeader;
use crate::format::frame::SNAPSHOT_BEGIN;
use crate::format::multi_append::APPENDS;
use crate::format::piece::{Joiner, PIECE, Piece};
use crate::format::sections;
use crate::worker::mail::Mail;
use crate::{Channel, LARGE_FRAME_BYTES};

/// Everything that lasts as long as one connection to a peer.
pub struct Session {
    pub number: u64,
    pub link: Link,
    pub feed: Feed,
    pub pieces: Pieces,
    pub joiner: Joiner,
    router: Router,
}

impl Supervisor {
    pub(super) fn on_frame(&mut self, peer: NodeId, channel: Channel, payload: Bytes) {
        self.counters.frames_received += 1;
        let outcome = match channel {
            Channel::Live => self.on_stamped_frame(peer, payload),
            Channel::Bulk => self.on_bulk_frame(peer, &payload),
        };
        if outcome.is_err() {
            self.counters.bad_frames += 1;
            // It is as good as lost, though its number may have been taken.
            self.sessions.get_mut(&peer).into_iter().for_each(|it| it.link.resync());
        }
    }

    pub(super) fn begin_session(&mut self, peer: NodeId, incarnation: Incarnation) {
        self.sessions_begun += 1;
        let number = self.sessions_begun;
        let (link, feed) = (Link::default(), Feed::default());
        let (pieces, joiner) = (Pieces::new(&self.config), Joiner::default());
        self.sessions.insert(
            peer,
            Session { number, link, feed, pieces, joiner, router: Router::new(peer) },
        );
        let awake = self.vitals.awake.advance(self.vitals.now.moment);
        self.peers.end_silence(peer, awake, self.vitals.unpaused(), &self.config);
        self.peers.on_link_up(peer, incarnation, awake);
        let stream = foldhash::quality::FixedState::with_seed(self.seed).hash_one(number);
        self.intake.begin_session(peer, stream);
        // A slow worker must not take the last session's process for this one, nor answer it here.
        for desk in self.desks.iter_mut() {
            desk.mail.retain(|mail| !mail.is_from(peer));
            desk.new_sessions.push(peer);
        }
    }

    pub(super) fn end_session(&mut self, peer: NodeId) {
        if let Some(session) = self.sessions.remove(&peer) {
            session.feed.abandon(&mut self.desks);
            self.intake.end_session(peer);
            self.desks.post_to_all(|| Mail::SessionEnded(peer));
            self.desks.iter_mut().for_each(|desk| desk.ended_sessions.push(peer));
            self.peers.on_link_down(peer);
        }
    }

    pub(super) fn on_live_frame(&mut self, peer: NodeId, payload: &Bytes) -> Result<(), Malformed> {
        let Some(Session { link, feed, joiner, router, .. }) = self.sessions.get_mut(&peer) else {
            return Ok(());
        };
        let mut input = Decoder(payload);
        let header = LiveHeader::decode(&mut input)?;
        let sections = sections(input.0)?;
        router.on_header(header.heartbeat.workers)?;
        if !link.accept(&header) {
            return Ok(());
        }
        let now = self.vitals.now.moment;
        let awake = self.vitals.awake.advance(now);
        let has_pieces = sections.iter().any(|&(tag, _)| tag == PIECE);
        if payload.len() >= LARGE_FRAME_BYTES || has_pieces {
            self.peers.on_large_frame(peer, payload.len(), awake);
        }
        if header.hears_you {
            self.peers.end_silence(peer, awake, self.vitals.unpaused(), &self.config);
        }
        if self.peers.on_heartbeat(peer, &header, now, awake) {
            link.resync();
        }
        if let Some(want) = header.want {
            self.intake.on_want(peer, want, now, awake);
        }
        if let Some(grant) = header.grant {
            feed.on_grant(grant, now, &mut self.desks);
        }
        if !has_pieces {
            // The rest of any message has been withdrawn.
            *joiner = Joiner::default();
            self.peers.on_no_pieces(peer);
        }
        for (tag, section) in sections {
            let section = payload.slice_ref(section);
            if tag != PIECE {
                router.deal(Channel::Live, tag, section, &mut self.desks)?;
                continue;
            }
            let piece @ Piece { worker, waited, .. } = Piece::decode(&section)?;
            self.peers.on_piece(peer, waited, awake, &self.config);
            if let Some(message) = joiner.add(piece) {
                self.counters.messages_joined += 1;
                router.deal_messages(worker.into(), message, &mut self.desks)?;
            }
        }
        router.on_settled(&header.settled, &mut self.desks);
        Ok(())
    }

    fn on_bulk_frame(&mut self, peer: NodeId, payload: &Bytes) -> Result<(), Malformed> {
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
                let router = &mut self.sessions.get_mut(&peer).expect("it has a session").router;
                outcome = outcome.and(router.deal(Channel::Bulk, tag, section, &mut self.desks));
            } else {
                let new_slot = || self.checkpointer.new_slot();
                outcome =
                    outcome.and(self.intake.on_snapshot_section(peer, tag, section, new_slot));
                if tag == SNAPSHOT_BEGIN {
                    self.intake.charge_for_snapshot(&self.repair_budget);
                    self.on_snapshot_begun(peer);
                }
            }
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::multi_append::{CONFIRMED, ListReply};
    use crate::format::parts::Parts;
    use crate::replica::tests::empty_host;

    #[test]
    fn pieces_are_joined_whatever_follows_them_in_their_frames() {
        let (peer, mut host) = (NodeId(2), empty_host());
        host.supervisor.begin_session(peer, Incarnation(1));
        for offset in 0..2 {
            let (mut frame, waited) = (Parts::default(), Default::default());
            LiveHeader { number: offset as u64 + 1, ..LiveHeader::default() }
                .encode(&mut frame.open);
            Piece { number: 0, worker: 0, waited, length: 2, offset, bytes: "x".into() }
                .put_section(&mut frame);
            ListReply::default().put_section(&mut frame.open, CONFIRMED);
            host.supervisor.on_live_frame(peer, &frame.open.into()).unwrap();
        }
        assert_eq!(host.supervisor.counters.messages_joined, 1);
    }
}
