//! Bearer tokens. Each is 256 random bits, so a fast, unsalted hash is enough to store one.

use std::fmt;

use base64::Engine;
use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD};
use flotilla_types::TokenHash;
use ring::digest::{SHA256, digest};
use ring::rand::SystemRandom;
use tonic::codegen::http::HeaderValue;

use crate::files::BYTE_ORDER_MARK;

/// Lets a secret scanner recognise a token.
const PREFIX: &str = "flt_";

#[derive(Clone)]
pub struct Token(String);

impl Token {
    pub fn generate() -> Token {
        let random = ring::rand::generate(&SystemRandom::new());
        let random: [u8; 32] = random.expect("the system has a source of randomness").expose();
        Token(format!("{PREFIX}{}", BASE64_URL_SAFE_NO_PAD.encode(random)))
    }

    /// `None` if `text` could not travel in a header. Space around it, and a byte order mark, are ignored.
    pub fn parse(text: &str) -> Option<Token> {
        let text = text.trim_start_matches(BYTE_ORDER_MARK).trim();
        let sound = !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_graphic());
        sound.then(|| Token(text.into()))
    }

    pub fn reveal(&self) -> &str {
        &self.0
    }

    /// From `Bearer TOKEN`, or from the password of `Basic`, which is all that a browser can send.
    pub(crate) fn from_header(header: &HeaderValue) -> Option<Token> {
        let (scheme, rest) = header.to_str().ok()?.split_once(' ')?;
        if scheme.eq_ignore_ascii_case("bearer") {
            Token::parse(rest)
        } else if scheme.eq_ignore_ascii_case("basic") {
            let pair = String::from_utf8(BASE64_STANDARD.decode(rest).ok()?).ok()?;
            Token::parse(pair.split_once(':')?.1)
        } else {
            None
        }
    }

    pub(crate) fn header(&self) -> HeaderValue {
        let header = HeaderValue::try_from(format!("Bearer {}", self.0));
        let mut header = header.expect("a token is printable");
        header.set_sensitive(true);
        header
    }

    pub fn hash(&self) -> TokenHash {
        TokenHash(digest(&SHA256, self.0.as_bytes()).as_ref().try_into().expect("32 bytes"))
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Token(..)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_is_found_in_either_scheme_and_never_printed() {
        let token = Token::generate();
        let basic = format!("Basic {}", BASE64_STANDARD.encode(format!("me:{}", token.reveal())));
        for header in [token.header(), basic.try_into().unwrap()] {
            assert!(Token::from_header(&header).unwrap().hash() == token.hash());
        }
        for header in ["", "Bearer", "Bearer  ", "Basic !", "Digest x"] {
            assert!(Token::from_header(&HeaderValue::from_static(header)).is_none());
        }
        assert!(!format!("{token:?} {:?}", token.header()).contains(token.reveal()));
    }
}
