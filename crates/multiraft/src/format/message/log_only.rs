//! How a voter becomes log-only, and complete again.

use flotilla_types::codec::{Decoder, Malformed};

use super::{UNKNOWN_KIND, check_terms, put};
use crate::format::run::Run;
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::Membership;
use crate::raft_types::numbers::{LogIndex, Term};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LogOnlyMessage {
    /// Become log-only, with a log that begins after this committed entry.
    Rebase {
        base: EntryId,
        membership: Box<Membership>,
    },
    /// The sender has a state for the receiver, and will send it.
    Refill,
    AskIfComplete,
    /// The sender is not log-only, and has synced the committed log up to here.
    Complete {
        through: LogIndex,
    },
}

impl LogOnlyMessage {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        match *self {
            Self::Rebase { base, ref membership } => {
                put(out, 30, &[base.term.0, base.index.0]);
                membership.encode(out);
            }
            Self::Refill => put(out, 31, &[]),
            Self::AskIfComplete => put(out, 32, &[]),
            Self::Complete { through } => put(out, 33, &[through.0]),
        }
    }

    pub(super) fn decode(
        tag: u8,
        input: &mut Decoder,
        term: Term,
    ) -> Result<LogOnlyMessage, Malformed> {
        Ok(match tag {
            30 => decode_rebase(input, term)?,
            31 => Self::Refill,
            32 => Self::AskIfComplete,
            33 => Self::Complete { through: LogIndex::decode(input)? },
            _ => return Err(UNKNOWN_KIND),
        })
    }
}

fn decode_rebase(input: &mut Decoder, term: Term) -> Result<LogOnlyMessage, Malformed> {
    let (base, membership) = (EntryId::decode(input)?, Box::new(Membership::decode(input)?));
    check_terms(base, Run::default(), term)?;
    Ok(LogOnlyMessage::Rebase { base, membership })
}
