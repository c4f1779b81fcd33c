//! Each log is two files. When `NAME.jsonl` is full, it takes the place of `NAME.1.jsonl`.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;

use serde::de::IgnoredAny;

use super::Log;

pub struct Files {
    folder: PathBuf,
    /// Of one file, which may end with one line beyond this.
    full_bytes: u64,
    is_failing: bool,
}

impl Files {
    pub fn new(folder: PathBuf, most_bytes: u64) -> Files {
        Files { folder, full_bytes: most_bytes / (2 * Log::ALL.len() as u64), is_failing: false }
    }

    /// The older first.
    fn paths(&self, log: Log) -> [PathBuf; 2] {
        ["1.jsonl", "jsonl"].map(|ending| self.folder.join(format!("{}.{ending}", log.name())))
    }

    /// Returns whether it could.
    pub fn append(&mut self, log: Log, lines: &str) -> bool {
        let outcome = self.try_to_append(log, lines.as_bytes());
        if let (Err(error), false) = (&outcome, self.is_failing) {
            tracing::warn!(%error, "cannot write the audit log in {}", self.folder.display());
        }
        self.is_failing = outcome.is_err();
        outcome.is_ok()
    }

    /// The file is opened each time, so an operator may move it away.
    fn try_to_append(&self, log: Log, mut lines: &[u8]) -> io::Result<()> {
        let [older, newer] = self.paths(log);
        while !lines.is_empty() {
            // Not its parents, which a node must not bring back if they have been taken away.
            fs::create_dir(&self.folder).or_else(ignoring(ErrorKind::AlreadyExists))?;
            let mut file =
                File::options().create(true).append(true).read(true).mode(0o600).open(&newer)?;
            let (length, mut last) = (file.metadata()?.len(), [b'\n']);
            let Some(room @ 1..) = self.full_bytes.checked_sub(length) else {
                fs::rename(&newer, &older)?;
                continue;
            };
            // A crash or a full disk may have cut a line short.
            file.read_at(&mut last, length.saturating_sub(1))?;
            if last != [b'\n'] {
                file.write_all(b"\n")?;
            }
            let fitting = lines.len().min(room as usize) - 1;
            let rest_of_line = lines[fitting..].iter().position(|&byte| byte == b'\n');
            let (now, later) =
                lines.split_at(rest_of_line.map_or(lines.len(), |it| fitting + it + 1));
            file.write_all(now)?;
            // Any caller can cause the other logs' lines, and must not take syncs from the writes.
            if log == Log::Admin {
                file.sync_data()?;
            }
            lines = later;
        }
        Ok(())
    }

    pub fn open_to_read(&self, logs: impl Iterator<Item = Log>) -> io::Result<Vec<File>> {
        let files = logs.flat_map(|log| self.paths(log)).map(File::open);
        files.filter(|it| !it.as_ref().is_err_and(|it| it.kind() == ErrorKind::NotFound)).collect()
    }
}

fn ignoring(kind: ErrorKind) -> impl Fn(io::Error) -> io::Result<()> {
    move |error| if error.kind() == kind { Ok(()) } else { Err(error) }
}

/// Oldest first, and whether there were more. Lines that were cut short are passed over.
pub fn latest_lines(
    files: Vec<File>,
    is_wanted: impl Fn(&str) -> bool,
    most_lines: usize,
    most_bytes: usize,
) -> io::Result<(Vec<String>, bool)> {
    let (mut kept, mut bytes, mut newest_dropped) = (BinaryHeap::new(), 0, None);
    for line in files.into_iter().flat_map(|file| BufReader::new(file).split(b'\n')) {
        let Some(line) = String::from_utf8(line?).ok().filter(|it| is_wanted(it)) else { continue };
        if newest_dropped.as_ref().is_some_and(|dropped| line < *dropped)
            || serde_json::from_str::<IgnoredAny>(&line).is_err()
        {
            continue;
        }
        bytes += line.len();
        kept.push(Reverse(line));
        while kept.len() > most_lines || bytes > most_bytes {
            let Reverse(oldest) = kept.pop().expect("it is over a limit");
            bytes -= oldest.len();
            newest_dropped = Some(oldest);
        }
    }
    let lines = kept.into_sorted_vec().into_iter().rev().map(|Reverse(line)| line);
    Ok((lines.collect(), newest_dropped.is_some()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_keeps_to_its_size_and_its_latest_lines_and_spares_the_others() {
        let folder = tempfile::tempdir().unwrap();
        let mut files = Files::new(folder.path().join("audit"), 6000);
        let line = |number: usize| format!("[\"{number:05}\"]\n");
        assert!(files.append(Log::Admin, "[\"00000\"]\n[\"cut sh"));
        assert!(files.append(Log::Admin, &line(1)));
        for numbers in [2..3, 3..5000, 5000..5001] {
            assert!(files.append(Log::Refused, &String::from_iter(numbers.map(line))));
        }
        let open = || files.open_to_read(Log::ALL.into_iter()).unwrap();
        assert!(open().iter().all(|file| file.metadata().unwrap().len() <= 1010));

        let (lines, has_more) = latest_lines(open(), |_| true, 1000, 1 << 20).unwrap();
        let numbers = Vec::from_iter(lines.iter().map(|it| it[2..7].parse::<usize>().unwrap()));
        assert!(!has_more && numbers.len() > 100, "{numbers:?}");
        assert!(numbers.iter().copied().eq((0..2).chain(5003 - numbers.len()..5001)));
        let latest = (vec![line(4999).trim().into(), line(5000).trim().into()], true);
        assert_eq!(latest_lines(open(), |_| true, 2, 1 << 20).unwrap(), latest);
        assert_eq!(latest_lines(open(), |_| true, 1000, 20).unwrap(), latest);
    }
}
