//! The node as a process: its logging, its exit, its priorities and its limits.

use std::fmt::Display;
use std::io::{IsTerminal, Write};
use std::sync::OnceLock;

use rustix::process::{Resource, Rlimit};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

/// Logs by way of a thread, so that a stuck reader of stderr costs lines and never stalls the
/// node. Dropping the guard writes what is left.
pub fn log_to_stderr() -> WorkerGuard {
    let (writer, guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(1024)
        .thread_name("stderr")
        .finish(std::io::stderr());
    let wanted = std::env::var("FLOTILLA_LOG").ok().filter(|text| !text.is_empty());
    let filter = wanted.as_deref().and_then(parse_filter);
    let is_ignored = wanted.is_some() && filter.is_none();
    let filter = filter.unwrap_or_else(|| "warn,flotilla=info".into());
    let logger =
        tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer).with_target(false);
    if logs_json() {
        logger.json().flatten_event(true).init();
    } else {
        logger.with_ansi(std::io::stderr().is_terminal()).init();
    }
    if is_ignored {
        tracing::warn!(
            wanted,
            "ignoring FLOTILLA_LOG; give error, warn, info, debug or MODULE=LEVEL"
        );
    }
    let is_known = |it: &String| ["", "json", "text"].contains(&it.to_ascii_lowercase().as_str());
    if let Some(wanted) = std::env::var("FLOTILLA_LOG_FORMAT").ok().filter(|it| !is_known(it)) {
        tracing::warn!(wanted, "ignoring FLOTILLA_LOG_FORMAT; give json or text");
    }
    guard
}

/// `EnvFilter` would take a misspelt level for the name of a module, and log nothing else.
fn parse_filter(text: &str) -> Option<EnvFilter> {
    let is_clear = |part: &str| {
        part.contains('=') || part.starts_with("flotilla") || part.parse::<LevelFilter>().is_ok()
    };
    EnvFilter::try_new(text).ok().filter(|_| text.split(',').all(is_clear))
}

/// Writes at once, because the process is about to end and the logging thread with it.
pub fn log_last_words(error: &dyn Display) {
    if logs_json() {
        let logger = tracing_subscriber::fmt().with_writer(std::io::stderr).with_target(false);
        let logger = logger.json().flatten_event(true).finish();
        tracing::subscriber::with_default(logger, || tracing::error!("{error}"));
    } else {
        writeln!(std::io::stderr(), "error: {error}").ok();
    }
}

fn logs_json() -> bool {
    std::env::var("FLOTILLA_LOG_FORMAT").is_ok_and(|format| format.eq_ignore_ascii_case("json"))
}

/// Ends the process without running destructors, which would race with threads still at work.
pub fn exit(status: i32) -> ! {
    signal_hook::low_level::exit(status)
}

/// Makes a panic on any thread end the process.
pub fn stop_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        exit(101)
    }));
}

/// Lowers the calling thread's priority. It is only a hint, so failure does not matter.
pub fn be_nice(niceness: i32) {
    // Elsewhere this would apply to the whole process.
    if cfg!(target_os = "linux") {
        rustix::process::nice(niceness).ok();
    }
}

/// The usual soft limit of 1,024 open files is too few for a database.
pub fn raise_file_limit() {
    let Rlimit { maximum, .. } = rustix::process::getrlimit(Resource::Nofile);
    rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).ok();
}

pub fn file_limit() -> usize {
    rustix::process::getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize)
}

/// It lists them all, so call it seldom.
pub fn open_files() -> Option<usize> {
    Some(std::fs::read_dir("/proc/self/fd").ok()?.count())
}

/// Connections leave a quarter of the limit, for storage.
pub fn spare_file_limit() -> usize {
    file_limit() / 4 * 3
}

/// Whether keeping `file` open leaves a quarter of the limit. Each new file gets the lowest free number.
pub fn can_spare(file: &impl std::os::fd::AsRawFd) -> bool {
    (file.as_raw_fd() as usize) < spare_file_limit()
}

/// How many cores the node may use, by its affinity and its cgroup. The first answer stands.
pub fn cores() -> usize {
    static CORES: OnceLock<usize> = OnceLock::new();
    *CORES.get_or_init(|| std::thread::available_parallelism().map_or(1, usize::from))
}

/// Of the calling thread, in the kernel too.
pub fn thread_cpu_time() -> std::time::Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    std::time::Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Of all threads, in the kernel too.
pub fn cpu_seconds() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

pub struct CpuMeter {
    cores: usize,
    seconds: f64,
}

impl CpuMeter {
    pub fn start() -> CpuMeter {
        CpuMeter { cores: cores(), seconds: cpu_seconds() }
    }

    /// How much of its cores the process has used in the `elapsed` since the last call.
    pub fn share_of(&mut self, elapsed: std::time::Duration) -> f64 {
        let before = std::mem::replace(&mut self.seconds, cpu_seconds());
        (self.seconds - before) / elapsed.as_secs_f64() / self.cores as f64
    }
}

pub fn resident_bytes() -> Option<u64> {
    let sizes = std::fs::read_to_string("/proc/self/statm").ok()?;
    let pages: u64 = sizes.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as u64)
}
