//! Connections that nobody has vouched for. Anyone can open them, so they must never keep others out.
//!
//! When there are too many the oldest is hung up on. However many linger, a newcomer that needs
//! only a moment gets it.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::process;

/// So many may stay even on a node that is full.
const ALWAYS_WELCOME: usize = 128;

#[derive(Default)]
pub struct Guests(Mutex<Book>);

#[derive(Default)]
struct Book {
    arrivals: u64,
    /// By their order of arrival.
    present: BTreeMap<u64, CancellationToken>,
}

pub struct Guest {
    guests: Arc<Guests>,
    arrival: u64,
    pushed_out: CancellationToken,
}

impl Guests {
    /// `room` is how many guests there is memory for. One port's guests never take more than
    /// a quarter of the limit on open files.
    pub fn welcome(self: &Arc<Self>, room: usize) -> Guest {
        let most = room.max(ALWAYS_WELCOME).min(process::file_limit() / 4);
        let pushed_out = CancellationToken::new();
        let mut book = self.0.lock();
        book.arrivals += 1;
        let arrival = book.arrivals;
        book.present.insert(arrival, pushed_out.clone());
        book.keep_newest(most);
        Guest { guests: self.clone(), arrival, pushed_out }
    }

    pub fn fit_into(&self, room: usize) {
        self.0.lock().keep_newest(room.max(ALWAYS_WELCOME));
    }
}

impl Book {
    fn keep_newest(&mut self, most: usize) {
        while self.present.len() > most {
            self.present.pop_first().inspect(|(_, oldest)| oldest.cancel());
        }
    }
}

impl Guest {
    /// `None` if it was pushed out before `visit` ended.
    pub async fn stay<T>(&self, visit: impl Future<Output = T>) -> Option<T> {
        self.pushed_out.run_until_cancelled(visit).await
    }

    pub fn push_out(&self) {
        self.pushed_out.cancel();
    }

    /// It no longer counts as a guest, and cannot be pushed out.
    pub fn sign_out(&self) {
        self.guests.0.lock().present.remove(&self.arrival);
    }
}

impl Drop for Guest {
    fn drop(&mut self) {
        self.sign_out();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_oldest_of_those_that_are_still_guests_are_pushed_out() {
        let book = Arc::new(Guests::default());
        let guests = Vec::from_iter((0..ALWAYS_WELCOME + 4).map(|_| book.welcome(1000)));
        guests[0].sign_out();
        book.fit_into(ALWAYS_WELCOME + 1);
        let gone = (0..guests.len()).filter(|&guest| guests[guest].pushed_out.is_cancelled());
        assert_eq!(Vec::from_iter(gone), [1, 2]);
    }
}
