//! How replicas learn whether their states agree, and can be read.

use flotilla_types::codec::{Decoder, Malformed};

use super::{UNKNOWN_KIND, put};
use crate::raft_types::membership::ReplicaId;
use crate::raft_types::numbers::LogIndex;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ScrubMessage {
    /// Digest the state as of this entry.
    Scrub {
        index: LogIndex,
    },
    Digest {
        index: LogIndex,
        digest: u128,
    },
    /// The state of `replica` differs from that on which the others agree.
    Diverged {
        replica: ReplicaId,
    },
    /// Can the receiver read all of its state? It answers only if so, once it has.
    AskIfReadable,
    Readable,
}

impl ScrubMessage {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        match *self {
            Self::Scrub { index } => put(out, 15, &[index.0]),
            Self::Digest { index, digest } => {
                put(out, 16, &[index.0, digest as u64, (digest >> 64) as u64])
            }
            Self::Diverged { replica } => {
                put(out, 17, &[replica.node.0.into(), replica.serial.into()])
            }
            Self::AskIfReadable => put(out, 40, &[]),
            Self::Readable => put(out, 41, &[]),
        }
    }

    pub(super) fn decode(tag: u8, input: &mut Decoder) -> Result<ScrubMessage, Malformed> {
        Ok(match tag {
            15 => Self::Scrub { index: LogIndex::decode(input)? },
            16 => Self::Digest {
                index: LogIndex::decode(input)?,
                digest: u128::from(input.varint()?) | u128::from(input.varint()?) << 64,
            },
            17 => Self::Diverged { replica: ReplicaId::decode(input)? },
            40 => Self::AskIfReadable,
            41 => Self::Readable,
            _ => return Err(UNKNOWN_KIND),
        })
    }
}
