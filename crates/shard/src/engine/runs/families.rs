//! How each key space is stored.

use std::ops::Range;
use std::sync::Arc;

use flotilla_engine::{Family, Fate, Numbering, Result, Rewriter, Sink};
use flotilla_types::WallTime;

use super::sealer::SEALING;
use super::through_store;
use super::view::RunsView;
use crate::garbage::{Compaction, Verdict};
use crate::keys::{self, Space};
use crate::search;

pub(super) fn all() -> Vec<Family> {
    // Read whole at a start, and mostly rewritten by each checkpoint. Votes are here.
    let own = |space: Space| Family {
        group: None,
        block_bytes: 8 << 10,
        fan_in: 6,
        compressed: true,
        mirrored: true,
        ..Family::new(space as u8)
    };
    let of_shards = |space: Space| Family {
        group: Some(keys::group),
        compressed: true,
        rule: Some(|snapshot| Box::new(Compaction::new(Arc::new(RunsView(snapshot))))),
        ..Family::new(space as u8)
    };
    vec![
        own(Space::Host),
        own(Space::Headers),
        // Seldom read, and most expire before they could be rewritten a second time.
        Family {
            block_bytes: 16 << 10,
            fan_in: 32,
            overwrites: false,
            date: Some(|key, _| keys::id_date(key).unwrap_or(WallTime::END).0),
            ..of_shards(Space::Ids)
        },
        Family { fan_in: 6, ..of_shards(Space::Marks) },
        Family { fan_in: 8, merge_cost: 3, ..of_shards(Space::Items) },
        // Most of the bytes, so the fewest rewrites. A log's head is its latest full pack.
        Family {
            fan_in: 24,
            overwrites: false,
            head_bytes: Some(3 << 10),
            numbering: Some(Numbering {
                section_bytes: keys::HEAD,
                position: |key| keys::position_of(key).unwrap_or(0),
                positions: keys::positions_within,
                clocks: search::clocks_of,
            }),
            catalogued: true,
            sealing: Some(SEALING),
            ..of_shards(Space::Records)
        },
        // Usually dropped within minutes, and unread.
        Family { group: None, fan_in: 32, overwrites: false, ..Family::new(Space::Tails as u8) },
    ]
}

impl Rewriter for Compaction {
    fn push(&mut self, key: &[u8], value: Option<&[u8]>, output: &mut Sink) -> Result<()> {
        through_store(|store| Compaction::push(self, key, value, store), output)
    }

    fn condemns(&mut self, key: &[u8], value: &[u8]) -> bool {
        Compaction::condemns(self, key, value)
    }

    fn push_outline(&mut self, key: &[u8], outline: &[u8], output: &mut Sink) -> Result<Fate> {
        Ok(match self.judge_outline(key, outline) {
            None => Fate::Unknown,
            Some(Verdict::Keep) => Fate::Kept,
            Some(Verdict::Replace(stub)) => output(key, Some(stub)).map(|()| Fate::Gone)?,
            Some(Verdict::Drop | Verdict::Delete) => Fate::Gone,
        })
    }

    /// Only request ids are dated.
    fn condemns_all(&self, keys: Range<&[u8]>, date: u64) -> bool {
        self.has_forgotten_ids(keys, WallTime(date)).unwrap_or(false)
    }

    fn has_judged_all(&self) -> bool {
        self.has_judged_all
    }

    fn flush(&mut self, output: &mut Sink) -> Result<()> {
        through_store(|store| Compaction::flush(self, store), output)
    }
}
