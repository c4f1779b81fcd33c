//! The server, against `h2`'s client and against frames that no library would send.

use std::cell::RefCell;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use flotilla_http2::{Glance, Incoming, Limits, Refusal, Reset, Service, Start, serve};
use futures::future::{BoxFuture, join_all};
use h2::client::SendRequest;
use http::{Request, Response, StatusCode};
use http_body_util::{BodyExt, Empty, Full, combinators::BoxBody};
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

const LIMITS: Limits =
    Limits { calls: 100, call_window_bytes: 70_000, connection_window_bytes: 200_000 };
const LONG_BYTES: usize = 1 << 20;

async fn answer(request: Request<Incoming>) -> Response<BoxBody<Bytes, Reset>> {
    let whole = |bytes: Bytes| Full::new(bytes).map_err(|never| match never {}).boxed();
    let (parts, body) = request.into_parts();
    let mut response = Response::new(match parts.uri.path() {
        "/echo" => body.boxed(),
        "/elsewhere" => whole(tokio::spawn(body.collect()).await.unwrap().unwrap().to_bytes()),
        "/long" => whole(vec![7; LONG_BYTES].into()),
        "/never" => std::future::pending().await,
        _ => Empty::new().map_err(|never| match never {}).boxed(),
    });
    *response.headers_mut() = parts.headers;
    response
}

const REFUSAL_DELAY: Duration = Duration::from_millis(50);

/// Refuses `/busy` and `/gone` by their headers.
struct Answers;

impl Service for Answers {
    type Future = BoxFuture<'static, Response<Self::Body>>;
    type Body = BoxBody<Bytes, Reset>;
    type Row = ();
    type Shared = ();

    fn call(&mut self, request: Request<Incoming>) -> Self::Future {
        Box::pin(answer(request))
    }

    fn begin(&mut self, _: &mut (), _: u32, call: &Glance) -> Option<Start<Self>> {
        (call.header(":path")? == "/behind").then(|| {
            let behind_ms = Full::from(call.behind_for.as_millis().to_string());
            let answer = Response::new(behind_ms.map_err(|never| match never {}).boxed());
            Start::<Self>::Answered(Box::pin(async { answer }))
        })
    }

    fn refuse(&mut self, call: &Glance) -> Option<(&'static Refusal, Duration)> {
        static BUSY: LazyLock<Refusal> =
            LazyLock::new(|| Refusal::new(StatusCode::TOO_MANY_REQUESTS, &Default::default()));
        static GONE: LazyLock<Refusal> =
            LazyLock::new(|| Refusal::new(StatusCode::GONE, &Default::default()));
        match call.header(":path")? {
            "/busy" => Some((&BUSY, REFUSAL_DELAY)),
            "/gone" => Some((&GONE, REFUSAL_DELAY)),
            _ => None,
        }
    }
}

struct Server {
    task: JoinHandle<std::io::Result<()>>,
    closing: Arc<Notify>,
}

/// The socket holds `socket_bytes` each way.
fn start(socket_bytes: usize) -> (DuplexStream, Server) {
    let ((client, socket), closing) = (tokio::io::duplex(socket_bytes), Arc::new(Notify::new()));
    let task = tokio::spawn(serve(socket, LIMITS, Answers, closing.clone().notified_owned()));
    (client, Server { task, closing })
}

async fn connect(socket_bytes: usize, window_bytes: u32) -> (SendRequest<Bytes>, Server) {
    let (socket, server) = start(socket_bytes);
    let mut builder = h2::client::Builder::new();
    builder.initial_window_size(window_bytes).initial_max_send_streams(1).header_table_size(0);
    let (client, connection) = builder.handshake(socket).await.unwrap();
    tokio::spawn(connection);
    (client, server)
}

fn request(path: &str) -> Request<()> {
    Request::post(format!("http://node{path}")).body(()).unwrap()
}

async fn call(client: &SendRequest<Bytes>, path: &str, body: Vec<u8>) -> Vec<u8> {
    let mut client = client.clone().ready().await.unwrap();
    let (response, mut sending) = client.send_request(request(path), false).unwrap();
    _ = sending.send_data(body.into(), true);
    let (mut body, mut bytes) = (response.await.unwrap().into_body(), Vec::new());
    while let Some(piece) = body.data().await.transpose().unwrap() {
        body.flow_control().release_capacity(piece.len()).unwrap();
        bytes.extend(piece);
    }
    bytes
}

// With the clock paused, a deadlock meets the server's keep-alive or this limit at once.
async fn promptly<T>(future: impl Future<Output = T>) -> T {
    timeout(Duration::from_secs(1), future).await.expect("it is stuck")
}

#[tokio::test(start_paused = true)]
async fn bodies_pass_whole_through_any_windows_and_sockets() {
    for (socket_bytes, window_bytes) in [(97, 1 << 20), (1 << 20, 4000), (1 << 20, 1 << 20)] {
        let (client, _server) = connect(socket_bytes, window_bytes).await;
        let echo = async |number: usize| {
            let sent = Vec::from_iter((0..number.pow(3) % 300_007).map(|at| (at * number) as u8));
            let path = ["/echo", "/elsewhere"][number % 2];
            assert!(call(&client, path, sent.clone()).await == sent);
        };
        promptly(join_all((0..150).map(echo))).await;
    }
}

/// Has room for so many unread bytes.
struct Cramped(Arc<AtomicUsize>);

impl Service for Cramped {
    type Future = <Answers as Service>::Future;
    type Body = <Answers as Service>::Body;
    type Row = ();
    type Shared = ();

    fn call(&mut self, request: Request<Incoming>) -> Self::Future {
        Answers.call(request)
    }

    fn charge_unread(&mut self, bytes: usize) -> bool {
        bytes <= self.0.load(Relaxed)
    }
}

#[tokio::test(start_paused = true)]
async fn a_connection_with_no_room_for_its_unread_requests_is_paused_and_then_ended() {
    let ((client, socket), room) = (tokio::io::duplex(1 << 20), Arc::new(AtomicUsize::new(0)));
    let task = tokio::spawn(serve(socket, LIMITS, Cramped(room.clone()), std::future::pending()));
    let (mut client, connection) = h2::client::handshake(client).await.unwrap();
    tokio::spawn(connection);
    assert_eq!(promptly(call(&client, "/elsewhere", vec![0; LONG_BYTES])).await.len(), LONG_BYTES);

    let (_answer, mut unread) = client.send_request(request("/never"), false).unwrap();
    unread.send_data(vec![0; 60_000].into(), false).unwrap();
    sleep(Duration::from_millis(1)).await;
    let mut other = std::pin::pin!(call(&client, "/empty", Vec::new()));
    assert!(timeout(Duration::from_millis(100), &mut other).await.is_err());
    room.store(60_000, Relaxed);
    promptly(other).await;

    sleep(Duration::from_secs(10)).await;
    room.store(0, Relaxed);
    let ended = promptly(task).await.unwrap().unwrap_err();
    assert_eq!(ended.kind(), std::io::ErrorKind::OutOfMemory);
}

#[tokio::test(start_paused = true)]
async fn what_is_never_read_goes_back_to_the_connections_window() {
    let (mut client, _server) = connect(1 << 20, 65_535).await;
    for _ in 0..20 {
        promptly(call(&client, "/empty", vec![0; 100_000])).await;
        let (_, mut cancelled) = client.send_request(request("/never"), false).unwrap();
        cancelled.send_data(vec![0; 60_000].into(), false).unwrap();
        sleep(Duration::from_millis(1)).await;
        cancelled.send_reset(h2::Reason::CANCEL);
    }
    assert_eq!(promptly(call(&client, "/echo", vec![0; LONG_BYTES])).await.len(), LONG_BYTES);
}

#[tokio::test(start_paused = true)]
async fn a_call_that_is_not_read_holds_up_no_other() {
    let (mut client, _server) = connect(1 << 20, 10_000).await;
    let _unread = client.send_request(request("/long"), true).unwrap().0.await.unwrap();
    assert_eq!(promptly(call(&client, "/long", Vec::new())).await.len(), LONG_BYTES);
}

#[tokio::test(start_paused = true)]
async fn headers_arrive_as_they_were_sent_and_too_many_fail_only_their_call() {
    let (mut client, _server) = connect(1 << 20, 65_535).await;
    for length in (0..400).chain([15_000, 40_000, 3]) {
        let byte = |_| [rand::random_range(b'!'..=b'~'), rand::random_range(128..=255)][length % 2];
        let value = Vec::from_iter((0..length).map(byte));
        let mut request = request("/empty");
        request.headers_mut().insert("trace", value[..].try_into().unwrap());
        request.headers_mut().insert("user-agent", (length % 50).into());
        let headers = request.headers().clone();
        match client.send_request(request, true).unwrap().0.await {
            Ok(response) => assert!(response.headers() == &headers && length < 40_000),
            Err(error) => assert!(error.is_reset() && length == 40_000, "{error} at {length}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_closing_server_finishes_even_a_call_that_crosses_its_notice() {
    let (mut client, server) = connect(1 << 20, 65_535).await;
    call(&client, "/empty", Vec::new()).await;
    server.closing.notify_one();
    let (response, mut sending) = client.send_request(request("/echo"), false).unwrap();
    let mut body = response.await.unwrap().into_body();
    sleep(Duration::from_secs(1)).await;
    assert!(client.send_request(request("/echo"), true).is_err() && !server.task.is_finished());

    sending.send_data("ahoy".into(), true).unwrap();
    assert_eq!(body.data().await.unwrap().unwrap(), "ahoy");
    promptly(server.task).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn only_a_client_that_answers_no_ping_is_hung_up_on() {
    let (client, _server) = connect(1 << 20, 65_535).await;
    let ((_silent, server), began) = (start(1 << 20), Instant::now());
    server.task.await.unwrap().unwrap_err();
    assert!((80..=100).contains(&began.elapsed().as_secs()));
    sleep(Duration::from_secs(1000)).await;
    assert_eq!(call(&client, "/echo", vec![7]).await, [7]);
}

const OPENING: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

fn begin(stream: u32, path: &str) -> Vec<u8> {
    frame(1, 4, stream, &[b"\x83\x86\x04", &[path.len() as u8][..], path.as_bytes()].concat())
}

/// A call to `/never`, with one more header.
fn begin_with(stream: u32, name: &str, value: &str) -> Vec<u8> {
    let [name, value] = [name, value].map(|text| [&[text.len() as u8], text.as_bytes()].concat());
    frame(1, 4, stream, &[&begin(stream, "/never")[9..], &[0], &name, &value].concat())
}

fn cancel(stream: u32) -> Vec<u8> {
    frame(3, 0, stream, &[0, 0, 0, 8])
}

/// All that the server says to `frames`.
async fn hear(frames: &[Vec<u8>]) -> Vec<u8> {
    let ((mut socket, _server), mut heard) = (start(1 << 20), Vec::new());
    socket.write_all(&[OPENING, &frames.concat()].concat()).await.unwrap();
    _ = timeout(Duration::from_secs(1), socket.read_to_end(&mut heard)).await;
    heard
}

#[tokio::test(start_paused = true)]
async fn refusals_are_held_back_and_leave_the_connection_whole() {
    let (mut client, server) = connect(1 << 20, 65_535).await;
    for (bytes, ends) in [(0, true), (60_000, true), (60_000, false), (LONG_BYTES, true)].repeat(5)
    {
        let began = Instant::now();
        let (response, mut sending) = client.send_request(request("/busy"), false).unwrap();
        sending.send_data(vec![0; bytes].into(), ends).unwrap();
        assert_eq!(promptly(response).await.unwrap().status(), StatusCode::TOO_MANY_REQUESTS);
        assert!(began.elapsed() >= REFUSAL_DELAY);
    }
    assert_eq!(promptly(call(&client, "/echo", vec![0; LONG_BYTES])).await.len(), LONG_BYTES);

    let (response, _) = client.send_request(request("/busy"), true).unwrap();
    server.closing.notify_one();
    assert_eq!(promptly(response).await.unwrap().status(), StatusCode::TOO_MANY_REQUESTS);
    promptly(server.task).await.unwrap().unwrap();
}

/// They are more than a connection holds back.
#[tokio::test(start_paused = true)]
async fn each_call_in_a_flood_is_refused_once_unless_it_was_cancelled() {
    let flood =
        (1..=20_000).flat_map(|it| [begin(2 * it + 1, "/busy"), frame(0, 1, 2 * it + 1, &[])]);
    let heard =
        hear(&Vec::from_iter([begin(1, "/busy"), cancel(1)].into_iter().chain(flood))).await;
    let (mut rest, mut answers) = (&heard[..], Vec::new());
    while let &[_, high, low, kind, _, a, b, c, d, ..] = rest {
        answers.push((u32::from_be_bytes([a, b, c, d]), kind));
        rest = &rest[9 + usize::from(u16::from_be_bytes([high, low]))..];
    }
    answers.retain(|&(stream, _)| stream != 0);
    assert!(answers.into_iter().eq((1..=20_000).map(|it| (2 * it + 1, 1))));
}

/// Its pings would wait behind the frame.
#[tokio::test(start_paused = true)]
async fn a_client_whose_frame_trickles_in_keeps_hearing_that_the_server_is_there() {
    let ((mut socket, _server), mut heard) = (start(1 << 20), [0; 1000]);
    let mut hears = async |bytes: &[u8]| {
        socket.write_all(bytes).await.unwrap();
        sleep(Duration::from_millis(100)).await;
        timeout(Duration::ZERO, socket.read(&mut heard)).await.is_ok()
    };
    hears(&[OPENING, &begin(1, "/never")].concat()).await;
    for piece in frame(0, 0, 1, &[0; 59_000]).chunks(1500) {
        assert!(hears(piece).await);
    }
    assert!(!hears(&frame(0, 0, 1, &[0; 5])).await);
}

#[tokio::test(start_paused = true)]
async fn a_client_that_breaks_a_rule_is_told_which() {
    let (never, widest) = (begin(1, "/never"), 0x7fff_ffff_u32.to_be_bytes());
    let cases = [
        (vec![frame(0, 0, 1, b"data before its call")], 1),
        (vec![begin(2, "/never")], 1),
        (vec![begin(3, "/never"), never.clone()], 1),
        (vec![frame(1, 0, 1, b"\x83"), frame(6, 0, 0, &[0; 8])], 1),
        (vec![never.clone(), frame(0, 8, 1, &[9, 0])], 1),
        (vec![never.clone(), cancel(1), frame(1, 5, 1, &[])], 1),
        (vec![frame(2, 0, 1, &[0, 0, 0, 1, 0])], 1),
        (vec![frame(1, 0x24, 1, b"\0\0\0\x01\0\x83\x86\x84")], 1),
        (vec![never.clone(), frame(0, 0, 1, &[0; 70_001])], 3),
        (vec![frame(8, 0, 0, &widest)], 3),
        (vec![never.clone(), frame(0, 1, 1, &[]), frame(0, 0, 1, &[0])], 5),
        (vec![never.clone(), frame(0, 1, 1, &[]), frame(1, 5, 1, b"\x83")], 5),
        (vec![frame(6, 0, 0, &[0; 7])], 6),
        (vec![frame(0, 0, 1, &[0; 300_000])], 6),
        (vec![frame(1, 4, 1, b"\xff\x01")], 9),
        (vec![frame(1, 0, 1, &[]), frame(9, 0, 1, &[0x90; 1000]).repeat(70)], 11),
        (vec![frame(1, 0, 1, &[]), frame(9, 0, 1, &[]).repeat(10_000)], 11),
        (vec![frame(1, 4, 1, &[0x90; 70_000])], 11),
    ];
    for (number, (frames, code)) in cases.into_iter().enumerate() {
        let heard = hear(&frames).await;
        let go_away = &heard[heard.len() - 17..];
        assert_eq!((go_away[3], go_away[16]), (7, code), "case {number}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_bad_request_ends_only_its_own_call() {
    let (never, sized) = (begin(1, "/never"), begin_with(1, "content-length", "2"));
    let cases = [
        (vec![begin_with(1, "te", "gzip")], 1),
        (vec![begin_with(1, "content-length", "two")], 1),
        (vec![sized.clone(), frame(0, 0, 1, b"abc")], 1),
        (vec![sized.clone(), frame(0, 1, 1, b"a")], 1),
        (vec![never.clone(), frame(1, 5, 1, b"\x83")], 1),
        (vec![never.clone(), frame(8, 0, 1, &[0; 4])], 1),
        (vec![never.clone(), frame(8, 0, 1, &[0x7f, 0xff, 0xff, 0xff])], 3),
        (vec![never.clone(), cancel(1), frame(0, 0, 1, b"late")], 5),
    ];
    // These may have crossed the reset.
    let after = [frame(0, 0, 1, b"more"), frame(1, 5, 1, &[]), frame(6, 0, 0, &[7; 8])].concat();
    for (number, (frames, code)) in cases.into_iter().enumerate() {
        let said = [frame(3, 0, 1, &[0, 0, 0, code]), frame(6, 1, 0, &[7; 8])].concat();
        assert!(hear(&[frames.concat(), after.clone()]).await.ends_with(&said), "case {number}");
    }
    let whole =
        [sized, frame(0, 0, 1, b"ab"), frame(1, 5, 1, &[]), begin_with(3, "te", "trailers")];
    assert!(hear(&whole).await.ends_with(&frame(4, 1, 0, &[])));
}

#[tokio::test(start_paused = true)]
async fn padding_priorities_continuations_and_unknown_frames_are_understood() {
    let frames = [
        frame(1, 0x28, 1, b"\x02\0\0\0\0\x10\x83\x86\x04\x05/e\0\0"),
        frame(9, 4, 1, b"cho"),
        frame(2, 0, 5, &[0; 5]),
        frame(77, 0, 1, b"from the future"),
        frame(0, 8, 1, b"\x03ahoy\0\0\0"),
    ];
    assert!(hear(&frames).await.ends_with(&frame(0, 0, 1, b"ahoy")));
}

#[tokio::test(start_paused = true)]
async fn a_call_beyond_the_limit_is_refused() {
    let calls = Vec::from_iter((0..=LIMITS.calls).map(|number| begin(2 * number + 1, "/never")));
    assert!(hear(&calls).await.ends_with(&frame(3, 0, 2 * LIMITS.calls + 1, &[0, 0, 0, 7])));
}

#[tokio::test(start_paused = true)]
async fn thousands_of_calls_that_wake_together_are_each_polled_once_for_it() {
    static POLLS: AtomicUsize = AtomicUsize::new(0);
    let answer = async |_| {
        let mut timer = std::pin::pin!(sleep(Duration::from_secs(1)));
        let counted = std::future::poll_fn(|context| {
            POLLS.fetch_add(1, Relaxed);
            timer.as_mut().poll(context)
        });
        counted.await;
        Response::new(Empty::new())
    };
    let (mut client, socket) = tokio::io::duplex(1 << 20);
    tokio::spawn(serve(socket, Limits { calls: 5000, ..LIMITS }, answer, std::future::pending()));
    let calls = Vec::from_iter((0..5000).flat_map(|number| begin(2 * number + 1, "/")));
    client.write_all(&[OPENING, &calls].concat()).await.unwrap();
    sleep(Duration::from_secs(2)).await;
    assert_eq!(POLLS.load(Relaxed), 2 * 5000);
}

#[tokio::test(start_paused = true)]
async fn a_client_that_asks_for_acknowledgements_and_never_reads_is_not_read_either() {
    for asking in [frame(6, 0, 0, &[0; 8]), frame(4, 0, 0, &[])] {
        let (mut socket, _server) = start(1000);
        let flood = [OPENING, &asking.repeat(20_000)].concat();
        assert!(timeout(Duration::from_secs(1), socket.write_all(&flood)).await.is_err());
    }
}

/// What a flood has made of a server whose client does not read.
#[derive(Default)]
struct Toll {
    begun: usize,
    most_alive: usize,
    most_begun_in_one_poll: usize,
}

async fn flood(frames: impl Fn(u32) -> Vec<u8>) -> Toll {
    let (toll, alive) = (RefCell::new(Toll::default()), Rc::new(()));
    let refuse = |_| {
        let (mut toll, held) = (toll.borrow_mut(), alive.clone());
        toll.begun += 1;
        toll.most_alive = toll.most_alive.max(Rc::strong_count(&alive) - 1);
        async move { (Response::new(Empty::new()), held).0 }
    };
    let sent = Vec::from_iter((0..50_000).flat_map(|number| frames(2 * number + 1)));
    let (_unread, writer) = tokio::io::duplex(1);
    let socket = tokio::io::join(OPENING.chain(&sent[..]), writer);
    let limits = Limits { calls: u32::MAX, ..LIMITS };
    let mut serving = Box::pin(serve(socket, limits, refuse, std::future::pending()));
    let polled = std::future::poll_fn(|context| {
        let before = toll.borrow().begun;
        let poll = serving.as_mut().poll(context);
        let mut toll = toll.borrow_mut();
        toll.most_begun_in_one_poll = toll.most_begun_in_one_poll.max(toll.begun - before);
        poll
    });
    _ = timeout(Duration::from_secs(1), polled).await;
    toll.take()
}

#[tokio::test(start_paused = true)]
async fn calls_that_are_reset_at_once_leave_nothing_behind_and_let_other_tasks_run() {
    // The client resets each call, or makes the server do so.
    for end in [cancel, |stream| frame(8, 0, stream, &[0; 4])] {
        let toll = flood(|stream| [begin(stream, "/"), end(stream)].concat()).await;
        assert!(toll.begun > 10_000 && toll.most_alive == 1, "{}", toll.begun);
        assert!(toll.most_begun_in_one_poll <= 1024, "{}", toll.most_begun_in_one_poll);
    }
}

#[tokio::test(start_paused = true)]
async fn calls_whose_few_bytes_stand_for_large_headers_let_other_tasks_run() {
    // The first puts a name of 3,967 bytes in the table, for which one byte then stands.
    let entry = [&[0x40, 0x7f, 0x80, 30][..], &[b'x'; 3967], &[0]].concat();
    let toll = flood(|stream| {
        let fields = if stream == 1 { &entry[..] } else { &[0xbe; 4] };
        let call = frame(1, 5, stream, &[&[0x83, 0x86, 0x84], fields].concat());
        if stream < 4000 { [call, cancel(stream)].concat() } else { Vec::new() }
    })
    .await;
    assert!(
        toll.begun == 2000 && toll.most_begun_in_one_poll < 100,
        "{}",
        toll.most_begun_in_one_poll
    );
}

#[tokio::test(start_paused = true)]
async fn calls_do_not_pile_up_behind_answers_that_are_not_read() {
    let toll = flood(|stream| begin(stream, "/")).await;
    assert!(toll.most_alive <= 1024, "{}", toll.most_alive);
}

/// Like TLS, when the client has left no room for its last record.
struct NeverShut(DuplexStream);

impl AsyncWrite for NeverShut {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<std::io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<std::io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<std::io::Result<()>> {
        Poll::Pending
    }
}

#[tokio::test(start_paused = true)]
async fn a_closing_server_takes_late_frames_for_a_while_so_that_no_reset_discards_its_replies() {
    let (mut client, server) = start(1 << 20);
    server.closing.notify_one();
    sleep(Duration::from_secs(1)).await;
    client.write_all(&[OPENING, &frame(6, 1, 0, b"farewell")].concat()).await.unwrap();
    client.read_to_end(&mut Vec::new()).await.unwrap();
    sleep(Duration::from_millis(500)).await;
    client.write_all(&frame(6, 0, 0, b"too late")).await.expect("the socket has been closed");
    timeout(Duration::from_secs(2), server.task).await.expect("it is stuck").unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_client_cannot_keep_a_closing_connection_for_ever() {
    let ((mut client, reader), (_heard, writer)) = (tokio::io::duplex(99), tokio::io::duplex(999));
    let socket = tokio::io::join(reader, NeverShut(writer));
    let server = tokio::spawn(serve(socket, LIMITS, answer, async {}));
    sleep(Duration::from_secs(1)).await;
    client.write_all(&[OPENING, &frame(6, 1, 0, b"farewell")].concat()).await.unwrap();
    timeout(Duration::from_secs(101), server).await.expect("it is stuck").unwrap().unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn runs_of_refusals_and_the_answers_between_them_are_understood_with_any_table_of_headers() {
    for table_bytes in [0, 100, 4096, 65_536] {
        let (socket, _server) = start(1 << 20);
        let handshake =
            h2::client::Builder::new().header_table_size(table_bytes).handshake::<_, Bytes>(socket);
        let (mut client, connection) = handshake.await.unwrap();
        tokio::spawn(connection);
        for (path, status) in [("/busy", 429), ("/busy", 429), ("/empty", 200), ("/busy", 429)] {
            let calls = (0..20).map(|_| client.send_request(request(path), true).unwrap().0);
            for response in promptly(join_all(calls)).await {
                assert_eq!(response.unwrap().status(), status);
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_busy_connection_is_behind_for_as_long_as_its_thread_was_away_and_a_quiet_one_is_not() {
    for (is_thread_away, behind_ms) in [(true, "295"), (false, "0")] {
        let (socket, server) = tokio::io::duplex(1 << 20);
        let mut server = Box::pin(serve(server, LIMITS, Answers, std::future::pending()));
        let (client, connection) = h2::client::handshake(socket).await.unwrap();
        tokio::spawn(connection);
        let burst = join_all((0..20).map(|_| call(&client, "/empty", Vec::new())));
        tokio::select! { _ = &mut server => panic!(), _ = burst => {} }
        let pause = sleep(Duration::from_millis(300));
        tokio::select! { _ = &mut server, if !is_thread_away => panic!(), () = pause => {} }
        let caller = client.clone();
        let answer = tokio::spawn(async move { call(&caller, "/behind", Vec::new()).await });
        for _ in 0..10 {
            tokio::task::yield_now().await;
        }
        let answer = tokio::select! { _ = &mut server => panic!(), it = answer => it.unwrap() };
        assert_eq!(String::from_utf8(answer).unwrap(), behind_ms);
    }
}

/// The first of the run is cancelled, so it puts nothing in the client's table.
#[tokio::test(start_paused = true)]
async fn a_refusal_repeats_only_an_equal_one_that_was_sent() {
    let (socket, _server) = start(1 << 20);
    let (mut client, connection) = h2::client::handshake(socket).await.unwrap();
    tokio::spawn(connection);
    let (_response, mut cancelled) = client.send_request(request("/busy"), false).unwrap();
    sleep(REFUSAL_DELAY / 10).await;
    cancelled.send_reset(h2::Reason::CANCEL);
    let calls = ["/busy", "/gone", "/gone", "/busy"]
        .map(|path| client.send_request(request(path), true).unwrap().0);
    let statuses = promptly(join_all(calls)).await.into_iter().map(|it| it.unwrap().status());
    assert_eq!(Vec::from_iter(statuses), [429, 410, 410, 429]);
}
