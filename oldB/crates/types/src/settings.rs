//! Times, rates and paths as people type them, in flags and in files.
//!
//! What could as well mean something very different is refused, with both ways to say it.

use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use serde::de::{Deserialize, Deserializer, Error};

/// Such as `250ms` or `1h 30m`.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    if text.split(|it: char| !it.is_alphabetic()).any(|unit| unit == "M") {
        return Err("`M` could be minutes or months; write `m` or `months`".into());
    }
    // The parser panics if its terms add up to just 2^64 s, so they are first added here.
    let is_one_term = |a: &u8, b: &u8| !a.is_ascii_alphabetic() || b.is_ascii_alphabetic();
    (text.as_bytes().chunk_by(is_one_term))
        .filter_map(|term| humantime::parse_duration(str::from_utf8(term).ok()?).ok())
        .try_fold(Duration::ZERO, Duration::checked_add)
        .ok_or(humantime::DurationError::NumberOverflow)
        .and_then(|_| humantime::parse_duration(text))
        .map_err(|error| error.to_string())
}

/// Bytes a second, such as `64 MiB`.
pub fn parse_rate(text: &str) -> Result<ByteSize, String> {
    if text.ends_with('b') && text.contains(char::is_uppercase) {
        return Err("`b` could be bits or bytes; give the rate in bytes, such as `100 MB`".into());
    }
    text.parse()
}

/// For a path that is made if it is missing, so that a wrong one would not be noticed.
pub fn parse_path(text: &str) -> Result<PathBuf, String> {
    match text.chars().next() {
        None => Err("the path is empty".into()),
        Some(sign @ ('~' | '$')) => Err(format!(
            "`{sign}` is not expanded here; give the whole path, or `./{text}` for a folder of that name"
        )),
        Some(_) => Ok(text.into()),
    }
}

/// [`parse_duration`], for `deserialize_with`. `T` is a `Duration` or an option of one.
pub fn duration<'de, D: Deserializer<'de>, T: From<Duration>>(from: D) -> Result<T, D::Error> {
    parse_duration(&String::deserialize(from)?).map(T::from).map_err(Error::custom)
}

/// [`parse_rate`] likewise, or a number of bytes.
pub fn rate<'de, D: Deserializer<'de>, T: From<ByteSize>>(from: D) -> Result<T, D::Error> {
    #[derive(serde::Deserialize)]
    #[serde(untagged, expecting = "a number of bytes, or a string such as \"64 MiB\"")]
    enum Rate {
        Bytes(u64),
        Text(String),
    }
    match Rate::deserialize(from)? {
        Rate::Bytes(bytes) => Ok(ByteSize(bytes).into()),
        Rate::Text(text) => parse_rate(&text).map(T::from).map_err(Error::custom),
    }
}

/// [`parse_path`] likewise.
pub fn path<'de, D: Deserializer<'de>, T: From<PathBuf>>(from: D) -> Result<T, D::Error> {
    parse_path(&String::deserialize(from)?).map(T::from).map_err(Error::custom)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_capital_m_is_taken_for_neither_minutes_nor_months() {
        for text in ["5M", "5 M", "1H30M", "1h 30M 5s"] {
            assert!(parse_duration(text).unwrap_err().contains("minutes or months"), "{text}");
        }
        assert_eq!(parse_duration("1h 30m"), Ok(Duration::from_secs(5400)));
        assert!(parse_duration("5months").unwrap() > Duration::from_secs(150 * 86_400));
    }

    #[test]
    fn a_rate_in_bits_is_not_taken_for_bytes() {
        assert!(["100Mb", "1 Gib", "100Mbit", "100Mbps"].iter().all(|it| parse_rate(it).is_err()));
        assert_eq!(["100 MB", "100mb"].map(parse_rate), [0; 2].map(|_| Ok(ByteSize::mb(100))));
    }

    #[test]
    fn a_path_that_needs_a_shell_is_refused() {
        assert!(["", "~", "~/x", "$HOME/x"].iter().all(|it| parse_path(it).is_err()));
        assert!(["./~/x", "x~", "/x"].iter().all(|it| parse_path(it).is_ok()));
    }
}
