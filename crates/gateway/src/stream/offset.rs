//! The protocol's offsets. Those of one stream sort as text.
//!
//! ```text
//! CLUSTER_STREAM_THROUGH     three numbers of 16 hexadecimal digits
//! ```

use std::fmt;
use std::str::FromStr;

use flotilla_types::ClusterId;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Offset {
    pub cluster: ClusterId,
    /// Tells a stream from one of the same name that was deleted.
    pub stream: u64,
    /// The reader has every record up to this position. The shard checks that it is of its own history.
    pub through: u64,
}

impl fmt::Display for Offset {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:016x}_{:016x}_{:016x}", self.cluster.0, self.stream, self.through)
    }
}

impl FromStr for Offset {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Offset, Self::Err> {
        let mut numbers = text.split('_').map(|it| u64::from_str_radix(it, 16).ok());
        let mut next = || numbers.next().flatten();
        let mut parse =
            || Some(Offset { cluster: ClusterId(next()?), stream: next()?, through: next()? });
        let offset = parse().filter(|it| it.through < u64::MAX && it.to_string() == text);
        offset.ok_or("give -1, now, or an offset that the gateway has sent")
    }
}
