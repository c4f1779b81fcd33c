//! A gRPC connection to another node, for the calls that are forwarded to it.
//!
//! A task of its own dials, pings and dials again, so silence is noticed however short the calls are.
//! No call is sent to a node that has yet to speak on the connection, and none waits for a lost one.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use flotilla_proto::metadata;
use flotilla_security::{Channel, Dialer, Liveness};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;
use tonic::transport::Endpoint;

/// A node that takes this long to answer a ping is lost.
const PATIENCE: Duration = Duration::from_secs(1);
/// Dialling again beats TCP's own backoff after an outage.
const DIAL_PATIENCE: Duration = Duration::from_secs(3);
/// After this, calls no longer wait for the first dial.
const FIRST_DIAL_WITHIN: Duration = Duration::from_millis(300);
/// By then a node that has really failed leads nothing.
const OUT_OF_REACH_AFTER: Duration = Duration::from_secs(2);
const REDIAL_PAUSE: Duration = Duration::from_millis(100);

enum State {
    FirstDial(Instant),
    Up(Channel),
    /// Since when it has not answered.
    Lost(Instant),
}

pub struct Upstream {
    state: watch::Receiver<State>,
    /// When a call last succeeded, and when the last was sent that found neither leader nor hint.
    served_and_failed: Mutex<(Option<Instant>, Option<Instant>)>,
    hang_up: Arc<Notify>,
    /// Told when a call finds the connection's share of that node's buffers full.
    pub lacks_room: Arc<Notify>,
    _task: AbortOnDropHandle<()>,
}

impl Upstream {
    /// `window_bytes` is how much of each call's answer may arrive before it is wanted.
    pub fn dial(dialer: Dialer, address: &str, window_bytes: u32) -> Upstream {
        let (report, state) = watch::channel(State::FirstDial(Instant::now()));
        let address = address.to_string();
        let hang_up = Arc::new(Notify::new());
        let hung_up = hang_up.clone();
        let task = tokio::spawn(async move {
            loop {
                if let Ok((channel, liveness)) = connect(&dialer, &address, window_bytes).await {
                    report.send_replace(State::Up(channel));
                    tokio::select! {
                        _ = liveness.ended() => {}
                        () = hung_up.notified() => {}
                    }
                }
                report.send_modify(|state| match *state {
                    State::FirstDial(began) => *state = State::Lost(began),
                    State::Up(_) => *state = State::Lost(Instant::now()),
                    State::Lost(_) => {}
                });
                sleep(REDIAL_PAUSE).await;
            }
        });
        Upstream {
            state,
            served_and_failed: Mutex::default(),
            hang_up,
            lacks_room: Arc::default(),
            _task: AbortOnDropHandle::new(task),
        }
    }

    /// `None` if the node is not answering. A first dial is waited for, at most for `patience`.
    pub async fn channel(&self, patience: Duration) -> Option<Channel> {
        let wait = match &*self.state.borrow() {
            State::Up(channel) => return Some(channel.clone()),
            State::Lost(_) => return None,
            State::FirstDial(began) => FIRST_DIAL_WITHIN.checked_sub(began.elapsed())?,
        };
        let mut state = self.state.clone();
        let dialled = state.wait_for(|state| !matches!(state, State::FirstDial(_)));
        match &*timeout(wait.min(patience), dialled).await.ok()?.ok()? {
            State::Up(channel) => Some(channel.clone()),
            _ => None,
        }
    }

    pub fn is_out_of_reach(&self) -> bool {
        match *self.state.borrow() {
            State::FirstDial(since) | State::Lost(since) => since.elapsed() >= OUT_OF_REACH_AFTER,
            State::Up(_) => false,
        }
    }

    pub fn is_up(&self) -> bool {
        matches!(*self.state.borrow(), State::Up(_))
    }

    /// Dials again if the connection has turned out to lead to some other node.
    pub fn note_refusal(&self, status: &Status) {
        if status.metadata().contains_key(metadata::MISDIRECTED) {
            self.hang_up.notify_waiters();
        }
    }

    pub fn note_served(&self) {
        self.served_and_failed.lock().0 = Some(Instant::now());
    }

    pub fn note_failed(&self, sent: Instant) {
        let failed = &mut self.served_and_failed.lock().1;
        *failed = Some(sent).max(*failed);
    }

    /// It has served nothing since it was sent a call that failed, so it may be cut off from its peers.
    pub fn is_failing(&self) -> bool {
        let (served, failed) = *self.served_and_failed.lock();
        failed > served
    }
}

pub async fn connect(
    dialer: &Dialer,
    address: &str,
    window_bytes: u32,
) -> io::Result<(Channel, Liveness)> {
    let endpoint = Endpoint::from_shared(format!("http://{address}"))
        .map_err(io::Error::other)?
        .connect_timeout(DIAL_PATIENCE)
        // Room for every stream's window, so that a follower that stops reading holds up no other.
        .initial_stream_window_size(window_bytes)
        .initial_connection_window_size(i32::MAX as u32)
        .http2_keep_alive_interval(PATIENCE / 4)
        .keep_alive_timeout(PATIENCE)
        .keep_alive_while_idle(true);
    timeout(DIAL_PATIENCE, dialer.connect_watched(endpoint)).await?
}
