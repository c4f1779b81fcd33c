//! One log, whose records are really removed the moment that they expire or are trimmed.

use std::time::Duration;

use flotilla_types::limits::{PAGE_BYTES, PAGE_ITEMS};
use flotilla_types::*;

#[derive(Clone, Default)]
pub struct Log {
    /// Where writes have trimmed it to.
    pub mark: u64,
    pub max_age: Option<Duration>,
    pub records: Vec<(ShardTime, Record)>,
    last_expired: Option<(ShardTime, Record)>,
    /// The highest position that a restore may give it.
    restorable: u64,
}

impl Log {
    pub fn trim(&mut self, before: u64) {
        self.mark = self.mark.max(before);
        self.records.retain(|(_, record)| record.position >= before);
        self.last_expired.take_if(|(_, record)| record.position < before);
    }

    pub fn drop_at(&mut self, version: u64) {
        self.trim(version);
        (self.max_age, self.restorable) = (None, 0);
    }

    pub fn begun(mark: u64, max_age: Option<Duration>, version: u64) -> Log {
        Log { mark: mark.min(version), max_age, restorable: version, ..Log::default() }
    }

    pub fn restorable(&self) -> std::ops::RangeInclusive<u64> {
        let last = self.records.last().or(self.last_expired.as_ref());
        self.mark.max(last.map_or(1, |it| it.1.position + 1))..=self.restorable
    }

    pub fn expire(&mut self, age: Duration, now: ShardTime) {
        let count = self.records.partition_point(|(at, _)| *at + age < now);
        self.records.drain(..count).for_each(|record| self.last_expired = Some(record));
    }

    fn position_at(&self, time: WallTime) -> u64 {
        let is_earlier = |(_, record): &&(ShardTime, Record)| record.time < time;
        let earlier = self.records.iter().take_while(is_earlier).last();
        let earlier = earlier.or(self.last_expired.iter().find(is_earlier));
        earlier.map_or(0, |(_, record)| record.position + 1)
    }

    pub fn read(&self, range: LogRange, limit: u32, edits: bool) -> LogPage {
        let all = self.records.iter().map(|(_, record)| record.clone());
        let all = all.filter(|record| edits || record.kind == RecordKind::Data);
        let mark = self.last_expired.as_ref().map_or(self.mark, |(_, record)| record.position + 1);
        let size = |record: &Record| record.value.len();
        let (records, more, reached_below) = match range {
            LogRange::Since(time) => {
                let (records, more) = page(&mut all.filter(|r| r.time >= time), limit, size);
                (records, more, self.position_at(time) < mark)
            }
            LogRange::From(from) => {
                let (records, more) = page(&mut all.filter(|r| r.position >= from), limit, size);
                (records, more, from < mark)
            }
            LogRange::Before(before) => {
                let mut newest_first = all.rev().filter(|r| r.position < before);
                let (mut records, more) = page(&mut newest_first, limit, size);
                records.reverse();
                (records, more, !more)
            }
        };
        let end = Some(self.records.last().map_or(0, |(_, record)| record.position));
        LogPage { records, trimmed_before: (reached_below && mark > 1).then_some(mark), more, end }
    }
}

/// Also says whether a limit ended the page.
pub fn page<T>(
    from: &mut impl Iterator<Item = T>,
    limit: u32,
    size: impl Fn(&T) -> usize,
) -> (Vec<T>, bool) {
    let limit = if limit == 0 { PAGE_ITEMS } else { limit.min(PAGE_ITEMS) };
    let (mut page, mut bytes) = (Vec::new(), 0);
    for next in from {
        bytes += size(&next);
        page.push(next);
        if page.len() == limit as usize || bytes > PAGE_BYTES {
            return (page, true);
        }
    }
    (page, false)
}
