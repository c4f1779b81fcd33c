//! A connection's state, with no socket or clock: frames come in, calls [run](running), and frames go out.
//!
//! Whatever breaks a rule ends the connection, except that a bad request only ends its call. However
//! a call ends, its future or its row is dropped there and then, so resets can leave no work behind.

mod running;

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Wake};
use std::time::Duration;

use bytes::Buf;
use flotilla_types::prefetch::prefetch;
use tokio::time::Instant;

use crate::agenda::{Agenda, CONNECTION, Slot};
use crate::call::{Call, Polled, Sending, Work};
use crate::frame::{self, Code, Frame, LARGEST, Output, Violation, setting};
use crate::head::{self, Fields, Glance, Head};
use crate::refusals::{Progress, Refusals};
use crate::respite::Respite;
use crate::row::Row;
use crate::table::Table;
use crate::window::{self, ReceiveWindow, SendWindows};
use crate::{Incoming, Limits, Service, Start, hpack};

/// Well over the limit on headers, so that a request that is merely too large fails alone.
const BLOCK_BYTES: usize = 4 * head::MOST_BYTES;
/// A few bytes can stand for the largest headers, so a round is bounded in calls as well as in bytes.
const BLOCKS_PER_ROUND: usize = 128;
/// A block counts as one more for each this much that it stands for.
const BYTES_PER_BLOCK: usize = 1 << 10;
/// The service may charge nothing for a call that it means to refuse, so few may wait for their first run.
const MOST_NEW_CALLS: usize = 1024;
/// About what each of them takes.
const NEW_CALL_BYTES: usize = 4 << 10;
const FEW_CALLS: u32 = 16;
/// The ping that follows the first GOAWAY.
const FAREWELL: &[u8; 8] = b"farewell";

#[repr(C)] // The seats of its calls come last.
pub struct Session<S: Service> {
    pub out: Output,
    pub agenda: Arc<Agenda>,
    pub refusals: Refusals,
    pub respite: Respite,
    /// Wakes for the connection's own timers, so that a call pays for polling none of them.
    pub own_slot: Arc<Slot>,
    /// See [`Glance::behind_for`].
    pub behind_for: Duration,
    /// No row wants a turn before this.
    pub alarm: Option<Instant>,
    /// Calls to run. Like `starved`, it may still name some that have ended.
    queue: VecDeque<u32>,
    /// Calls that wait for the connection's window.
    starved: VecDeque<u32>,
    send_windows: SendWindows,
    /// Whether `send_windows.initial` has grown since the calls last ran.
    have_windows_grown: bool,
    window: ReceiveWindow,
    last_stream: u32,
    /// The highest stream that we have reset or refused. Frames up to it may have crossed their call's end.
    last_reset: u32,
    /// Those that have yet to run.
    new_calls: usize,
    /// Of all the calls.
    header_bytes: usize,
    /// Decoded since the calls last ran.
    blocks: usize,
    phase: Phase,
    block: Option<Block>,
    decoder: hpack::Decoder,
    limits: Limits,
    pub service: S,
    calls: Table<Call<S>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Open,
    /// The client is told to go, but calls that it began before it heard are still taken.
    Warned,
    Draining,
}

/// Headers that have yet to be continued.
struct Block {
    stream: u32,
    ends: bool,
    bytes: Vec<u8>,
    frames: usize,
}

impl<S: Service> Session<S> {
    pub fn new(limits: Limits, service: S) -> Session<S> {
        let mut out = Output::default();
        out.settings(&[
            (setting::MAX_CONCURRENT_STREAMS, limits.calls),
            (setting::INITIAL_WINDOW_SIZE, limits.call_window_bytes),
            (setting::MAX_FRAME_SIZE, frame::MOST_BYTES as u32),
            (setting::MAX_HEADER_LIST_SIZE, head::MOST_BYTES as u32),
        ]);
        if let more @ 1.. = limits.connection_window_bytes - window::DEFAULT_BYTES {
            out.window_update(CONNECTION, more);
        }
        let agenda = Arc::<Agenda>::default();
        Session {
            out,
            own_slot: Slot::new(CONNECTION, agenda.clone()),
            agenda,
            respite: Respite::None,
            refusals: Refusals::default(),
            behind_for: Duration::ZERO,
            alarm: None,
            calls: Table::default(),
            queue: VecDeque::new(),
            starved: VecDeque::new(),
            send_windows: SendWindows::default(),
            have_windows_grown: false,
            window: ReceiveWindow::new(limits.connection_window_bytes),
            last_stream: 0,
            last_reset: 0,
            new_calls: 0,
            header_bytes: 0,
            blocks: 0,
            phase: Phase::Open,
            block: None,
            decoder: hpack::Decoder::default(),
            limits,
            service,
        }
    }

    #[inline]
    pub fn prefetch(&self, will_read: bool) {
        // A client that keeps a few streams open sends no more headers.
        let expects_call = will_read && self.calls_begun() > FEW_CALLS;
        prefetch(&*self.agenda);
        self.calls.prefetch(expects_call);
        if expects_call {
            self.decoder.prefetch();
        }
    }

    #[inline]
    pub fn first_rows(&self) -> impl Iterator<Item = &S::Row> {
        self.calls.seated().filter_map(|call| match &call.work {
            Work::Row(row) => Some(&row.state),
            Work::Polled(_) => None,
        })
    }

    /// Asks the client to finish its calls and go.
    pub fn close(&mut self) {
        self.out.go_away(LARGEST, Code::NoError);
        self.out.ping(FAREWELL);
        self.phase = Phase::Warned;
        self.queue_all(|call| matches!(call.work, Work::Row(_)));
    }

    pub fn end_respite_if_due(&mut self, context: &mut Context) {
        if self.respite.poll_end(context) {
            self.out.settings(&[(setting::MAX_CONCURRENT_STREAMS, self.limits.calls)]);
        }
    }

    pub fn give_sign_of_life(&mut self) {
        self.window.advance(CONNECTION, &mut self.out);
    }

    pub fn fail(&mut self, code: Code) {
        self.out.go_away(self.last_stream, code);
    }

    pub fn calls_begun(&self) -> u32 {
        self.last_stream.div_ceil(2)
    }

    pub fn is_finished(&self) -> bool {
        self.phase == Phase::Draining && self.calls.len() == 0 && self.refusals.is_empty()
    }

    /// The memory that stays taken for as long as the client likes. New calls and refusals do only behind a full output.
    pub fn held_bytes(&self) -> usize {
        let stuck = match self.out.is_full() {
            true => self.new_calls * NEW_CALL_BYTES + self.refusals.held_bytes(),
            false => 0,
        };
        let unread = self.window.held(self.limits.connection_window_bytes);
        let block = self.block.as_ref().map_or(0, |block| block.bytes.capacity());
        unread + block + self.header_bytes + self.out.held_bytes() + stuck
    }

    /// If not, the calls must run or the output be written first.
    pub fn takes_frames(&self) -> bool {
        self.blocks < BLOCKS_PER_ROUND
            && self.new_calls < MOST_NEW_CALLS
            && !self.refusals.is_full()
            && !self.out.is_flooded()
    }

    pub fn on_frame(&mut self, frame: Frame, shared: &mut S::Shared) -> Result<(), Violation> {
        let broken = |rule| Err(Violation(Code::Protocol, rule));
        match (frame, self.block.take()) {
            (Frame::Data { stream, data, padding, ends }, None) => {
                return self.on_data(stream, data, padding, ends, shared);
            }
            (Frame::Headers { stream, fragment, is_whole: true, ends }, None) => {
                check_block(fragment.len())?;
                return self.on_headers(stream, fragment, ends, shared);
            }
            (Frame::Headers { stream, fragment, ends, .. }, None) => {
                let block = Block { stream, ends, bytes: Vec::new(), frames: 0 };
                return self.extend(block, fragment, false, shared);
            }
            (Frame::Continuation { stream, fragment, is_last }, Some(block))
                if stream == block.stream =>
            {
                return self.extend(block, fragment, is_last, shared);
            }
            (Frame::Continuation { .. }, None) => return broken("no headers were to be continued"),
            (_, Some(_)) => return broken("a frame interrupts a block of headers"),
            (Frame::Reset { stream }, None) => {
                self.check_begun(stream)?;
                self.refusals.note(stream, Progress::Cancelled);
                self.remove(stream);
            }
            (Frame::WindowUpdate { stream, bytes }, None) => self.on_window(stream, bytes)?,
            (Frame::Settings(settings), None) => self.on_settings(settings)?,
            (Frame::Ping(payload), None) => self.out.pong(payload),
            (Frame::Pong(payload), None) if payload == FAREWELL && self.phase == Phase::Warned => {
                self.out.go_away(self.last_stream, Code::NoError);
                self.phase = Phase::Draining;
            }
            (Frame::Pong(_) | Frame::Other, None) => {}
        }
        Ok(())
    }

    fn check_begun(&self, stream: u32) -> Result<(), Violation> {
        let has_begun = stream % 2 == 1 && stream <= self.last_stream;
        has_begun.then_some(()).ok_or(Violation(Code::Protocol, "a call has not begun"))
    }

    fn extend(
        &mut self,
        mut block: Block,
        fragment: &[u8],
        is_last: bool,
        shared: &mut S::Shared,
    ) -> Result<(), Violation> {
        // Empty frames count too, or they could go on for ever.
        block.frames += 1;
        check_block(block.bytes.len() + fragment.len() + block.frames * frame::HEADER_BYTES)?;
        block.bytes.extend_from_slice(fragment);
        if is_last {
            return self.on_headers(block.stream, &block.bytes, block.ends, shared);
        }
        self.block = Some(block);
        Ok(())
    }

    fn on_headers(
        &mut self,
        stream: u32,
        block: &[u8],
        ends: bool,
        shared: &mut S::Shared,
    ) -> Result<(), Violation> {
        let fields = &mut Fields::default();
        fields.decode(&mut self.decoder, block)?;
        self.blocks += 1 + fields.bytes / BYTES_PER_BLOCK;
        if !self.service.charge_headers(fields.bytes) {
            return Err(Violation(Code::EnhanceYourCalm, "too many headers were sent"));
        }
        if stream <= self.last_stream {
            return self.on_trailers(stream, Head::of(fields), ends, shared);
        }
        self.last_stream = stream;
        self.check_begun(stream)?;
        let has_room = self.phase != Phase::Draining && self.calls.len() < self.limits.calls as _;
        let glance = Glance {
            fields,
            new_calls: self.new_calls,
            behind_for: self.behind_for,
            is_around_respite: !self.respite.is_over(),
        };
        if has_room && fields.are_whole() && self.try_refusing(stream, &glance, ends) {
            return Ok(());
        }
        let head = Head::of(fields).filter(Head::is_request);
        match head.map(|it| it.content_length).filter(|due| !ends || due.unwrap_or(0) == 0) {
            None => self.reset(stream, Code::Protocol),
            Some(_) if !has_room => self.reset(stream, Code::RefusedStream),
            Some(bytes_due) => self.begin(stream, &glance, ends, bytes_due, shared),
        }
        Ok(())
    }

    fn begin(
        &mut self,
        stream: u32,
        glance: &Glance,
        ends: bool,
        bytes_due: Option<u64>,
        shared: &mut S::Shared,
    ) {
        let work = match self.service.begin(shared, stream, glance) {
            Some(Start::Row(state)) => Work::Row(Row::new(state)),
            Some(Start::Answered(answer)) => {
                Work::Polled(Polled::new(Slot::deaf(stream, self.agenda.clone()), 0, answer))
            }
            None => {
                let Some(request) = glance.to_request() else {
                    return self.reset(stream, Code::Protocol);
                };
                let slot = Slot::new(stream, self.agenda.clone());
                slot.inbox.lock().deliver(&[], 0, ends);
                let answer = self.service.call(request.map(|()| Incoming(slot.clone())));
                Work::Polled(Polled::new(slot, glance.fields.excess_bytes(), answer))
            }
        };
        if let Work::Polled(polled) = &work {
            self.header_bytes += polled.header_bytes;
            self.new_calls += 1;
        }
        let runs_now = matches!(work, Work::Row(_)) && !self.out.is_full();
        let window = (!ends).then(|| ReceiveWindow::new(self.limits.call_window_bytes));
        let sending = Sending::default();
        let mut call = Call { window, bytes_due, is_starved: false, sending, work };
        self.queue.extend((!runs_now && call.make_due()).then_some(stream));
        self.calls.insert(stream, call);
        if runs_now {
            self.run_row(stream, &[], shared);
        }
    }

    /// Returns whether the service has refused the call.
    fn try_refusing(&mut self, stream: u32, glance: &Glance, ends: bool) -> bool {
        let refusal = self.service.refuse(glance);
        if !glance.is_around_respite
            && let Some(length) = self.service.ask_for_respite()
        {
            self.out.settings(&[(setting::MAX_CONCURRENT_STREAMS, 0)]);
            self.respite = Respite::lasting(length);
            self.own_slot.wake_by_ref();
        }
        let Some((answer, delay)) = refusal else { return false };
        self.refusals.hold(stream, ends, answer, delay);
        self.last_reset = stream;
        true
    }

    fn on_trailers(
        &mut self,
        stream: u32,
        head: Option<Head>,
        ends: bool,
        shared: &mut S::Shared,
    ) -> Result<(), Violation> {
        self.check_begun(stream)?;
        let call = self.calls.get(stream);
        if !ends || call.is_none() && stream > self.last_reset {
            return Err(Violation(Code::Protocol, "a call was begun twice, or out of order"));
        }
        let is_open = call.is_some_and(|call| call.window.is_some());
        if is_open && !head.is_some_and(|head| head.are_trailers()) {
            self.reset(stream, Code::Protocol);
        }
        self.on_data(stream, &[], 0, true, shared)
    }

    fn on_data(
        &mut self,
        stream: u32,
        data: &[u8],
        padding: usize,
        ends: bool,
        shared: &mut S::Shared,
    ) -> Result<(), Violation> {
        self.check_begun(stream)?;
        let bytes = data.len() + padding;
        self.window.charge(bytes)?;
        let Some(call) = self.calls.get_mut(stream) else {
            self.window.release(bytes, CONNECTION, &mut self.out);
            if stream > self.last_reset {
                self.reset(stream, Code::StreamClosed);
            } else if ends {
                self.refusals.note(stream, Progress::Sent);
            }
            return Ok(());
        };
        let ended = Violation(Code::StreamClosed, "a request goes on after its end");
        call.window.as_mut().ok_or(ended)?.charge(bytes)?;
        call.window.take_if(|_| ends);
        if !call.count_received(data.len(), ends) {
            self.window.release(bytes, CONNECTION, &mut self.out);
            self.reset(stream, Code::Protocol);
            return Ok(());
        }
        match &mut call.work {
            Work::Polled(polled) => polled.slot.inbox.lock().deliver(data, padding, ends),
            Work::Row(row) => {
                self.window.release(padding, CONNECTION, &mut self.out);
                if let Some(window) = &mut call.window {
                    window.release(padding, stream, &mut self.out);
                }
                if row.unread.is_empty() && !call.sending.is_held_back() && !self.out.is_full() {
                    self.run_row(stream, data, shared);
                    return Ok(());
                }
                row.unread.extend_from_slice(data);
            }
        }
        self.queue.extend(call.make_due().then_some(stream));
        Ok(())
    }

    fn on_window(&mut self, stream: u32, bytes: u32) -> Result<(), Violation> {
        let SendWindows { connection, initial } = &mut self.send_windows;
        if stream == CONNECTION {
            *connection += window::check_update(*connection, bytes)?;
            return Ok(());
        }
        if let Some(call) = self.calls.get_mut(stream) {
            match window::check_update(*initial + call.sending.credit, bytes) {
                Ok(bytes) => {
                    call.sending.credit += bytes;
                    let is_due = call.sending.is_held_back() && call.make_due();
                    self.queue.extend(is_due.then_some(stream));
                }
                Err(Violation(code, _)) => self.reset(stream, code),
            }
        }
        self.check_begun(stream)
    }

    fn on_settings(&mut self, settings: &[[u8; 6]]) -> Result<(), Violation> {
        for mut setting in settings.iter().map(|setting| &setting[..]) {
            match (setting.get_u16(), setting.get_u32()) {
                (setting::INITIAL_WINDOW_SIZE, bytes @ ..=LARGEST) => {
                    self.have_windows_grown |= self.send_windows.initial < bytes.into();
                    self.send_windows.initial = bytes.into();
                }
                (setting::INITIAL_WINDOW_SIZE, _) => {
                    return Err(Violation(Code::FlowControl, "a window is too wide"));
                }
                (setting::HEADER_TABLE_SIZE, bytes) => {
                    self.refusals.has_small_table = (bytes as usize) < hpack::TABLE_BYTES
                }
                (setting::ENABLE_PUSH, 2..)
                | (setting::MAX_FRAME_SIZE, ..0x4000 | 0x100_0000..) => {
                    return Err(Violation(Code::Protocol, "a setting is out of range"));
                }
                _ => {}
            }
        }
        self.out.acknowledge_settings();
        Ok(())
    }
}

fn check_block(bytes: usize) -> Result<(), Violation> {
    let too_long = Violation(Code::EnhanceYourCalm, "a block of headers is too long");
    (bytes <= BLOCK_BYTES).then_some(()).ok_or(too_long)
}
