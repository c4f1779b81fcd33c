//! SHA-256 digests, by which an operator can tell that nobody has altered a backup. Its other checksums only find
//! accidents, since whoever can write to it can mend them.
//!
//! ```text
//! a backup's   SHA-256(the manifest of its last increment), which holds one for each shard's copy
//! a copy's     SHA-256([that of the copy that it rests on] │ 1 if it is compressed │ its file's)
//! a file's     SHA-256(SHA-256(frame)*)
//! ```
//!
//! So one manifest vouches for every byte that a restore reads, and one shard's files can be checked alone.

use std::fmt;
use std::str::FromStr;

use data_encoding::HEXLOWER_PERMISSIVE as HEX;
use ring::digest::{Context, SHA256};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Digest(pub(crate) [u8; 32]);

/// Takes a file's frames, or other parts, in order.
#[derive(Clone)]
pub(crate) struct Digester(Context);

impl Digest {
    pub(crate) fn of(bytes: &[u8]) -> Digest {
        let mut digester = Digester::default();
        digester.0.update(bytes);
        digester.finish()
    }

    /// Of a copy whose file has this digest. A whole one rests on none.
    pub(crate) fn of_copy(self, rests_on: Option<Digest>, is_compressed: bool) -> Digest {
        let earlier = rests_on.as_ref().map_or(&[][..], |it| &it.0);
        Digest::of(&[earlier, &[is_compressed.into()], &self.0].concat())
    }
}

impl Default for Digester {
    fn default() -> Digester {
        Digester(Context::new(&SHA256))
    }
}

impl Digester {
    pub fn add(&mut self, part: Digest) {
        self.0.update(&part.0);
    }

    pub fn finish(&self) -> Digest {
        Digest(self.0.clone().finish().as_ref().try_into().expect("it has 32 bytes"))
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&HEX.encode(&self.0))
    }
}

impl FromStr for Digest {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Digest, Self::Err> {
        let bytes = HEX.decode(text.trim().as_bytes()).ok().and_then(|it| it.try_into().ok());
        bytes.map(Digest).ok_or("give the 64 hexadecimal digits that `flotilla backup` printed")
    }
}
