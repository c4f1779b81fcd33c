//! Which of a replica's memory each use of it takes, so that just that can be fetched ahead.

use std::mem::offset_of;
use std::ops::Range;

use flotilla_shard::{ReadAhead, Shard};
use flotilla_types::prefetch::{CACHE_LINE, Reach, prefetch, prefetch_at, prefetch_start};

use super::Replica;
use super::raft::Consensus;
use super::replication::leadership::Leadership;
use crate::Operation;
use crate::replica::env::Env;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    /// A follower tells whom it follows.
    Confirm,
    /// A follower appends.
    Accept,
    /// A follower commits and applies.
    Apply,
    /// A leader tells whether it leads steadily, and whom.
    Ask,
    /// A leader appends.
    Propose,
    /// A leader commits, applies and answers.
    Answer,
    Read,
    Save,
    /// Only its state, to release the buffers that are checkpointed.
    Release,
    Visit,
}

impl Need {
    /// Whether it takes memory that is so far from the replica's fields.
    #[inline(always)]
    pub fn reaches(self, reach: Reach) -> bool {
        match self {
            Need::Confirm => false,
            Need::Accept | Need::Ask | Need::Propose | Need::Read | Need::Release => {
                reach == Reach::Near
            }
            Need::Apply | Need::Answer | Need::Save | Need::Visit => true,
        }
    }
}

const LEADER: Range<usize> =
    offset_of!(Replica, shard)..offset_of!(Replica, consensus) + Consensus::TERM_BYTES;
const LOG_END: usize = offset_of!(Replica, consensus) + Consensus::LOG_BYTES;
const STATE: Range<usize> =
    offset_of!(Replica, is_continuous)..offset_of!(Replica, state) + size_of::<Shard>();
const _: () = assert!(LEADER.end - LEADER.start <= CACHE_LINE);

impl Replica {
    /// How far into a cache line a replica must begin.
    pub const LINE_OFFSET: usize = LEADER.start.next_multiple_of(CACHE_LINE) - LEADER.start;

    #[inline(always)]
    pub fn prefetch_fields(&self, need: Need) {
        let fetch = |bytes: Range<usize>| {
            let [start, end] = [bytes.start, bytes.end].map(|it| it + Replica::LINE_OFFSET);
            for line in start / CACHE_LINE..end.div_ceil(CACHE_LINE) {
                prefetch_at(self, line * CACHE_LINE);
            }
        };
        match need {
            Need::Confirm => fetch(LEADER),
            Need::Accept => {
                fetch(0..LOG_END);
                fetch(offset_of!(Replica, uncounted)..offset_of!(Replica, scrub));
            }
            Need::Apply => {
                fetch(0..LOG_END);
                fetch(STATE);
            }
            Need::Ask => fetch(offset_of!(Replica, role)..offset_of!(Replica, uncounted)),
            Need::Propose => {
                fetch(0..offset_of!(Replica, state));
                self.state.prefetch_for_proposal();
            }
            Need::Answer | Need::Read => fetch(0..STATE.end),
            Need::Save | Need::Release | Need::Visit => fetch(0..size_of::<Replica>()),
        }
    }

    /// What those fields point to.
    #[inline(always)]
    pub fn prefetch(&self, need: Need, reach: Reach, env: &Env) {
        let entries = self.consensus.entries();
        let may_apply = matches!(need, Need::Apply | Need::Answer | Need::Visit);
        let will_apply = may_apply && entries.applied() < entries.last();
        match need {
            _ if will_apply => self.state.prefetch(reach),
            Need::Accept | Need::Propose => entries.prefetch_for_mark(env.log),
            Need::Save | Need::Release => {
                if (need, reach) == (Need::Save, Reach::Near) {
                    prefetch(entries.marks());
                }
                return self.state.prefetch_for_freeze(reach);
            }
            _ => {}
        }
        if reach == Reach::Near {
            let bytes = match need {
                Need::Ask => 1,
                Need::Visit => size_of::<Leadership>(),
                _ => Leadership::HOT_BYTES,
            };
            self.role.leader().into_iter().for_each(|lead| prefetch_start(lead, bytes));
            if will_apply {
                entries.prefetch();
            }
        }
        if need == Need::Visit {
            self.consensus.prefetch_raft(reach);
            if reach == Reach::Near {
                self.state.prefetch_gauges();
            }
        }
    }

    #[inline]
    pub fn read_soon<'a>(&'a self, operation: &Operation, env: &Env<'a>) -> Option<ReadAhead<'a>> {
        match operation {
            Operation::Read(query) => self.state.read_soon(query, &**env.view),
            Operation::Write(_) => None,
        }
    }
}
