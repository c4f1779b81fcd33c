//! A connection, plain or encrypted, on the async runtime. A quiet one holds no buffer.

mod handshake;
mod records;

use std::cell::RefCell;
use std::collections::VecDeque;
use std::fmt;
use std::io::{self, ErrorKind, IoSlice, Read};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use rustls::pki_types::CertificateDer;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_util::either::Either;

pub use self::records::Records;

/// The most that one read takes from the socket, and that one write seals.
const STEP_BYTES: usize = 64 << 10;

thread_local! {
    /// Records pass through these, which stay in the cache whichever connection has the turn.
    static INCOMING: RefCell<Box<[u8]>> = RefCell::new(vec![0; STEP_BYTES].into());
    static OUTGOING: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

pub type Stream = Either<TcpStream, Box<Tls>>;

pub struct Tls {
    socket: TcpStream,
    session: Session,
    has_sealed_end: bool,
    /// The other end's, which have been verified.
    pub(crate) certificates: Vec<CertificateDer<'static>>,
    /// The one that both ends have agreed to speak, if any.
    pub(crate) protocol: Vec<u8>,
}

/// The state of one TLS connection, without its socket.
pub struct Session {
    pub records: Records,
    /// Data that has been opened, and not yet read.
    pub unread: VecDeque<u8>,
    /// Records that the socket has yet to take.
    pub unsent: Vec<u8>,
}

/// Takes a connection off the async runtime.
pub fn into_parts(stream: Stream) -> io::Result<(std::net::TcpStream, Option<Box<Session>>)> {
    match stream {
        Either::Left(socket) => Ok((socket.into_std()?, None)),
        Either::Right(tls) => Ok((tls.socket.into_std()?, Some(Box::new(tls.session)))),
    }
}

/// For a socket that has closed while its [records](Records::is_open) were open. Anyone on the path could have done that.
pub fn cut_short() -> io::Error {
    io::Error::new(ErrorKind::UnexpectedEof, "the connection was closed")
}

impl fmt::Debug for Tls {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Tls").field("socket", &self.socket).finish_non_exhaustive()
    }
}

impl AsyncRead for Tls {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let Tls { socket, session: Session { records, unread, .. }, .. } = self.get_mut();
        if !unread.is_empty() || buffer.remaining() == 0 {
            let bytes =
                unread.read(buffer.initialize_unfilled_to(unread.len().min(buffer.remaining())))?;
            buffer.advance(bytes);
            if unread.is_empty() {
                *unread = VecDeque::new();
            }
            return Poll::Ready(Ok(()));
        }
        let filled = buffer.filled().len();
        INCOMING.with_borrow_mut(|incoming| {
            while buffer.filled().len() == filled && records.is_open()? {
                // Little more than was asked for, since the rest must be kept.
                let wanted = buffer.remaining().clamp(STEP_BYTES / 4, STEP_BYTES);
                let mut sealed = ReadBuf::new(&mut incoming[..wanted]);
                ready!(Pin::new(&mut *socket).poll_read(context, &mut sealed))?;
                if sealed.filled().is_empty() {
                    return Poll::Ready(Err(cut_short()));
                }
                records.open(sealed.filled_mut(), |data| {
                    let (now, later) = data.split_at(data.len().min(buffer.remaining()));
                    buffer.put_slice(now);
                    unread.extend(later);
                });
            }
            Poll::Ready(Ok(()))
        })
    }
}

/// Returns how much the socket has taken. If that is not all, the waker will tell when it has room.
fn send(socket: &mut TcpStream, context: &mut Context, bytes: &[u8]) -> io::Result<usize> {
    let mut sent = 0;
    while sent < bytes.len() {
        match Pin::new(&mut *socket).poll_write(context, &bytes[sent..])? {
            Poll::Ready(0) => return Err(ErrorKind::WriteZero.into()),
            Poll::Ready(more) => sent += more,
            Poll::Pending => break,
        }
    }
    Ok(sent)
}

impl AsyncWrite for Tls {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        pieces: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        ready!(self.as_mut().poll_flush(context))?;
        let Tls { socket, session: Session { records, unsent, .. }, .. } = self.get_mut();
        let mut taken = 0;
        let pieces = pieces.iter().map(|piece| {
            let part = &piece[..piece.len().min(STEP_BYTES - taken)];
            taken += part.len();
            part
        });
        OUTGOING.with_borrow_mut(|outgoing| {
            outgoing.clear();
            records.seal(pieces, outgoing);
            let sent = send(socket, context, outgoing);
            unsent.extend_from_slice(&outgoing[*sent.as_ref().unwrap_or(&0)..]);
            sent
        })?;
        Poll::Ready(Ok(taken))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let Tls { socket, session: Session { unsent, .. }, .. } = self.get_mut();
        let sent = send(socket, context, unsent)?;
        if sent < unsent.len() {
            unsent.drain(..sent);
            return Poll::Pending;
        }
        *unsent = Vec::new();
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        if !std::mem::replace(&mut self.has_sealed_end, true) {
            let Session { records, unsent, .. } = &mut self.session;
            records.seal_end(unsent);
        }
        ready!(self.as_mut().poll_flush(context))?;
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests;
