//! A connection that never runs dry shares its thread.

use std::io::{self, Write};
use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll};

use bytes::Bytes;
use flotilla_http2::{Incoming, Limits, Service, serve};
use http::{Request, Response};
use http_body_util::Empty;
use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};

static READS: AtomicUsize = AtomicUsize::new(0);

/// Always has a frame of an unknown kind. At its first, another socket becomes readable.
struct Flood(std::os::unix::net::UnixStream);

impl AsyncRead for Flood {
    fn poll_read(
        mut self: Pin<&mut Self>,
        _: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if READS.fetch_add(1, Relaxed) == 0 {
            self.0.write_all(b"!")?;
            buffer.put_slice(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0");
        }
        buffer.put_slice(&[0, 0, 0, 0xee, 0, 0, 0, 0, 0]);
        Poll::Ready(Ok(()))
    }
}

struct Silent;

impl Service for Silent {
    type Future = std::future::Pending<Response<Self::Body>>;
    type Body = Empty<Bytes>;
    type Row = ();
    type Shared = ();

    fn call(&mut self, _: Request<Incoming>) -> Self::Future {
        std::future::pending()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn other_sockets_are_looked_at_after_each_turn_of_a_flooded_connection() {
    let bystander = tokio::spawn(async {
        let (mut socket, other_end) = tokio::net::UnixStream::pair().unwrap();
        let flood = tokio::io::join(Flood(other_end.into_std().unwrap()), tokio::io::sink());
        let limits =
            Limits { calls: 1, call_window_bytes: 1 << 20, connection_window_bytes: 1 << 20 };
        tokio::spawn(serve(flood, limits, Silent, std::future::pending()));
        socket.read_u8().await.unwrap();
        READS.load(Relaxed)
    });
    let reads = bystander.await.unwrap();
    assert!((2..50).contains(&reads), "it waited for {reads} reads");
}
