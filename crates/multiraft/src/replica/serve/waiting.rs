//! Requests that wait for a leader to be known, or for room in its backlog.

use std::collections::VecDeque;
use std::time::Duration;

use flotilla_types::{Error, Limit, Moment};

use crate::replica::outbox::Outbox;
use crate::{Operation, Request};

pub const PARK_TIME: Duration = Duration::from_secs(1);
const LONG_WAIT: Duration = Duration::from_millis(500);
/// Beyond either of these, one shard's further requests are refused as overloaded.
const MAX_WAITING: usize = 4096;
const MAX_WAITING_BYTES: usize = 8 << 20;

/// `None` while it is empty, as it nearly always is.
#[derive(Default)]
pub struct Waiting(Option<Box<Queue>>);

#[derive(Default)]
struct Queue {
    /// Each with when it began to wait.
    requests: VecDeque<(Request, Moment)>,
    bytes: usize,
    /// Those that were waiting then have been sorted, and no later one passes them.
    sorted_at: Option<Moment>,
}

fn command_bytes(request: &Request) -> usize {
    if let Operation::Write(command) = &request.operation { command.len() } else { 0 }
}

impl Waiting {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub fn front(&self) -> Option<&(Request, Moment)> {
        self.0.as_ref()?.requests.front()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Request> {
        self.0.iter().flat_map(|queue| &queue.requests).map(|(request, _)| request)
    }

    pub fn push(&mut self, request: Request, now: Moment, out: &mut Outbox) {
        let queue = self.0.get_or_insert_default();
        if queue.requests.len() >= MAX_WAITING || queue.bytes >= MAX_WAITING_BYTES {
            return out.fail(request.ticket, Error::Overloaded(Limit::Shard));
        }
        queue.bytes += command_bytes(&request);
        queue.requests.push_back((request, now));
    }

    /// If the first has waited long, as behind a narrow link, the small ones go before the large. That happens
    /// to each only once, or small ones could keep it out for ever. Returns how many are before the first large one.
    pub fn put_small_ones_first(&mut self, large_bytes: usize, now: Moment) -> Option<usize> {
        let is_large = |it: &(Request, Moment)| command_bytes(&it.0) >= large_bytes;
        let queue = self.0.as_mut().filter(|it| it.requests[0].1 + LONG_WAIT <= now)?;
        if queue.sorted_at < Some(queue.requests[0].1) {
            queue.requests.make_contiguous().sort_by_key(is_large);
            queue.sorted_at = Some(now);
        }
        queue.requests.iter().position(is_large)
    }

    pub fn pop_if(&mut self, take: impl FnOnce(&Request, Moment) -> bool) -> Option<Request> {
        let queue = self.0.as_mut()?;
        let (request, _) = queue.requests.pop_front_if(|(request, since)| take(request, *since))?;
        queue.bytes -= command_bytes(&request);
        self.0.take_if(|queue| queue.requests.is_empty());
        Some(request)
    }

    fn take(&mut self) -> impl Iterator<Item = (Request, Moment)> + use<> {
        self.0.take().into_iter().flat_map(|queue| queue.requests)
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = Request> + use<> {
        self.take().map(|(request, _)| request)
    }

    pub fn fail_all(&mut self, error: Error, out: &mut Outbox) {
        self.take_all().for_each(|request| out.fail(request.ticket, error.clone()));
    }

    pub fn expire(&mut self, now: Moment, out: &mut Outbox) {
        let sorted_at = self.0.as_ref().and_then(|it| it.sorted_at);
        for (request, since) in self.take() {
            if request.deadline <= now {
                out.fail(request.ticket, Error::DeadlinePassed);
            } else {
                self.push(request, since, out);
            }
        }
        self.0.iter_mut().for_each(|it| it.sorted_at = sorted_at);
    }

    pub fn restart_clock(&mut self, now: Moment) {
        self.0.iter_mut().flat_map(|it| &mut it.requests).for_each(|(_, since)| *since = now);
    }

    pub fn parked_until(&self) -> Moment {
        self.front().map_or(Moment::NEVER, |&(_, since)| since + PARK_TIME)
    }
}

#[cfg(test)]
mod tests {
    use flotilla_shard::{Command, RestoreStep};
    use flotilla_types::ShardId;

    use super::*;
    use crate::{Reply, Ticket};

    fn write(tag: u64, bytes: usize) -> Request {
        let command = Command::restore(1, RestoreStep::Chunk(&vec![0; bytes]));
        let (ticket, operation) = (Ticket { caller: 0, tag }, Operation::Write(command));
        Request { ticket, shard: ShardId(0), deadline: Moment::NEVER, operation }
    }

    #[test]
    fn a_large_write_is_passed_only_once_however_many_small_ones_come() {
        let (mut waiting, out, mut served) = (Waiting::default(), &mut Outbox::default(), vec![]);
        for (tag, bytes) in [(0, 1000), (1, 1), (2, 1)] {
            waiting.push(write(tag, bytes), Moment(0), out);
        }
        for tag in 3..9 {
            let now = Moment(0) + LONG_WAIT * tag as u32;
            waiting.push(write(tag, 1), now, out);
            waiting.expire(now, out);
            waiting.put_small_ones_first(1000, now);
            served.extend(waiting.pop_if(|_, _| true).map(|it| it.ticket.tag));
        }
        assert_eq!(served, [1, 2, 3, 0, 4, 5]);
    }

    #[test]
    fn a_shards_waiting_requests_are_bounded_by_their_count_and_by_their_bytes() {
        for (command_bytes, kept) in [(1, MAX_WAITING), (MAX_WAITING_BYTES / 8, 8)] {
            let (mut waiting, mut out) = (Waiting::default(), Outbox::default());
            for tag in 0..=kept as u64 {
                waiting.push(write(tag, command_bytes), Moment(0), &mut out);
            }
            assert_eq!(waiting.take_all().count(), kept);
            let replies = &out.answers.replies[..];
            assert!(matches!(replies, [(_, Reply::Failed(Error::Overloaded(Limit::Shard)))]));
        }
    }
}
