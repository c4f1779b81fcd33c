//! Asks for a log's next pages before the last one has come.
//!
//! A page begins after the last record of the page before, which is not known yet. So each start is
//! guessed a little low, from how far the last page reached, and what two pages share is dropped.

use std::collections::VecDeque;

use flotilla_types::{Error, LogPage};
use futures::StreamExt;
use futures::stream::FuturesOrdered;

/// One more is allowed for each page that has been read, so a short read wastes little.
const MOST_AHEAD: usize = 8;

/// `read` gets the page that begins at a position, with a limit on its records.
pub struct ReadAhead<R, F: Future> {
    read: R,
    /// The pages on their way, and where each begins.
    guesses: FuturesOrdered<F>,
    starts: VecDeque<u64>,
    pages_read: usize,
    /// Of the last page's positions, and how much less each guess goes on by.
    last_span: u64,
    margin: u64,
}

impl<R: Fn(u64, u32) -> F, F: Future<Output = Result<LogPage, Error>>> ReadAhead<R, F> {
    pub fn new(read: R) -> Self {
        ReadAhead {
            read,
            guesses: FuturesOrdered::new(),
            starts: VecDeque::new(),
            pages_read: 0,
            last_span: 0,
            margin: 0,
        }
    }

    /// The page at `from`, which follows the last one, for a caller who wants `wanted` more records.
    pub async fn page(&mut self, from: u64, wanted: usize) -> Result<LogPage, Error> {
        let mut page = match self.take_guess(from).await {
            Some(guessed) => guessed,
            None => (self.read)(from, wanted.try_into().unwrap_or(0)).await?,
        };
        self.guess_after(&page, wanted);
        page.records.retain(|record| record.position >= from);
        page.more |= page.records.len() >= wanted;
        page.records.truncate(wanted);
        Ok(page)
    }

    /// Only a full page that reaches `from` will do. Failures, trims and the log's end are all left
    /// for an ordinary read to find.
    async fn take_guess(&mut self, from: u64) -> Option<LogPage> {
        while self.starts.pop_front_if(|start| *start <= from).is_some() {
            if let Some(Ok(page)) = self.guesses.next().await
                && page.more
                && page.trimmed_before.is_none()
                && page.records.last().is_some_and(|last| last.position >= from)
            {
                return Some(page);
            }
        }
        None
    }

    fn guess_after(&mut self, page: &LogPage, wanted: usize) {
        let (true, Some(end), [first, .., last]) = (page.more, page.end, &page.records[..]) else {
            return;
        };
        let span = last.position - first.position;
        let change = span.abs_diff(std::mem::replace(&mut self.last_span, span));
        // The more even the log has been, the less a guess need allow for.
        self.margin =
            (self.margin / 4 * 3).max(change.saturating_mul(4)).clamp(span / 64, span / 8);
        let step = (span - self.margin).max(1);
        let ahead = (flotilla_types::knob!("R_AHEAD", MOST_AHEAD) as usize).min(self.pages_read).min(wanted / page.records.len());
        self.pages_read += 1;
        while self.starts.len() < ahead {
            let next = self.starts.back().map_or(0, |before| before + step).max(last.position + 1);
            if next > end {
                break;
            }
            self.starts.push_back(next);
            self.guesses.push_back((self.read)(next, 0));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use flotilla_types::{Record, RecordKind, WallTime};
    use futures::FutureExt;

    use super::*;

    /// Reads `wanted` of a log's records in pages of 100. Returns how many reads were guesses, and how many were not.
    fn replay(log: &[u64], wanted: usize, do_guesses_fail: bool) -> [usize; 2] {
        let reads = [Cell::new(0), Cell::new(0)];
        let mut reader = ReadAhead::new(|from, limit: u32| {
            reads[usize::from(limit > 0)].update(|count| count + 1);
            let most = if limit == 0 { 100 } else { limit.min(100) as usize };
            let (time, kind) = (WallTime(0), RecordKind::Data);
            let record = |&position| Record { position, time, kind, value: "".into() };
            let records =
                Vec::from_iter(log.iter().filter(|&&it| it >= from).take(most).map(record));
            let (more, end) = (records.len() == most, log.last().copied());
            std::future::ready(match limit == 0 && do_guesses_fail {
                true => Err(Error::from_another_history()),
                false => Ok(LogPage { records, more, end, trimmed_before: None }),
            })
        });
        let (mut found, mut has_more) = (Vec::new(), true);
        while has_more && found.len() < wanted {
            let page = reader.page(found.last().map_or(0, |it| it + 1), wanted - found.len());
            let page = page.now_or_never().unwrap().unwrap();
            found.extend(page.records.iter().map(|record| record.position));
            has_more = page.more;
        }
        assert_eq!(found, log[..wanted.min(log.len())]);
        reads.map(Cell::into_inner)
    }

    #[test]
    fn an_even_log_is_read_nearly_all_by_guesses() {
        let [guessed, awaited] = replay(&Vec::from_iter((1..50_000).step_by(5)), 1 << 30, false);
        assert!(guessed < 120 && awaited <= 4, "{guessed} and {awaited}");
    }

    #[test]
    fn each_record_comes_once_however_wrong_the_guesses_are() {
        let bursts = (0..40u64).flat_map(|burst| {
            (1..90 + burst * 13).map(move |it| (burst << 30) + it * (1 + burst % 7 * 50))
        });
        let log = Vec::from_iter(bursts);
        for wanted in [1, 100, 101, 1234, log.len(), 1 << 30] {
            replay(&log, wanted, false);
            replay(&log, wanted, true);
        }
    }
}
