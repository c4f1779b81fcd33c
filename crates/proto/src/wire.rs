//! The fields of protocol buffers, for the few messages that every call pays for.
//!
//! Prost needs a message of its own types to be built, and then walks it several times. These go
//! straight between bytes and our types. Each use has a test that holds it equal to prost.

use prost::Message;
use prost::encoding::encoded_len_varint;

const VARINT: u8 = 0;
const DELIMITED: u8 = 2;
const FIXED32: u8 = 5;

pub(crate) enum Value<'a> {
    Varint(u64),
    Blob(&'a [u8]),
    Fixed32(u32),
}

/// The next field and its number. `None` at the end, and at any field that is left to prost: one
/// that is malformed, of another type, or numbered from 16.
#[inline(always)]
pub(crate) fn field<'a>(input: &mut &'a [u8]) -> Option<(u8, Value<'a>)> {
    let (key, number) = (*input.split_off_first()?, varint(input)?);
    match key & 0b1000_0111 {
        VARINT => Some((key >> 3, Value::Varint(number))),
        DELIMITED => {
            Some((key >> 3, Value::Blob(input.split_off(..usize::try_from(number).ok()?)?)))
        }
        _ => None,
    }
}

/// The same for a message that has a `fixed32`, which others need not look for.
#[inline(always)]
pub(crate) fn field_or_fixed32<'a>(input: &mut &'a [u8]) -> Option<(u8, Value<'a>)> {
    match **input {
        [key, a, b, c, d, ref rest @ ..] if key & 0b1000_0111 == FIXED32 => {
            *input = rest;
            Some((key >> 3, Value::Fixed32(u32::from_le_bytes([a, b, c, d]))))
        }
        _ => field(input),
    }
}

#[inline(always)]
fn varint(input: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for shift in (0..63).step_by(7) {
        let byte = *input.split_off_first()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    input.split_off_first().filter(|&&last| last < 2).map(|&last| number | u64::from(last) << 63)
}

/// Builds a message from the fields that `$next` finds in `$bytes`, or returns `None` at one that is
/// not listed. As in prost, the last of a repeated scalar counts.
macro_rules! parse {
    ($next:ident($bytes:ident) as $it:ident: $type:ty { $($field:pat => $set:expr,)* }) => {{
        let (mut $it, mut input) = (<$type>::default(), &$bytes[..]);
        while !input.is_empty() {
            match $next(&mut input)? {
                $($field => $set,)*
                _ => return None,
            }
        }
        $it
    }};
}
pub(crate) use parse;

/// Takes fields that are numbered below 16.
pub trait Sink {
    fn varint(&mut self, number: u64);
    fn raw(&mut self, bytes: &[u8]);

    /// Left out if it is 0.
    #[inline(always)]
    fn number(&mut self, field: u8, number: u64) {
        self.optional(field, Some(number).filter(|&it| it != 0));
    }

    #[inline(always)]
    fn optional(&mut self, field: u8, number: Option<u64>) {
        if let Some(number) = number {
            self.varint((field << 3 | VARINT).into());
            self.varint(number);
        }
    }

    /// Left out if it is 0.
    #[inline(always)]
    fn fixed32(&mut self, field: u8, number: u32) {
        if number != 0 {
            self.varint((field << 3 | FIXED32).into());
            self.raw(&number.to_le_bytes());
        }
    }

    /// Left out if it is empty.
    #[inline(always)]
    fn blob(&mut self, field: u8, bytes: &[u8]) {
        self.optional_blob(field, Some(bytes).filter(|it| !it.is_empty()));
    }

    #[inline(always)]
    fn optional_blob(&mut self, field: u8, bytes: Option<&[u8]>) {
        if let Some(bytes) = bytes {
            self.begin(field, bytes.len());
            self.raw(bytes);
        }
    }

    /// So many bytes must follow.
    #[inline(always)]
    fn begin(&mut self, field: u8, bytes: usize) {
        self.varint((field << 3 | DELIMITED).into());
        self.varint(bytes as u64);
    }

    fn message(&mut self, field: u8, message: &impl Fields);

    /// Makes its fields this message's own.
    fn fields_of(&mut self, message: &impl Message);
}

/// What can be written as a message.
pub trait Fields {
    /// In the order of their numbers.
    fn put(&self, out: &mut impl Sink);

    #[inline]
    fn encoded_bytes(&self) -> usize {
        let mut length = Length(0);
        self.put(&mut length);
        length.0
    }
}

impl Sink for Vec<u8> {
    #[inline(always)]
    fn varint(&mut self, mut number: u64) {
        while number >= 0x80 {
            self.push(number as u8 | 0x80);
            number >>= 7;
        }
        self.push(number as u8);
    }

    #[inline(always)]
    fn raw(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }

    #[inline]
    fn message(&mut self, field: u8, message: &impl Fields) {
        self.begin(field, message.encoded_bytes());
        message.put(self);
    }

    fn fields_of(&mut self, message: &impl Message) {
        message.encode_raw(self);
    }
}

struct Length(usize);

impl Sink for Length {
    #[inline(always)]
    fn varint(&mut self, number: u64) {
        self.0 += encoded_len_varint(number);
    }

    #[inline(always)]
    fn raw(&mut self, bytes: &[u8]) {
        self.0 += bytes.len();
    }

    #[inline]
    fn message(&mut self, field: u8, message: &impl Fields) {
        let bytes = message.encoded_bytes();
        self.begin(field, bytes);
        self.0 += bytes;
    }

    fn fields_of(&mut self, message: &impl Message) {
        self.0 += message.encoded_len();
    }
}

/// A `Call` or a `Reply`: a tag, and one message in the field `kind`.
pub struct Tagged<'a, T> {
    pub tag: u64,
    pub kind: u8,
    pub message: &'a T,
}

impl<T: Fields> Fields for Tagged<'_, T> {
    #[inline]
    fn put(&self, out: &mut impl Sink) {
        out.number(1, self.tag);
        out.message(self.kind, self.message);
    }
}
