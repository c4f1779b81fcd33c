//! One non-blocking socket that carries frames, and the queue of those waiting to go out.
//!
//! An idle node's main cost would be waking for each neighbour's heartbeat. So a socket only wakes its
//! reader once `WAKE_BYTES` are unread, and a frame that cannot wait is followed by that much
//! padding. While any of such a frame is unread so is all of its padding, however TCP cuts them up.
//! Under TLS the padding starts a new record, since no part of a record can be read before its end.
//!
//! On a busy link that padding would be most of a frame's overhead. So from format 7 such a frame also
//! *alerts* the reader, which then wakes for any byte until it reads a frame that can wait. Only the first frame
//! of an alert is padded. The two ends agree by the order of the stream alone, with no clock or reply.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use flotilla_security::Session as Tls;
use flotilla_types::FormatVersion;
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};

use super::connector::Established;
use super::frame::{self, Splitter};
use super::socket_options;

/// The most pieces that Linux takes in one write.
const PIECES_PER_WRITE: usize = 1024;
/// More than a few heartbeats.
const WAKE_BYTES: usize = 256;

/// How much is encrypted ahead of the socket.
const SEALED_BYTES: usize = 256 << 10;
/// After a shorter write than this, the link keeps little room for the next, since a node may have hundreds.
const KEPT_BYTES: usize = 4 << 10;

/// Empty frames.
static PADDING: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let empty = frame::header(&[], false);
    empty.repeat(WAKE_BYTES.div_ceil(empty.len()))
});

/// Frames that no socket has taken yet. When it is full, new frames are dropped whole.
pub struct Outbox {
    pieces: VecDeque<Bytes>,
    bytes: usize,
    limit_bytes: usize,
    /// The link's format has alerts.
    may_alert: bool,
    /// The reader will be alert once it has read all that was queued.
    has_alerted: bool,
}

impl Outbox {
    /// It must serve one connection, from that connection's first frame.
    pub fn new(limit_bytes: usize, format: FormatVersion) -> Outbox {
        let may_alert = format >= FormatVersion::V7;
        Outbox { pieces: VecDeque::new(), bytes: 0, limit_bytes, may_alert, has_alerted: false }
    }

    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Returns whether there was room. One frame may overshoot, so that any size can be sent.
    pub fn push(&mut self, parts: Vec<Bytes>, can_wait: bool) -> bool {
        if self.bytes >= self.limit_bytes {
            return false;
        }
        let padding = Bytes::from_static(if can_wait || self.has_alerted { &[] } else { &PADDING });
        let alerts = self.may_alert && !can_wait;
        if parts.iter().any(|part| !part.is_empty()) {
            self.has_alerted = alerts;
        }
        let pieces = [frame::header(&parts, alerts)].into_iter().chain(parts).chain([padding]);
        for piece in pieces.filter(|piece| !piece.is_empty()) {
            self.bytes += piece.len();
            self.pieces.push_back(piece);
        }
        true
    }

    /// Moves as much into `tls` as may wait there.
    fn seal(&mut self, tls: &mut Tls) {
        while let Some(first) = self.pieces.front()
            && let room @ 1.. = SEALED_BYTES.saturating_sub(tls.unsent.len())
        {
            let rest = self.pieces.iter().skip(1).take_while(|p| p.as_ptr() != PADDING.as_ptr());
            let mut taken = 0;
            let parts = [first].into_iter().chain(rest).map_while(|piece| {
                let part = &piece[..piece.len().min(room - taken)];
                taken += part.len();
                (!part.is_empty()).then_some(part)
            });
            tls.records.seal(parts, &mut tls.unsent);
            self.consume(taken);
        }
    }

    fn consume(&mut self, mut bytes: usize) {
        self.bytes -= bytes;
        while let Some(piece) = self.pieces.pop_front_if(|piece| piece.len() <= bytes) {
            bytes -= piece.len();
        }
        if let Some(piece) = self.pieces.front_mut() {
            piece.advance(bytes);
        }
    }
}

/// Readiness is edge-triggered, so the connection remembers it. Any error ends the connection.
pub struct Connection {
    socket: TcpStream,
    tls: Option<Box<Tls>>,
    splitter: Splitter,
    /// The socket wakes its reader for any byte.
    is_alert: bool,
    readable: bool,
    writable: bool,
    hung_up: bool,
    pub last_read: Instant,
    pub last_written: Instant,
}

impl Connection {
    pub fn open(
        Established { socket, tls, .. }: Established,
        registry: &Registry,
        token: Token,
        now: Instant,
    ) -> io::Result<Connection> {
        let mut socket = TcpStream::from_std(socket);
        socket_options::set_low_water_mark(&socket, WAKE_BYTES)?;
        registry.register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        Ok(Connection {
            socket,
            tls,
            splitter: Splitter::default(),
            is_alert: false,
            readable: true,
            writable: true,
            hung_up: false,
            last_read: now,
            last_written: now,
        })
    }

    pub fn note(&mut self, event: &Event) {
        self.hung_up |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.hung_up;
        self.writable |= event.is_writable();
    }

    /// How much has come of a large frame, if the read at `now` brought more of it but not its end.
    pub fn receiving(&self, now: Instant) -> Option<usize> {
        self.splitter.large_part().filter(|_| self.last_read == now)
    }

    pub fn round_trip(&self) -> io::Result<Duration> {
        socket_options::round_trip(&self.socket)
    }

    /// What has left the outbox, and not yet this machine.
    pub fn unsent_bytes(&mut self) -> io::Result<usize> {
        let sealed = self.tls.as_ref().map_or(0, |tls| tls.unsent.len());
        Ok(sealed + socket_options::unsent_bytes(&self.socket)?)
    }

    /// Has the next read look for frames that were too small to be announced.
    pub fn assume_unread(&mut self) {
        self.readable = true;
    }

    /// Whether bytes may be waiting that no further event will announce.
    pub fn has_unread(&self) -> bool {
        self.readable
    }

    /// Reads at most `budget_bytes`, by way of `scratch`, and delivers the frames that this completes.
    pub fn read(
        &mut self,
        scratch: &mut [u8],
        budget_bytes: usize,
        now: Instant,
        mut deliver: impl FnMut(Bytes),
    ) -> io::Result<()> {
        if self.readable && self.tls.is_some() {
            // Frames may have come with the end of the handshake.
            self.take_in(&mut [], &mut deliver)?;
        }
        let mut total = 0;
        while self.readable && total < budget_bytes {
            match self.socket.read(scratch) {
                Ok(0) => {
                    return Err(io::Error::new(ErrorKind::UnexpectedEof, "closed by the peer"));
                }
                Ok(length) => {
                    // A short read emptied the socket, and asking again would double the system
                    // calls. But a hang-up that came with the data is announced only once.
                    self.readable = length == scratch.len() || self.hung_up;
                    self.last_read = now;
                    total += length;
                    self.take_in(&mut scratch[..length], &mut deliver)?;
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.readable = false,
                Err(error) => return Err(error),
            }
            self.heed_alert()?;
        }
        Ok(())
    }

    fn heed_alert(&mut self) -> io::Result<()> {
        if self.is_alert == self.splitter.is_alerted() {
            return Ok(());
        }
        self.is_alert = !self.is_alert;
        // A short frame may have come since the last read, while the mark was still high.
        self.readable |= self.is_alert;
        socket_options::set_low_water_mark(&self.socket, if self.is_alert { 1 } else { WAKE_BYTES })
    }

    /// Leaves nothing in the TLS session but an incomplete record.
    fn take_in(&mut self, bytes: &mut [u8], deliver: &mut impl FnMut(Bytes)) -> io::Result<()> {
        let mut feed = |plain: &[u8]| {
            let fed = self.splitter.feed(plain, &mut *deliver);
            fed.map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
        };
        let Some(tls) = &mut self.tls else { return feed(bytes) };
        let mut fed = feed(std::mem::take(&mut tls.unread).make_contiguous());
        tls.records.open(bytes, |plain| {
            if fed.is_ok() {
                fed = feed(plain);
            }
        });
        fed?;
        match tls.records.is_open()? {
            true => Ok(()),
            false => Err(io::Error::new(ErrorKind::UnexpectedEof, "closed by the peer")),
        }
    }

    /// Writes as much of `outbox` as the socket takes.
    pub fn write(&mut self, outbox: &mut Outbox, now: Instant) -> io::Result<()> {
        while self.writable
            && (!outbox.is_empty() || self.tls.as_ref().is_some_and(|tls| !tls.unsent.is_empty()))
        {
            let written = if let Some(tls) = &mut self.tls {
                outbox.seal(tls);
                self.socket.write(&tls.unsent).inspect(|&length| {
                    tls.unsent.drain(..length);
                    if tls.unsent.is_empty() && outbox.is_empty() && length < KEPT_BYTES {
                        tls.unsent.shrink_to(2 * KEPT_BYTES);
                    }
                })
            } else {
                let pieces: Vec<_> =
                    outbox.pieces.iter().take(PIECES_PER_WRITE).map(|p| IoSlice::new(p)).collect();
                self.socket.write_vectored(&pieces).inspect(|&length| outbox.consume(length))
            };
            match written {
                Ok(_) => self.last_written = now,
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.writable = false,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
