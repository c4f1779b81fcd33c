//! The names and parameters in a URL. They are any bytes, which axum's extractors cannot give.

use std::str::FromStr;

use axum::http::Uri;
use bytes::Bytes;
use percent_encoding::percent_decode_str;

use crate::failure::Failure;

/// The partition of `/v1/ROUTE/PARTITION[/NAME]`, and the name.
pub fn names(uri: &Uri) -> (Bytes, Option<Bytes>) {
    let mut names = uri.path().split('/').skip(3).map(decode);
    (names.next().unwrap_or_default(), names.next())
}

fn decode(text: &str) -> Bytes {
    percent_decode_str(text).collect()
}

pub struct Params<'a>(pub &'a Uri);

impl Params<'_> {
    fn pairs(&self) -> impl Iterator<Item = (&str, &str)> {
        let pairs = self.0.query().unwrap_or_default().split('&').filter(|it| !it.is_empty());
        pairs.map(|pair| pair.split_once('=').unwrap_or((pair, "")))
    }

    pub fn bytes(&self, name: &str) -> Result<Option<Bytes>, Failure> {
        let mut values = self.pairs().filter(|pair| pair.0 == name);
        match (values.next(), values.next()) {
            (value, None) => Ok(value.map(|(_, value)| decode(&value.replace('+', " ")))),
            _ => Err(Failure::invalid(format!("`{name}` is given twice"))),
        }
    }

    pub fn parsed<T: FromStr<Err: ToString>>(&self, name: &str) -> Result<Option<T>, Failure> {
        let parsed = self.bytes(name)?.map(|value| String::from_utf8_lossy(&value).parse());
        let invalid = |why: T::Err| Failure::invalid(format!("`{name}`: {}", why.to_string()));
        parsed.transpose().map_err(invalid)
    }

    /// For a route that passes over parameters which it does not know, and has no guards.
    pub fn refuse_guards(&self) -> Result<(), Failure> {
        let is_guard =
            |name: &&str| matches!(decode(name)[..], [b'i', b'f', b'_' | b'-' | b'A'..=b'Z', ..]);
        match self.pairs().map(|pair| pair.0).find(is_guard) {
            Some(name) => Err(Failure::invalid(format!("a stream takes no `{name}`; use a batch"))),
            None => Ok(()),
        }
    }

    /// So that a misspelt guard does not leave a write unguarded.
    pub fn allow_only(&self, names: &[&str]) -> Result<(), Failure> {
        match self.pairs().find(|(name, _)| !names.contains(name)) {
            Some((name, _)) => Err(Failure::invalid(format!(
                "`{name}` is not a parameter here; there are: {}",
                names.join(", ")
            ))),
            None => Ok(()),
        }
    }
}
