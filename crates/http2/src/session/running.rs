//! Runs a connection's calls, and forgets those that end.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::{Phase, Session};
use crate::Service;
use crate::agenda::{CONNECTION, Slot};
use crate::call::{Call, Polled, Stop, Work};
use crate::frame::Code;
use crate::row::{Next, Turn};

/// Every call is looked at when the alarm rings, so it rings the less often the more there are.
const QUIET_PER_CALL: Duration = Duration::from_nanos(200);

impl<S: Service> Session<S> {
    /// Queues the calls that have been woken. Returns whether the connection itself was.
    pub fn collect_woken(&mut self) -> bool {
        if std::mem::take(&mut self.have_windows_grown) {
            self.queue_all(|call| call.sending.is_held_back());
        }
        self.agenda.collect(&mut self.queue)
    }

    pub(super) fn queue_all(&mut self, mut is_wanted: impl FnMut(&mut Call<S>) -> bool) {
        for (stream, call) in self.calls.iter_mut() {
            self.queue.extend((is_wanted(call) && call.make_due()).then_some(stream));
        }
    }

    /// Queues the rows whose time has come, and sets the alarm for the others.
    pub fn ring_alarm(&mut self, now: Instant) {
        let mut earliest = None;
        self.queue_all(|call| {
            let Work::Row(row) = &mut call.work else { return false };
            let has_come = row.alarm.take_if(|at| *at <= now).is_some();
            earliest = earliest.into_iter().chain(row.alarm).min();
            has_come
        });
        let quiet = QUIET_PER_CALL * self.calls.len() as u32;
        self.alarm = earliest.map(|at| at.max(now + quiet));
    }

    pub fn has_calls_to_run(&self) -> bool {
        self.refusals.are_due()
            || !self.queue.is_empty()
            || (!self.starved.is_empty() && self.send_windows.connection > 0)
    }

    /// Runs so many of the queued calls in turn, or fewer if the output fills.
    pub fn run_calls(&mut self, most: usize, shared: &mut S::Shared) {
        self.blocks = 0;
        self.refusals.send(&mut self.out);
        for _ in 0..most {
            if self.out.is_full() {
                break;
            }
            let starved = self.starved.pop_front_if(|_| self.send_windows.connection > 0);
            let Some(stream) = starved.or_else(|| self.queue.pop_front()) else { break };
            let Some(call) = self.calls.get_mut(stream) else { continue };
            match starved {
                Some(_) => call.is_starved = false,
                None => call.begin_run(),
            }
            self.run_call(stream, shared);
        }
    }

    fn run_call(&mut self, stream: u32, shared: &mut S::Shared) {
        let call = self.calls.get_mut(stream).expect("it was just found");
        let (windows, out, mut read_bytes) = (&mut self.send_windows, &mut self.out, 0);
        let stop = match &mut call.work {
            Work::Polled(polled) => {
                self.new_calls -= usize::from(!std::mem::replace(&mut polled.has_run, true));
                let stop = polled.run(stream, &mut call.sending, windows, out);
                if polled.is_answering() {
                    self.header_bytes -= std::mem::take(&mut polled.header_bytes);
                }
                read_bytes = polled.slot.inbox.lock().take_read_bytes();
                stop
            }
            Work::Row(row) => match call.sending.catch_up(stream, windows, out) {
                Some(stop) => stop,
                None => {
                    let piece = row.take_piece();
                    return self.run_row(stream, &piece, shared);
                }
            },
        };
        self.window.release(read_bytes, CONNECTION, &mut self.out);
        match stop {
            Stop::Waiting => {}
            Stop::Starved if std::mem::replace(&mut call.is_starved, true) => {}
            Stop::Starved => self.starved.push_back(stream),
            Stop::OutputFull => self.queue.extend(call.make_due().then_some(stream)),
            Stop::Ended(code) => return self.end(stream, code),
        }
        if let Some(window) = &mut call.window {
            window.release(read_bytes, stream, &mut self.out);
        }
    }

    /// Its answer must have room.
    pub(super) fn run_row(&mut self, stream: u32, request: &[u8], shared: &mut S::Shared) {
        self.give_turn(stream, request, |service, row, turn| service.run_row(shared, row, turn));
    }

    /// Does nothing unless the call is still a row.
    pub fn give_turn(
        &mut self,
        stream: u32,
        request: &[u8],
        visit: impl FnOnce(&mut S, &mut S::Row, &mut Turn<S>),
    ) {
        let Some(call) = self.calls.get_mut(stream) else { return };
        let Work::Row(row) = &mut call.work else { return };
        let mut turn = Turn {
            stream,
            request,
            has_request_ended: call.window.is_none() && row.unread.is_empty(),
            behind_for: self.behind_for,
            is_closing: self.phase != Phase::Open,
            alarm: &mut row.alarm,
            sending: &mut call.sending,
            windows: &mut self.send_windows,
            out: &mut self.out,
            next: Next::Wait,
        };
        visit(&mut self.service, &mut row.state, &mut turn);
        let (next, mut read_bytes) = (turn.next, request.len());
        let is_due = match next {
            Next::Ended(code) => {
                self.window.release(read_bytes, CONNECTION, &mut self.out);
                return self.end(stream, code);
            }
            Next::HandedOver(answer) => {
                read_bytes += row.unread.len();
                call.work =
                    Work::Polled(Polled::new(Slot::deaf(stream, self.agenda.clone()), 0, answer));
                self.new_calls += 1;
                true
            }
            Next::Wait | Next::RunAgain => {
                self.alarm = self.alarm.into_iter().chain(row.alarm).min();
                matches!(next, Next::RunAgain) || !row.unread.is_empty()
            }
        };
        self.queue.extend((is_due && call.make_due()).then_some(stream));
        self.window.release(read_bytes, CONNECTION, &mut self.out);
        if let Some(window) = &mut call.window {
            window.release(read_bytes, stream, &mut self.out);
        }
    }

    fn end(&mut self, stream: u32, code: Code) {
        match (code, &self.calls.get(stream).expect("it has just run").window) {
            (Code::NoError, None) => self.remove(stream),
            _ => self.reset(stream, code),
        }
    }

    pub(super) fn reset(&mut self, stream: u32, code: Code) {
        self.out.reset(stream, code);
        self.last_reset = self.last_reset.max(stream);
        self.remove(stream);
    }

    pub(super) fn remove(&mut self, stream: u32) {
        let Some(call) = self.calls.remove(stream) else { return };
        let unread_bytes = match call.work {
            Work::Row(row) => row.unread.len(),
            Work::Polled(polled) => {
                self.new_calls -= usize::from(!polled.has_run);
                self.header_bytes -= polled.header_bytes;
                let slot = Arc::clone(&polled.slot);
                drop(polled);
                slot.inbox.lock().take_read_bytes()
            }
        };
        self.window.release(unread_bytes, CONNECTION, &mut self.out);

        // Cancelled calls may not leave much behind.
        let ample = 4 * self.calls.len() + 16;
        for line in [&mut self.queue, &mut self.starved] {
            if line.len() > ample {
                line.retain(|&stream| self.calls.get(stream).is_some());
            }
        }
    }
}
