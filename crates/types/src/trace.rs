//! An experiment's timestamps and switches.
use std::cell::Cell;
use std::io::Write;
use std::sync::LazyLock;
use std::time::{Instant, SystemTime, UNIX_EPOCH};

static FILE: LazyLock<Option<std::fs::File>> = LazyLock::new(|| {
    let dir = std::env::var("TRACE").ok()?;
    std::fs::File::options()
        .create(true)
        .append(true)
        .open(format!("{dir}/{}", std::process::id()))
        .ok()
});
thread_local! { static SPENT: [Cell<u64>; 3] = Default::default(); }

/// 0 is writing, 1 is pacing and 2 is allocating.
pub fn timed<T>(kind: usize, work: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let outcome = work();
    SPENT.with(|it| it[kind].set(it[kind].get() + began.elapsed().as_nanos() as u64));
    outcome
}

pub fn mark(name: &str) {
    if FILE.is_some() {
        let stat = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
        let [a, b, c] = SPENT.with(|it| it.each_ref().map(Cell::get));
        note(name, &format!("{} {a} {b} {c}", stat.trim()));
    }
}

pub fn note(name: &str, values: &str) {
    if let Some(mut file) = FILE.as_ref() {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_nanos();
        file.write_all(format!("{name} {now} {values}\n").as_bytes()).ok();
    }
}

#[macro_export]
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<Option<usize>> =
            std::sync::LazyLock::new(|| std::env::var($name).ok()?.parse().ok());
        VALUE.unwrap_or($default)
    }};
}
