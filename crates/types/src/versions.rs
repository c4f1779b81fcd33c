//! Which build this is, and which versions of the formats it can speak.
//!
//! One number covers all that nodes store and send each other. A cluster has one version *in force*, which
//! is in its map. Whatever a later version adds may be encoded only once that is in force, so until then a
//! node can go back to the binary before. `docs/internals/formats.md` has the rules for adding a version.

use std::fmt;
use std::sync::LazyLock;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Build {
    pub release: &'static str,
    pub commit: &'static str,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FormatVersion(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("format {0}, and this binary speaks only up to {newest}", newest = FormatVersion::newest())]
pub struct TooNew(pub FormatVersion);

impl FormatVersion {
    pub const V6: FormatVersion = FormatVersion(6);
    pub const V7: FormatVersion = FormatVersion(7);
    pub const V8: FormatVersion = FormatVersion(8);

    /// The oldest that this build can write and send. What an earlier one stored is read as if this were in force.
    pub const OLDEST: FormatVersion = FormatVersion::V6;
    const NEWEST: FormatVersion = FormatVersion::V8;

    /// With `FLOTILLA_REHEARSE_UPGRADE=1`, a binary plays its own successor, whose version adds nothing.
    pub fn newest() -> FormatVersion {
        static REHEARSES: LazyLock<bool> = LazyLock::new(|| {
            std::env::var_os("FLOTILLA_REHEARSE_UPGRADE").is_some_and(|it| it == "1")
        });
        FormatVersion(Self::NEWEST.0 + u32::from(*REHEARSES))
    }

    pub fn check(self) -> Result<(), TooNew> {
        if self <= Self::newest() { Ok(()) } else { Err(TooNew(self)) }
    }
}

impl Default for FormatVersion {
    fn default() -> FormatVersion {
        FormatVersion::OLDEST
    }
}

impl fmt::Display for FormatVersion {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}
