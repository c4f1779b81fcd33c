//! Notices a connection that sends mostly writes that have to be refused.
//!
//! However cheap a refusal is, enough of them fill the front end's thread, and then every answer is late.
//! So while that thread is busy, such a connection must give it a *respite*, and begin no calls for a while.
//! Those who flood a node thus take turns, and each is served promptly in its turn.

use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

/// A connection is judged by at least so many calls, and so much time, from its first refusal on.
const LEAST_CALLS: u32 = 16;
const SHORTEST_TURN: Duration = Duration::from_millis(30);
/// The share of its time for which a busy thread is awake.
const BUSY: f64 = 0.5;
/// Random, so that connections do not return together.
const RESPITE: Range<Duration> = Duration::from_millis(250)..Duration::from_millis(750);

#[derive(Default)]
pub struct Flood {
    /// The first refusal since the connection was last judged.
    since: Option<Instant>,
    calls: u32,
    refused: u32,
}

impl Flood {
    pub fn count(&mut self, is_refused: bool) {
        if is_refused || self.since.is_some() {
            self.since.get_or_insert_with(Instant::now);
            self.calls += 1;
            self.refused += u32::from(is_refused);
        }
    }

    /// Returns the length of the respite, if one is due.
    pub fn judge(&mut self, front_share: impl FnOnce() -> f64) -> Option<Duration> {
        if self.calls < LEAST_CALLS || self.since?.elapsed() < SHORTEST_TURN.mul_f64(flotilla_http2::knob!("OPEN", 1.0)) {
            return None;
        }
        let Flood { calls, refused, .. } = std::mem::take(self);
        (2 * refused > calls && front_share() >= flotilla_http2::knob!("FBUSY", BUSY)).then(|| rand::random_range(RESPITE).mul_f64(flotilla_http2::knob!("SHUT", 1.0)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_lasting_refusals_of_most_calls_on_a_busy_thread_bring_a_respite() {
        // The calls, the microseconds between them, how many in ten are refused, and the thread's share.
        let cases = [
            ((100, 1000, 9, 0.9), true),
            ((100, 100_000, 9, 0.9), true),
            ((100, 1000, 9, 0.1), false),
            ((100, 1000, 3, 0.9), false),
            ((1000, 10, 10, 0.9), false),
            ((10, 100_000, 10, 0.9), false),
        ];
        for (case @ (calls, gap_us, refused, front_share), is_due) in cases {
            let (mut flood, mut respite) = (Flood::default(), None);
            for call in 0..calls {
                tokio::time::advance(Duration::from_micros(gap_us)).await;
                flood.count(call % 10 < refused);
                respite = respite.or(flood.judge(|| front_share));
            }
            assert_eq!(respite.is_some(), is_due, "{case:?}");
        }
    }
}
