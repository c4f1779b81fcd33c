//! HPACK (RFC 7541): all of it for reading, and only literals for writing.

use std::collections::VecDeque;

use bytes::Bytes;
use httlib_huffman::DecoderSpeed;
use httlib_huffman::encoder::table::ENCODE_TABLE;

use crate::frame::{Code, Violation};

/// The protocol's default, which we never change.
const TABLE_BYTES: usize = 4096;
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

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Field {
    pub name: Bytes,
    pub value: Bytes,
}

impl Field {
    /// As both the table and the limit on a list of headers count it.
    pub fn size(&self) -> usize {
        self.name.len() + self.value.len() + 32
    }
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
    pub fn decode(&mut self, block: &[u8], deliver: impl FnMut(Field)) -> Result<(), Violation> {
        self.try_decode(block, deliver)
            .ok_or(Violation(Code::Compression, "headers cannot be decoded"))
    }

    fn try_decode(&mut self, mut block: &[u8], mut deliver: impl FnMut(Field)) -> Option<()> {
        let input = &mut block;
        while let Some(0x20..0x40) = input.first() {
            self.limit_bytes = integer(input, 5).filter(|&bytes| bytes <= TABLE_BYTES)?;
            self.evict();
        }
        while let Some(first) = input.first() {
            deliver(match first {
                0x80.. => self.get(integer(input, 7)?)?,
                0x40.. => self.literal(input, 6).inspect(|field| self.insert(field.clone()))?,
                0x20.. => return None,
                _ => self.literal(input, 4)?,
            });
        }
        Some(())
    }

    fn literal(&self, input: &mut &[u8], prefix_bits: u32) -> Option<Field> {
        let name = match integer(input, prefix_bits)? {
            0 => string(input)?,
            index => self.get(index)?.name,
        };
        Some(Field { name, value: string(input)? })
    }

    fn get(&self, index: usize) -> Option<Field> {
        match STATIC_TABLE.get(index.checked_sub(1)?) {
            Some(&(name, value)) => Some(Field { name: name.into(), value: value.into() }),
            None => self.table.get(index - 1 - STATIC_TABLE.len()).cloned(),
        }
    }

    fn insert(&mut self, field: Field) {
        self.bytes += field.size();
        self.table.push_front(field);
        self.evict();
    }

    fn evict(&mut self) {
        while let Some(oldest) = self.table.pop_back_if(|_| self.bytes > self.limit_bytes) {
            self.bytes -= oldest.size();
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

fn string(input: &mut &[u8]) -> Option<Bytes> {
    let is_huffman = *input.first()? >= 0x80;
    let length = integer(input, 7)?;
    let bytes = input.split_off(..length)?;
    if !is_huffman {
        return Some(Bytes::copy_from_slice(bytes));
    }
    let mut text = Vec::with_capacity(length * 8 / 5);
    httlib_huffman::decode(bytes, &mut text, DecoderSpeed::FourBits).ok()?;
    // The library takes some padding that is not all ones.
    let bits: usize = text.iter().map(|&byte| usize::from(ENCODE_TABLE[usize::from(byte)].0)).sum();
    let padding = (8 * length).checked_sub(bits).filter(|&bits| bits < 8)?;
    // Long codes would leave it several times the room that the limits count.
    text.shrink_to(2 * text.len());
    bytes.last().is_none_or(|last| last.trailing_ones() as usize >= padding).then(|| text.into())
}

pub fn encode(name: &[u8], value: &[u8], block: &mut Vec<u8>) {
    block.push(0);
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
        let add = |field: Field| text.extend([&field.name[..], b"=", &field.value, b" "].concat());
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
            let (value, mut block) = ("x".repeat(length), vec![EMPTY_TABLE]);
            encode(b"name", value.as_bytes(), &mut block);
            assert_eq!(decode(&mut Decoder::default(), &block), Some(format!("name={value} ")));
        }
    }

    #[test]
    fn a_huffman_code_is_padded_with_fewer_than_eight_ones() {
        // The code of `a` is 00011.
        assert_eq!(string(&mut &b"\x81\x1f"[..]).unwrap(), "a");
        for code in [&b"\x81\x18"[..], b"\x81\x1b", b"\x82\x1f\xff", b"\x84\xff\xff\xff\xff"] {
            assert_eq!(string(&mut &code[..]), None);
        }
    }

    #[test]
    fn the_table_keeps_to_its_size_whatever_is_put_in_it() {
        let (decoder, mut entry) = (&mut Decoder::default(), Vec::new());
        encode(b"name", &[b'x'; TABLE_BYTES], &mut entry);
        entry[0] = 0x40;
        for (block, fields) in [(b"\x40\0\0".repeat(1000), 128), (vec![0x20], 0), (entry, 0)] {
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
