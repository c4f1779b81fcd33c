//! Finding the highest rate that holds, and the peak.

use std::fmt;
use std::time::Duration;

use serde::Serialize;

use crate::{Bench, Report};

const STEP_FACTOR: f64 = 1.5;
const BISECTIONS: usize = 3;
/// If no step holds, this many lower rates are tried.
const RETREATS: i32 = 3;
/// Below this share of the offered writes, the cluster has fallen behind.
const KEEPING_UP: f64 = 0.9;
/// After a step that failed, so that its backlog does not spoil the next.
const REST: Duration = Duration::from_secs(3);

#[derive(Debug, Serialize)]
pub struct Search {
    /// The highest step that held or, if none did, the peak.
    #[serde(flatten)]
    pub best: Report,
    pub holding_rate: Option<f64>,
    /// The most that any step achieved, whatever its latency.
    pub peak_writes_per_s: f64,
    pub peak: Report,
    /// In the order in which they ran.
    pub steps: Vec<Report>,
}

/// Raises the rate until the cluster falls behind, then bisects above the highest step that held.
/// It climbs past steps that miss, because one slow fsync can spoil a step at any rate.
pub async fn find_rate(bench: &Bench, first_rate: f64) -> anyhow::Result<Search> {
    let mut steps = Vec::new();
    let mut rate = first_rate;
    loop {
        let report = step(bench, rate, &mut steps).await?;
        if report.total.writes_per_s <= KEEPING_UP * report.total.offered_writes_per_s {
            break;
        }
        rate *= STEP_FACTOR;
    }
    for retreat in 1..=RETREATS {
        if highest_held(&steps).is_none() {
            step(bench, first_rate / STEP_FACTOR.powi(retreat), &mut steps).await?;
        }
    }
    if let Some(mut low) = highest_held(&steps).map(|report| report.conditions.rate) {
        let mut high = low * STEP_FACTOR;
        for _ in 0..BISECTIONS {
            let middle = (low + high) / 2.0;
            *if step(bench, middle, &mut steps).await?.holds { &mut low } else { &mut high } =
                middle;
        }
    }
    Ok(Search::new(steps))
}

async fn step<'a>(
    bench: &Bench,
    rate: f64,
    steps: &'a mut Vec<Report>,
) -> anyhow::Result<&'a Report> {
    if steps.last().is_some_and(|last| !last.holds) {
        tokio::time::sleep(REST).await;
    }
    let report = steps.push_mut(bench.run(rate.round()).await?);
    eprintln!("{}", report.brief());
    Ok(report)
}

fn highest_held(steps: &[Report]) -> Option<&Report> {
    let held = steps.iter().filter(|step| step.holds);
    held.max_by(|a, b| a.conditions.rate.total_cmp(&b.conditions.rate))
}

impl Search {
    fn new(steps: Vec<Report>) -> Search {
        let peak =
            steps.iter().max_by(|a, b| a.total.writes_per_s.total_cmp(&b.total.writes_per_s));
        let (peak, held) = (peak.expect("there is always a step"), highest_held(&steps));
        let mut best = held.unwrap_or(peak).clone();
        // A wrong answer at any rate is the headline.
        best.wrong_answers = steps.iter().map(|step| step.wrong_answers).sum();
        let (holding_rate, peak) = (held.map(|held| held.conditions.rate), peak.clone());
        Search { best, holding_rate, peak_writes_per_s: peak.total.writes_per_s, peak, steps }
    }
}

impl fmt::Display for Search {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}\n", self.best)?;
        match self.holding_rate {
            Some(rate) => writeln!(f, "highest rate that holds: {rate:.0} writes/s")?,
            None => writeln!(f, "no rate held")?,
        }
        write!(f, "peak: {:.0} writes/s", self.peak_writes_per_s)?;
        let cpu = self.peak.servers.as_ref().map(|servers| servers.cpu_us_per_write);
        cpu.map_or(Ok(()), |cpu| write!(f, ", at {cpu:.1} us of CPU per write"))
    }
}
