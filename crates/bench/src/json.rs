//! Values that look like a chat's messages, so that compression has something to find.
//!
//! ```text
//! {"type":"message","user":"U0417263","ts":1800000000123,"text":"can you check the build","id":"<32 hex digits>"}
//! ```
//!
//! The id is the proof that every value ends in. Like a real id, it does not compress.

use std::io::Write;
use std::sync::LazyLock;

use rand::{Rng, RngExt};

/// A smaller value has no room for text, and stays random.
pub const LEAST_BYTES: usize = 56;
/// A smaller message has only its text and its id.
const ALL_FIELDS_BYTES: usize = 112;
const ID_BEGINS: &[u8] = b"\",\"id\":\"";
const ID_DIGITS: usize = 32;
const END: &[u8] = b"\"}";
/// One word in this many is made up, as names, links and typing errors are.
const RARE_WORD_IN: u32 = 6;

/// The commonest first.
static WORDS: LazyLock<Vec<&str>> = LazyLock::new(|| {
    "the I to you a it and is that for in we of on this have be can not with so but do are just \
     what if at will was me my think know get ok yes no all one there about up now like they out \
     see good thanks time when how should need go would from then today here sure let did some \
     going want make work look back still could really maybe new after more right sorry please \
     tomorrow meeting call send check done people day later first last week morning night home \
     great nice lunch team update question idea problem build release review link photo weekend \
     already again soon where who why much very well also only because before minutes ready help \
     tonight dinner office train late early message reply agree sounds perfect wait free busy"
        .split_whitespace()
        .collect()
});

/// A message of exactly `bytes`. `prove` is given all that comes before the id's digits.
pub fn make(bytes: usize, rng: &mut impl Rng, prove: impl FnOnce(&[u8]) -> u128) -> Vec<u8> {
    let mut value = Vec::with_capacity(bytes + 16);
    value.push(b'{');
    if bytes >= ALL_FIELDS_BYTES {
        let user = rng.random_range(0..10_000_000);
        let time = 1_800_000_000_000_u64 + rng.random_range(0..1 << 30);
        write!(value, r#""type":"message","user":"U{user:07}","ts":{time},"#).expect("it grows");
    }
    value.extend_from_slice(br#""text":""#);
    let text_ends = bytes - ID_BEGINS.len() - ID_DIGITS - END.len();
    while value.len() < text_ends {
        add_word(&mut value, rng);
    }
    value.truncate(text_ends);
    value.extend_from_slice(ID_BEGINS);
    let proof = prove(&value);
    write!(value, "{proof:032x}").expect("it grows");
    value.extend_from_slice(END);
    value
}

fn add_word(text: &mut Vec<u8>, rng: &mut impl Rng) {
    if rng.random_ratio(1, RARE_WORD_IN) {
        let letters = rng.random_range(4..10);
        text.extend((0..letters).map(|_| rng.random_range(b'a'..=b'z')));
    } else {
        // Zipf's law: the logarithm of the rank is spread evenly.
        let rank = (WORDS.len() as f32).powf(rng.random()) as usize;
        text.extend_from_slice(WORDS[rank - 1].as_bytes());
    }
    text.push(b' ');
}

/// What was proved, and the proof, if the value ends as a message does.
pub fn split(value: &[u8]) -> Option<(&[u8], u128)> {
    let (body, digits) = value.strip_suffix(END)?.split_last_chunk::<ID_DIGITS>()?;
    let add = |proof: u128, digit: &u8| match digit {
        b'0'..=b'9' => Some(proof << 4 | u128::from(digit - b'0')),
        b'a'..=b'f' => Some(proof << 4 | u128::from(digit - b'a' + 10)),
        _ => None,
    };
    Some((body, digits.iter().try_fold(0, add)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_of_any_size_is_json_of_exactly_that_size() {
        for bytes in LEAST_BYTES..400 {
            let value = make(bytes, &mut rand::rng(), |_| 0xabc);
            let parsed: serde_json::Value = serde_json::from_slice(&value).unwrap();
            assert!(parsed["text"].as_str().is_some_and(|text| !text.is_empty()));
            assert_eq!((value.len(), split(&value).unwrap().1), (bytes, 0xabc));
        }
    }
}
