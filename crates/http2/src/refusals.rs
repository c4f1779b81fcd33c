//! Calls that the service has refused by their headers alone. Each costs a few words while its
//! answer is held back, and has no request, future or timer of its own.

use std::collections::VecDeque;
use std::time::Duration;

use http::{HeaderMap, StatusCode};

use crate::frame::{Code, Output};
use crate::head;
use crate::hpack::{self, Text};

/// With this many, they are answered at once, and no more frames are read until some have gone.
const MOST_HELD: usize = 4096;

/// A response of headers alone, encoded once.
pub struct Refusal {
    literal: Text,
    first: Text,
    /// A few bytes, for when it directly follows itself.
    again: Text,
}

impl Refusal {
    pub fn new(status: StatusCode, headers: &HeaderMap) -> Refusal {
        let mut fields = vec![(&b":status"[..], status.as_str().as_bytes())];
        fields.extend(headers.iter().map(|(name, value)| (name.as_ref(), value.as_bytes())));
        let [first, again] = hpack::encode_repeatable(&fields);
        Refusal { literal: head::encode(Some(status), headers), first, again }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Progress {
    Sending,
    Sent,
    Cancelled,
}

struct Refused {
    stream: u32,
    request: Progress,
    answer: &'static Refusal,
}

#[derive(Default)]
pub struct Refusals {
    /// In the order of their streams.
    held: VecDeque<Refused>,
    /// How many of them have waited long enough.
    due: usize,
    /// The shortest that has been asked for since the timer was last set.
    pub delay: Option<Duration>,
    /// The client's table of headers may not hold a refusal.
    pub has_small_table: bool,
}

impl Refusals {
    pub fn hold(&mut self, stream: u32, ends: bool, answer: &'static Refusal, delay: Duration) {
        let request = if ends { Progress::Sent } else { Progress::Sending };
        self.held.push_back(Refused { stream, request, answer });
        self.delay = Some(self.delay.map_or(delay, |earlier| earlier.min(delay)));
        if self.is_full() {
            // The newest has yet to send its request, and would need a reset too.
            self.due = self.held.len() - 1;
        }
    }

    /// Does nothing for a stream that is not held.
    pub fn note(&mut self, stream: u32, request: Progress) {
        if let Ok(place) = self.held.binary_search_by_key(&stream, |it| it.stream) {
            self.held[place].request = request.max(self.held[place].request);
        }
    }

    pub fn release(&mut self) {
        self.due = self.held.len();
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    pub fn held_bytes(&self) -> usize {
        self.held.capacity() * size_of::<Refused>()
    }

    pub fn is_full(&self) -> bool {
        self.held.len() >= MOST_HELD
    }

    pub fn are_due(&self) -> bool {
        self.due > 0
    }

    /// Answers those that are due, as far as the output has room.
    pub fn send(&mut self, out: &mut Output) {
        let mut in_table = None;
        while let Some(refused) = self.held.pop_front_if(|_| self.due > 0 && !out.is_full()) {
            self.due -= 1;
            if refused.request != Progress::Cancelled {
                let Refusal { literal, first, again } = refused.answer;
                let own = std::ptr::from_ref(refused.answer);
                let is_repeat = in_table.replace(own) == Some(own);
                out.headers(
                    refused.stream,
                    if self.has_small_table {
                        literal
                    } else if is_repeat {
                        again
                    } else {
                        first
                    },
                    true,
                );
            }
            if refused.request == Progress::Sending {
                out.reset(refused.stream, Code::NoError);
            }
        }
        if self.held.is_empty() {
            self.held = VecDeque::new();
        }
    }
}
