//! How a replica in quarantine gets entries from one that does not lead.

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Malformed};

use super::{UNKNOWN_KIND, check_terms, put};
use crate::format::run::Run;
use crate::raft_types::entries::EntryId;
use crate::raft_types::numbers::{LogIndex, Term};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LoanMessage {
    /// The sender is about to be rescued, or has met a newcomer, and wants the receiver's entries past this one.
    Borrow { after: LogIndex },
    /// As an append, but from a replica that does not lead. It has no entries if none are left.
    Lent { previous: EntryId, commit: LogIndex, entries: Run },
}

impl LoanMessage {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        match *self {
            Self::Borrow { after } => put(out, 44, &[after.0]),
            Self::Lent { previous, commit, ref entries } => {
                put(out, 45, &[previous.term.0, previous.index.0, commit.0]);
                entries.as_slice().encode(out);
            }
        }
    }

    pub(super) fn decode(
        tag: u8,
        input: &mut Decoder,
        section: &Bytes,
        term: Term,
    ) -> Result<LoanMessage, Malformed> {
        Ok(match tag {
            44 => Self::Borrow { after: LogIndex::decode(input)? },
            45 => {
                let (previous, commit, entries) = decode_lent(input, section, term)?;
                Self::Lent { previous, commit, entries }
            }
            _ => return Err(UNKNOWN_KIND),
        })
    }
}

pub(super) fn decode_lent(
    input: &mut Decoder,
    section: &Bytes,
    term: Term,
) -> Result<(EntryId, LogIndex, Run), Malformed> {
    let (previous, commit) = (EntryId::decode(input)?, LogIndex::decode(input)?);
    let entries = Run::decode(input)?;
    check_terms(previous, entries, term)?;
    Ok((previous, commit, entries.share(section)))
}
