//! The audit log: who has asked this node for what, when and from where. `docs/operating/audit.md` is the operator's view.
//!
//! ```text
//! an event ─► the tally, which counts repeats and floods ─► the audit thread ─► audit/admin.jsonl, data.jsonl, refused.jsonl
//! ```
//!
//! No call waits for the disk here, or fails because of it. Plain calls never come here at all.

mod calls;
mod files;
mod summary;
mod tally;

use std::net::IpAddr;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use flotilla_proto::v1;
use flotilla_types::WallTime;
use parking_lot::{Condvar, Mutex};
use serde_json::Value;

pub use self::calls::{AuditedCall, note_http_call, note_refusal, note_write};
use self::files::Files;
use self::tally::Tally;
use crate::lifecycle::failure;

/// Between two writes, so that a busy log costs the disk little.
const PAUSE: Duration = Duration::from_millis(250);

/// A process is one node. It is empty if the log is turned off.
static AUDIT: OnceLock<Audit> = OnceLock::new();
static LEFT_OUT: AtomicU64 = AtomicU64::new(0);

/// Each has files of its own, so that what anybody can cause never pushes out what only an admin can.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Log {
    Admin,
    Data,
    Refused,
}

impl Log {
    const ALL: [Log; 3] = [Log::Admin, Log::Data, Log::Refused];

    fn name(self) -> &'static str {
        ["admin", "data", "refused"][self as usize]
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Caller {
    /// `None` if the node is not secured, or does not know the credential.
    user: Option<String>,
    from: Option<IpAddr>,
}

struct Event {
    action: String,
    what: Value,
    outcome: String,
}

struct Audit {
    tally: Mutex<Tally>,
    has_lines: Condvar,
    /// It is locked before the tally's lines are taken, so that they are written in order.
    files: Mutex<Files>,
}

/// The files in `folder` take about `most_bytes` at most. With 0, nothing is recorded.
pub fn start(folder: &Path, most_bytes: u64) {
    if most_bytes > 0 {
        let files = Mutex::new(Files::new(folder.into(), most_bytes));
        let audit =
            AUDIT.get_or_init(|| Audit { tally: <_>::default(), has_lines: <_>::default(), files });
        flotilla_security::on_denial(calls::note_denial);
        failure::spawn("audit", || audit.keep_writing());
    }
}

/// The event is not even made if its caller has had its share of the log.
fn record(log: Log, caller: Caller, event: impl FnOnce() -> Event) {
    let Some(audit) = AUDIT.get() else { return };
    if !audit.tally.lock().add(log, caller, event, Instant::now(), WallTime::now()) {
        LEFT_OUT.fetch_add(1, Relaxed);
    }
    audit.has_lines.notify_one();
}

/// Events that were only counted, or could not be written.
pub fn left_out() -> u64 {
    LEFT_OUT.load(Relaxed)
}

/// Writes all that has been recorded, counts included. It waits for the disk.
pub fn flush() {
    AUDIT.get().inspect(|audit| audit.write(true));
}

/// The latest lines that are wanted, oldest first, and whether there are earlier ones. It waits for the disk.
pub fn read(wanted: &v1::AuditRequest, most_bytes: usize) -> std::io::Result<(Vec<String>, bool)> {
    let Some(audit) = AUDIT.get() else { return Ok(Default::default()) };
    audit.write(true);
    let logs = Log::ALL.into_iter().filter(|it| wanted.log.is_empty() || wanted.log == it.name());
    let files = audit.files.lock().open_to_read(logs)?;
    let is_wanted = tally::filter(WallTime(wanted.since_ms), &wanted.user);
    files::latest_lines(files, is_wanted, wanted.limit as usize, most_bytes)
}

impl Audit {
    fn keep_writing(&self) {
        loop {
            let mut tally = self.tally.lock();
            match tally.due_at(Instant::now()) {
                None => self.has_lines.wait(&mut tally),
                Some(due_at) => _ = self.has_lines.wait_until(&mut tally, due_at),
            }
            drop(tally);
            self.write(false);
            std::thread::sleep(PAUSE);
        }
    }

    fn write(&self, with_counts: bool) {
        let mut files = self.files.lock();
        let lines = self.tally.lock().take_lines(with_counts, Instant::now(), WallTime::now());
        for (log, lines) in Log::ALL.into_iter().zip(lines).filter(|it| !it.1.is_empty()) {
            if !files.append(log, &lines) {
                LEFT_OUT.fetch_add(lines.lines().count() as u64, Relaxed);
            }
        }
    }
}
