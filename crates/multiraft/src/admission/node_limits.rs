//! Fits the limits of the node's own budgets to what the ledgers of all its workers have seen.

use std::time::Duration;

use super::Admission;
use super::queue_limit::QueueLimit;
use super::wait_limit::{Kind, Samples, Waits};

/// What has happened in one interval.
#[derive(Default)]
pub struct Tally {
    /// With success, on the node's budget, and then on those of cold and large reads.
    pub finished: [usize; 3],
    /// By [`Kind`].
    pub waits: [Samples; 2],
}

pub struct NodeLimits {
    limits: [QueueLimit; 3],
    waits: [Waits; 2],
    ledgers: Vec<LastReport>,
    /// The rest is of the reports since the limits were last fitted.
    finished: [usize; 3],
    elapsed: Duration,
    busiest_share: f64,
    forwarded: Samples,
}

#[derive(Default)]
struct LastReport {
    is_new: bool,
    /// Requests that hold the node's room and wait for slow copysets. They are not counted against the others.
    stuck: usize,
}

impl NodeLimits {
    pub fn new(first_limit: QueueLimit) -> NodeLimits {
        let (waits, ledgers, finished, elapsed, busiest_share, forwarded) = Default::default();
        let limits = [first_limit.allowing_for_round_trips(), first_limit, first_limit];
        NodeLimits { limits, waits, ledgers, finished, elapsed, busiest_share, forwarded }
    }

    /// Returns its number.
    pub fn add_ledger(&mut self) -> usize {
        self.ledgers.push(LastReport::default());
        self.ledgers.len() - 1
    }

    pub fn ledgers(&self) -> usize {
        self.ledgers.len()
    }

    /// Of a write that no ledger here has seen.
    pub fn record_wait(&mut self, ahead: usize, wait: Duration) {
        self.forwarded.record(ahead, wait);
    }

    /// An interval ends when every ledger has reported, or when one has had to wait a whole interval for that.
    pub fn report(
        &mut self,
        ledger: usize,
        tally: Tally,
        stuck: usize,
        share: f64,
        elapsed: Duration,
        node: &Admission,
    ) {
        if self.ledgers[ledger].is_new {
            self.fit(node);
        }
        self.ledgers[ledger] = LastReport { is_new: true, stuck };
        self.finished.iter_mut().zip(tally.finished).for_each(|(sum, more)| *sum += more);
        self.waits.iter_mut().zip(tally.waits).for_each(|(waits, more)| waits.add(more));
        (self.elapsed, self.busiest_share) =
            (self.elapsed.max(elapsed), self.busiest_share.max(share));
        if self.ledgers.iter().all(|it| it.is_new) {
            self.fit(node);
        }
    }

    fn fit(&mut self, node: &Admission) {
        let (elapsed, share) =
            (std::mem::take(&mut self.elapsed), std::mem::take(&mut self.busiest_share));
        self.ledgers.iter_mut().for_each(|it| it.is_new = false);
        self.waits[Kind::Write as usize].add(std::mem::take(&mut self.forwarded));
        // A write needs both in turn, so either can be what it waits for.
        let share = (share + node.front_share()).min(1.0);
        for (kind, in_flight) in node.queue_lengths().into_iter().enumerate() {
            self.waits[kind].adapt(&node.wait_limits[kind], in_flight, share, elapsed);
        }
        let stuck = self.ledgers.iter().map(|it| it.stuck).sum();
        let budgets = [(&node.requests, stuck), (&node.reads[0], 0), (&node.reads[1], 0)];
        let finished = std::mem::take(&mut self.finished);
        for (place, (budget, excused)) in budgets.into_iter().enumerate() {
            let in_flight = budget.used().requests.saturating_sub(excused);
            let limit = self.limits[place].adapt(in_flight, finished[place], elapsed);
            budget.set_request_capacity(limit + excused);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admission::Load;

    #[test]
    fn a_busy_front_end_limits_waits_as_a_busy_loop_does() {
        let is_limited = |front_share| {
            let node = Admission::new(Load { requests: 4096, bytes: 1 << 30 });
            node.set_front_share(front_share);
            let mut limits = NodeLimits::new(node.first_limit);
            let (ledger, ms) = (limits.add_ledger(), Duration::from_millis);
            for _ in 0..10 {
                limits.record_wait(500, ms(50));
                limits.report(ledger, Tally::default(), 0, 0.1, ms(100), &node);
            }
            node.limits_waits_below() > ms(100)
        };
        assert_eq!([0.1, 0.9].map(is_limited), [false, true]);
    }

    #[test]
    fn a_node_that_lost_its_leaders_in_an_overload_goes_by_the_writes_that_it_forwards() {
        let node = std::sync::Arc::new(Admission::new(Load { requests: 4096, bytes: 1 << 30 }));
        let (account, ms) = (node.open_account(), Duration::from_millis);
        let ledger = node.limits.lock().unwrap().add_ledger();
        let end_interval = |tally| {
            account.on_refused_writes();
            node.limits.lock().unwrap().report(ledger, tally, 0, 1.0, ms(100), &node);
            account.room_for_writes(ms(100))
        };
        let mut overloaded = Tally::default();
        overloaded.waits[Kind::Write as usize].record(50, ms(2000));
        assert!(end_interval(overloaded) < 10);
        account.record_forwarded_wait(8, ms(2));
        assert!(end_interval(Tally::default()) > 50);
    }

    #[test]
    fn the_limit_follows_what_all_workers_finish_together_even_if_one_never_reports() {
        let limit_after = |ledgers: usize, reporting: usize| {
            let node = Admission::new(Load { requests: 10, bytes: 1 << 30 });
            let mut limits = NodeLimits::new(node.first_limit);
            (0..ledgers).for_each(|_| _ = limits.add_ledger());
            for ledger in (0..reporting).cycle().take(5 * reporting) {
                let tally = Tally { finished: [1200 / reporting, 0, 0], ..Tally::default() };
                limits.report(ledger, tally, 0, 1.0, Duration::from_millis(100), &node);
            }
            node.requests.room().requests
        };
        assert_eq!([limit_after(1, 1), limit_after(4, 4), limit_after(4, 3)], [6000; 3]);
    }
}
