//! The connections to one peer. A session lasts as long as its Live connection.
//!
//! Each side dials a Bulk connection of its own when it has something to send, and only writes to
//! it. Losing one loses some frames and nothing else.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use flotilla_multiraft::{Channel, Frame, MAX_SNAPSHOT_CREDIT_BYTES};
use flotilla_types::{FormatVersion, NodeId};
use mio::event::Event;
use mio::{Registry, Token};

use super::connection::{Connection, Outbox};
use super::connector::{Connector, Dial, Established, PATIENCE};
use super::handshake::Formats;
use super::socket_options::set_user_timeout;

/// A connection with nothing else to say sends an empty frame this often.
const KEEP_ALIVE: Duration = Duration::from_millis(500);
/// A Bulk connection that has taken no bytes for this long is stuck, or no longer needed.
const BULK_PATIENCE: Duration = Duration::from_secs(10);
/// How much one turn reads from a connection.
const LIVE_BUDGET_BYTES: usize = 4 << 20;
const BULK_BUDGET_BYTES: usize = 256 << 10;

/// A token is the peer's id, followed by two bits that pick one of its sockets.
const LIVE: usize = 0;
const BULK_IN: usize = 1;
const BULK_OUT: usize = 2;

fn token(peer: NodeId, socket: usize) -> Token {
    Token((peer.0 as usize) << 2 | socket)
}

pub fn peer_of(token: Token) -> NodeId {
    NodeId((token.0 >> 2) as u32)
}

pub struct Session {
    peer: NodeId,
    id: u64,
    pub process: u64,
    /// Those that the peer speaks.
    pub formats: Formats,
    /// The newest that both ends speak.
    format: FormatVersion,
    pub we_dialled: bool,
    round_trip: Duration,
    /// The earliest of its connections'.
    expiry: Option<Instant>,
    /// When the peer was last a neighbour.
    pub last_wanted: Instant,
    live: Connection,
    live_outbox: Outbox,
    watch: Option<Watch>,
    bulk_in: Option<Connection>,
    bulk_out: Option<BulkOut>,
    queue_bytes: usize,
}

/// Of the last watched frame, until the host has been told that it has left.
#[derive(Default)]
struct Watch {
    /// What has been queued since.
    later_bytes: usize,
    reported_bytes: Option<usize>,
}

struct BulkOut {
    /// `None` while it is being dialled.
    connection: Option<Connection>,
    outbox: Outbox,
    _dial: Dial,
}

impl Session {
    pub fn begin(
        live: Established,
        ours: Formats,
        queue_bytes: usize,
        registry: &Registry,
        now: Instant,
    ) -> io::Result<Session> {
        let peer = live.theirs.from.node;
        let format = ours.agree(live.theirs.formats).map_err(io::Error::other)?;
        Ok(Session {
            format,
            peer,
            id: live.theirs.session,
            process: live.theirs.from.process,
            formats: live.theirs.formats,
            we_dialled: live.we_dialled,
            // A handshake that took longer may only have met a pause. The kernel knows if it did not.
            round_trip: live.round_trip.min(PATIENCE),
            expiry: live.expiry,
            last_wanted: now,
            live: Connection::open(live, registry, token(peer, LIVE), now)?,
            live_outbox: Outbox::new(queue_bytes, format),
            watch: None,
            bulk_in: None,
            bulk_out: None,
            queue_bytes,
        })
    }

    /// Whether `process` must wait for the seat, because another that holds it is still heard.
    pub fn excludes(&self, process: u64, now: Instant) -> bool {
        process != self.process && now - self.live.last_read < KEEP_ALIVE
    }

    pub fn adopt_bulk(&mut self, bulk: Established, registry: &Registry, now: Instant) {
        // A connection that is stuck may go on taking the host's short probes for a long time.
        if bulk.theirs.session != self.id
            || set_user_timeout(&bulk.socket, BULK_PATIENCE + 2 * self.round_trip).is_err()
        {
            return;
        }
        self.expiry = self.expiry.into_iter().chain(bulk.expiry).min();
        let we_dialled = bulk.we_dialled;
        let open = |socket| Connection::open(bulk, registry, token(self.peer, socket), now);
        if !we_dialled {
            self.bulk_in = open(BULK_IN).ok();
        } else if self.bulk_out.as_ref().is_some_and(|out| out.connection.is_none()) {
            let opened = self.bulk_out.take().zip(open(BULK_OUT).ok());
            self.bulk_out = opened.map(|(out, new)| BulkOut { connection: Some(new), ..out });
        }
    }

    pub fn note(&mut self, event: &Event) {
        let connection = match event.token().0 & 3 {
            LIVE => Some(&mut self.live),
            BULK_IN => self.bulk_in.as_mut(),
            _ => self.bulk_out.as_mut().and_then(|out| out.connection.as_mut()),
        };
        if let Some(connection) = connection {
            connection.note(event);
        }
    }

    pub fn look_for_heartbeats(&mut self) {
        self.live.assume_unread();
    }

    pub fn receiving(&self, now: Instant) -> Option<usize> {
        self.live.receiving(now)
    }

    pub fn has_unread(&self) -> bool {
        self.live.has_unread() || self.bulk_in.as_ref().is_some_and(Connection::has_unread)
    }

    /// An error ends the session.
    pub fn read(
        &mut self,
        scratch: &mut [u8],
        now: Instant,
        mut deliver: impl FnMut(Channel, Bytes),
    ) -> io::Result<()> {
        self.live.read(scratch, LIVE_BUDGET_BYTES, now, |frame| deliver(Channel::Live, frame))?;
        let deliver_bulk = |frame| {
            self.last_wanted = now;
            deliver(Channel::Bulk, frame)
        };
        if let Some(bulk) = &mut self.bulk_in
            && bulk.read(scratch, BULK_BUDGET_BYTES, now, deliver_bulk).is_err()
        {
            self.bulk_in = None;
        }
        // Nothing comes this way but the news that the peer has closed it.
        if let Some(BulkOut { connection: Some(bulk), .. }) = &mut self.bulk_out
            && bulk.read(scratch, 1, now, drop).is_err()
        {
            self.bulk_out = None;
        }
        Ok(())
    }

    /// Returns whether there was room for the frame.
    pub fn queue(&mut self, frame: Frame, connector: &Arc<Connector>) -> bool {
        let dial = || BulkOut {
            connection: None,
            // The host keeps these frames anyway, until they are acknowledged.
            outbox: Outbox::new(self.queue_bytes + MAX_SNAPSHOT_CREDIT_BYTES, self.format),
            _dial: connector.dial(self.peer, Channel::Bulk, self.id),
        };
        let outbox = match frame.channel {
            Channel::Live => &mut self.live_outbox,
            Channel::Bulk => &mut self.bulk_out.get_or_insert_with(dial).outbox,
        };
        let before = outbox.bytes();
        let had_room = outbox.push(frame.parts, frame.can_wait);
        if frame.is_watched {
            self.watch = Some(Watch::default());
        } else if let Some(watch) = self.watch.as_mut().filter(|_| frame.channel == Channel::Live) {
            watch.later_bytes += outbox.bytes() - before;
        }
        had_room
    }

    /// What has yet to leave, up to the end of the last watched frame, if that is news. An error ends the session.
    pub fn take_unsent(&mut self) -> io::Result<Option<usize>> {
        let Some(watch) = &mut self.watch else { return Ok(None) };
        let bytes = (self.live_outbox.bytes() + self.live.unsent_bytes()?)
            .saturating_sub(watch.later_bytes);
        let is_news = watch.reported_bytes.replace(bytes) != Some(bytes);
        self.watch.take_if(|_| bytes == 0);
        Ok(is_news.then_some(bytes))
    }

    /// An error ends the session.
    pub fn write(&mut self, now: Instant) -> io::Result<()> {
        self.live.write(&mut self.live_outbox, now)?;
        if let Some(BulkOut { connection: Some(bulk), outbox, .. }) = &mut self.bulk_out
            && bulk.write(outbox, now).is_err()
        {
            self.bulk_out = None;
        }
        Ok(())
    }

    /// Runs the session's timers. An error ends it.
    pub fn tend(&mut self, now: Instant, silence_limit: Duration) -> io::Result<()> {
        if self.expiry.is_some_and(|expiry| expiry <= now) {
            return Err(io::Error::other("the certificate that opened it is ending"));
        }
        // The dialler hears nothing for the first round trip, and a lost packet costs one too.
        let excess = (now - self.live.last_read).saturating_sub(silence_limit);
        if excess > self.round_trip && excess > 2 * self.live.round_trip()? {
            return Err(io::Error::new(ErrorKind::TimedOut, "the peer is silent"));
        }
        if now - self.live.last_written > KEEP_ALIVE && self.live_outbox.is_empty() {
            self.live_outbox.push(Vec::new(), true);
        }
        self.bulk_out.take_if(|out| {
            out.connection.as_ref().is_some_and(|bulk| now - bulk.last_written > BULK_PATIENCE)
        });
        Ok(())
    }
}
