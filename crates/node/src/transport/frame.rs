//! How frames lie in a connection's byte stream. Integers are little-endian.
//!
//! ```text
//! | kind: 1 | length: 4 | payload's CRC-32: 4 | CRC-32 of these 9 bytes: 4 | payload |
//! ```
//!
//! The header has a checksum of its own, so a damaged length is never waited for. An empty payload
//! only shows that the connection works.
//!
//! The kind is 1, or on a link of format 7 it may be 2, which asks the reader to wake for whatever follows,
//! however short. That lasts until a frame of kind 1 that is not empty.

use bytes::Bytes;
use flotilla_multiraft::{LARGE_FRAME_BYTES, MAX_FRAME_BYTES};
use flotilla_types::codec::{Decoder, Malformed};

const PLAIN: u8 = 1;
const ALERTING: u8 = 2;
const HEADER_BYTES: usize = 13;
/// Room is set aside for at most this much of a payload before it has arrived.
const RESERVE_BYTES: usize = 4 << 20;

/// The header for the payload that is `parts` joined.
pub fn header(parts: &[Bytes], alerts: bool) -> Bytes {
    let mut checksum = crc32fast::Hasher::new();
    parts.iter().for_each(|part| checksum.update(part));
    let length: usize = parts.iter().map(Bytes::len).sum();
    assert!(length <= MAX_FRAME_BYTES, "the host made a frame of {length} bytes");

    let mut header = Vec::with_capacity(HEADER_BYTES);
    header.push(if alerts { ALERTING } else { PLAIN });
    header.extend((length as u32).to_le_bytes());
    header.extend(checksum.finalize().to_le_bytes());
    header.extend(crc32fast::hash(&header).to_le_bytes());
    header.into()
}

/// Cuts a byte stream into checked payloads. Holds no memory between frames.
#[derive(Default)]
pub struct Splitter {
    header: [u8; HEADER_BYTES],
    header_filled: usize,
    payload: Vec<u8>,
    is_alerted: bool,
}

impl Splitter {
    /// Whether the last frame with a payload has asked the reader to wake for whatever follows.
    pub fn is_alerted(&self) -> bool {
        self.is_alerted
    }

    /// How much has come of a large frame that is not yet whole.
    pub fn large_part(&self) -> Option<usize> {
        let is_large = self.header_filled == HEADER_BYTES
            && parse(&self.header).is_ok_and(|(length, _)| length >= LARGE_FRAME_BYTES);
        is_large.then_some(self.payload.len())
    }

    /// Takes the stream's next bytes. After an error the rest of the stream means nothing.
    pub fn feed(
        &mut self,
        mut bytes: &[u8],
        deliver: &mut impl FnMut(Bytes),
    ) -> Result<(), Malformed> {
        while !bytes.is_empty() {
            let part = take(&mut bytes, HEADER_BYTES - self.header_filled);
            self.header[self.header_filled..][..part.len()].copy_from_slice(part);
            self.header_filled += part.len();
            if self.header_filled < HEADER_BYTES {
                break;
            }

            let (length, checksum) = parse(&self.header)?;
            if self.payload.is_empty() {
                self.payload.reserve_exact(length.min(RESERVE_BYTES));
            }
            self.payload.extend_from_slice(take(&mut bytes, length - self.payload.len()));
            if self.payload.len() < length {
                break;
            }

            if crc32fast::hash(&self.payload) != checksum {
                return Err(Malformed("a frame fails its checksum"));
            }
            self.header_filled = 0;
            if length > 0 {
                self.is_alerted = self.header[0] == ALERTING;
                deliver(std::mem::take(&mut self.payload).into());
            }
        }
        Ok(())
    }
}

fn take<'a>(bytes: &mut &'a [u8], at_most: usize) -> &'a [u8] {
    let (taken, rest) = bytes.split_at(at_most.min(bytes.len()));
    *bytes = rest;
    taken
}

/// Returns the payload's length and checksum.
fn parse(header: &[u8; HEADER_BYTES]) -> Result<(usize, u32), Malformed> {
    let mut fields = Decoder(header);
    let kind = fields.byte()?;
    let length = u32::from_le_bytes(fields.array()?) as usize;
    let checksum = u32::from_le_bytes(fields.array()?);
    if u32::from_le_bytes(fields.array()?) != crc32fast::hash(&header[..HEADER_BYTES - 4]) {
        return Err(Malformed("a frame's header fails its checksum"));
    }
    if !matches!(kind, PLAIN | ALERTING) {
        return Err(Malformed("a frame has an unknown kind"));
    }
    if length > MAX_FRAME_BYTES {
        return Err(Malformed("a frame is too long"));
    }
    Ok((length, checksum))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stream(payloads: &[&'static [u8]]) -> Vec<u8> {
        let frame =
            |&payload| [&header(&[Bytes::from_static(payload)], false)[..], payload].concat();
        payloads.iter().flat_map(frame).collect()
    }

    #[test]
    fn frames_come_out_whole_however_the_stream_is_cut() {
        let stream = stream(&[b"first", b"", b"second", b""]);
        for size in 1..=stream.len() {
            let (mut splitter, mut payloads) = (Splitter::default(), Vec::new());
            for chunk in stream.chunks(size) {
                splitter.feed(chunk, &mut |payload| payloads.push(payload)).unwrap();
            }
            assert_eq!(payloads, ["first", "second"]);
        }
    }

    #[test]
    fn every_flipped_bit_is_caught_before_delivery() {
        let stream = stream(&[b"payload"]);
        for bit in 0..stream.len() * 8 {
            let mut damaged = stream.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(Splitter::default().feed(&damaged, &mut |_| panic!("delivered")).is_err());
        }
    }

    #[test]
    fn the_header_format_is_stable() {
        for (alerts, kind) in [(false, 1), (true, 2)] {
            let header = header(&["123456789".into()], alerts);
            assert_eq!(header[..9], [kind, 9, 0, 0, 0, 0x26, 0x39, 0xf4, 0xcb]);
        }
    }
}
