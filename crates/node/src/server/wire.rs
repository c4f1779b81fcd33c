//! A client's socket and its TLS, as a [round](super::rounds) uses them.
//!
//! A round first [receives](Wire::receive) from all its sockets, then gives each connection a [turn](Wire::lend), and
//! then [sends](Wire::send) to all of them. So the kernel's code and ours each stay in the cache for many connections.
//! The bytes lie on the thread's [`Desk`] meanwhile, and a connection keeps only what could not be passed on.
//! A connection that has much to read or to write does not wait for the others, but uses its socket in its turn.

use std::io::{self, ErrorKind};
use std::net::Shutdown;
use std::ops::Range;
use std::task::{Context, Poll, ready};

use flotilla_http2::Socket;
use flotilla_security::{Records, Session, Stream, cut_short, into_parts};
use flotilla_types::prefetch::{prefetch, prefetch_start};
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags};

use crate::server::limits::read_limit::ReadLimit;

/// The most that is received before a turn. The connection may then be unable to take it, and nobody is charged for it.
const AHEAD_BYTES: usize = 4 << 10;
/// The most that one read takes in a turn, and that one write seals.
const STEP_BYTES: usize = 64 << 10;
/// So much output is sent at once, and not at the end of the round.
const LONG_OUTPUT_BYTES: usize = 16 << 10;

pub struct Wire {
    near: Near,
    records: Option<Records>,
}

/// What every turn needs.
struct Near {
    socket: TcpStream,
    limit: ReadLimit,
    /// Data that HTTP/2 has yet to take.
    unread: Vec<u8>,
    /// What the socket has yet to take. No more is accepted until it has.
    unsent: Vec<u8>,
    has_sealed_end: bool,
}

/// What a socket is known to be ready for. Its events tell only of changes.
#[derive(Clone, Copy)]
pub struct Readiness {
    to_read: bool,
    to_write: bool,
    has_hung_up: bool,
}

impl Readiness {
    pub const UNKNOWN: Readiness = Readiness { to_read: true, to_write: true, has_hung_up: false };

    pub fn note(&mut self, event: &Event) {
        self.has_hung_up |= event.is_read_closed() || event.is_error();
        self.to_read |= event.is_readable() || self.has_hung_up;
        self.to_write |= event.is_writable() || self.has_hung_up;
    }

    pub fn to_read(self) -> bool {
        self.to_read
    }
}

/// The buffers that all of a thread's connections share.
pub struct Desk {
    /// Straight from the sockets. Past `received_bytes` there is always room for a step.
    received: Box<[u8]>,
    received_bytes: usize,
    /// For the connection that has the turn.
    data: Vec<u8>,
    /// For the sockets.
    outgoing: Vec<u8>,
}

impl Desk {
    /// It must be [cleared](Self::clear) after so many connections.
    pub fn new(connections: usize) -> Desk {
        let received = vec![0; connections * AHEAD_BYTES + STEP_BYTES].into();
        Desk { received, received_bytes: 0, data: Vec::new(), outgoing: Vec::new() }
    }

    pub fn clear(&mut self) {
        self.received_bytes = 0;
        self.outgoing.clear();
    }
}

/// Where on the desk a read has left its bytes. None at all mean that the client has hung up.
pub type Received = io::Result<Range<usize>>;

impl Wire {
    pub fn new(stream: Stream, limit: ReadLimit) -> io::Result<Wire> {
        let (socket, session) = into_parts(stream)?;
        let (records, unread, unsent) = match session.map(|it| *it) {
            Some(Session { records, unread, unsent }) => (Some(records), unread.into(), unsent),
            None => Default::default(),
        };
        let socket = TcpStream::from_std(socket);
        let near = Near { socket, limit, unread, unsent, has_sealed_end: false };
        Ok(Wire { near, records })
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.near.socket, token, Interest::READABLE | Interest::WRITABLE)
    }

    pub fn prefetch(&self) {
        prefetch(&self.near);
        prefetch_start(&self.records, Records::HEAD_BYTES);
    }

    pub fn prefetch_keys(&self, will_read: bool, will_write: bool) {
        self.records.iter().filter(|_| will_read).for_each(Records::prefetch_for_opening);
        self.records.iter().filter(|_| will_write).for_each(Records::prefetch_for_sealing);
    }

    /// `None` if there is nothing, or if it has to wait for the turn.
    pub fn receive(&mut self, readiness: &mut Readiness, desk: &mut Desk) -> Option<Received> {
        if !self.near.unread.is_empty() || !self.near.limit.is_lifted() {
            return None;
        }
        let received = self.near.read(AHEAD_BYTES, readiness, desk)?;
        desk.received_bytes = received.as_ref().map_or(desk.received_bytes, |it| it.end);
        Some(received)
    }

    pub fn lend<'a>(
        &'a mut self,
        readiness: &'a mut Readiness,
        desk: &'a mut Desk,
        received: Option<Received>,
    ) -> Lent<'a> {
        desk.data.clear();
        if !self.near.unread.is_empty() {
            desk.data.extend(std::mem::take(&mut self.near.unread));
        }
        let output_start = desk.outgoing.len();
        let mut lent = Lent { wire: self, readiness, desk, taken: 0, output_start, end: None };
        if let Some(received) = received {
            lent.take_in(received);
        }
        lent
    }

    /// Sends what its turn has left on the desk, after anything older.
    pub fn send(
        &mut self,
        output: Range<usize>,
        readiness: &mut Readiness,
        desk: &Desk,
    ) -> io::Result<()> {
        let (near, mut output) = (&mut self.near, &desk.outgoing[output]);
        if near.catch_up(readiness)?.is_ready() {
            output = &output[near.write(output, readiness)?..];
        }
        near.unsent.extend_from_slice(output);
        Ok(())
    }
}

/// The system calls are made directly: the C library's wrappers cost a sixtieth of a call.
impl Near {
    fn read(
        &mut self,
        most: usize,
        readiness: &mut Readiness,
        desk: &mut Desk,
    ) -> Option<Received> {
        let start = desk.received_bytes;
        while readiness.to_read {
            let room = &mut desk.received[start..start + most];
            // Nothing is left in the socket: bytes that stayed there could keep a small window shut.
            match rustix::net::recv(&self.socket, room, RecvFlags::empty()) {
                Ok((bytes, _)) => {
                    // A short read has come to the end. But a hang-up that came with the data is told only once.
                    readiness.to_read = bytes == most || readiness.has_hung_up;
                    return Some(Ok(start..start + bytes));
                }
                Err(Errno::AGAIN) => readiness.to_read = false,
                Err(Errno::INTR) => {}
                Err(error) => return Some(Err(error.into())),
            }
        }
        None
    }

    /// Returns how much the socket has taken. If that is not all, an event will tell when it has room.
    fn write(&mut self, bytes: &[u8], readiness: &mut Readiness) -> io::Result<usize> {
        let mut sent = 0;
        while readiness.to_write && sent < bytes.len() {
            match rustix::net::send(&self.socket, &bytes[sent..], SendFlags::NOSIGNAL) {
                Ok(0) => return Err(ErrorKind::WriteZero.into()),
                Ok(more) => sent += more,
                Err(Errno::AGAIN) => readiness.to_write = false,
                Err(Errno::INTR) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(sent)
    }

    /// Ready once nothing is unsent.
    fn catch_up(&mut self, readiness: &mut Readiness) -> io::Result<Poll<()>> {
        if !self.unsent.is_empty() {
            let mut unsent = std::mem::take(&mut self.unsent);
            let sent = self.write(&unsent, readiness)?;
            if sent < unsent.len() {
                unsent.drain(..sent);
                self.unsent = unsent;
                return Ok(Poll::Pending);
            }
        }
        Ok(Poll::Ready(()))
    }
}

/// A wire for the length of its turn. It wakes nobody, since its owner hears of the socket's events.
pub struct Lent<'a> {
    wire: &'a mut Wire,
    readiness: &'a mut Readiness,
    desk: &'a mut Desk,
    /// Of the desk's `data`.
    taken: usize,
    /// Of its own part of the desk's `outgoing`.
    output_start: usize,
    /// How the socket has ended. The next read would find the same again, or at least an end.
    end: Option<io::Result<()>>,
}

impl Lent<'_> {
    /// Returns what is to be [sent](Wire::send).
    pub fn give_back(self) -> Range<usize> {
        if let unread @ [_, ..] = &self.desk.data[self.taken..] {
            self.wire.near.unread = unread.into();
        }
        self.readiness.to_read |= self.end.is_some();
        self.output_start..self.desk.outgoing.len()
    }

    fn take_in(&mut self, received: Received) {
        let Desk { received: bytes, data, .. } = self.desk;
        match (received.map(|it| &mut bytes[it]), &mut self.wire.records) {
            (Err(error), _) => self.end = Some(Err(error)),
            (Ok([]), None) => self.end = Some(Ok(())),
            (Ok([]), Some(_)) => self.end = Some(Err(cut_short())),
            (Ok(bytes), None) => data.extend_from_slice(bytes),
            (Ok(bytes), Some(records)) => records.open(bytes, |it| data.extend_from_slice(it)),
        }
    }

    fn send_now(&mut self) -> io::Result<()> {
        let output = self.output_start..self.desk.outgoing.len();
        let sent = self.wire.send(output, self.readiness, self.desk);
        self.desk.outgoing.truncate(self.output_start);
        sent
    }
}

impl Socket for Lent<'_> {
    fn poll_take(&mut self, context: &mut Context) -> Poll<io::Result<&[u8]>> {
        let most = ready!(self.wire.near.limit.poll_room(context))?;
        while self.taken == self.desk.data.len() {
            if !self.wire.records.as_ref().map_or(Ok(true), Records::is_open)? {
                return Poll::Ready(Ok(&[]));
            }
            if let Some(end) = self.end.take() {
                return Poll::Ready(end.map(|()| &[][..]));
            }
            let step = most.clamp(AHEAD_BYTES, STEP_BYTES);
            let Some(received) = self.wire.near.read(step, self.readiness, self.desk) else {
                return Poll::Pending;
            };
            self.desk.data.clear();
            self.taken = 0;
            self.take_in(received);
        }
        let data = &self.desk.data[self.taken..];
        let data = &data[..data.len().min(most)];
        self.taken += data.len();
        self.wire.near.limit.note_read(data.len());
        Poll::Ready(Ok(data))
    }

    fn poll_write(&mut self, _: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        ready!(self.wire.near.catch_up(self.readiness)?);
        let (outgoing, part) = (&mut self.desk.outgoing, &bytes[..bytes.len().min(STEP_BYTES)]);
        match &mut self.wire.records {
            Some(records) => records.seal([part], outgoing),
            None if bytes.len() >= LONG_OUTPUT_BYTES && outgoing.len() == self.output_start => {
                let sent = self.wire.near.write(bytes, self.readiness)?;
                return if sent == 0 { Poll::Pending } else { Poll::Ready(Ok(sent)) };
            }
            None => outgoing.extend_from_slice(part),
        }
        if outgoing.len() - self.output_start >= LONG_OUTPUT_BYTES {
            self.send_now()?;
        }
        Poll::Ready(Ok(part.len()))
    }

    fn poll_flush(&mut self, _: &mut Context) -> Poll<io::Result<()>> {
        self.wire.near.catch_up(self.readiness)?.map(Ok)
    }

    fn poll_shutdown(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        if !std::mem::replace(&mut self.wire.near.has_sealed_end, true) {
            self.wire.records.iter_mut().for_each(|it| it.seal_end(&mut self.desk.outgoing));
        }
        self.send_now()?;
        ready!(self.poll_flush(context))?;
        Poll::Ready(self.wire.near.socket.shutdown(Shutdown::Write))
    }
}

#[cfg(test)]
mod tests;
