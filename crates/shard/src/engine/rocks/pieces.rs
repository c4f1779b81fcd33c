//! Cuts a merge into pieces by key, so that it borrows only a little of the disk at a time.
//!
//! A piece is a few files of the newest run that is left, and all that lies below them. Files of
//! different runs do not end together, so the next piece rewrites a little of the last one's output.

use std::ops::RangeInclusive;

#[derive(Clone, Debug)]
pub(super) struct File {
    pub name: String,
    pub level: usize,
    pub bytes: u64,
    pub keys: RangeInclusive<Vec<u8>>,
    /// It is an input of the merge, and not something that an earlier piece wrote or that it spares.
    pub is_pending: bool,
}

/// The largest piece within `most_bytes`, or else the smallest. `files` are all those of the merge's
/// levels, none of them level 0, by level and then by key.
pub(super) fn next(files: &[File], most_bytes: u64) -> Option<Vec<&File>> {
    let first = files.iter().position(|file| file.is_pending)?;
    let level = files[first].level;
    let heads = files[first..].iter().take_while(|file| file.level == level && file.is_pending);
    let mut pieces = (1..=heads.count()).map(|count| with_all_below(&files[first..], count));
    let smallest = pieces.next();
    let fits = |piece: &Vec<&File>| piece.iter().map(|file| file.bytes).sum::<u64>() <= most_bytes;
    pieces.take_while(fits).last().or(smallest)
}

/// The first `count` files, and those that RocksDB would add: no key may pass an older one.
fn with_all_below(files: &[File], count: usize) -> Vec<&File> {
    let mut piece: Vec<&File> = files[..count].iter().collect();
    let (mut start, mut end) = (files[0].keys.start(), files[count - 1].keys.end());
    for run in files.chunk_by(|a, b| a.level == b.level).skip(1) {
        let from = run.partition_point(|file| file.keys.end() < start);
        let below = &run[from..run.partition_point(|file| file.keys.start() <= end).max(from)];
        if let (Some(first), Some(last)) = (below.first(), below.last()) {
            (start, end) = (start.min(first.keys.start()), end.max(last.keys.end()));
        }
        piece.extend(below);
    }
    piece
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each file is named by its level and its first and last keys. One that is not pending has a `!`.
    fn piece(names: &str, most_bytes: u64) -> String {
        let file = |name: &str| File {
            name: name.into(),
            level: name.as_bytes()[0].into(),
            bytes: 1,
            keys: vec![name.as_bytes()[1]]..=vec![name.as_bytes()[2]],
            is_pending: !name.ends_with('!'),
        };
        let files: Vec<_> = names.split(' ').map(file).collect();
        let piece = next(&files, most_bytes).into_iter().flatten();
        piece.map(|file| file.name.as_str()).collect::<Vec<_>>().join(" ")
    }

    #[test]
    fn a_piece_takes_what_lies_below_it_and_as_much_as_fits() {
        let three_runs = "1ac 1df 1gz 2ad 2em 2nz 3ab 3cd 3ek 3lz";
        let table = [
            (three_runs, 0, "1ac 2ad 3ab 3cd"),
            (three_runs, 9, "1ac 1df 2ad 2em 3ab 3cd 3ek 3lz"),
            (three_runs, 10, three_runs),
            ("1df 2em 3ad! 3ek 3lz", 9, "1df 2em 3ad! 3ek 3lz"),
            ("1mn 2ab 2yz", 9, "1mn"),
            ("2ab 2cd 2ef! 2gh", 9, "2ab 2cd"),
            ("2ab! 2cd!", 9, ""),
        ];
        for (files, most_bytes, expected) in table {
            assert_eq!(piece(files, most_bytes), expected, "{files} in {most_bytes}");
        }
    }
}
