//! How a replica whose disk may be an old copy learns where its group stands.

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Malformed};

use super::loan::decode_lent;
use super::{UNKNOWN_KIND, put};
use crate::format::run::Run;
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::Membership;
use crate::raft_types::numbers::{LogIndex, Term};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RejoinMessage {
    /// The sender is rejoining strictly, and asks where the receiver stands.
    Enquire { round: u64 },
    /// The answer. `membership` is as of `commit`. It says if the sender may have gone back too, which only release 0.3 heeds.
    Attest {
        round: u64,
        last: EntryId,
        commit: LogIndex,
        membership: Box<Membership>,
        is_unproved: bool,
    },
    /// The receiver has reported a better log than the sender's, which ends here, but cannot stand. From version 6.
    AskForRest { after: EntryId },
    /// The answer: some of the entries that follow.
    Rest { previous: EntryId, commit: LogIndex, entries: Run },
}

impl RejoinMessage {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        match *self {
            Self::Enquire { round } => put(out, 13, &[round]),
            Self::Attest { round, last, commit, ref membership, is_unproved } => {
                put(
                    out,
                    if is_unproved { 54 } else { 14 },
                    &[round, last.term.0, last.index.0, commit.0],
                );
                membership.encode(out);
            }
            Self::AskForRest { after } => put(out, 52, &[after.term.0, after.index.0]),
            Self::Rest { previous, commit, ref entries } => {
                put(out, 53, &[previous.term.0, previous.index.0, commit.0]);
                entries.as_slice().encode(out);
            }
        }
    }

    pub(super) fn decode(
        tag: u8,
        input: &mut Decoder,
        section: &Bytes,
        term: Term,
    ) -> Result<RejoinMessage, Malformed> {
        Ok(match tag {
            13 => Self::Enquire { round: input.varint()? },
            14 | 54 => Self::Attest {
                round: input.varint()?,
                last: EntryId::decode(input)?,
                commit: LogIndex::decode(input)?,
                membership: Box::new(Membership::decode(input)?),
                is_unproved: tag == 54,
            },
            52 => Self::AskForRest { after: EntryId::decode(input)? },
            53 => {
                let (previous, commit, entries) = decode_lent(input, section, term)?;
                Self::Rest { previous, commit, entries }
            }
            _ => return Err(UNKNOWN_KIND),
        })
    }
}
