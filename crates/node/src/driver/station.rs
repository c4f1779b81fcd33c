//! A worker with its callers. It passes from loop to loop as one, when the node regroups.

use std::time::Instant;

use flotilla_multiraft::admission::Ledger;
use flotilla_multiraft::{Output, Worker};
use flotilla_types::Moment;

use super::callers::{self, Callers};
use super::turnstile::{self, Piece};
use super::{Driver, UPKEEP_INTERVAL};
use crate::os::clock;

/// A turn takes no further submission once the requests that it has cost this much.
const TURN_COST: usize = 2 << 20;
/// Likewise for subscriptions that are added or cancelled.
const TURN_WISHES: usize = 4096;

pub struct Station {
    pub worker: Worker,
    /// The worker's own part of a turn's output.
    pub out: Output,
    callers: Callers,
    adapted_at: Instant,
}

impl Station {
    pub fn new(worker: Worker, ledger: Ledger) -> Station {
        let (out, callers) = (Output::default(), Callers::new(ledger));
        Station { worker, out, callers, adapted_at: Instant::now() }
    }

    /// Takes all from the inbox that needs no sync.
    pub fn hear_node(&mut self, driver: &Driver, now: Instant) {
        let inbox = driver.handle.inbox(self.worker.number());
        let (questions, answers) = inbox.take_questions_and_answers();
        questions.into_iter().for_each(|question| question(&mut self.worker, &driver.hub));
        answers.into_iter().for_each(|(ticket, reply)| self.callers.reply(ticket, reply));
        let elapsed = now - self.adapted_at;
        if elapsed >= UPKEEP_INTERVAL {
            let map = driver.hub.lock().supervisor.map().cloned();
            let host_share = driver.metrics.busiest_loop.get();
            self.callers.ledger.adapt(elapsed, host_share, map.as_ref());
            self.callers.turnstile.adapt(driver.admission.outlook(host_share));
            self.adapted_at = now;
        }
    }

    /// `sharers` is the number of workers in the turn, which is to be no longer for that.
    pub fn hear_clients(&mut self, driver: &Driver, now: Moment, sharers: usize) {
        let Station { worker, callers, .. } = self;
        let (inbox, mut wished, mut cost) = (driver.handle.inbox(worker.number()), 0, 0);
        while wished < TURN_WISHES / sharers
            && let Some(wishes) = inbox.take_wishes()
        {
            wished +=
                callers.subscribers.enter(wishes, |stream, wish| worker.wish(now, stream, wish));
        }
        let mut enter = |callers: &mut Callers, submission, submitted| {
            callers.enter(submission, submitted, now, |request| {
                driver.handle.sampler.on_request(&request);
                worker.request(now, request)
            })
        };
        while cost < TURN_COST / sharers
            && let Some((submission, submitted)) = inbox.take_submission()
        {
            let passed = match callers.turnstile.is_on() {
                true => turnstile::sift(&mut callers.turnstile, submission, submitted, now),
                false => Some(submission),
            };
            cost += passed.map_or(0, |it| enter(callers, it, submitted));
        }
        if callers.turnstile.is_on() {
            let mut released = Vec::new();
            callers.turnstile.release(now, |piece| released.push(piece));
            released.into_iter().for_each(|Piece(it, submitted)| _ = enter(callers, it, submitted));
        }
    }

    /// Hands over what the worker has made. Returns whether the front end has anything to send.
    pub fn deliver(&mut self, driver: &Driver) -> bool {
        let (Station { worker, out, callers, .. }, handle) = (self, &*driver.handle);
        let has_news = !out.news.is_empty();
        if has_news {
            handle.sampler.on_news(&out.news, worker);
            callers.subscribers.deliver(out.news.drain(..), clock::moment(), |it| handle.wish(it));
        }
        out.replies.drain(..).for_each(|(ticket, reply)| callers.reply(ticket, reply));
        callers.ledger.count_retries(worker.retries_found());

        if !out.lookups.is_empty() {
            out.lookups.retain_mut(|(ticket, ..)| callers.look_up(ticket));
            let is_large =
                |(ticket, ..): &mut (_, _, _)| callers::charge_of(*ticket).is_large_read();
            let now = clock::moment();
            let label = |(ticket, shard, lookup)| (callers.reader(ticket, shard, now), lookup);
            driver.pools.scan(out.lookups.extract_if(.., is_large).map(label));
            driver.pools.look_up(out.lookups.drain(..).map(label));
        }
        for it in out.malformed.drain(..) {
            let (shard, index, error) = (it.shard, it.index, it.error);
            tracing::error!(%shard, index, %error, "a committed command cannot be decoded");
        }
        for (shard, other) in out.split.drain(..) {
            tracing::error!(
                %shard, %other,
                "this node and another have committed different writes, so an old disk has been counted, \
                 as after a false vouch. This copy is quarantined. If the shard stays down, copy every \
                 data directory, and run `flotilla recover`, which keeps one history and loses the other"
            );
        }
        let has_replies = callers.are_owed();
        if has_replies {
            callers.deliver(handle);
        }
        if callers.turnstile.is_on() {
            handle.inbox(worker.number()).set_turnstile_due_at(callers.turnstile.due_at());
        }
        has_news || has_replies
    }
}
