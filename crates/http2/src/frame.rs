//! Frames, as sections 4 and 6 of RFC 9113 lay them out. Integers are big-endian.
//!
//! ```text
//! | length: 3 | kind: 1 | flags: 1 | stream: 4 | payload |
//! ```

use std::cell::Cell;

use bytes::{Buf, BufMut};

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
pub const HEADER_BYTES: usize = 9;
/// The longest payload that we take.
pub const MOST_BYTES: usize = 256 << 10;
/// The longest that every peer takes, and so the longest that we send.
pub const USUAL_BYTES: usize = 16 << 10;
/// Of a stream's id, and of a window.
pub const LARGEST: u32 = u32::MAX >> 1;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const PRIORITY: u8 = 2;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PUSH_PROMISE: u8 = 5;
const PING: u8 = 6;
const GOAWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;
const CONTINUATION: u8 = 9;

const END_STREAM: u8 = 1;
const ACK: u8 = 1;
const END_HEADERS: u8 = 4;
const PADDED: u8 = 8;
const PRIORITISED: u8 = 0x20;

pub mod setting {
    pub const HEADER_TABLE_SIZE: u16 = 1;
    pub const ENABLE_PUSH: u16 = 2;
    pub const MAX_CONCURRENT_STREAMS: u16 = 3;
    pub const INITIAL_WINDOW_SIZE: u16 = 4;
    pub const MAX_FRAME_SIZE: u16 = 5;
    pub const MAX_HEADER_LIST_SIZE: u16 = 6;
}

/// Why a stream or a connection ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Code {
    NoError = 0,
    Protocol = 1,
    Internal = 2,
    FlowControl = 3,
    StreamClosed = 5,
    FrameSize = 6,
    RefusedStream = 7,
    Cancel = 8,
    Compression = 9,
    EnhanceYourCalm = 11,
}

/// Ends the connection.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the client broke HTTP/2's rules: {1}")]
pub struct Violation(pub Code, pub &'static str);

pub enum Frame<'a> {
    /// Windows are charged for the padding too.
    Data {
        stream: u32,
        data: &'a [u8],
        padding: usize,
        ends: bool,
    },
    Headers {
        stream: u32,
        fragment: &'a [u8],
        is_whole: bool,
        ends: bool,
    },
    Continuation {
        stream: u32,
        fragment: &'a [u8],
        is_last: bool,
    },
    Reset {
        stream: u32,
    },
    Settings(&'a [[u8; 6]]),
    Ping(&'a [u8]),
    Pong(&'a [u8]),
    WindowUpdate {
        stream: u32,
        bytes: u32,
    },
    /// One that asks nothing of us.
    Other,
}

impl Frame<'_> {
    /// Parses exactly one frame.
    pub fn parse(mut bytes: &[u8]) -> Result<Frame<'_>, Violation> {
        let (length, kind, flags) = (bytes.get_uint(3), bytes.get_u8(), bytes.get_u8());
        let (stream, has) = (bytes.get_u32() & LARGEST, |flag| flags & flag != 0);
        Ok(match (kind, stream, length) {
            (DATA, 1.., _) => {
                let data = strip(bytes, has(PADDED))?;
                let padding = bytes.len() - data.len();
                Frame::Data { stream, data, padding, ends: has(END_STREAM) }
            }
            (HEADERS, 1.., _) => {
                let mut fragment = strip(bytes, has(PADDED))?;
                if has(PRIORITISED) {
                    skip_priority(&mut fragment, stream)?;
                }
                let (is_whole, ends) = (has(END_HEADERS), has(END_STREAM));
                Frame::Headers { stream, fragment, is_whole, ends }
            }
            (CONTINUATION, 1.., _) => {
                Frame::Continuation { stream, fragment: bytes, is_last: has(END_HEADERS) }
            }
            (RST_STREAM, 1.., 4) => Frame::Reset { stream },
            (SETTINGS, 0, 0) if has(ACK) => Frame::Other,
            (SETTINGS, 0, _) if !has(ACK) && length % 6 == 0 => {
                Frame::Settings(bytes.as_chunks().0)
            }
            (PING, 0, 8) if has(ACK) => Frame::Pong(bytes),
            (PING, 0, 8) => Frame::Ping(bytes),
            (WINDOW_UPDATE, _, 4) => {
                Frame::WindowUpdate { stream, bytes: bytes.get_u32() & LARGEST }
            }
            (PRIORITY, 1.., 5) => skip_priority(&mut bytes, stream).map(|()| Frame::Other)?,
            (GOAWAY, 0, 8..) | (10.., ..) => Frame::Other,
            (PRIORITY | RST_STREAM, 1.., _)
            | (SETTINGS | PING | GOAWAY, 0, _)
            | (WINDOW_UPDATE, ..) => {
                return Err(Violation(Code::FrameSize, "a frame has the wrong length"));
            }
            (PUSH_PROMISE, ..) => return Err(Violation(Code::Protocol, "a client cannot push")),
            _ => return Err(Violation(Code::Protocol, "a frame is on the wrong stream")),
        })
    }
}

/// Takes off the padding.
fn strip(payload: &[u8], is_padded: bool) -> Result<&[u8], Violation> {
    let padding = payload.first().filter(|_| is_padded).map_or(0, |&bytes| bytes.into());
    payload
        .get(usize::from(is_padded)..payload.len().saturating_sub(padding))
        .ok_or(Violation(Code::Protocol, "a frame is shorter than its padding"))
}

fn skip_priority(payload: &mut &[u8], stream: u32) -> Result<(), Violation> {
    match payload.split_off(..5).map(|mut priority| priority.get_u32() & LARGEST) {
        None => Err(Violation(Code::FrameSize, "a priority is cut short")),
        Some(parent) if parent == stream => {
            Err(Violation(Code::Protocol, "a call depends on itself"))
        }
        Some(_) => Ok(()),
    }
}

/// Cuts what a client sends into frames. Holds no memory between them.
///
/// Data without padding is not held at all, but passed on as it comes, as if its frames were shorter.
#[derive(Default)]
pub struct Splitter {
    preface_seen: usize,
    partial: Vec<u8>,
}

impl Splitter {
    /// Stops early if `deliver` returns false. Returns the bytes that it has not taken.
    pub fn feed<'a>(
        &mut self,
        mut bytes: &'a [u8],
        mut deliver: impl FnMut(Frame) -> Result<bool, Violation>,
    ) -> Result<&'a [u8], Violation> {
        if self.preface_seen < PREFACE.len() {
            let part = take(&mut bytes, PREFACE.len() - self.preface_seen);
            if !PREFACE[self.preface_seen..].starts_with(part) {
                return Err(Violation(Code::Protocol, "this is not HTTP/2"));
            }
            self.preface_seen += part.len();
        }
        let mut wants_more = true;
        while wants_more && !bytes.is_empty() {
            if self.partial.is_empty()
                && let Some(frame) = bytes.split_off(..known_length(bytes)?)
            {
                wants_more = deliver(Frame::parse(frame)?)?;
                continue;
            }
            if let Some(frame) = self.take_data(&mut bytes)? {
                wants_more = deliver(frame)?;
                continue;
            }
            let missing = match self.partial.len() {
                held @ ..HEADER_BYTES => HEADER_BYTES - held,
                held => known_length(&self.partial)? - held,
            };
            self.partial.extend_from_slice(take(&mut bytes, missing));
            if self.partial.len() == known_length(&self.partial)? {
                wants_more = deliver(Frame::parse(&std::mem::take(&mut self.partial))?)?;
            }
        }
        Ok(bytes)
    }

    pub fn held_bytes(&self) -> usize {
        self.partial.capacity()
    }

    /// `None` unless a header of data without padding is held. That is left to describe the rest.
    fn take_data<'a>(&mut self, bytes: &mut &'a [u8]) -> Result<Option<Frame<'a>>, Violation> {
        let [_, _, _, DATA, flags, a, b, c, d] = self.partial[..] else { return Ok(None) };
        let stream = u32::from_be_bytes([a, b, c, d]) & LARGEST;
        if flags & PADDED != 0 || stream == 0 {
            return Ok(None);
        }
        let length = known_length(&self.partial)? - HEADER_BYTES;
        let data = take(bytes, length);
        match (length - data.len()) as u32 {
            0 => self.partial = Vec::new(),
            left => self.partial[..3].copy_from_slice(&left.to_be_bytes()[1..]),
        }
        let ends = flags & END_STREAM != 0 && self.partial.is_empty();
        Ok(Some(Frame::Data { stream, data, padding: 0, ends }))
    }
}

/// The length of the frame that begins so, or until that is known, of its header.
fn known_length(start: &[u8]) -> Result<usize, Violation> {
    match start.get(..3).map_or(0, |mut length| length.get_uint(3) as usize) {
        length @ ..=MOST_BYTES => Ok(HEADER_BYTES + length),
        _ => Err(Violation(Code::FrameSize, "a frame is too long")),
    }
}

fn take<'a>(bytes: &mut &'a [u8], at_most: usize) -> &'a [u8] {
    let (taken, rest) = bytes.split_at(at_most.min(bytes.len()));
    *bytes = rest;
    taken
}

thread_local! {
    /// The buffer of the last output that was sent whole. It is still in the cache for the next connection.
    static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// Frames that the socket has yet to take.
#[derive(Default)]
pub struct Output(Vec<u8>);

impl Output {
    /// Room for the few small frames that most writes hold.
    const LEAST_BYTES: usize = 4096;
    /// Calls are not run while this much waits.
    const FULL_BYTES: usize = 64 << 10;

    pub fn starting_with(bytes: &[u8]) -> Output {
        Output(bytes.into())
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn held_bytes(&self) -> usize {
        self.0.capacity()
    }

    pub fn is_full(&self) -> bool {
        self.0.len() >= Self::FULL_BYTES
    }

    /// Only our answers to a client's own frames can fill it this far, so it is time to stop reading them.
    pub fn is_flooded(&self) -> bool {
        self.0.len() >= 2 * Self::FULL_BYTES
    }

    pub fn consume(&mut self, bytes: usize) {
        let rest = self.0[bytes..].to_vec();
        let mut old = std::mem::replace(&mut self.0, rest);
        if old.capacity() == Self::LEAST_BYTES {
            old.clear();
            SPARE.set(old);
        }
    }

    pub fn data(&mut self, stream: u32, data: &[u8], ends: bool) {
        self.frame(DATA, if ends { END_STREAM } else { 0 }, stream, data);
    }

    pub fn data_in_parts(&mut self, stream: u32, parts: &[&[u8]]) {
        self.begin_frame(DATA, 0, stream, parts.iter().map(|part| part.len()).sum());
        parts.iter().for_each(|part| self.0.extend_from_slice(part));
    }

    pub fn headers(&mut self, stream: u32, mut block: &[u8], ends: bool) {
        let (mut kind, mut flags) = (HEADERS, if ends { END_STREAM } else { 0 });
        while block.len() > USUAL_BYTES {
            self.frame(kind, flags, stream, take(&mut block, USUAL_BYTES));
            (kind, flags) = (CONTINUATION, 0);
        }
        self.frame(kind, flags | END_HEADERS, stream, block);
    }

    pub fn reset(&mut self, stream: u32, code: Code) {
        self.frame(RST_STREAM, 0, stream, &(code as u32).to_be_bytes());
    }

    pub fn settings(&mut self, settings: &[(u16, u32)]) {
        let mut payload = Vec::new();
        for &(setting, value) in settings {
            payload.put_u16(setting);
            payload.put_u32(value);
        }
        self.frame(SETTINGS, 0, 0, &payload);
    }

    pub fn acknowledge_settings(&mut self) {
        self.frame(SETTINGS, ACK, 0, &[]);
    }

    pub fn ping(&mut self, payload: &[u8; 8]) {
        self.frame(PING, 0, 0, payload);
    }

    pub fn pong(&mut self, payload: &[u8]) {
        self.frame(PING, ACK, 0, payload);
    }

    pub fn go_away(&mut self, last_stream: u32, code: Code) {
        self.frame(GOAWAY, 0, 0, [last_stream, code as u32].map(u32::to_be_bytes).as_flattened());
    }

    pub fn window_update(&mut self, stream: u32, bytes: u32) {
        self.frame(WINDOW_UPDATE, 0, stream, &bytes.to_be_bytes());
    }

    fn frame(&mut self, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
        self.begin_frame(kind, flags, stream, payload.len());
        self.0.extend_from_slice(payload);
    }

    fn begin_frame(&mut self, kind: u8, flags: u8, stream: u32, length: usize) {
        let ([_, a, b, c], [d, e, f, g]) = ((length as u32).to_be_bytes(), stream.to_be_bytes());
        if self.0.capacity() == 0 {
            self.0 = SPARE.take();
        }
        self.0.reserve((HEADER_BYTES + length).max(Self::LEAST_BYTES.saturating_sub(self.0.len())));
        self.0.extend_from_slice(&[a, b, c, kind, flags, d, e, f, g]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn data_is_passed_on_as_it_comes_however_it_is_cut_and_ends_only_with_its_last_byte() {
        let (sent, mut out) = (Vec::from_iter(0..=255), Output(PREFACE.to_vec()));
        out.data(1, &sent[..100], false);
        out.data(1, &[], false);
        out.ping(&[7; 8]);
        out.data(1, &sent[100..], true);
        for piece_bytes in 1..=out.bytes().len() {
            let (mut splitter, mut got, mut ended_at) = (Splitter::default(), vec![], vec![]);
            for piece in out.bytes().chunks(piece_bytes) {
                let rest = splitter.feed(piece, |frame| {
                    if let Frame::Data { stream: 1, data, padding: 0, ends } = frame {
                        got.extend_from_slice(data);
                        ended_at.extend(ends.then_some(got.len()));
                    }
                    Ok(true)
                });
                assert!(rest == Ok(&[]) && splitter.held_bytes() <= 32);
            }
            assert_eq!((&got, &ended_at[..]), (&sent, &[256][..]), "in pieces of {piece_bytes}");
        }
    }
}
