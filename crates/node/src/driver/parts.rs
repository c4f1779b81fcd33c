//! Spreads a long question over the loops' turns, so that writes pass between its parts.

use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

/// After this long, what remains is asked in one turn. A survey takes a node that is slow to answer for down,
/// and turns so slow lose little by one that is longer.
const SPREAD_OVER: Duration = Duration::from_millis(200);

/// The parts to ask for in each turn.
pub fn over_turns(parts: usize) -> impl Iterator<Item = Range<usize>> {
    let (began, mut next) = (Instant::now(), 0);
    std::iter::from_fn(move || {
        let end = if began.elapsed() < SPREAD_OVER { next + 1 } else { parts };
        (next < parts).then(|| std::mem::replace(&mut next, end)..end)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn asked_with_turns_of(ms: u64) -> Vec<Range<usize>> {
        let mut asked = Vec::new();
        for parts in over_turns(16) {
            asked.push(parts);
            tokio::time::sleep(Duration::from_millis(ms)).await;
        }
        asked
    }

    #[tokio::test(start_paused = true)]
    async fn each_part_has_a_turn_to_itself_unless_turns_are_slow() {
        assert_eq!(asked_with_turns_of(5).await, Vec::from_iter((0..16).map(|it| it..it + 1)));
        assert_eq!(asked_with_turns_of(120).await, [0..1, 1..2, 2..16]);
    }
}
