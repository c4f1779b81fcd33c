//! The rule by which every engine compacts: what to drop, what to rewrite, and what to join.
//!
//! It is given the newest value of each key among some runs, in key order. What condemns them is
//! looked up in a view, so any run can shed its garbage by itself. That view must be no newer than
//! any that will see the result. Marks and times only rise, so its garbage is garbage in all of them.

mod lookahead;
mod sieve;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;

use flotilla_types::WallTime;

pub(crate) use self::sieve::{Sieve, Verdict};
use crate::checkpoint::Store;
use crate::header::Header;
use crate::keys::{self, Space};
use crate::pack::{Joiner, Origin, origin};
use crate::{Direction, EngineError, View};

/// A [`Sieve`] that also joins each log's packs. So the runs must be neighbours in age: none that
/// was left out may have been written between two of them.
#[derive(Debug)]
pub(crate) struct Compaction {
    view: Arc<dyn View>,
    sieve: Sieve,
    joiner: Joiner,
    /// False once it has kept an entry whose marks could not be read.
    pub has_judged_all: bool,
}

impl Compaction {
    pub fn new(view: Arc<dyn View>) -> Compaction {
        Compaction {
            view,
            sieve: Sieve::default(),
            joiner: Joiner::default(),
            has_judged_all: true,
        }
    }

    /// Hands `out` what is left, in key order, though perhaps only in a later call. `None` is a
    /// tombstone, which only the engine knows when to drop.
    #[inline]
    pub fn push(
        &mut self,
        key: &[u8],
        value: Option<&[u8]>,
        out: &mut Store,
    ) -> Result<(), EngineError> {
        let left = match value.map(|value| self.sieve.judge(key, value, &*self.view)) {
            None | Some(Ok(Verdict::Keep)) => value,
            // Keeping changes no answer.
            Some(Err(_)) => {
                self.has_judged_all = false;
                value
            }
            Some(Ok(Verdict::Drop)) => return Ok(()),
            Some(Ok(Verdict::Delete)) => None,
            Some(Ok(Verdict::Replace(value))) => Some(value),
        };
        match left {
            // While a snapshot arrives, the run of its logs' heads may lie next to that of much older records.
            Some(pack)
                if Space::of(key) == Some(Space::Records) && origin(pack) == Origin::Appended =>
            {
                self.joiner.push(key, pack, out)
            }
            _ => self.joiner.flush(out).and_then(|()| out(key, left)),
        }
    }

    /// Whether any of it is garbage. Packs that could only be joined are not.
    pub fn condemns(&mut self, key: &[u8], value: &[u8]) -> bool {
        let verdict = self.sieve.judge(key, value, &*self.view);
        self.has_judged_all &= verdict.is_ok();
        verdict.is_ok_and(|it| it != Verdict::Keep)
    }

    /// As [`Sieve::judge_outline`]. It keeps what it cannot judge.
    pub fn judge_outline(&mut self, key: &[u8], outline: &[u8]) -> Option<Verdict<'_>> {
        let verdict = self.sieve.judge_outline(key, outline, &*self.view);
        self.has_judged_all &= verdict.is_ok();
        verdict.unwrap_or(Some(Verdict::Keep))
    }

    /// Whether the replicas of all the slots that `packs` reaches have forgotten their ids of `date`
    /// and before. A header is saved with its ids, so it covers every one that the view holds.
    pub fn has_forgotten_ids(
        &self,
        packs: Range<&[u8]>,
        date: WallTime,
    ) -> Result<bool, EngineError> {
        let headers_of = |pack| keys::slot_of(pack).map(|slot| Space::Headers.slot_range(slot));
        let headers = headers_of(packs.start)?.start..headers_of(packs.end)?.end;
        let mut has_forgotten = true;
        self.view.scan(&headers, Direction::Forward, &mut |key, stored| {
            if keys::is_header(key) {
                let (header, _) = Header::decode_stored(stored)?;
                has_forgotten = header.ids.remembered().first().is_none_or(|it| date < it.start);
            }
            Ok(has_forgotten)
        })?;
        Ok(has_forgotten)
    }

    /// Hands `out` what it has held back, so that nothing later is joined to that.
    pub fn flush(&mut self, out: &mut Store) -> Result<(), EngineError> {
        self.joiner.flush(out)
    }
}
