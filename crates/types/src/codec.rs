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
    #[inline]
    fn varint(&mut self, value: u64) {
        match value {
            0..0x80 => self.push(value as u8),
            0x80..0x4000 => self.extend_from_slice(&[value as u8 | 0x80, (value >> 7) as u8]),
            0x4000..0x20_0000 => {
                let bytes = [value as u8 | 0x80, (value >> 7) as u8 | 0x80, (value >> 14) as u8];
                self.extend_from_slice(&bytes)
            }
            _ => long_varint(self, value),
        }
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

fn long_varint(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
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
            _ => return self.long_varint(),
        };
        self.0 = rest;
        Ok(value)
    }

    fn long_varint(&mut self) -> Result<u64, Malformed> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.byte()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(Malformed("an integer is too long"))
    }

    #[inline]
    pub fn varint32(&mut self) -> Result<u32, Malformed> {
        self.varint()?.try_into().map_err(|_| Malformed("an integer is too large"))
    }

    #[inline]
    pub fn fixed(&mut self) -> Result<u64, Malformed> {
        self.array().map(u64::from_le_bytes)
    }

    #[inline]
    pub fn blob(&mut self) -> Result<&'a [u8], Malformed> {
        let length = self.varint32()?;
        self.take(length as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
