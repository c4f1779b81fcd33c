//! One client's connection to one node.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use flotilla_security::Stream;
use prost::encoding::{message, uint32};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;

use super::methods;
use super::pending::Pending;
use super::session::{Event, PREFIX_BYTES, Session, frame};

const STREAM_PATH: &str = "/flotilla.v1.Store/Stream";
/// The tag in the events of the `Stream` call. No request has it.
pub const STREAM_TAG: u64 = 0;
/// Of `v1::StreamRequest`.
const TIMEOUT_MS_FIELD: u32 = 1;
const CALLS_FIELD: u32 = 2;
/// A message ends with the call that takes it past this size.
const MESSAGE_BYTES: usize = 64 << 10;

pub struct Open {
    socket: Stream,
    pub session: Session,
    /// The id of the `Stream` call, unless calls are unary.
    stream: Option<u32>,
    /// The socket, or its TLS, may hold bytes that it has yet to send.
    is_unflushed: bool,
}

impl Open {
    pub fn new(socket: Stream, mut session: Session, is_unary: bool) -> Open {
        let stream = (!is_unary).then(|| session.begin(STREAM_PATH, None, STREAM_TAG));
        Open { socket, session, stream, is_unflushed: false }
    }

    /// Takes in all that has come. `waker` is woken when there is more.
    pub fn read(
        &mut self,
        waker: &Waker,
        buffer: &mut [u8],
        events: &mut Vec<Event>,
    ) -> io::Result<()> {
        loop {
            let mut read = ReadBuf::new(buffer);
            let socket = Pin::new(&mut self.socket);
            if socket.poll_read(&mut Context::from_waker(waker), &mut read)?.is_pending() {
                return Ok(());
            }
            if read.filled().is_empty() {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.session.receive(read.filled(), events).map_err(io::Error::other)?;
        }
    }

    /// Sends as many of the calls in `queue` as the node has room for.
    pub fn send<T>(
        &mut self,
        waker: &Waker,
        queue: &mut VecDeque<u64>,
        calls: &mut Pending<T>,
        buffer: &mut Vec<u8>,
        now: Instant,
    ) -> io::Result<()> {
        loop {
            while !queue.is_empty() && self.has_room() {
                match self.stream {
                    Some(stream) => self.add_message(stream, queue, calls, buffer, now),
                    None => self.add_unary(queue, calls, buffer, now),
                }
            }
            let is_done = self.flush(&mut Context::from_waker(waker))?.is_pending();
            if is_done || queue.is_empty() || !self.has_room() {
                return Ok(());
            }
        }
    }

    fn has_room(&self) -> bool {
        let Open { session, stream, .. } = self;
        !session.out.is_full() && !session.is_blocked() && (stream.is_some() || session.may_begin())
    }

    fn add_message<T>(
        &mut self,
        stream: u32,
        queue: &mut VecDeque<u64>,
        calls: &mut Pending<T>,
        buffer: &mut Vec<u8>,
        now: Instant,
    ) {
        frame(buffer, |buffer| {
            while buffer.len() < MESSAGE_BYTES
                && let Some(tag) = queue.pop_front()
            {
                let Some(call) = calls.get(tag) else { continue };
                if buffer.len() <= PREFIX_BYTES {
                    // The oldest call's, so that the node works on none that has been given up.
                    uint32::encode(TIMEOUT_MS_FIELD, &ms_until(call.deadline, now), buffer);
                }
                message::encode(CALLS_FIELD, &call.wire, buffer);
                call.sent_on = Some(stream);
            }
        });
        self.session.send(stream, buffer, false);
    }

    fn add_unary<T>(
        &mut self,
        queue: &mut VecDeque<u64>,
        calls: &mut Pending<T>,
        buffer: &mut Vec<u8>,
        now: Instant,
    ) {
        let Some(call) = queue.pop_front().and_then(|tag| calls.get(tag)) else { return };
        let (request, mut path) = (call.wire.request.as_ref().expect("it was submitted"), "");
        frame(buffer, |buffer| path = methods::encode(request, buffer));
        let id = self.session.begin(path, Some(ms_until(call.deadline, now)), call.wire.tag);
        self.session.send(id, buffer, true);
        call.sent_on = Some(id);
    }

    fn flush(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let out = &mut self.session.out;
        while !out.bytes().is_empty() {
            let written = Pin::new(&mut self.socket).poll_write(context, out.bytes())?;
            out.consume(std::task::ready!(written));
            self.is_unflushed = true;
        }
        if self.is_unflushed {
            std::task::ready!(Pin::new(&mut self.socket).poll_flush(context))?;
            self.is_unflushed = false;
        }
        Poll::Ready(Ok(()))
    }
}

fn ms_until(deadline: Instant, now: Instant) -> u32 {
    (deadline - now).as_millis().clamp(1, u32::MAX.into()) as u32
}
