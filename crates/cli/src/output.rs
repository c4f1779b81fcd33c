//! Standard output, in whole lines. A command that is told to stop first finishes the line that it is in, since
//! half a record can pass for a whole one.
//!
//! Lines go out in pieces that a pipe takes whole or not at all. So even SIGKILL leaves no short line torn there,
//! and each piece shows that the reader is still reading. A file gets each line in one piece, since others may add
//! to it too.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use rustix::fs::{FileType, OFlags, fcntl_getfl, fdatasync, fstat, tell};

/// Linux's `PIPE_BUF`.
const PIECE_BYTES: usize = 4096;
/// A command that is stopping waits this long for its reader to take a piece.
const PATIENCE: Duration = Duration::from_secs(2);
const LOOKS_AT_AN_OPEN_LINE: u32 = 200;
const BETWEEN_LOOKS: Duration = Duration::from_millis(5);

struct State {
    is_stopping: bool,
    is_amid_line: bool,
    has_ended_unread_line: bool,
    /// When the write or sync that is under way began.
    offered_at: Option<Instant>,
}

static STATE: Mutex<State> = Mutex::new(State {
    is_stopping: false,
    is_amid_line: false,
    has_ended_unread_line: false,
    offered_at: None,
});
static CHANGED: Condvar = Condvar::new();

fn state() -> MutexGuard<'static, State> {
    STATE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// After [`stop`] it never returns, unless it has no more than its present line to print.
pub fn print(lines: &[u8]) -> io::Result<()> {
    let mut stdout = io::stdout().lock();
    for piece in pieces(lines, lines.len() > PIECE_BYTES && is_file()?) {
        let mut allowed = CHANGED
            .wait_while(state(), |it| it.is_stopping && !it.is_amid_line)
            .unwrap_or_else(PoisonError::into_inner);
        allowed.offered_at = Some(Instant::now());
        drop(allowed);
        let written = stdout.write_all(piece).and_then(|()| stdout.flush());
        let mut state = state();
        (state.offered_at, state.is_amid_line) = (None, written.is_ok() && !piece.ends_with(b"\n"));
        CHANGED.notify_all();
        written?;
    }
    Ok(())
}

/// Ends a line that a full disk or a crash has cut short in the output's file, so that it neither passes for a whole
/// one nor swallows the next.
pub fn end_cut_line() -> io::Result<()> {
    if !is_file()? {
        return Ok(());
    }
    let appends = fcntl_getfl(io::stdout())?.contains(OFlags::APPEND);
    let open_end = || {
        let next = if appends { fstat(io::stdout())?.st_size as u64 } else { tell(io::stdout())? };
        let (Some(at), mut last) = (next.checked_sub(1), [0]) else { return Ok(None) };
        // The output itself is open only for writing.
        File::open("/dev/stdout")?.read_exact_at(&mut last, at)?;
        Ok((last != *b"\n").then_some(next))
    };
    match is_left_open(open_end) {
        Ok(false) => Ok(()),
        Ok(true) => print(b"\t(cut short)\n"),
        // An empty line does less harm than a lost one. Its own lines are whole, so one is enough.
        Err(_) => {
            let has_ended = std::mem::replace(&mut state().has_ended_unread_line, true);
            if has_ended { Ok(()) } else { print(b"\n") }
        }
    }
}

/// `open_end` gives the place where a file ends, if that is within a line. A file grows a page at a time, so another
/// writer's line looks like that while it is being written. A line that has been cut stays as it is.
fn is_left_open(mut open_end: impl FnMut() -> io::Result<Option<u64>>) -> io::Result<bool> {
    let (mut last, mut looks) = (None, 0);
    while let end @ Some(_) = open_end()? {
        (last, looks) = (end, if end == last { looks + 1 } else { 0 });
        if looks == LOOKS_AT_AN_OPEN_LINE {
            return Ok(true);
        }
        std::thread::sleep(BETWEEN_LOOKS);
    }
    Ok(false)
}

fn is_file() -> io::Result<bool> {
    Ok(FileType::from_raw_mode(fstat(io::stdout())?.st_mode).is_file())
}

/// If the output is a file, makes it outlast a power loss. Nothing else can be synced.
pub fn sync() -> io::Result<()> {
    if !is_file()? {
        return Ok(());
    }
    state().offered_at = Some(Instant::now());
    let synced = fdatasync(io::stdout());
    state().offered_at = None;
    CHANGED.notify_all();
    Ok(synced?)
}

/// For how long the reader or the disk has kept the output waiting.
pub fn blocked_for() -> Duration {
    state().offered_at.map_or(Duration::ZERO, |it| it.elapsed())
}

/// Lets no more lines begin, and waits for the present one to end, for as long as the reader is taking it.
pub fn stop() {
    let mut state = state();
    state.is_stopping = true;
    while state.offered_at.is_some() || state.is_amid_line {
        let wait;
        (state, wait) =
            CHANGED.wait_timeout(state, PATIENCE).unwrap_or_else(PoisonError::into_inner);
        if wait.timed_out() {
            break;
        }
    }
    if state.is_amid_line {
        say!("warning: the last line is cut short, since its reader had stopped reading");
    }
}

/// Each ends with a line, or has no line's end in it.
fn pieces(mut lines: &[u8], keeps_lines_whole: bool) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let most = &lines[..lines.len().min(PIECE_BYTES)];
        let end = match most.iter().rposition(|&it| it == b'\n') {
            Some(at) => at + 1,
            None if keeps_lines_whole => lines.split_inclusive(|&it| it == b'\n').next()?.len(),
            None => most.len(),
        };
        lines.split_off(..end).filter(|it| !it.is_empty())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_that_another_is_still_writing_has_not_been_cut() {
        let mut ends = [Some(4096), Some(4096), Some(8192), None].into_iter();
        assert!(!is_left_open(|| Ok(ends.next().unwrap())).unwrap());
        assert!(is_left_open(|| Ok(Some(4096))).unwrap());
    }

    #[test]
    fn a_long_line_goes_to_a_file_in_one_piece_and_to_a_pipe_in_several() {
        let lines = format!("a\n{}\nb\n", "x".repeat(PIECE_BYTES + 9));
        let lengths = |is_file| Vec::from_iter(pieces(lines.as_bytes(), is_file).map(<[u8]>::len));
        assert_eq!(lengths(true), [2, PIECE_BYTES + 10, 2]);
        assert_eq!(lengths(false), [2, PIECE_BYTES, 12]);
    }
}
