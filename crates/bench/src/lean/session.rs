//! The calling end of one gRPC connection, without its socket.
//!
//! It sends what a generated stub sends, with headers that HPACK's table remembers, and keeps to the
//! node's windows and to its limit on open calls. It builds nothing for a call that succeeds but the reply.

use std::collections::VecDeque;

use bytes::{Buf, BufMut, Bytes};
use flotilla_http2::wire::{
    Code, Decoder, Frame, HEADER_BYTES, Output, PREFACE, Text, USUAL_BYTES, Violation, encode,
    setting,
};
use foldhash::HashMap;
use tonic::Status;
use tonic::codegen::http::{HeaderMap, HeaderName, HeaderValue};

/// What the node may send, on the connection and on each call. Replies are always read at once.
const WINDOW_BYTES: u32 = 1 << 30;
/// A window is reopened when this much of it has been used.
const REOPEN_AFTER_BYTES: usize = 16 << 20;
/// HTTP/2's own, until the node says otherwise.
const FIRST_WINDOW_BYTES: i64 = 65_535;
const FIRST_MOST_CALLS: usize = 100;
/// Before each gRPC message: a flag for compression, and the length.
pub const PREFIX_BYTES: usize = 5;
/// `:method: POST` and `:scheme: http`, from HPACK's static table, which has 61 entries.
const POST_HTTP: [u8; 2] = [0x83, 0x86];
const STATIC_ENTRIES: usize = 61;

pub enum Event {
    /// With the tag of its call.
    Message(u64, Bytes),
    /// With the status, unless that was OK or the call was reset.
    Ended(u64, Option<Status>),
}

struct Call {
    tag: u64,
    window: i64,
    /// Messages that wait for a window, and whether they are the last.
    unsent: VecDeque<u8>,
    ends: bool,
    /// The beginning of a message.
    received: Vec<u8>,
    used_bytes: usize,
}

pub struct Session {
    pub out: Output,
    /// The headers of every call, after its path.
    headers: Vec<(&'static str, String)>,
    /// What we have put in the node's table, oldest first: paths, and the names of `headers`. It all fits.
    table: Vec<&'static str>,
    decoder: Decoder,
    /// The beginning of a frame.
    partial: Vec<u8>,
    calls: HashMap<u32, Call>,
    /// The calls that have something unsent, oldest first.
    blocked: VecDeque<u32>,
    next_id: u32,
    most_calls: usize,
    window: i64,
    call_window: i64,
    used_bytes: usize,
}

impl Session {
    pub fn new(authority: &str, authorization: Option<&str>) -> Session {
        let mut out = Output::starting_with(PREFACE);
        out.settings(&[(setting::ENABLE_PUSH, 0), (setting::INITIAL_WINDOW_SIZE, WINDOW_BYTES)]);
        out.window_update(0, WINDOW_BYTES);
        let headers = [
            (":authority", Some(authority)),
            ("content-type", Some("application/grpc")),
            ("user-agent", Some("flotilla-bench")),
            ("te", Some("trailers")),
            ("authorization", authorization),
        ];
        Session {
            out,
            headers: headers.iter().filter_map(|&(name, it)| Some((name, it?.into()))).collect(),
            table: Vec::new(),
            decoder: Decoder::default(),
            partial: Vec::new(),
            calls: HashMap::default(),
            blocked: VecDeque::new(),
            next_id: 1,
            most_calls: FIRST_MOST_CALLS,
            window: FIRST_WINDOW_BYTES,
            call_window: FIRST_WINDOW_BYTES,
            used_bytes: 0,
        }
    }

    pub fn may_begin(&self) -> bool {
        self.calls.len() < self.most_calls
    }

    /// Whether the node has yet to make room for something that was sent.
    pub fn is_blocked(&self) -> bool {
        !self.blocked.is_empty()
    }

    /// Returns the call's id. Its events will have `tag`.
    pub fn begin(&mut self, path: &'static str, timeout_ms: Option<u32>, tag: u64) -> u32 {
        let mut block = Text::from_slice(&POST_HTTP);
        remembered(&mut self.table, path, (":path", path), &mut block);
        for (name, value) in &self.headers {
            remembered(&mut self.table, name, (name, value), &mut block);
        }
        if let Some(ms) = timeout_ms {
            // gRPC allows eight digits.
            let mut digits = itoa::Buffer::new();
            let mut value = Text::from_slice(digits.format(ms.min(99_999_999)).as_bytes());
            value.push(b'm');
            encode(b"grpc-timeout", &value, &mut block);
        }
        let id = self.next_id;
        self.next_id += 2;
        self.out.headers(id, &block, false);
        let (unsent, received) = Default::default();
        let window = self.call_window;
        self.calls.insert(id, Call { tag, window, unsent, ends: false, received, used_bytes: 0 });
        id
    }

    /// `message` must have been made by [`frame`].
    pub fn send(&mut self, id: u32, message: &[u8], ends: bool) {
        let Some(call) = self.calls.get_mut(&id) else { return };
        let room = self.window.min(call.window).min(USUAL_BYTES as i64);
        if self.blocked.is_empty() && message.len() as i64 <= room {
            self.window -= message.len() as i64;
            call.window -= message.len() as i64;
            return self.out.data(id, message, ends);
        }
        if call.unsent.is_empty() {
            self.blocked.push_back(id);
        }
        call.unsent.extend(message);
        call.ends = ends;
        self.send_blocked();
    }

    fn send_blocked(&mut self) {
        self.blocked.retain(|&id| {
            let Some(call) = self.calls.get_mut(&id) else { return false };
            while let room @ 1.. = self.window.min(call.window).min(USUAL_BYTES as i64)
                && !call.unsent.is_empty()
            {
                let (front, _) = call.unsent.as_slices();
                let bytes = front.len().min(room as usize);
                self.out.data(id, &front[..bytes], call.ends && bytes == call.unsent.len());
                call.unsent.drain(..bytes);
                self.window -= bytes as i64;
                call.window -= bytes as i64;
            }
            !call.unsent.is_empty()
        });
    }

    /// The call has no more events.
    pub fn cancel(&mut self, id: u32) {
        if self.calls.remove(&id).is_some() {
            self.out.reset(id, Code::Cancel);
        }
    }

    /// After an error the connection is of no more use.
    pub fn receive(&mut self, bytes: &[u8], events: &mut Vec<Event>) -> Result<(), Violation> {
        let mut joined = std::mem::take(&mut self.partial);
        let mut rest = bytes;
        if !joined.is_empty() {
            joined.extend_from_slice(bytes);
            rest = &joined;
        }
        while let Some(mut length) = rest.get(..3)
            && let Some(frame) = rest.split_off(..HEADER_BYTES + length.get_uint(3) as usize)
        {
            self.on_frame(Frame::parse(frame)?, events)?;
        }
        self.partial = rest.into();
        self.send_blocked();
        Ok(())
    }

    fn on_frame(&mut self, frame: Frame, events: &mut Vec<Event>) -> Result<(), Violation> {
        match frame {
            Frame::Data { stream, data, padding, .. } => {
                self.on_data(stream, data, padding, events)
            }
            Frame::Headers { stream, fragment, is_whole: true, ends } => {
                let status = self.decode_status(fragment)?;
                if ends {
                    self.end(stream, status, events);
                }
            }
            Frame::Headers { .. } | Frame::Continuation { .. } => {
                return Err(Violation(Code::Protocol, "no node sends headers that are this long"));
            }
            Frame::Reset { stream } => self.end(stream, None, events),
            Frame::Settings(settings) => {
                for mut it in settings.iter().map(|it| &it[..]) {
                    self.on_setting(it.get_u16(), it.get_u32());
                }
                self.out.acknowledge_settings();
            }
            Frame::Ping(payload) => self.out.pong(payload),
            Frame::WindowUpdate { stream: 0, bytes } => self.window += i64::from(bytes),
            Frame::WindowUpdate { stream, bytes } => {
                self.calls.entry(stream).and_modify(|call| call.window += i64::from(bytes));
            }
            Frame::Pong(_) | Frame::Other => {}
        }
        Ok(())
    }

    fn on_setting(&mut self, name: u16, value: u32) {
        match name {
            setting::MAX_CONCURRENT_STREAMS => self.most_calls = value as usize,
            setting::INITIAL_WINDOW_SIZE => {
                let change = i64::from(value) - self.call_window;
                self.call_window += change;
                self.calls.values_mut().for_each(|call| call.window += change);
            }
            _ => {}
        }
    }

    fn on_data(&mut self, id: u32, data: &[u8], padding: usize, events: &mut Vec<Event>) {
        reopen(&mut self.out, 0, &mut self.used_bytes, data.len() + padding);
        let Some(call) = self.calls.get_mut(&id) else { return };
        reopen(&mut self.out, id, &mut call.used_bytes, data.len() + padding);
        call.received.extend_from_slice(data);
        while let Some(mut length) = call.received.get(1..PREFIX_BYTES)
            && let end = PREFIX_BYTES + length.get_u32() as usize
            && end <= call.received.len()
        {
            let rest = call.received.split_off(end);
            let mut message = Bytes::from(std::mem::replace(&mut call.received, rest));
            message.advance(PREFIX_BYTES);
            events.push(Event::Message(call.tag, message));
        }
    }

    fn decode_status(&mut self, block: &[u8]) -> Result<Option<Status>, Violation> {
        let mut trailers = HeaderMap::new();
        self.decoder.decode(block, |name, value| {
            if !matches!((name, value), (b":status" | b"content-type", _) | (b"grpc-status", b"0"))
                && let (Ok(name), Ok(value)) =
                    (HeaderName::from_lowercase(name), HeaderValue::from_bytes(value))
            {
                trailers.insert(name, value);
            }
        })?;
        Ok(Status::from_header_map(&trailers))
    }

    fn end(&mut self, id: u32, status: Option<Status>, events: &mut Vec<Event>) {
        let Some(call) = self.calls.remove(&id) else { return };
        if !call.unsent.is_empty() {
            self.out.reset(id, Code::Cancel);
        }
        events.push(Event::Ended(call.tag, status));
    }
}

/// Replaces `buffer` with a gRPC message, whose contents `fill` appends.
pub fn frame(buffer: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) {
    buffer.clear();
    buffer.put_bytes(0, PREFIX_BYTES);
    fill(buffer);
    let length = (buffer.len() - PREFIX_BYTES) as u32;
    buffer[1..PREFIX_BYTES].copy_from_slice(&length.to_be_bytes());
}

/// Writes a header in full the first time, and afterwards as its place in the table.
fn remembered(
    table: &mut Vec<&'static str>,
    key: &'static str,
    (name, value): (&str, &str),
    block: &mut Text,
) {
    const INDEXED: u8 = 0x80;
    const TO_BE_KEPT: u8 = 0x40;
    if let Some(age) = table.iter().rev().position(|&it| it == key) {
        return block.push(INDEXED | (STATIC_ENTRIES + 1 + age) as u8);
    }
    let start = block.len();
    encode(name.as_bytes(), value.as_bytes(), block);
    block[start] = TO_BE_KEPT;
    table.push(key);
}

fn reopen(out: &mut Output, id: u32, used_bytes: &mut usize, more: usize) {
    *used_bytes += more;
    if *used_bytes >= REOPEN_AFTER_BYTES {
        out.window_update(id, std::mem::take(used_bytes) as u32);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives the session what a node has written, in pieces of three bytes.
    fn hear(session: &mut Session, write: impl FnOnce(&mut Output)) -> Vec<Event> {
        let (mut node, mut events) = (Output::default(), Vec::new());
        write(&mut node);
        node.bytes().chunks(3).for_each(|piece| session.receive(piece, &mut events).unwrap());
        events
    }

    /// The data that it has sent since the last look, and whether that ended its call.
    fn data_sent(session: &mut Session) -> (usize, bool) {
        let out = std::mem::take(&mut session.out);
        let mut rest = out.bytes().strip_prefix(PREFACE).unwrap_or(out.bytes());
        let mut sent = (0, false);
        while let Some(mut length) = rest.get(..3) {
            let frame = rest.split_off(..HEADER_BYTES + length.get_uint(3) as usize).unwrap();
            if let Frame::Data { data, ends, .. } = Frame::parse(frame).unwrap() {
                sent = (sent.0 + data.len(), ends);
            }
        }
        sent
    }

    #[test]
    fn a_message_waits_for_both_windows_and_a_call_for_the_nodes_limit() {
        let mut session = Session::new("node", None);
        let id = session.begin("/path", None, 7);
        session.send(id, &[0; 100_000], true);
        assert_eq!(data_sent(&mut session), (65_535, false));
        hear(&mut session, |node| node.window_update(0, 1 << 20));
        assert_eq!(data_sent(&mut session), (0, false));

        let settings =
            [(setting::INITIAL_WINDOW_SIZE, 1 << 20), (setting::MAX_CONCURRENT_STREAMS, 1)];
        hear(&mut session, |node| node.settings(&settings));
        assert_eq!(data_sent(&mut session), (34_465, true));
        assert!(!session.may_begin());
        hear(&mut session, |node| node.reset(id, Code::RefusedStream));
        assert!(session.may_begin());
    }

    #[test]
    fn messages_are_whole_however_they_are_cut_and_a_failure_keeps_its_status() {
        let mut session = Session::new("node", None);
        let id = session.begin("/path", None, 7);
        let (mut message, mut trailers) = (Vec::new(), Text::new());
        frame(&mut message, |it| it.extend(b"hello"));
        encode(b"grpc-status", b"8", &mut trailers);
        let events = hear(&mut session, |node| {
            message.repeat(2).chunks(13).for_each(|piece| node.data(id, piece, false));
            node.headers(id, &trailers, true);
        });
        let [Event::Message(7, a), Event::Message(7, b), Event::Ended(7, Some(status))] =
            &events[..]
        else {
            panic!("there were {} events, or the wrong ones", events.len())
        };
        assert!(a == "hello" && b == "hello" && status.code() == tonic::Code::ResourceExhausted);
    }
}
