//! How a replica whose disk may be an old copy learns where its group stands.

use flotilla_types::codec::{Decoder, Malformed};

use super::{UNKNOWN_KIND, put};
use crate::replica::raft::entries::EntryId;
use crate::replica::raft::membership::Membership;
use crate::replica::raft::numbers::LogIndex;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RejoinMessage {
    /// The sender is rejoining strictly, and asks where the receiver stands.
    Enquire { round: u64 },
    /// The answer. `membership` is as of `commit`.
    Attest { round: u64, last: EntryId, commit: LogIndex, membership: Box<Membership> },
}

impl RejoinMessage {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        match *self {
            Self::Enquire { round } => put(out, 13, &[round]),
            Self::Attest { round, last, commit, ref membership } => {
                put(out, 14, &[round, last.term.0, last.index.0, commit.0]);
                membership.encode(out);
            }
        }
    }

    pub(super) fn decode(tag: u8, input: &mut Decoder) -> Result<RejoinMessage, Malformed> {
        Ok(match tag {
            13 => Self::Enquire { round: input.varint()? },
            14 => Self::Attest {
                round: input.varint()?,
                last: EntryId::decode(input)?,
                commit: LogIndex::decode(input)?,
                membership: Box::new(Membership::decode(input)?),
            },
            _ => return Err(UNKNOWN_KIND),
        })
    }
}
