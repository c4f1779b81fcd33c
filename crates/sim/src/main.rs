//! Runs ranges of seeds on many threads, or replays one with a trace.

use std::panic::{UnwindSafe, catch_unwind};
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use clap::{Args, Parser, Subcommand};
use flotilla_sim::{
    Coverage, Detail, ExcusedStall, Rare, Seed, Summary, run_seed, unjudged_operations,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Flotilla's simulator: a cluster, its clients and its faults, all drawn from one seed.
#[derive(Parser)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Runs many seeds, and reports those that fail and the rare paths reached
    Run(Run),
    /// Runs one seed and prints what happens
    Replay {
        seed: u64,
        #[arg(long, value_enum, default_value_t = Detail::Story)]
        detail: Detail,
    },
}

#[derive(Args)]
struct Run {
    #[arg(long, default_value_t = 0)]
    first: u64,
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// One for each core if not given
    #[arg(long)]
    threads: Option<usize>,
    /// Starts no more seeds once this many have failed
    #[arg(long, default_value_t = 10)]
    max_failures: usize,
    /// Starts no more seeds once a verdict holds one of these texts, separated by |
    #[arg(long, value_delimiter = '|')]
    stop_at: Vec<String>,
}

struct Failure {
    verdict: String,
    with_stalls_excused: Option<String>,
    /// Operations, if it failed with stalls excused too.
    unjudged: usize,
}

#[derive(Default)]
struct Totals {
    passed: u64,
    failed: Vec<(u64, Failure)>,
    operations: u64,
    /// Of all the seeds that passed, in any order. It stays the same if a change leaves behaviour alone.
    fingerprint: u64,
    virtual_time: Duration,
    times: Coverage,
    seeds: Coverage,
}

impl Totals {
    fn add(&mut self, summary: &Summary) {
        self.passed += 1;
        self.operations += summary.operations;
        self.fingerprint = self.fingerprint.wrapping_add(summary.fingerprint);
        self.virtual_time += summary.virtual_time;
        for &(path, _) in Rare::ALL {
            self.times.add(path, summary.coverage.count(path));
            self.seeds.add(path, summary.coverage.count(path).min(1));
        }
    }

    fn print(&mut self, took: Duration) {
        println!("{:>8} {:>10}  path", "seeds", "times");
        for &(path, description) in Rare::ALL {
            println!("{:>8} {:>10}  {description}", self.seeds.count(path), self.times.count(path));
        }
        let (hours, operations) = (self.virtual_time.as_secs_f64() / 3600.0, self.operations);
        println!(
            "\n{} seeds passed in {took:.1?}: {operations} operations, {hours:.1} virtual hours",
            self.passed
        );
        println!("Their fingerprint is {:016x}", self.fingerprint);
        self.failed.sort_by_key(|&(seed, _)| seed);
        let brief = |text: &str| format!("{:.160}", text.lines().next().unwrap_or_default());
        for (seed, Failure { verdict, with_stalls_excused, unjudged }) in &self.failed {
            println!("FAILED seed {seed}: {}", brief(verdict));
            println!(
                "  with stalls excused: {}",
                brief(with_stalls_excused.as_deref().unwrap_or("it passes"))
            );
            if *unjudged > 0 {
                println!("  its last {unjudged} operations were NOT JUDGED");
            }
        }
    }
}

fn verdict_of<T>(run: impl FnOnce() -> T + UnwindSafe) -> Result<T, String> {
    catch_unwind(run).map_err(|panic| {
        let text = panic.downcast_ref::<&str>().map(|text| text.to_string());
        text.or(panic.downcast_ref::<String>().cloned()).unwrap_or_default()
    })
}

/// A stall ends a seed before its history is judged. So one that fails is run again, on past any stall.
fn judge(seed: Seed) -> Result<Summary, Failure> {
    let run = || run_seed(seed, Detail::Nothing);
    verdict_of(run).map_err(|verdict| {
        let excusing = |excuse: ExcusedStall| verdict_of(|| excuse.shows_in(|| _ = run()));
        // An ordeal's faults are not healed early, so its stalls can only be waited out.
        let later = excusing(ExcusedStall::UntilHealed).or_else(|later| match later == verdict {
            true => excusing(ExcusedStall::UpTo(Duration::from_secs(60))),
            false => Err(later),
        });
        let unjudged = if later.is_ok() { 0 } else { unjudged_operations() };
        Failure { verdict, with_stalls_excused: later.err(), unjudged }
    })
}

fn run(Run { first, seeds, threads, max_failures, stop_at }: Run) -> ExitCode {
    let threads = threads.unwrap_or(std::thread::available_parallelism().map_or(1, usize::from));
    let is_sought =
        |(_, failure): &(u64, Failure)| stop_at.iter().any(|it| failure.verdict.contains(it));
    let is_over = |totals: &Totals| {
        totals.failed.len() >= max_failures || totals.failed.iter().any(is_sought)
    };
    let started = Instant::now();
    let next = AtomicU64::new(first);
    let totals = Mutex::new(Totals::default());
    let totals_now = || totals.lock().expect("no seed runs under the lock");
    let work = || {
        while !is_over(&totals_now()) {
            let seed = next.fetch_add(1, Ordering::Relaxed);
            if seed - first >= seeds {
                return;
            }
            match judge(Seed(seed)) {
                Ok(summary) => totals_now().add(&summary),
                Err(failure) => totals_now().failed.push((seed, failure)),
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let mut totals = totals_now();
    totals.print(started.elapsed());
    if totals.failed.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn main() -> ExitCode {
    match Cli::parse().command {
        Command::Run(options) => run(options),
        Command::Replay { seed, detail } => {
            let Summary { fingerprint, virtual_time, operations, .. } =
                run_seed(Seed(seed), detail);
            println!(
                "passed: {operations} operations in {virtual_time:.1?}, fingerprint {fingerprint:016x}"
            );
            ExitCode::SUCCESS
        }
    }
}
