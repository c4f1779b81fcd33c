//! Links to other nodes: one session with each peer, on sockets that the loops share.
//!
//! The host is told `LinkUp` before a session's first frame and `LinkDown` after its last. Frames
//! on a channel arrive intact and in order, or not at all: one that finds no session or a full
//! queue is dropped, and the host repairs the gap. Nothing here blocks.

mod connection;
mod connector;
mod frame;
mod handshake;
mod session;
mod socket_options;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use flotilla_multiraft::{Channel, Frame, Input};
use flotilla_types::NodeId;
use mio::Registry;
use mio::event::Event;

use self::connector::Dial;
pub use self::connector::{Connector, Established};
pub use self::handshake::{HandshakeError, MAGIC, Member};
use self::session::Session;

/// A session outlives the need for it by this long, since the peer may still need it. It is needed
/// for a neighbour, and for a catch-up that is arriving, whose sender may be none.
const LINGER: Duration = Duration::from_secs(60);
/// No event announces a lone heartbeat. A turn looks for them unless one has within this time.
const HEARTBEAT_DELAY: Duration = Duration::from_millis(20);
const SCRATCH_BYTES: usize = 128 << 10;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Of the frames waiting to go out on one connection.
    pub queue_bytes: usize,
    /// A session that has heard nothing for this long is dialled afresh, since TCP backs off for
    /// minutes in a partition and would be slow to notice that it has healed.
    pub silence: Duration,
}

pub struct Links {
    connector: Arc<Connector>,
    registry: Registry,
    limits: Limits,
    neighbours: BTreeSet<NodeId>,
    sessions: BTreeMap<NodeId, Session>,
    /// One for each neighbour without a session.
    dials: BTreeMap<NodeId, Dial>,
    scratch: Box<[u8]>,
    looked_for_heartbeats: Instant,
    /// What the host has yet to be told, in order.
    inputs: Vec<Input>,
}

impl Links {
    pub fn new(connector: Arc<Connector>, registry: Registry, limits: Limits) -> Links {
        Links {
            connector,
            registry,
            limits,
            neighbours: BTreeSet::new(),
            sessions: BTreeMap::new(),
            dials: BTreeMap::new(),
            scratch: vec![0; SCRATCH_BYTES].into(),
            looked_for_heartbeats: Instant::now(),
            inputs: Vec::new(),
        }
    }

    /// Names the nodes that are dialled whenever they have no session.
    pub fn set_neighbours(&mut self, neighbours: impl IntoIterator<Item = NodeId>) {
        self.neighbours = neighbours.into_iter().collect();
        self.dials.retain(|peer, _| self.neighbours.contains(peer));
        self.dial_missing();
    }

    /// Takes over a new connection. A Live one replaces the session, unless it loses a tie or
    /// comes from a copy of a node that is still running.
    pub fn adopt(&mut self, new: Established, now: Instant) {
        let Member { node: peer, incarnation, process, .. } = new.theirs.from;
        let current = self.sessions.get_mut(&peer);
        if new.theirs.channel == Channel::Bulk {
            return current.map_or((), |session| session.adopt_bulk(new, &self.registry, now));
        }

        if current.as_ref().is_some_and(|session| session.excludes(process, now)) {
            return tracing::debug!(%peer, "link refused: another process holds the seat");
        }

        // Both sides keep the connection that the lower id dialled, whichever they saw first and however
        // long before. If the peer has given that one up, it ends by itself, and the peer dials again.
        let favoured = |we_dialled| we_dialled == (self.connector.us.node < peer);
        let wins_ties = |old: &mut Session| favoured(old.we_dialled) && old.process == process;
        if current.is_some_and(wins_ties) && !favoured(new.we_dialled) {
            return;
        }

        if self.sessions.remove(&peer).is_some() {
            self.inputs.push(Input::LinkDown { peer });
        }
        self.dials.remove(&peer);
        let formats = self.connector.formats();
        match Session::begin(new, formats, self.limits.queue_bytes, &self.registry, now) {
            Ok(session) => {
                tracing::debug!(%peer, "link up");
                self.sessions.insert(peer, session);
                self.inputs.push(Input::LinkUp { peer, incarnation });
            }
            Err(error) => {
                tracing::warn!(%peer, %error, "cannot watch a socket");
                self.dial_missing();
            }
        }
    }

    /// Notes that a socket has become ready.
    pub fn note(&mut self, event: &Event) {
        if let Some(session) = self.sessions.get_mut(&session::peer_of(event.token())) {
            session.note(event);
        }
    }

    /// Whether `receive` has more to give, which no event will announce.
    pub fn has_unread(&self) -> bool {
        !self.inputs.is_empty() || self.sessions.values().any(Session::has_unread)
    }

    /// Reads a bounded amount from each socket, and returns what the host must be told.
    pub fn receive(&mut self, now: Instant) -> impl Iterator<Item = Input> {
        if now - self.looked_for_heartbeats >= HEARTBEAT_DELAY {
            self.sessions.values_mut().for_each(Session::look_for_heartbeats);
            self.looked_for_heartbeats = now;
        }
        let mut scratch = std::mem::take(&mut self.scratch);
        self.for_each_session(|peer, session, inputs| {
            session.read(&mut scratch, now, |channel, payload| {
                inputs.push(Input::Frame { peer, channel, payload });
            })?;
            inputs.extend(session.receiving(now).map(|bytes| Input::Receiving { peer, bytes }));
            inputs.extend(session.take_unsent()?.map(|bytes| Input::Unsent { peer, bytes }));
            Ok(())
        });
        self.scratch = scratch;
        self.inputs.drain(..)
    }

    /// Queues `frames`, and writes what the sockets will take. Returns how many were dropped.
    pub fn send(&mut self, frames: impl IntoIterator<Item = Frame>, now: Instant) -> u64 {
        let mut dropped = 0;
        for frame in frames {
            // Until the host has been told of a session, what it sends is meant for the one before.
            let begins =
                |it: &Input| matches!(*it, Input::LinkUp { peer, .. } if peer == frame.peer);
            let is_told = !self.inputs.iter().any(begins);
            let session = self.sessions.get_mut(&frame.peer).filter(|_| is_told);
            let queued = session.is_some_and(|s| s.queue(frame, &self.connector));
            dropped += u64::from(!queued);
        }
        self.for_each_session(|_, session, _| session.write(now));
        dropped
    }

    /// Runs the timers. Call it a few times a second, between `receive` and `send`.
    pub fn tend(&mut self, now: Instant) {
        for (peer, session) in &mut self.sessions {
            if self.neighbours.contains(peer) {
                session.last_wanted = now;
            }
        }
        let (silence, formats) = (self.limits.silence, self.connector.formats());
        self.for_each_session(|_, session, _| {
            // A later format may have come into force since the handshake.
            formats.agree(session.formats).map_err(io::Error::other)?;
            if now - session.last_wanted > LINGER {
                return Err(io::Error::other("no longer a neighbour"));
            }
            session.tend(now, silence)
        });
    }

    /// Ends each session for which `step` fails.
    fn for_each_session(
        &mut self,
        mut step: impl FnMut(NodeId, &mut Session, &mut Vec<Input>) -> io::Result<()>,
    ) {
        let before = self.sessions.len();
        self.sessions.retain(|&peer, session| {
            let Err(error) = step(peer, session, &mut self.inputs) else { return true };
            tracing::info!(%peer, %error, "link down");
            self.inputs.push(Input::LinkDown { peer });
            false
        });
        if self.sessions.len() < before {
            self.dial_missing();
        }
    }

    fn dial_missing(&mut self) {
        for &peer in self.neighbours.iter().filter(|peer| !self.sessions.contains_key(peer)) {
            let dial = || self.connector.dial(peer, Channel::Live, rand::random());
            self.dials.entry(peer).or_insert_with(dial);
        }
    }
}
