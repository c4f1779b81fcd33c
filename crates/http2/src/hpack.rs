//! HPACK (RFC 7541): all of it for reading, and literals for writing, which a run of equal blocks can repeat.

use std::collections::VecDeque;

use bytes::Bytes;
use smallvec::SmallVec;

use crate::frame::{Code, Violation};
use crate::huffman;

/// The protocol's default, which we never change.
pub const TABLE_BYTES: usize = 4096;
/// Begins each block that we write: our table is empty, whatever size the client allows it.
pub const EMPTY_TABLE: u8 = 0x20;

#[rustfmt::skip]
const STATIC_TABLE: [(&str, &str); 61] = [
    (":authority", ""), (":method", "GET"), (":method", "POST"), (":path", "/"),
    (":path", "/index.html"), (":scheme", "http"), (":scheme", "https"), (":status", "200"),
    (":status", "204"), (":status", "206"), (":status", "304"), (":status", "400"),
    (":status", "404"), (":status", "500"), ("accept-charset", ""),
    ("accept-encoding", "gzip, deflate"), ("accept-language", ""), ("accept-ranges", ""),
    ("accept", ""), ("access-control-allow-origin", ""), ("age", ""), ("allow", ""),
    ("authorization", ""), ("cache-control", ""), ("content-disposition", ""),
    ("content-encoding", ""), ("content-language", ""), ("content-length", ""),
    ("content-location", ""), ("content-range", ""), ("content-type", ""), ("cookie", ""),
    ("date", ""), ("etag", ""), ("expect", ""), ("expires", ""), ("from", ""), ("host", ""),
    ("if-match", ""), ("if-modified-since", ""), ("if-none-match", ""), ("if-range", ""),
    ("if-unmodified-since", ""), ("last-modified", ""), ("link", ""), ("location", ""),
    ("max-forwards", ""), ("proxy-authenticate", ""), ("proxy-authorization", ""), ("range", ""),
    ("referer", ""), ("refresh", ""), ("retry-after", ""), ("server", ""), ("set-cookie", ""),
    ("strict-transport-security", ""), ("transfer-encoding", ""), ("user-agent", ""), ("vary", ""),
    ("via", ""), ("www-authenticate", ""),
];

/// Most names, values and blocks need no allocation.
pub type Text = SmallVec<[u8; 128]>;

struct Field {
    name: Bytes,
    /// Some clients put each call's timeout in the table.
    value: SmallVec<[u8; 24]>,
}

/// Of a field, as both the table and the limit on a list of headers count it.
pub fn size(name: &[u8], value: &[u8]) -> usize {
    name.len() + value.len() + 32
}

pub struct Decoder {
    /// Newest first.
    table: VecDeque<Field>,
    bytes: usize,
    limit_bytes: usize,
}

impl Default for Decoder {
    fn default() -> Decoder {
        Decoder { table: VecDeque::new(), bytes: 0, limit_bytes: TABLE_BYTES }
    }
}

impl Decoder {
    /// Every block must come here, even of a call that is refused, since it may change the table.
    pub fn decode(
        &mut self,
        block: &[u8],
        deliver: impl FnMut(&[u8], &[u8]),
    ) -> Result<(), Violation> {
        self.try_decode(block, deliver)
            .ok_or(Violation(Code::Compression, "headers cannot be decoded"))
    }

    fn try_decode(
        &mut self,
        mut block: &[u8],
        mut deliver: impl FnMut(&[u8], &[u8]),
    ) -> Option<()> {
        let input = &mut block;
        while let Some(0x20..0x40) = input.first() {
            self.limit_bytes = integer(input, 5).filter(|&bytes| bytes <= TABLE_BYTES)?;
            self.evict();
        }
        let (mut name_text, mut value_text) = (Text::new(), Text::new());
        while let Some(&first) = input.first() {
            let (is_kept, index) = match first {
                0x80.. => {
                    let (name, value) = self.get(integer(input, 7)?)?;
                    deliver(name, value);
                    continue;
                }
                0x40.. => (true, integer(input, 6)?),
                0x20.. => return None,
                _ => (false, integer(input, 4)?),
            };
            let name = if index == 0 { string(input, &mut name_text)? } else { self.get(index)?.0 };
            let value = string(input, &mut value_text)?;
            deliver(name, value);
            if is_kept {
                // One byte can stand for a long name, so that is shared and not copied.
                let name = self
                    .entry(index)
                    .map_or_else(|| Bytes::copy_from_slice(name), |it| it.name.clone());
                self.insert(Field { name, value: value.into() });
            }
        }
        Some(())
    }

    #[inline]
    fn get(&self, index: usize) -> Option<(&[u8], &[u8])> {
        match STATIC_TABLE.get(index.checked_sub(1)?) {
            Some((name, value)) => Some((name.as_bytes(), value.as_bytes())),
            None => self.entry(index).map(|field| (&field.name[..], &field.value[..])),
        }
    }

    #[inline]
    fn entry(&self, index: usize) -> Option<&Field> {
        self.table.get(index.checked_sub(1 + STATIC_TABLE.len())?)
    }

    fn insert(&mut self, field: Field) {
        self.bytes += size(&field.name, &field.value);
        self.table.push_front(field);
        self.evict();
    }

    fn evict(&mut self) {
        while let Some(oldest) = self.table.pop_back_if(|_| self.bytes > self.limit_bytes) {
            self.bytes -= size(&oldest.name, &oldest.value);
        }
    }
}

fn integer(input: &mut &[u8], prefix_bits: u32) -> Option<usize> {
    let full = (1 << prefix_bits) - 1;
    let mut value = usize::from(*input.split_off_first()?) & full;
    if value < full {
        return Some(value);
    }
    for shift in [0, 7, 14, 21] {
        let byte = *input.split_off_first()?;
        value += usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

/// `text` holds it if it has to be decoded.
fn string<'a, 'b: 'a>(input: &mut &'b [u8], text: &'a mut Text) -> Option<&'a [u8]> {
    let is_huffman = *input.first()? >= 0x80;
    let length = integer(input, 7)?;
    let bytes = input.split_off(..length)?;
    if !is_huffman {
        return Some(bytes);
    }
    text.clear();
    huffman::decode(bytes, |byte| text.push(byte))?;
    Some(text)
}

pub fn encode(name: &[u8], value: &[u8], block: &mut Text) {
    encode_literal(0, name, value, block);
}

/// A block that leaves just these fields in the table, and one that may follow it to say the same again.
pub fn encode_repeatable(fields: &[(&[u8], &[u8])]) -> [Text; 2] {
    const WHOLE_TABLE: &[u8] = b"\x3f\xe1\x1f";
    let bytes: usize = fields.iter().map(|(name, value)| size(name, value)).sum();
    assert!(bytes <= TABLE_BYTES && STATIC_TABLE.len() + fields.len() < 0x7f, "they do not fit");
    let mut first = Text::from_slice(&[EMPTY_TABLE]);
    first.extend_from_slice(WHOLE_TABLE);
    fields.iter().for_each(|(name, value)| encode_literal(0x40, name, value, &mut first));
    [first, (1..=fields.len()).rev().map(|age| 0x80 | (STATIC_TABLE.len() + age) as u8).collect()]
}

fn encode_literal(kind: u8, name: &[u8], value: &[u8], block: &mut Text) {
    block.push(kind);
    for text in [name, value] {
        block.push(text.len().min(0x7f) as u8);
        let mut rest = text.len().checked_sub(0x7f);
        while let Some(length) = rest {
            rest = Some(length >> 7).filter(|&more| more > 0);
            block.push((length & 0x7f) as u8 | u8::from(rest.is_some()) << 7);
        }
        block.extend_from_slice(text);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode(decoder: &mut Decoder, block: &[u8]) -> Option<String> {
        let mut text = Vec::new();
        let add = |name: &[u8], value: &[u8]| text.extend([name, b"=", value, b" "].concat());
        decoder.decode(block, add).ok()?;
        String::from_utf8(text).ok()
    }

    #[test]
    fn the_rfcs_requests_are_decoded() {
        let decoder = &mut Decoder::default();
        let first = b"\x82\x86\x84\x41\x8c\xf1\xe3\xc2\xe5\xf2\x3a\x6b\xa0\xab\x90\xf4\xff";
        let head = ":method=GET :scheme=http :path=/ :authority=www.example.com ";
        assert_eq!(decode(decoder, first).unwrap(), head);
        let second = b"\x82\x86\x84\xbe\x58\x86\xa8\xeb\x10\x64\x9c\xbf";
        assert_eq!(decode(decoder, second).unwrap(), format!("{head}cache-control=no-cache "));
        assert_eq!(decoder.bytes, 110);
    }

    #[test]
    fn what_we_write_can_be_read() {
        for length in [0, 126, 127, 128, 254, 255, 256, 20_000] {
            let (value, mut block) = ("x".repeat(length), Text::from_slice(&[EMPTY_TABLE]));
            encode(b"name", value.as_bytes(), &mut block);
            assert_eq!(decode(&mut Decoder::default(), &block), Some(format!("name={value} ")));
        }
    }

    #[test]
    fn a_huffman_code_is_padded_with_fewer_than_eight_ones() {
        // The code of `a` is 00011.
        assert_eq!(string(&mut &b"\x81\x1f"[..], &mut Text::new()).unwrap(), b"a");
        for code in [&b"\x81\x18"[..], b"\x81\x1b", b"\x82\x1f\xff", b"\x84\xff\xff\xff\xff"] {
            assert_eq!(string(&mut &code[..], &mut Text::new()), None);
        }
    }

    #[test]
    fn the_table_keeps_to_its_size_whatever_is_put_in_it() {
        let (decoder, mut entry) = (&mut Decoder::default(), Text::new());
        encode(b"name", &[b'x'; TABLE_BYTES], &mut entry);
        entry[0] = 0x40;
        for (block, fields) in
            [(b"\x40\0\0".repeat(1000), 128), (vec![0x20], 0), (entry.to_vec(), 0)]
        {
            decode(decoder, &[b"\x3f\xe1\x1f", &block[..]].concat()).unwrap();
            assert_eq!((decoder.table.len(), decoder.bytes), (fields, 32 * fields));
        }
    }

    #[test]
    fn a_block_that_is_cut_short_or_names_nothing_is_an_error() {
        let too_large = b"\x3f\xe2\x1f";
        for block in [&b"\x80"[..], b"\xbe", b"\x41\x05ab", b"\xff\xff", b"\x82\x20", too_large] {
            assert_eq!(decode(&mut Decoder::default(), block), None);
        }
    }
}
