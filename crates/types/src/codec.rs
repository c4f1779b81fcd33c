//! The primitives of our disk and wire formats: LEB128 integers and length-prefixed bytes.
//!
//! Decoding never panics and never allocates, whatever the input.

/// The bytes do not follow the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed data: {0}")]
pub struct Malformed(pub &'static str);

/// Appends to a buffer.
pub trait Encode {
    fn varint(&mut self, value: u64);
    /// Eight little-endian bytes, for numbers that are random or always large.
    fn fixed(&mut self, value: u64);
    /// A varint length, then the bytes.
    fn blob(&mut self, bytes: &[u8]);
}

impl Encode for Vec<u8> {
    #[inline(always)]
    fn varint(&mut self, value: u64) {
        if value < 0x80 { self.push(value as u8) } else { long_varint(self, value) }
    }

    #[inline]
    fn fixed(&mut self, value: u64) {
        self.extend_from_slice(&value.to_le_bytes());
    }

    #[inline]
    fn blob(&mut self, bytes: &[u8]) {
        self.varint(bytes.len() as u64);
        self.extend_from_slice(bytes);
    }
}

/// With no branch on the length, which cannot be predicted.
fn long_varint(out: &mut Vec<u8>, value: u64) {
    if value >= 1 << 56 {
        out.push(value as u8 | 0x80);
        return long_varint(out, value >> 7);
    }
    let spread = |bits: u64, low: u64, gap: u32| bits & low | (bits & !low) << gap;
    let halves = spread(value, 0x0fff_ffff, 4);
    let groups = spread(spread(halves, 0x0000_3fff_0000_3fff, 2), 0x007f_007f_007f_007f, 1);
    let (start, length) = (out.len(), groups.ilog2() / 8 + 1);
    let continues = 0x0080_8080_8080_8080 >> (64 - 8 * length);
    out.extend_from_slice(&(groups | continues).to_le_bytes());
    out.truncate(start + length as usize);
}

/// Consumes a slice from the front.
#[derive(Clone, Copy, Debug)]
pub struct Decoder<'a>(pub &'a [u8]);

impl<'a> Decoder<'a> {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn take(&mut self, length: usize) -> Result<&'a [u8], Malformed> {
        self.0.split_off(..length).ok_or(Malformed("it ends too soon"))
    }

    #[inline]
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], Malformed> {
        Ok(self.take(N)?.try_into().expect("took N bytes"))
    }

    #[inline]
    pub fn byte(&mut self) -> Result<u8, Malformed> {
        Ok(self.take(1)?[0])
    }

    #[inline(always)]
    pub fn varint(&mut self) -> Result<u64, Malformed> {
        let (value, rest) = match *self.0 {
            [low @ ..0x80, ref rest @ ..] => (low.into(), rest),
            [low, high @ ..0x80, ref rest @ ..] => {
                (u64::from(low & 0x7f) | u64::from(high) << 7, rest)
            }
            [low, middle, high @ ..0x80, ref rest @ ..] => {
                let low = u64::from(low & 0x7f) | u64::from(middle & 0x7f) << 7;
                (low | u64::from(high) << 14, rest)
            }
            // By value, so that the caller's decoder can stay in registers.
            _ => long_varint_in(self.0)?,
        };
        self.0 = rest;
        Ok(value)
    }

    #[inline(always)]
    pub fn varint32(&mut self) -> Result<u32, Malformed> {
        self.varint()?.try_into().map_err(|_| Malformed("an integer is too large"))
    }

    #[inline]
    pub fn fixed(&mut self) -> Result<u64, Malformed> {
        self.array().map(u64::from_le_bytes)
    }

    #[inline(always)]
    pub fn blob(&mut self) -> Result<&'a [u8], Malformed> {
        let length = self.varint32()?;
        self.take(length as usize)
    }
}

/// With the bytes that follow it. Times and positions take five or six, which are read as one word.
fn long_varint_in(bytes: &[u8]) -> Result<(u64, &[u8]), Malformed> {
    let word = bytes.first_chunk().map_or(u64::MAX, |&it| u64::from_le_bytes(it));
    let ends = !word & 0x8080_8080_8080_8080;
    if ends == 0 {
        return varint_by_bytes(bytes);
    }
    let gather = |bits: u64, low: u64, gap: u32| bits & low | (bits & !low) >> gap;
    let groups = word & (ends ^ (ends - 1)) & 0x7f7f_7f7f_7f7f_7f7f;
    let halves = gather(gather(groups, 0x007f_007f_007f_007f, 1), 0x0000_3fff_0000_3fff, 2);
    Ok((gather(halves, 0x0fff_ffff, 4), &bytes[ends.trailing_zeros() as usize / 8 + 1..]))
}

fn varint_by_bytes(bytes: &[u8]) -> Result<(u64, &[u8]), Malformed> {
    let (mut input, mut value) = (Decoder(bytes), 0);
    for shift in (0..64).step_by(7) {
        let byte = input.byte()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok((value, input.0));
        }
    }
    Err(Malformed("an integer is too long"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_integer_of_each_length_takes_its_shortest_form() {
        for value in
            (0..64).flat_map(|bits| [1u64 << bits, u64::MAX >> bits, 0x5a5a_a5a5_c3c3_3c3c >> bits])
        {
            let mut bytes = Vec::new();
            bytes.varint(value);
            assert_eq!(bytes.len() as u32, (value | 1).ilog2() / 7 + 1);
            for after in [&[][..], &[0; 8], &[0xff; 8]] {
                let both = [&bytes, after].concat();
                let mut input = Decoder(&both);
                assert_eq!((input.varint(), input.0), (Ok(value), after));
            }
        }
    }

    #[test]
    fn values_round_trip_and_every_prefix_is_refused() {
        let mut bytes = Vec::new();
        bytes.varint(u64::MAX);
        bytes.fixed(7);
        bytes.blob(b"hello");
        let decode = |bytes| -> Result<_, Malformed> {
            let mut decoder = Decoder(bytes);
            Ok((decoder.varint()?, decoder.fixed()?, decoder.blob()?))
        };
        assert_eq!(decode(&bytes), Ok((u64::MAX, 7, &b"hello"[..])));
        assert!((0..bytes.len()).all(|length| decode(&bytes[..length]).is_err()));
    }
}
