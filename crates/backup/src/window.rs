//! Bounds the bytes that a restore has on their way, so that each chunk arrives within a node's limit of a minute.
//!
//! The window grows by each chunk that is taken promptly, and halves with each that is slow. One chunk may always go.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Instant;

const FIRST_BYTES: usize = 1 << 20;
const PROMPT: Duration = Duration::from_secs(5);
const SLOW: Duration = Duration::from_secs(15);

pub struct Window(watch::Sender<State>);

#[derive(Default)]
struct State {
    limit_bytes: usize,
    sending_bytes: usize,
    /// How many chunks have been admitted.
    turns: u64,
}

/// One chunk's share, until it is dropped.
pub struct Turn<'a> {
    window: &'a Window,
    bytes: usize,
    began: Instant,
    /// Its number, if no other was on its way when it began.
    alone_as: Option<u64>,
}

impl Window {
    pub fn new() -> Window {
        Window(watch::Sender::new(State { limit_bytes: FIRST_BYTES, ..State::default() }))
    }

    /// Its callers share one task, so nothing comes between the wait and the taking.
    pub async fn admit(&self, bytes: usize) -> Turn<'_> {
        let fits = |it: &State| it.sending_bytes == 0 || it.sending_bytes + bytes <= it.limit_bytes;
        _ = self.0.subscribe().wait_for(fits).await;
        let mut alone_as = None;
        self.0.send_modify(|it| {
            it.turns += 1;
            alone_as = (it.sending_bytes == 0).then_some(it.turns);
            it.sending_bytes += bytes;
        });
        Turn { window: self, bytes, began: Instant::now(), alone_as }
    }
}

impl Turn<'_> {
    pub fn was_alone(&self) -> bool {
        self.alone_as == Some(self.window.0.borrow().turns)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.window.0.send_modify(|it| {
            match self.began.elapsed() {
                // A window that is not used says nothing of the link.
                took if took < PROMPT => {
                    it.limit_bytes =
                        it.limit_bytes.max((it.limit_bytes + self.bytes).min(4 * it.sending_bytes))
                }
                took if took > SLOW => it.limit_bytes /= 2,
                _ => {}
            }
            it.sending_bytes -= self.bytes;
        });
    }
}
