//! Times a series of syncs, and prints rounds of them as a Markdown row.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// One round's figures, in microseconds.
pub struct Round {
    p50: f64,
    p99: f64,
    worst: f64,
    /// The whole process's, background threads and system calls included, per unit of work.
    cpu: f64,
}

fn cpu_micros() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

pub fn round(
    syncs: usize,
    units_per_sync: usize,
    sync: impl FnMut() -> anyhow::Result<()>,
) -> anyhow::Result<Round> {
    paced_round(syncs, units_per_sync, Duration::ZERO, sync)
}

pub fn paced_round(
    syncs: usize,
    units_per_sync: usize,
    pause: Duration,
    mut sync: impl FnMut() -> anyhow::Result<()>,
) -> anyhow::Result<Round> {
    let cpu_before = cpu_micros();
    let mut waits = Vec::with_capacity(syncs);
    for _ in 0..syncs {
        let start = Instant::now();
        sync()?;
        waits.push(start.elapsed().as_secs_f64() * 1e6);
        std::thread::sleep(pause);
    }
    let cpu = (cpu_micros() - cpu_before) / (syncs * units_per_sync) as f64;
    waits.sort_by(f64::total_cmp);
    Ok(Round { p50: waits[syncs / 2], p99: waits[syncs * 99 / 100], worst: waits[syncs - 1], cpu })
}

/// The median and the range.
pub fn summary(mut figures: Vec<f64>, digits: usize) -> String {
    figures.sort_by(f64::total_cmp);
    let (median, low, high) = (figures[figures.len() / 2], figures[0], figures[figures.len() - 1]);
    format!("{median:.digits$} ({low:.digits$}-{high:.digits$})")
}

pub fn print_row(label: &str, rounds: &[Round]) {
    let cell =
        |digits, figure: fn(&Round) -> f64| summary(rounds.iter().map(figure).collect(), digits);
    let cells = [
        cell(2, |round| round.p50 / 1e3),
        cell(2, |round| round.p99 / 1e3),
        cell(1, |round| round.worst / 1e3),
        cell(2, |round| round.cpu),
    ];
    println!("| {label} | {} |", cells.join(" | "));
}
