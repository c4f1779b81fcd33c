//! What a node asks of its groups before it purges, or stops.

use flotilla_types::codec::{Decoder, Malformed};

use super::{UNKNOWN_KIND, put};
use crate::Shortfall;
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::Membership;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SurveyMessage {
    /// Where does the receiver's log end? The sender's node is purging.
    AskLogEnd {
        round: u64,
    },
    LogEnd {
        round: u64,
        last: EntryId,
    },
    /// Could the receiver carry on without the sender's node? `membership` is the committed one.
    AskStatus {
        round: u64,
        membership: Box<Membership>,
    },
    Status(Box<ReplicaStatus>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplicaStatus {
    pub round: u64,
    pub last: EntryId,
    pub committed: EntryId,
    pub shortfall: Option<Shortfall>,
}

impl SurveyMessage {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        match *self {
            Self::AskLogEnd { round } => put(out, 60, &[round]),
            Self::LogEnd { round, last } => put(out, 61, &[round, last.term.0, last.index.0]),
            Self::AskStatus { round, ref membership } => {
                put(out, 19, &[round]);
                membership.encode(out);
            }
            Self::Status(ref status) => {
                let ReplicaStatus { round, last, committed, shortfall } = **status;
                let shortfall = shortfall.map_or(0, |it| it as u64 + 1);
                put(
                    out,
                    20,
                    &[
                        round,
                        last.term.0,
                        last.index.0,
                        committed.term.0,
                        committed.index.0,
                        shortfall,
                    ],
                )
            }
        }
    }

    pub(super) fn decode(tag: u8, input: &mut Decoder) -> Result<SurveyMessage, Malformed> {
        Ok(match tag {
            60 => Self::AskLogEnd { round: input.varint()? },
            61 => Self::LogEnd { round: input.varint()?, last: EntryId::decode(input)? },
            19 => Self::AskStatus {
                round: input.varint()?,
                membership: Box::new(Membership::decode(input)?),
            },
            20 => Self::Status(Box::new(ReplicaStatus {
                round: input.varint()?,
                last: EntryId::decode(input)?,
                committed: EntryId::decode(input)?,
                shortfall: decode_shortfall(input)?,
            })),
            _ => return Err(UNKNOWN_KIND),
        })
    }
}

fn decode_shortfall(input: &mut Decoder) -> Result<Option<Shortfall>, Malformed> {
    use Shortfall::*;
    let all = [Silent, Lost, Behind, Stopped, Rejoining, Retiring, Disk, OtherMembers, CutOff];
    let decode = |index: u8| all.get(usize::from(index)).copied().ok_or(Malformed("bad shortfall"));
    input.byte()?.checked_sub(1).map(decode).transpose()
}
