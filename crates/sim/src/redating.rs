//! Clients that give a write a new request id when its shard refuses the date, as the shipped ones do.
//!
//! The history keeps one record for the write, whatever ids it is sent under. So the judges see it if
//! two of them take effect.

use std::collections::BTreeMap;
use std::ops::Range;

use flotilla_types::{Error, RequestId};

use crate::check::WriteNo;
use crate::coverage::Rare;
use crate::sim::Sim;

/// In these, clients redate, and clocks go wrong more often.
pub const REDATING_SEEDS: Range<u64> = 4_000_062_000_000..4_000_063_000_000;

#[derive(Default)]
pub(crate) struct Redating {
    /// For each write, the attempts that no client has heard refused.
    in_doubt: BTreeMap<WriteNo, u32>,
    new_ids: BTreeMap<WriteNo, RequestId>,
}

impl Sim {
    /// For the writes that are made from now on.
    pub fn let_clients_redate(&mut self) {
        self.clients.redating = Some(Redating::default());
    }

    pub(crate) fn present_id(&self, write: WriteNo) -> RequestId {
        let new = self.clients.redating.as_ref().and_then(|it| it.new_ids.get(&write));
        *new.unwrap_or(&self.history.writes[write.0].write.id)
    }

    pub(crate) fn count_attempt(&mut self, write: WriteNo) {
        if let Some(redating) = &mut self.clients.redating {
            *redating.in_doubt.entry(write).or_default() += 1;
        }
    }

    /// A client has heard that an attempt failed. Returns whether the write now has a new id.
    pub(crate) fn redate_after(&mut self, write: WriteNo, error: &Error) -> bool {
        let Some(redating) = &mut self.clients.redating else { return false };
        let Some(in_doubt) = redating.in_doubt.get_mut(&write) else { return false };
        match *error {
            Error::Misdated { usable, .. } if *in_doubt == 1 => {
                *in_doubt = 0;
                redating.new_ids.insert(write, RequestId::from_parts(usable, &self.dice.bytes()));
                self.coverage.hit(Rare::Redated);
                return true;
            }
            // It ends the call. A new id would make a new write, which may have another outcome.
            Error::ForeignPosition { .. } => {}
            _ if error.is_outcome_unknown() || error.is_recorded() => {}
            _ => *in_doubt -= 1,
        }
        false
    }
}
