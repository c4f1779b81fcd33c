//! What a client sends to the HTTP/2 server. Whatever it is, the server must neither panic nor spin,
//! must write only frames that a server may, and must keep within the connection's window.

#![no_main]

use std::future::{Ready, ready};
use std::io;
use std::pin::Pin;
use std::sync::LazyLock;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use flotilla_http2::{Block, Glance, Incoming, Limits, Service, Start, Turn, serve};
use http::{HeaderMap, Request, Response, StatusCode};
use http_body_util::{Either, Full};
use libfuzzer_sys::fuzz_target;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::runtime::{Builder, Runtime};

const LIMITS: Limits =
    Limits { calls: 4, call_window_bytes: 65_535, connection_window_bytes: 70_000 };

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().enable_time().build().unwrap());

/// Kind, flags, stream, and how often to repeat the payload. Most frames then get past the parser.
type Sketch<'a> = (u8, u8, u8, u8, &'a [u8]);

fuzz_target!(|input: (u16, u16, u8, Vec<Sketch>, &[u8])| {
    let (read_bytes, write_bytes, close_at, sketches, noise) = input;
    let mut sent = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    for (kind, flags, stream, times, payload) in sketches {
        let mut payload = payload.repeat(if times < 250 { 1 } else { 200 });
        if kind % 16 == 1 && kind > 16 {
            payload.splice(..0, *b"\x83\x86\x84");
        }
        sent.extend(&(payload.len() as u32).to_be_bytes()[1..]);
        sent.extend([kind % 16, flags, 0, 0, 0, stream % 16]);
        sent.extend(payload);
    }
    sent.extend(noise);

    let (read_bytes, write_bytes) = (usize::from(read_bytes) + 1, usize::from(write_bytes) + 64);
    let mut socket =
        Socket { unread: &sent, read_bytes, write_bytes, written: Vec::new(), calls: 0 };
    let closing = async {
        if close_at < 200 {
            std::future::pending().await
        }
    };
    let _timers = RUNTIME.enter();
    let mut serving = Box::pin(serve(&mut socket, LIMITS, Echo, closing));
    let mut poll = |_| serving.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready();
    assert!((0..1000 + 10 * sent.len()).any(&mut poll), "it is stuck");
    drop(serving);
    check(&sent[24..], &socket.written);
});

/// Every other call is a row. Half of those hand over at their first bytes, and the rest echo.
struct Echo;

impl Service for Echo {
    type Future = Ready<Response<Self::Body>>;
    type Body = Either<Incoming, Full<Bytes>>;
    /// Whether it has sent its headers.
    type Row = bool;
    type Shared = ();

    fn begin(&mut self, _: &mut (), stream: u32, _: &Glance) -> Option<Start<Echo>> {
        (stream % 4 == 1).then_some(Start::Row(false))
    }

    fn run_row(&mut self, _: &mut (), has_begun: &mut bool, turn: &mut Turn<Echo>) {
        assert!(turn.has_room());
        let (request, none) = (Bytes::copy_from_slice(turn.request), &HeaderMap::new());
        if turn.stream % 8 == 5 {
            if !request.is_empty() || turn.has_request_ended {
                turn.hand_over(ready(Response::new(Either::Right(request.into()))));
            }
            return;
        }
        if !std::mem::replace(has_begun, true) {
            turn.send_headers(&Block::new(Some(StatusCode::OK), none));
        }
        match turn.fits(request.len()) {
            _ if request.is_empty() => {}
            true => turn.send_now(&[&request]),
            false => return turn.send(request),
        }
        if turn.has_request_ended {
            turn.end(&Block::new(None, none));
        }
    }

    fn call(&mut self, request: Request<Incoming>) -> Self::Future {
        ready(Response::new(Either::Left(request.into_body())))
    }
}

fn check(sent: &[u8], written: &[u8]) {
    let updates = frames(sent).filter(|(kind, stream, _)| (*kind, *stream) == (8, 0));
    let widened = updates.filter_map(|(.., bytes)| Some(u32::from_be_bytes(*bytes.first_chunk()?)));
    let mut window = 65_535 + widened.map(|bytes| (bytes << 1 >> 1) as usize).sum::<usize>();
    for (kind, stream, payload) in frames(written) {
        assert!(payload.len() <= 16 << 10);
        match (kind, stream % 2) {
            (0, 1) => window = window.checked_sub(payload.len()).expect("within the window"),
            (1 | 3 | 8 | 9, 1) => {}
            _ => assert!(matches!((kind, stream), (4 | 6 | 7 | 8, 0))),
        }
    }
}

fn frames(mut bytes: &[u8]) -> impl Iterator<Item = (u8, u32, &[u8])> {
    std::iter::from_fn(move || {
        let &[a, b, c, kind, _, d, e, f, g] = bytes.split_off(..9)? else { unreachable!() };
        let payload = bytes.split_off(..u32::from_be_bytes([0, a, b, c]) as usize)?;
        Some((kind, u32::from_be_bytes([d & 0x7f, e, f, g]), payload))
    })
}

/// Passes a few bytes at a time, and is often not ready.
struct Socket<'a> {
    unread: &'a [u8],
    read_bytes: usize,
    write_bytes: usize,
    written: Vec<u8>,
    calls: usize,
}

impl Socket<'_> {
    fn is_ready(&mut self) -> bool {
        self.calls += 1;
        !self.calls.is_multiple_of(3)
    }
}

impl AsyncRead for Socket<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        _: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if !self.is_ready() {
            return Poll::Pending;
        }
        let bytes = self.read_bytes.min(self.unread.len()).min(buffer.remaining());
        buffer.put_slice(self.unread.split_off(..bytes).unwrap());
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket<'_> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        _: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if !self.is_ready() {
            return Poll::Pending;
        }
        let bytes = &bytes[..self.write_bytes.min(bytes.len())];
        self.written.extend_from_slice(bytes);
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
