//! Rows, against `h2`'s client.

use std::future::{Ready, ready};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use flotilla_http2::{Block, Glance, Incoming, Limits, Service, Start, Turn, serve};
use futures::future::join_all;
use h2::client::{ResponseFuture, SendRequest};
use h2::{RecvStream, SendStream};
use http::{HeaderMap, Request, Response, StatusCode};
use http_body_util::Full;
use tokio::time::{Instant, sleep, timeout};

const CALL_WINDOW_BYTES: usize = 70_000;

/// Counts the bytes that its rows have been given. Each row holds the count too.
struct Rows(Arc<AtomicUsize>);

struct Row {
    path: String,
    has_begun: bool,
    given: Arc<AtomicUsize>,
}

impl Service for Rows {
    type Future = Ready<Response<Self::Body>>;
    type Body = Full<Bytes>;
    type Row = Row;
    type Shared = ();

    fn begin(&mut self, _: &mut (), _: u32, call: &Glance) -> Option<Start<Self>> {
        Some(Start::Row(Row {
            path: call.header(":path")?.into(),
            has_begun: false,
            given: self.0.clone(),
        }))
    }

    fn run_row(&mut self, _: &mut (), row: &mut Row, turn: &mut Turn<Self>) {
        row.given.fetch_add(turn.request.len(), Relaxed);
        let is_first = !std::mem::replace(&mut row.has_begun, true);
        let answer = || ready(Response::new("ahoy".into()));
        match &row.path[..] {
            "/echo" => echo(is_first, turn),
            "/hand-over" if !turn.request.is_empty() => turn.hand_over(answer()),
            "/hand-over" => {}
            ms if is_first => {
                *turn.alarm = Some(Instant::now() + Duration::from_millis(ms[1..].parse().unwrap()))
            }
            _ if turn.alarm.is_none() => turn.hand_over(answer()),
            _ => {}
        }
    }

    fn call(&mut self, _: Request<Incoming>) -> Self::Future {
        unreachable!("every call is a row")
    }
}

fn echo(is_first: bool, turn: &mut Turn<Rows>) {
    if is_first {
        turn.send_headers(&Block::new(Some(StatusCode::OK), &HeaderMap::new()));
    }
    match turn.request {
        [] => {}
        request if turn.fits(request.len()) => turn.send_now(&[&request[..1], &request[1..]]),
        request => return turn.send(Bytes::copy_from_slice(request)),
    }
    if turn.has_request_ended {
        turn.end(&Block::new(None, &HeaderMap::new()));
    }
}

async fn connect(socket_bytes: usize, window_bytes: u32) -> (SendRequest<Bytes>, Arc<AtomicUsize>) {
    let ((client, socket), given) =
        (tokio::io::duplex(socket_bytes), Arc::<AtomicUsize>::default());
    let limits = Limits {
        calls: 200,
        call_window_bytes: CALL_WINDOW_BYTES as u32,
        connection_window_bytes: 200_000,
    };
    tokio::spawn(serve(socket, limits, Rows(given.clone()), std::future::pending()));
    let mut builder = h2::client::Builder::new();
    builder.initial_window_size(window_bytes).initial_max_send_streams(1);
    let (client, connection) = builder.handshake(client).await.unwrap();
    tokio::spawn(connection);
    (client, given)
}

async fn begin(
    client: &SendRequest<Bytes>,
    path: &str,
    body: Vec<u8>,
) -> (ResponseFuture, SendStream<Bytes>) {
    let request = Request::post(format!("http://node{path}")).body(()).unwrap();
    let (response, mut sending) =
        client.clone().ready().await.unwrap().send_request(request, false).unwrap();
    _ = sending.send_data(body.into(), true);
    (response, sending)
}

async fn read_all(mut body: RecvStream) -> Vec<u8> {
    let mut bytes = Vec::new();
    while let Some(piece) = body.data().await.transpose().unwrap() {
        body.flow_control().release_capacity(piece.len()).unwrap();
        bytes.extend(piece);
    }
    bytes
}

async fn call(client: &SendRequest<Bytes>, path: &str, body: Vec<u8>) -> Vec<u8> {
    let answer =
        async { read_all(begin(client, path, body).await.0.await.unwrap().into_body()).await };
    timeout(Duration::from_secs(10), answer).await.expect("it is stuck")
}

#[tokio::test(start_paused = true)]
async fn bodies_pass_whole_through_any_windows_and_sockets() {
    for (socket_bytes, window_bytes) in [(97, 1 << 20), (1 << 20, 4000), (1 << 20, 1 << 20)] {
        let (client, _) = connect(socket_bytes, window_bytes).await;
        let echo = async |number: usize| {
            let sent = Vec::from_iter((0..number.pow(3) % 300_007).map(|at| (at * number) as u8));
            assert!(call(&client, "/echo", sent.clone()).await == sent);
        };
        join_all((0..100).map(echo)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_row_whose_answer_is_not_read_is_given_no_more_of_its_request_and_holds_up_no_other() {
    let (client, given) = connect(1 << 20, 1000).await;
    let (response, _sending) = begin(&client, "/echo", vec![7; 1 << 20]).await;
    let body = response.await.unwrap().into_body();
    sleep(Duration::from_secs(1)).await;
    assert!((1000..=CALL_WINDOW_BYTES).contains(&given.load(Relaxed)));
    assert_eq!(call(&client, "/echo", vec![1; 5000]).await, [1; 5000]);
    assert!(read_all(body).await == vec![7; 1 << 20]);
}

#[tokio::test(start_paused = true)]
async fn a_row_that_is_cancelled_or_handed_over_is_dropped_and_gives_back_its_window() {
    let (client, given) = connect(1 << 20, 1000).await;
    for _ in 0..20 {
        let (_response, mut sending) = begin(&client, "/echo", vec![7; 1 << 20]).await;
        sleep(Duration::from_millis(10)).await;
        sending.send_reset(h2::Reason::CANCEL);
        assert_eq!(call(&client, "/hand-over", vec![7; 60_000]).await, b"ahoy");
    }
    assert_eq!(Arc::strong_count(&given), 2);
}

#[tokio::test(start_paused = true)]
async fn each_row_gets_a_turn_at_its_own_alarm_in_whatever_order_they_were_set() {
    let ((client, _), began) = (connect(1 << 20, 1000).await, Instant::now());
    let wait = async |ms: u128| {
        call(&client, &format!("/{ms}"), Vec::new()).await;
        assert!(
            (ms..=ms + 1).contains(&began.elapsed().as_millis()),
            "{ms}: {:?}",
            began.elapsed()
        );
    };
    join_all([500, 20, 3000, 100, 100, 7].map(wait)).await;
}
