//! HPACK (RFC 7541): all of it for reading, and literals for writing, which a run of equal blocks can repeat.

use std::collections::VecDeque;

use flotilla_types::prefetch::prefetch;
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

/// One byte can stand for a long name, so a block could otherwise have megabytes copied. No honest one comes near this.
const MOST_INSERTED_BYTES: usize = 64 * TABLE_BYTES;

/// Its name, and then its value, lie in the decoder's text.
#[derive(Clone, Copy)]
struct Field {
    start: u16,
    name_bytes: u16,
    value_bytes: u16,
}

/// Of a field, as both the table and the limit on a list of headers count it.
pub fn size(name: &[u8], value: &[u8]) -> usize {
    name.len() + value.len() + 32
}

pub struct Decoder {
    /// Newest first.
    table: VecDeque<Field>,
    /// Oldest first, in one piece, since a quiet connection's table has left the cache by its next call.
    text: Vec<u8>,
    bytes: usize,
    limit_bytes: usize,
}

impl Default for Decoder {
    fn default() -> Decoder {
        Decoder { table: VecDeque::new(), text: Vec::new(), bytes: 0, limit_bytes: TABLE_BYTES }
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
            self.evict(0);
        }
        let (mut name_text, mut value_text) = (Text::new(), Text::new());
        let mut inserted_bytes = 0;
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
                inserted_bytes += size(name, value);
                (inserted_bytes <= MOST_INSERTED_BYTES).then_some(())?;
                self.insert(&Text::from_slice(name), value);
            }
        }
        Some(())
    }

    pub fn prefetch(&self) {
        prefetch(self.table.as_slices().0);
        prefetch(&self.text[..self.text.len().min(512)]);
    }

    #[inline]
    fn get(&self, index: usize) -> Option<(&[u8], &[u8])> {
        if let Some((name, value)) = STATIC_TABLE.get(index.checked_sub(1)?) {
            return Some((name.as_bytes(), value.as_bytes()));
        }
        self.table.get(index - 1 - STATIC_TABLE.len()).map(|field| field.within(&self.text))
    }

    fn insert(&mut self, name: &[u8], value: &[u8]) {
        self.evict(size(name, value));
        if size(name, value) > self.limit_bytes {
            return;
        }
        // What has been evicted is cut off once it is half of the text, so that stays within twice the table.
        let evicted = self.table.back().map_or(self.text.len(), |oldest| oldest.start.into());
        if 2 * evicted >= self.text.len() {
            self.text.drain(..evicted);
            self.table.iter_mut().for_each(|field| field.start -= evicted as u16);
        }
        let [start, name_bytes, value_bytes] = [&self.text, name, value].map(|it| it.len() as u16);
        self.table.push_front(Field { start, name_bytes, value_bytes });
        self.text.extend_from_slice(name);
        self.text.extend_from_slice(value);
        self.bytes += size(name, value);
    }

    /// Until there is `room`, or nothing is left.
    fn evict(&mut self, room: usize) {
        while let Some(oldest) = self.table.pop_back_if(|_| self.bytes + room > self.limit_bytes) {
            let (name, value) = oldest.within(&self.text);
            self.bytes -= size(name, value);
        }
    }
}

impl Field {
    #[inline]
    fn within(self, text: &[u8]) -> (&[u8], &[u8]) {
        let (name, rest) = text[self.start.into()..].split_at(self.name_bytes.into());
        (name, &rest[..self.value_bytes.into()])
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
    fn the_newest_entries_are_found_however_many_have_come_and_gone() {
        let (decoder, value) =
            (&mut Decoder::default(), |it: usize| it.to_string().repeat(it % 40));
        decode(decoder, b"\x40\x04name\0").unwrap();
        for number in 1..2000 {
            // Its name is that of the newest entry.
            let mut entry = Text::new();
            encode(b"", value(number).as_bytes(), &mut entry);
            decode(decoder, &[&[0x7e], &entry[2..]].concat()).unwrap();
            let both = format!("name={} name={} ", value(number), value(number - 1));
            assert_eq!(decode(decoder, b"\xbe\xbf"), Some(both));
            assert!(decoder.text.len() <= 2 * TABLE_BYTES);
        }
    }

    #[test]
    fn a_block_cannot_have_a_long_name_copied_without_end() {
        let (decoder, mut entry) = (&mut Decoder::default(), Text::new());
        encode(&[b'x'; 4000], b"", &mut entry);
        entry[0] = 0x40;
        decode(decoder, &[&entry[..], &b"\x7e\0".repeat(50)].concat()).unwrap();
        assert_eq!(decode(decoder, &b"\x7e\0".repeat(100)), None);
    }

    #[test]
    fn a_block_that_is_cut_short_or_names_nothing_is_an_error() {
        let too_large = b"\x3f\xe2\x1f";
        for block in [&b"\x80"[..], b"\xbe", b"\x41\x05ab", b"\xff\xff", b"\x82\x20", too_large] {
            assert_eq!(decode(&mut Decoder::default(), block), None);
        }
    }
}
