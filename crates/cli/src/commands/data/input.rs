//! Opens the files that commands take.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek};
use std::path::Path;

use anyhow::Context;
use bytes::Bytes;
use encoding_rs_io::DecodeReaderBytesBuilder;

/// The copy of a longer pipe goes to a temporary file.
const MEMORY_BYTES: usize = 64 << 20;

/// `-` is standard input.
pub fn open(file: &Path) -> anyhow::Result<Box<dyn BufRead>> {
    if file == Path::new("-") {
        return Ok(text(io::stdin()));
    }
    Ok(text(open_file(file)?))
}

pub enum Rereadable {
    File(File),
    Memory(Bytes),
}

impl Rereadable {
    /// From the start, which ends any earlier reading.
    pub fn text(&mut self) -> io::Result<Box<dyn BufRead>> {
        match self {
            Rereadable::File(file) => file.rewind().and_then(|()| file.try_clone()).map(text),
            Rereadable::Memory(bytes) => Ok(text(io::Cursor::new(bytes.clone()))),
        }
    }
}

/// What cannot be read twice, such as a pipe, is copied.
pub fn open_to_reread(path: &Path) -> anyhow::Result<Rereadable> {
    let mut source: Box<dyn Read> =
        match (path != Path::new("-")).then(|| open_file(path)).transpose()? {
            Some(file) if file.metadata()?.is_file() => return Ok(Rereadable::File(file)),
            Some(pipe) => Box::new(pipe),
            None => Box::new(io::stdin()),
        };
    let mut start = Vec::new();
    if (&mut source).take(MEMORY_BYTES as u64).read_to_end(&mut start)? < MEMORY_BYTES {
        return Ok(Rereadable::Memory(start.into()));
    }
    let mut source = start.chain(source);
    let copy = tempfile::tempfile()
        .and_then(|mut it| io::copy(&mut source, &mut it).map(|_| Rereadable::File(it)));
    copy.with_context(|| format!("cannot copy the input into {}", std::env::temp_dir().display()))
}

fn open_file(path: &Path) -> anyhow::Result<File> {
    File::open(path).with_context(|| format!("cannot open {}", path.display()))
}

/// It is taken for UTF-8, and passed on as it is, unless a byte order mark says otherwise.
pub fn text(input: impl Read + 'static) -> Box<dyn BufRead> {
    let input = WholeCharacters { input, state: Units::Start };
    let text = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input);
    Box::new(BufReader::with_capacity(256 << 10, text))
}

/// Fails at half of a character in UTF-16, for which the decoder would give U+FFFD and say nothing.
struct WholeCharacters<R> {
    input: R,
    state: Units,
}

/// What the bytes so far have been.
#[derive(Clone, Copy, PartialEq)]
enum Units {
    Start,
    OneByte(u8),
    NotUtf16,
    Utf16 { is_big_endian: bool, first_byte: Option<u8>, is_in_pair: bool },
    Broken,
}

impl Units {
    fn then(self, byte: u8) -> Units {
        let at_unit = |is_big_endian, is_in_pair| Units::Utf16 {
            is_big_endian,
            first_byte: None,
            is_in_pair,
        };
        match (self, byte) {
            (Units::Start, _) => Units::OneByte(byte),
            (Units::OneByte(0xfe), 0xff) | (Units::OneByte(0xff), 0xfe) => {
                at_unit(byte == 0xff, false)
            }
            (Units::OneByte(_), _) => Units::NotUtf16,
            (Units::Utf16 { is_big_endian, first_byte: None, is_in_pair }, _) => {
                Units::Utf16 { is_big_endian, first_byte: Some(byte), is_in_pair }
            }
            (Units::Utf16 { is_big_endian, first_byte: Some(first), is_in_pair }, _) => {
                let high = if is_big_endian { first } else { byte };
                match is_in_pair == matches!(high, 0xdc..=0xdf) {
                    true => at_unit(is_big_endian, matches!(high, 0xd8..=0xdb)),
                    false => Units::Broken,
                }
            }
            (Units::NotUtf16 | Units::Broken, _) => self,
        }
    }

    fn is_within_a_character(self) -> bool {
        matches!(self, Units::Utf16 { first_byte, is_in_pair, .. } if is_in_pair || first_byte.is_some())
    }
}

impl<R: Read> Read for WholeCharacters<R> {
    /// It first gives all that comes before the fault, so that the caller can name its line.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = if self.state == Units::Broken { 0 } else { self.input.read(buffer)? };
        if self.state == Units::NotUtf16 {
            return Ok(read);
        }
        let is_sound = |&&byte: &&u8| {
            self.state = self.state.then(byte);
            self.state != Units::Broken
        };
        let sound = buffer[..read].iter().take_while(is_sound).count();
        let has_ended = sound == 0 && !buffer.is_empty();
        if has_ended && (self.state == Units::Broken || self.state.is_within_a_character()) {
            let why = "its UTF-16 has half of a character, such as half of a surrogate pair";
            return Err(io::Error::new(io::ErrorKind::InvalidData, why));
        }
        Ok(sound)
    }
}
