//! The name of a history, and the address that includes it.
//!
//! Two sets of nodes can hold different pasts of one cluster, as after a recovery that gave up on nodes which
//! then return. No node can tell which is the right one. So each has a name, and the operator chooses between
//! them by the address that clients are given.

use std::fmt;
use std::num::NonZeroU8;
use std::str::FromStr;

use crate::codec::{Decoder, Encode, Malformed};

const MOST_BYTES: usize = 15;
/// Digits and letters, less those that are easily misread.
const ALPHABET: &[u8; 32] = b"0123456789abcdefghjkmnpqrstvwxyz";

/// From 1 to 15 lower-case letters, digits and hyphens. It is only ever compared for equality.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct HistoryName {
    bytes: [u8; MOST_BYTES],
    len: NonZeroU8,
}

impl HistoryName {
    /// A name such as `k3f9-2xq7-m4hd`, which holds 60 bits of `random`.
    pub fn drawn(random: u64) -> HistoryName {
        let letter = |place: u32| ALPHABET[(random >> (5 * place)) as usize % 32] as char;
        let groups = [0, 4, 8].map(|first| String::from_iter((first..first + 4).map(letter)));
        groups.join("-").parse().expect("it is made of the alphabet and hyphens")
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.bytes[..self.len.get().into()]).expect("it is ASCII")
    }

    /// For a field of a gRPC message, which is empty if there is no name.
    pub fn to_field(name: Option<HistoryName>) -> String {
        name.map(|name| name.to_string()).unwrap_or_default()
    }

    /// Appends it as a blob, which is empty if there is no name.
    pub fn encode(name: Option<HistoryName>, out: &mut Vec<u8>) {
        out.blob(name.as_ref().map_or("", HistoryName::as_str).as_bytes());
    }

    pub fn decode(input: &mut Decoder) -> Result<Option<HistoryName>, Malformed> {
        let bytes = input.blob()?;
        let name = str::from_utf8(bytes).ok().and_then(|text| text.parse().ok());
        let is_sound = name.is_some() || bytes.is_empty();
        is_sound.then_some(name).ok_or(Malformed("a history's name is not one"))
    }
}

impl FromStr for HistoryName {
    type Err = BadAddress;

    fn from_str(text: &str) -> Result<HistoryName, BadAddress> {
        let is_allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-');
        if text.len() > MOST_BYTES || !text.bytes().all(is_allowed) {
            return Err(BadAddress::Name);
        }
        let len = NonZeroU8::new(text.len() as u8).ok_or(BadAddress::Name)?;
        let mut bytes = [0; MOST_BYTES];
        bytes[..text.len()].copy_from_slice(text.as_bytes());
        Ok(HistoryName { bytes, len })
    }
}

impl fmt::Display for HistoryName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl fmt::Debug for HistoryName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.as_str())
    }
}

/// What a client is given: `NAME@HOST:PORT[,HOST:PORT...]`, or the same without `NAME@`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClusterAddress {
    /// Without one, the caller trusts whichever cluster answers.
    pub name: Option<HistoryName>,
    /// Each as `HOST:PORT`.
    pub nodes: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadAddress {
    #[error(
        "a cluster's name is 1 to 15 lower-case letters, digits and hyphens, as `flotilla status` prints it"
    )]
    Name,
    #[error(
        "an address is NAME@HOST:PORT or HOST:PORT, such as 127.0.0.1:7400, and more HOST:PORT may \
         follow after commas"
    )]
    Node,
}

impl FromStr for ClusterAddress {
    type Err = BadAddress;

    /// Space around the name and around each node is ignored.
    fn from_str(text: &str) -> Result<ClusterAddress, BadAddress> {
        let (name, nodes) = match text.split_once('@') {
            Some((name, nodes)) => (Some(name.trim().parse()?), nodes),
            None => (None, text),
        };
        let nodes = nodes.split(',').map(|node| host_and_port(node.trim()));
        Ok(ClusterAddress { name, nodes: nodes.collect::<Result<_, _>>()? })
    }
}

/// Refuses at once what would otherwise be dialled, in vain, until a timeout.
fn host_and_port(node: &str) -> Result<String, BadAddress> {
    let (host, port) = node.rsplit_once(':').unwrap_or_default();
    let sound = !host.is_empty() && !host.contains(['/', ' ', '@']) && port.parse::<u16>().is_ok();
    sound.then(|| node.into()).ok_or(BadAddress::Node)
}

impl fmt::Display for ClusterAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(name) = self.name {
            write!(f, "{name}@")?;
        }
        f.write_str(&self.nodes.join(","))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_of_sixty_random_bits_changes_a_drawn_name() {
        assert_eq!(HistoryName::drawn(0).as_str(), "0000-0000-0000");
        assert_eq!(HistoryName::drawn(u64::MAX).as_str(), "zzzz-zzzz-zzzz");
        let names = (0..60).map(|bit| HistoryName::drawn(1 << bit));
        assert_eq!(std::collections::BTreeSet::from_iter(names).len(), 60);
    }

    #[test]
    fn an_address_is_printed_as_it_is_parsed() {
        for text in ["k3f9-2xq7-m4hd@a:1,[::1]:7400", "a:1,b:2", "x@10.0.0.1:7400"] {
            assert_eq!(text.parse::<ClusterAddress>().unwrap().to_string(), text);
        }
        assert_eq!(" x @ a:1, b:2\n".parse::<ClusterAddress>(), "x@a:1,b:2".parse());
    }

    #[test]
    fn a_mistyped_address_is_refused_for_the_part_that_is_wrong() {
        for text in ["@a:1", "Upper@a:1", "sixteen-bytes-16@a:1", "a:1,x@b:2", "é@a:1"] {
            assert_eq!(text.parse::<ClusterAddress>(), Err(BadAddress::Name), "{text}");
        }
        for text in ["", "x@", "x@a", "x@a:1,", "x@a:1,y@b:2", "http://a:1", "a:65536"] {
            assert_eq!(text.parse::<ClusterAddress>(), Err(BadAddress::Node), "{text}");
        }
    }
}
