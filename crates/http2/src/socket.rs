//! What a connection needs of its socket.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

const READ_BYTES: usize = 64 << 10;

/// When one of these is pending, the connection must be polled again once it may be ready.
pub trait Socket {
    /// The next bytes, which are not offered again. None at all mean that the client has hung up.
    fn poll_take(&mut self, context: &mut Context) -> Poll<io::Result<&[u8]>>;

    fn poll_write(&mut self, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>>;

    /// Ready once all that was written will leave with no further call.
    fn poll_flush(&mut self, context: &mut Context) -> Poll<io::Result<()>>;

    fn poll_shutdown(&mut self, context: &mut Context) -> Poll<io::Result<()>>;
}

/// Any of Tokio's streams, with a buffer of its own.
pub struct Buffered<T>(T, Vec<u8>);

impl<T> Buffered<T> {
    pub fn new(stream: T) -> Buffered<T> {
        Buffered(stream, vec![0; READ_BYTES])
    }
}

impl<T: AsyncRead + AsyncWrite + Unpin> Socket for Buffered<T> {
    fn poll_take(&mut self, context: &mut Context) -> Poll<io::Result<&[u8]>> {
        let mut buffer = ReadBuf::new(&mut self.1);
        ready!(Pin::new(&mut self.0).poll_read(context, &mut buffer))?;
        let bytes = buffer.filled().len();
        Poll::Ready(Ok(&self.1[..bytes]))
    }

    fn poll_write(&mut self, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_flush(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}
