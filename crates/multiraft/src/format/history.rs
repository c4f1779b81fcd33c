//! What a saved replica remembers of its entries in the WAL: their terms, and where to find them.
//!
//! ```text
//! history  count, then (term, index) of the first entry known and of each later term's first,
//!          count, then (index, batch) of each mark, as its distance from the one before
//! ```
//!
//! The first mark counts from the first entry known, and from batch 0.

use flotilla_types::BatchNo;
use flotilla_types::codec::{Decoder, Encode, Malformed};

use super::counter;
use crate::raft_types::entries::{Entries, EntryId, MAX_MARKS, Mark};

const MISFIT: Malformed = Malformed("a replica's history does not fit its log");

pub fn encode(entries: &Entries, out: &mut Vec<u8>) {
    out.varint(entries.applied_terms().count() as u64);
    entries.applied_terms().for_each(|start| start.encode(out));
    out.varint(entries.marks().len() as u64);
    let mut previous = Mark { index: entries.first_known(), batch: BatchNo(0) };
    for &mark in entries.marks() {
        out.varint(mark.index - previous.index);
        out.varint(mark.batch.0 - previous.batch.0);
        previous = mark;
    }
}

/// `entries` must begin after its applied entry.
pub fn decode(input: &mut Decoder, entries: &mut Entries) -> Result<(), Malformed> {
    if input.is_empty() {
        return Ok(());
    }
    let mut terms = Vec::new();
    for _ in 0..input.varint()? {
        terms.push(EntryId::decode(input)?);
    }
    let applied = entries.applied_id();
    let leads_up = |last: &EntryId| last.term == applied.term && last.index <= applied.index;
    if !terms.is_sorted_by(|a, b| a.index < b.index) || !terms.last().is_some_and(leads_up) {
        return Err(MISFIT);
    }
    let (mut marks, mut mark) = (Vec::new(), Mark { index: terms[0].index, batch: BatchNo(0) });
    for _ in 0..input.varint()? {
        mark.index = mark.index + counter(input)?;
        mark.batch.0 = mark.batch.0.checked_add(input.varint()?).ok_or(MISFIT)?;
        let is_known = terms[0].index < mark.index && mark.index <= entries.last().next();
        if !is_known || marks.len() == MAX_MARKS {
            return Err(MISFIT);
        }
        marks.push(mark);
    }
    entries.restore_history(terms, marks);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::run::{Entry, EntryKind};
    use crate::raft_types::entries::LogSpan;
    use crate::raft_types::numbers::{LogIndex, Term};

    /// Entries from 2 on with these terms, each in a checkpoint of its own.
    fn log(terms: &[u64], applied: usize) -> Entries {
        let mut entries = Entries::new(EntryId { term: Term(1), index: LogIndex(1) });
        for (&term, batch) in terms.iter().zip((10..).step_by(10).map(BatchNo)) {
            let log = LogSpan { oldest: BatchNo(1), checkpoint: batch, current: batch };
            entries.mark(entries.last().next(), log);
            entries.push(Entry { term: Term(term), kind: EntryKind::Command, data: &[] });
        }
        (0..applied).for_each(|_| entries.mark_next_applied());
        entries
    }

    fn without_history(entries: &Entries) -> Entries {
        let mut image = Entries::new(entries.applied_id());
        entries.from(entries.applied().next()).iter().for_each(|entry| image.push(entry));
        image
    }

    #[test]
    fn every_entry_keeps_its_term_and_its_place_however_many_are_applied() {
        let terms = [1, 2, 2, 5, 5, 5, 6];
        for applied in 0..=terms.len() {
            let (before, mut bytes) = (log(&terms, applied), Vec::new());
            encode(&before, &mut bytes);
            let mut after = without_history(&before);
            decode(&mut Decoder(&bytes), &mut after).unwrap();
            for index in (0..10).map(LogIndex) {
                assert_eq!(after.id_at(index), before.id_at(index));
                assert_eq!(after.locate(index), before.locate(index));
            }
        }
    }

    #[test]
    fn the_history_of_another_log_is_damage() {
        let mut bytes = Vec::new();
        encode(&log(&[2, 2, 3, 3], 3), &mut bytes);
        for other in [log(&[2, 2, 4, 4], 3), log(&[3, 3, 3, 3], 2), log(&[2], 1)] {
            assert_eq!(decode(&mut Decoder(&bytes), &mut without_history(&other)), Err(MISFIT));
        }
    }
}
