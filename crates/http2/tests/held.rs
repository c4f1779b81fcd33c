//! Whatever a client can make its connection hold is charged to the service.

use std::io::ErrorKind;
use std::time::Duration;

use bytes::Bytes;
use flotilla_http2::{Incoming, Limits, Service, serve};
use futures::future::BoxFuture;
use http::{Method, Request, Response};
use http_body_util::Full;
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, timeout};

/// Answers a GET at length, and a POST never.
struct Cramped {
    room_bytes: usize,
    is_overdrawn: bool,
}

impl Service for Cramped {
    type Future = BoxFuture<'static, Response<Self::Body>>;
    type Body = Full<Bytes>;
    type Row = ();
    type Shared = ();

    fn call(&mut self, request: Request<Incoming>) -> Self::Future {
        match *request.method() {
            Method::GET => Box::pin(async { Response::new(vec![7; 1 << 20].into()) }),
            _ => Box::pin(std::future::pending()),
        }
    }

    fn charge_unread(&mut self, bytes: usize) -> bool {
        bytes <= self.room_bytes
    }

    fn is_overdrawn(&self) -> bool {
        self.is_overdrawn
    }
}

const GET: &[u8] = b"\x82\x86\x84";
const POST: &[u8] = b"\x83\x86\x84";

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

fn unfinished(kind: u8, flags: u8) -> Vec<u8> {
    [&frame(1, 4, 1, POST), &frame(kind, flags, 1, &[0; 200_000])[..150_000]].concat()
}

/// After how many milliseconds the server hangs up on a client that reads nothing, if it does.
async fn hangs_up_after(service: Cramped, frames: &[u8]) -> Option<u128> {
    let ((mut client, reader), (_deaf, writer)) =
        (tokio::io::duplex(1 << 20), tokio::io::duplex(1));
    client.write_all(&[b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", frames].concat()).await.unwrap();
    let limits =
        Limits { calls: 1000, call_window_bytes: 1 << 20, connection_window_bytes: 1 << 20 };
    let serving = serve(tokio::io::join(reader, writer), limits, service, std::future::pending());
    let began = Instant::now();
    let ended = timeout(Duration::from_secs(10), serving).await.ok()?;
    assert_eq!(ended.unwrap_err().kind(), ErrorKind::OutOfMemory);
    Some(began.elapsed().as_millis())
}

#[tokio::test(start_paused = true)]
async fn a_connection_that_holds_more_than_there_is_room_for_is_ended() {
    let many_fields = [POST, &[0x90; 250]].concat();
    let calls = |block: &[u8], count: u32| {
        Vec::from_iter((0..count).flat_map(|it| frame(1, 5, 2 * it + 1, block)))
    };
    let cases = [
        ("padded data", unfinished(0, 8), 20_000),
        ("an unknown frame", unfinished(77, 0), 20_000),
        ("headers that are never continued", frame(1, 0, 1, &[0x90; 60_000]), 20_000),
        ("a few bytes that stand for many headers", calls(&many_fields, 5), 20_000),
        ("an answer", calls(GET, 1), 20_000),
        ("calls behind an answer", calls(GET, 500), 500_000),
    ];
    for (name, frames, room_bytes) in cases {
        let after = |room_bytes, is_overdrawn| {
            hangs_up_after(Cramped { room_bytes, is_overdrawn }, &frames)
        };
        assert_eq!(after(room_bytes, false).await, Some(200), "{name}");
        assert_eq!(after(room_bytes, true).await, Some(0), "{name}");
        assert_eq!(after(4 << 20, true).await, None, "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_frame_of_data_on_a_slow_link_needs_no_room() {
    let full = Cramped { room_bytes: 0, is_overdrawn: true };
    assert_eq!(hangs_up_after(full, &unfinished(0, 0)).await, None);
}
