//! A respite, against `h2`'s client.

use std::future::{Ready, ready};
use std::time::Duration;

use bytes::Bytes;
use flotilla_http2::{Glance, Incoming, Limits, Service, Start, serve};
use http::{Request, Response};
use tokio::time::{Instant, sleep};

/// Echoes, and asks for one respite at its first call.
struct Tired(Option<Duration>, Duration);

impl Service for Tired {
    type Future = Ready<Response<Incoming>>;
    type Body = Incoming;
    type Row = ();
    type Shared = ();

    fn begin(&mut self, _: &mut (), _: u32, call: &Glance) -> Option<Start<Self>> {
        self.1 = call.behind_for;
        None
    }

    fn call(&mut self, request: Request<Incoming>) -> Self::Future {
        let behind_ms = self.1.as_millis() as u64;
        ready(Response::builder().header("behind", behind_ms).body(request.into_body()).unwrap())
    }

    fn ask_for_respite(&mut self) -> Option<Duration> {
        self.0.take()
    }
}

#[tokio::test(start_paused = true)]
async fn in_a_respite_open_calls_go_on_and_new_ones_wait_and_are_known_to_have_waited() {
    let ((client, socket), ms) = (tokio::io::duplex(1 << 20), Duration::from_millis);
    let limits = Limits { calls: 9, call_window_bytes: 1 << 20, connection_window_bytes: 1 << 20 };
    tokio::spawn(serve(socket, limits, Tired(Some(ms(500)), ms(0)), std::future::pending()));
    let (client, connection) = h2::client::handshake(client).await.unwrap();
    tokio::spawn(connection);
    let call = async || {
        let mut client = client.clone().ready().await.unwrap();
        let request = Request::post("http://node/").body(()).unwrap();
        let (response, sending) = client.send_request(request, false).unwrap();
        (response.await.unwrap(), sending)
    };

    let (began, (mut open, mut sending)) = (Instant::now(), call().await);
    sending.send_data(Bytes::from("ahoy"), true).unwrap();
    assert_eq!(open.body_mut().data().await.unwrap().unwrap(), "ahoy");
    assert_eq!(began.elapsed(), Duration::ZERO);

    assert_eq!(call().await.0.headers()["behind"], "500");
    assert_eq!(began.elapsed(), ms(500));
    sleep(ms(100)).await;
    assert_eq!(call().await.0.headers()["behind"], "0");
    assert_eq!(began.elapsed(), ms(600));
}
