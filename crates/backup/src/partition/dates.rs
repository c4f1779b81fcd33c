//! Gives restored records the times that they had, as far as a log takes those.

use flotilla_types::{Record, WallTime};

/// Takes one log's records, and returns how many of them, markers aside, lose their times.
pub fn redate(records: &mut [Record], now: WallTime) -> usize {
    let is_marker = |record: &Record| record.kind.target().is_some();
    let mut times = Vec::from_iter(records.iter().filter(|it| !is_marker(it)).map(|it| it.time));
    let redated = put_in_order(&mut times, now);
    // Imported records may be dated before a marker that precedes them, so the markers give way.
    let (mut times, mut last) = (times.into_iter().peekable(), WallTime(1));
    for record in records {
        record.time = match is_marker(record) {
            true => record.time.min(times.peek().copied().unwrap_or(now)).max(last),
            false => times.next().expect("it has one"),
        };
        last = record.time;
    }
    redated
}

/// A log takes no time that is before its last, or in the future. This changes as few as it can, to that of
/// the record before, and returns how many.
fn put_in_order(times: &mut [WallTime], now: WallTime) -> usize {
    // The longest subsequence that never falls: where the best one of each length ends, and what precedes each time.
    let (mut ends, mut before) = (Vec::<usize>::new(), vec![None; times.len()]);
    for (at, &time) in times.iter().enumerate().filter(|(_, time)| **time <= now) {
        let length = ends.partition_point(|&end| times[end] <= time);
        before[at] = length.checked_sub(1).map(|shorter| ends[shorter]);
        match ends.get_mut(length) {
            Some(end) => *end = at,
            None => ends.push(at),
        }
    }
    let mut kept = Vec::from_iter(std::iter::successors(ends.last().copied(), |&at| before[at]));
    let mut last = kept.last().map_or(now, |&first| times[first]);
    for (at, time) in times.iter_mut().enumerate() {
        if kept.pop_if(|next| *next == at).is_some() {
            last = *time;
        }
        *time = last;
    }
    times.len() - ends.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_records_that_a_wrong_clock_dated_lose_their_times() {
        for (times, expected, redated) in [
            ([1, 2, 2, 3, 4], [1, 2, 2, 3, 4], 0),
            ([1, 90, 2, 3, 4], [1, 1, 2, 3, 4], 1),
            ([5, 6, 7, 8, 1], [5, 6, 7, 8, 8], 1),
            ([200, 201, 202, 3, 4], [3, 3, 3, 3, 4], 3),
        ] {
            let mut times = times.map(WallTime);
            assert_eq!(put_in_order(&mut times, WallTime(100)), redated);
            assert_eq!(times, expected.map(WallTime));
        }
    }
}
