//! Decides how many of a file's entries for one target are in already, or refuses the file.
//!
//! `--part` alone says which part a file is, and its lines never do. They can only contradict it.
//!
//! - A part that has begun must begin with the lines that it gave. It may go on while it is the last.
//! - A new part goes after the last, which must have ended. Where their order could change the result, the
//!   new one must be [known to follow](File::follows) all that are in.
//! - Releases 0.2 and 0.3 noted neither the order of parts nor their ends, so only the user can [vouch](AFTER_OLD) for those.

use std::cmp::Ordering;

use super::ledger::{Digest, Ledger, Part, number};
use super::survey::{File, Share};
use crate::terminal::escaped;

/// As a value of `--after`, it says that every import by release 0.2 or 0.3 has ended, and that the file follows them all.
const AFTER_OLD: &str = "earlier-releases";

#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error(
        "the lines differ from those that this part gave before, so this file may be an edited copy of one \
         that was imported. If it is, undo the edit, or drop the partition to import it afresh. If it is a \
         further part of the history, give it a number of its own: --part 2"
    )]
    Differs,
    #[error(
        "an earlier import of this part took {0} more lines than there are here. Import the whole file, or \
         if this is a further part of the history, give it a number of its own: --part 2"
    )]
    Shorter(u64),
    #[error(
        "this file has more lines than its part gave before, and a further part has been imported since. \
         Import each part from a file of its own, and new lines as a new part"
    )]
    Overtaken,
    #[error(
        "a file without --part is the first, and other parts have been imported already. Give it the --part \
         that it had, or a new one if it is a further part of the history"
    )]
    NotFirst,
    #[error(
        "the file without --part was the first part. If this is that file, leave --part out. If it comes after \
         that one, give it a higher number: --part 2. If release 0.4 has begun to import it under this number, \
         finish it with that release"
    )]
    FirstAgain,
    #[error("the import of {0} has not ended. Run that again first")]
    Unfinished(String),
    #[error("its time is before that of a record that is there already")]
    TooEarly,
    #[error(
        "the lines may repeat the last that were imported there. If they do, take them out. If they are new, \
         add this file to the end of the last one, and import that again with the --part that it had"
    )]
    Overlaps,
    #[error(
        "{0} came first, and this part has no higher number. Drop the partition and import the parts in order, \
         or take these lines out"
    )]
    Late(String),
    #[error(
        "nothing shows that this file comes after {0}, which came first. If it does, add --after and that \
         part's name. If not, drop the partition and import the parts in order, or take these lines out"
    )]
    Unordered(String),
    #[error(
        "release 0.2 or 0.3 imported lines there, and did not note whether it finished, or which parts come \
         before this file. If all its imports ended and this file comes after every one, give it a --part and \
         add --after {AFTER_OLD}. If it is one of those files, finish it with that release, or take these lines out"
    )]
    Old,
}

/// The last record that was imported into a log.
#[derive(Clone, Copy)]
pub struct End {
    pub time_ms: u64,
    /// Earlier releases did not always keep it.
    pub hash: Option<u64>,
}

impl File {
    /// Whether its records carry on from those of a file whose latest has this time.
    pub fn is_after(&self, latest_ms: u64) -> bool {
        self.span_ms.is_some_and(|(first, last)| latest_ms <= first && latest_ms < last)
    }

    pub fn is_after_old(&self) -> bool {
        self.after.iter().any(|it| it == AFTER_OLD)
    }

    /// Two numbers settle it. Otherwise the user's word does, or the records' times.
    fn follows(&self, last: &Part) -> Result<(), Refusal> {
        if let Some((own, highest)) = number(&self.part).zip(last.earlier.highest)
            && own <= highest
        {
            return Err(Refusal::Late(format!("part {highest}")));
        }
        if let Some((own, other)) = number(&self.part).zip(number(&last.name)) {
            return (own > other).then_some(()).ok_or_else(|| Refusal::Late(in_words(last)));
        }
        let is_told = match &last.name {
            Some(name) => self.after.contains(name),
            None if matches!(number(&self.part), Some(..=1)) && self.after.is_empty() => {
                return Err(Refusal::FirstAgain);
            }
            // The first file comes before any other, but this may be that file under a name.
            None => self.hash != last.file || !self.after.is_empty(),
        };
        let follows = is_told
            || last.latest_ms.is_some_and(|it| self.is_after(it.max(last.earlier.latest_ms)));
        follows.then_some(()).ok_or_else(|| Refusal::Unordered(in_words(last)))
    }
}

/// The entries that are in. If they are fewer than the file's, it is yet to be shown that it begins with them.
pub fn place(file: &File, share: &Share, ledger: &Ledger) -> Result<Digest, Refusal> {
    let old_run = ledger.old.as_ref().and_then(|old| Some((old, old.run_of(file, share)?)));
    let (taken, may_go_on) = match (ledger.last_of(file), &ledger.own, old_run) {
        (Some(part), ..) => (part.taken, Ok(())),
        (_, Some(part), _) => (part.taken, Err(Refusal::Overtaken)),
        (.., Some((old, (run, taken)))) if ledger.last.is_some() || run + 1 < old.runs() => {
            (taken, Err(Refusal::Overtaken))
        }
        (.., Some((old, (run, taken)))) => {
            let is_in_order = share.log.is_some() || old.is_followed_by(file, share, run);
            (taken, is_in_order.then_some(()).ok_or(Refusal::Old))
        }
        _ => return check_new(file, share, ledger).map(|()| Digest::default()),
    };
    match taken.entries.cmp(&share.all.entries) {
        Ordering::Less => may_go_on.map(|()| taken),
        Ordering::Equal => (taken == share.all).then_some(taken).ok_or(Refusal::Differs),
        Ordering::Greater => Err(Refusal::Shorter(taken.entries - share.all.entries)),
    }
}

fn check_new(file: &File, share: &Share, ledger: &Ledger) -> Result<(), Refusal> {
    let follows_old =
        (ledger.old.is_none() || file.is_after_old()).then_some(()).ok_or(Refusal::Old);
    let (end, follows) = match (&ledger.last, &ledger.old) {
        (None, None) => return Ok(()),
        (None, _) if file.part.is_none() && share.log.is_none() => return Err(Refusal::Old),
        _ if file.part.is_none() => return Err(Refusal::NotFirst),
        (Some(last), _) if last.taken != last.whole => {
            return Err(Refusal::Unfinished(in_words(last)));
        }
        (Some(last), _) => {
            // A part with no name says nothing of its place among the old ones, and only a number
            // shows that none of them had a higher one.
            let is_vouched_for = last.name.is_some()
                && (number(&file.part).is_none() || last.with_earlier().highest.is_some());
            let follows = if is_vouched_for { Ok(()) } else { follows_old };
            (
                Some(End { time_ms: last.last_ms, hash: Some(last.last) }),
                follows.and(file.follows(last)),
            )
        }
        (None, Some(old)) => (old.end, follows_old),
    };
    if share.log.is_none() {
        return follows;
    } else if ledger.old.as_ref().is_some_and(|old| old.has_opening_of(share)) {
        return Err(Refusal::Overlaps);
    }
    // Times put records in order, and tell old ones from new, unless they are equal.
    let may_repeat = |end: End| match &ledger.last {
        Some(last) => last.may_end_with_any(&share.head),
        None => end.hash.is_none_or(|it| share.head.contains(&it)),
    };
    match end.map(|end| (share.first_ms.cmp(&end.time_ms), end)) {
        // No later record may go in behind an old import that has not ended.
        None | Some((Ordering::Greater, _)) if ledger.last.is_none() => follows,
        None | Some((Ordering::Greater, _)) => Ok(()),
        Some((Ordering::Less, _)) => Err(Refusal::TooEarly),
        Some((Ordering::Equal, end)) if !may_repeat(end) => follows,
        Some((Ordering::Equal, _)) => Err(Refusal::Overlaps),
    }
}

fn in_words(part: &Part) -> String {
    match &part.name {
        Some(name) => format!("part {}", escaped(name.as_bytes())),
        None => "the file without --part".into(),
    }
}
