//! Reads HPACK's Huffman code (RFC 7541, section 5.2). The table is a library's, whose own reader is slow, and takes bad padding.

use std::array::from_fn;
use std::sync::LazyLock;

use httlib_huffman::encoder::table::ENCODE_TABLE;

#[derive(Clone, Copy)]
struct Code {
    /// In the highest bits.
    bits: u32,
    length: u8,
    /// `None` for the end of a string, which may only be begun, as padding.
    byte: Option<u8>,
}

struct Codes {
    sorted: [Code; 257],
    /// The first code that begins with each byte.
    by_first_byte: [Code; 256],
}

static CODES: LazyLock<Codes> = LazyLock::new(|| {
    let mut sorted = from_fn(|symbol| {
        let (length, bits) = ENCODE_TABLE[symbol];
        Code { bits: bits << (32 - length), length, byte: symbol.try_into().ok() }
    });
    sorted.sort_by_key(|code| code.bits);
    Codes { sorted, by_first_byte: from_fn(|byte| search(&sorted, (byte as u32) << 24)) }
});

/// Any 32 bits begin with exactly one code.
fn search(sorted: &[Code], bits: u32) -> Code {
    sorted[sorted.partition_point(|code| code.bits <= bits) - 1]
}

pub fn decode(mut input: &[u8], mut deliver: impl FnMut(u8)) -> Option<()> {
    let codes = &*CODES;
    // The highest `count` bits of `window` are unread, and the rest are ones, as padding is.
    let (mut window, mut count) = (u64::MAX, 0u8);
    loop {
        while count <= 56
            && let Some(&byte) = input.split_off_first()
        {
            window ^= u64::from(!byte) << (56 - count);
            count += 8;
        }
        if count < 8 && window == u64::MAX {
            return Some(());
        }
        let code = match codes.by_first_byte[(window >> 56) as usize] {
            short @ Code { length: ..=8, .. } => short,
            _ => search(&codes.sorted, (window >> 32) as u32),
        };
        count = count.checked_sub(code.length)?;
        window = !(!window << code.length);
        deliver(code.byte?);
    }
}

#[cfg(test)]
mod tests {
    fn decode(code: &[u8]) -> Option<Vec<u8>> {
        let mut text = Vec::new();
        super::decode(code, |byte| text.push(byte)).map(|()| text)
    }

    fn encoded(text: &[u8]) -> Vec<u8> {
        let mut code = Vec::new();
        httlib_huffman::encode(text, &mut code).unwrap();
        code
    }

    #[test]
    fn every_pair_of_bytes_is_read_as_the_library_writes_it() {
        for text in (0..=u16::MAX).map(|pair| pair.to_be_bytes().repeat(usize::from(1 + pair % 7)))
        {
            assert_eq!(decode(&encoded(&text)), Some(text));
        }
    }

    #[test]
    fn only_what_an_encoder_would_write_is_read() {
        for code in (0..=u16::MAX).map(u16::to_be_bytes) {
            assert!(decode(&code).is_none_or(|text| encoded(&text) == code), "{code:x?}");
        }
    }
}
