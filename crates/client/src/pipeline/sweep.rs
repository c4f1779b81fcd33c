//! Calls that have had no answer: when to wait, when to ask elsewhere, and when to give up.

use flotilla_types::{Error, NodeId, ShardId};
use tokio::time::Instant;

use super::Pipeline;
use crate::calls::{Call, PATIENCE, Place, Tag};
use crate::link::Link;
use crate::unary::RECHECK;

/// A link that brings this much between two looks at a read may be bringing a large reply.
const ARRIVING_BYTES: u64 = 16 << 10;

/// A node has named a leader that has not answered us, and forwarded to it.
#[derive(Clone, Copy)]
pub struct Detour {
    pub leader: NodeId,
    pub via: NodeId,
    pub at: Instant,
}

impl<T> Pipeline<T> {
    /// Takes back the calls that were given to a node that is now lost. A large one that is on its
    /// way stays, as it may be the cause of the silence, and its probes will tell.
    pub(super) fn evacuate(&mut self, node: NodeId, now: Instant) {
        let there = |call: &Call<T>| match call.place {
            Place::Queued(at) => at == node,
            Place::Sent(at, _) => at == node && !call.is_large(),
            _ => false,
        };
        for tag in self.calls.select(there) {
            let Some(call) = self.calls.get(tag) else { continue };
            if call.doubts.is_some() {
                self.calls.remove(tag);
                continue;
            }
            call.abandon_attempt();
            self.hold(tag, node, now);
        }
    }

    /// Ends the calls that are past their deadline or have lost their caller, and looks at those that a node is sitting on.
    pub(super) fn sweep(&mut self, now: Instant) {
        let mut next_sweep = now + RECHECK.min(self.options.timeout);
        next_sweep = next_sweep.min(self.end_searches_for_slow_leaders(now).unwrap_or(next_sweep));
        let has_left = self.calls.has_left;
        let overdue = self.calls.select(|call| {
            let due = match call.place {
                Place::Sent(_, due) => call.deadline.min(due),
                _ if call.token.as_ref().is_some_and(has_left) => return true,
                _ => call.deadline,
            };
            next_sweep = next_sweep.min(due);
            due <= now
        });
        self.next_sweep = next_sweep;
        self.sweep_lines(now);
        self.doubted.retain(|_, since| now < *since + PATIENCE / 2);
        self.detours.retain(|_, it| now < it.at + PATIENCE);

        for tag in overdue {
            let Some(call) = self.calls.get(tag) else { continue };
            match call.place {
                _ if call.doubts.is_some() => _ = self.calls.remove(tag),
                Place::Sent(..) if call.token.as_ref().is_some_and(has_left) => {
                    self.replace_by_probe(tag, now)
                }
                Place::Sent(node, _) if now < call.deadline => self.recheck(tag, node, now),
                _ => self.expire(tag, now),
            }
        }
    }

    /// For a call that a node sits on, and whose caller has left. If all callers leave so soon, only a probe
    /// will find out that the shard has another leader.
    fn replace_by_probe(&mut self, tag: Tag, now: Instant) {
        let Some(&mut Call { shard, .. }) = self.calls.get(tag) else { return };
        if !self.searches.contains_key(&shard) && self.budget.try_spend() {
            let probe = self.probe_for(tag, None);
            self.route(probe, shard, now);
        }
        self.expire(tag, now);
    }

    /// The node may only be slow, or the link, and then sending the call again would add to that.
    /// So a large call, or a read whose reply may be large, stays while a probe finds out.
    fn recheck(&mut self, tag: Tag, node: NodeId, now: Instant) {
        let Some(&mut Call { shard, .. }) = self.calls.get(tag) else { return };
        let via = self.way_round(shard, node, now);
        let call = self.calls.get(tag).expect("it is still there");
        let is_large = call.is_large();
        call.place = Place::Sent(node, now + RECHECK);
        if is_large && let Some(link) = self.nodes.link(node).filter(|link| link.is_shared()) {
            // Later calls must not hide the silence of the node that has this one.
            link.distrust_bulk();
        }
        let search = self.searches.get(&shard);
        let is_scout = search.is_some_and(|search| search.is_scout(tag));
        let stays = is_large || !(call.is_write || call.is_probe());
        // On a narrow link, a large call may itself be why its node answers nothing else.
        let is_flowing = call.bulk.as_mut().is_some_and(|bulk| bulk.is_flowing(now));
        // A sound node forwards a large call itself, which beats starting it again.
        let is_sound = |link: &mut Link| link.is_answering() && link.is_serving(now);
        let may_move = !(is_scout
            || is_flowing
            || is_large && self.nodes.link(node).is_some_and(is_sound)
            || via.is_some() && call.bulk.as_mut().is_some_and(|bulk| bulk.wait_out_pause()));
        let received = self.nodes.link(node).map_or(0, |link| link.received_bytes());
        let arrived = received.saturating_sub(std::mem::replace(&mut call.received, received));
        let may_be_arriving = !call.is_write && arrived >= ARRIVING_BYTES;
        if may_move && self.nodes.leader(shard, now) != node {
            call.abandon_attempt();
            return self.route(tag, shard, now);
        }
        if self.nodes.link(node).is_some_and(|link| link.is_behind(tag, now)) {
            return self.doubt(tag, shard, node, now);
        }
        if let Some(link) = via.and_then(|via| self.nodes.link(via))
            && !(is_scout || is_large || call.is_probe() || may_be_arriving)
            && self.budget.try_spend()
        {
            call.abandon_attempt();
            let is_sent = link.forward(tag, call, now);
            assert!(is_sent, "it was answering a moment ago");
        } else if is_scout || (!stays && self.budget.try_spend()) {
            call.abandon_attempt();
            call.unanswered_on = 0;
            self.nodes.on_failed(node, now);
            self.hold(tag, node, now);
        } else if stays && search.is_none() && (is_large || self.budget.try_spend()) {
            let probe = self.probe_for(tag, None);
            self.route(probe, shard, now);
        }
    }

    /// A node that has just named this leader, and forwarded to it for us.
    pub(super) fn way_round(
        &mut self,
        shard: ShardId,
        leader: NodeId,
        now: Instant,
    ) -> Option<NodeId> {
        let is_fresh = |it: &&Detour| it.leader == leader && now < it.at + PATIENCE / 2;
        let via = self.detours.get(&shard).filter(is_fresh)?.via;
        self.nodes.link(via)?.is_answering().then_some(via)
    }

    /// A node that works through old calls may have been deposed meanwhile, and not know. So another
    /// replica is asked. If that leads to a new leader, the calls move when they are next looked at.
    fn doubt(&mut self, tag: Tag, shard: ShardId, node: NodeId, now: Instant) {
        if !self.doubted.contains_key(&shard)
            && let Some(other) = self.nodes.another_replica(shard, node, now)
            && self.budget.try_spend()
        {
            self.doubted.insert(shard, now);
            let probe = self.probe_for(tag, None);
            self.calls.get(probe).expect("it is new").doubts = Some(node);
            self.send(probe, other, now);
        }
    }

    /// Such a probe follows one hint, unless that names the node that it doubts.
    pub(super) fn on_opinion(&mut self, tag: Tag, error: Error, now: Instant) {
        let Some(probe) = self.calls.get(tag) else { return };
        probe.redirects += 1;
        let may_follow = |leader| probe.redirects == 1 && probe.doubts != Some(leader);
        match error {
            Error::NotLeader { leader: Some(it) } if may_follow(it) && self.send(tag, it, now) => {}
            _ => _ = self.calls.remove(tag),
        }
    }

    fn expire(&mut self, tag: Tag, now: Instant) {
        let Some(call) = self.calls.get(tag) else { return };
        call.abandon_attempt();
        if let Place::Sent(node, _) = call.place
            && call.is_large()
            && let Some(link) = self.nodes.link(node)
        {
            link.distrust_bulk();
        }
        let shard = call.shard;
        let search = self.searches.get(&shard);
        let (lack, wrong_name) =
            search.map(|it| (it.lack_of_quorum.clone(), it.wrong_name.clone())).unwrap_or_default();
        let error = match (self.nodes.why_unreachable(shard), call.place, lack) {
            (_, Place::Refused(limit), _) => Error::Overloaded(limit),
            (_, _, Some(error @ Error::Unconfirmed { .. })) => error,
            _ if let Some(error) = wrong_name => error,
            (Some(tried), ..) => Error::Unreachable { tried: tried.into(), in_doubt: false },
            (None, Place::Held, Some(error)) => error,
            (None, Place::Held | Place::Queued(_) | Place::Sent(..), _) => Error::DeadlinePassed,
        };
        self.finish(tag, Err(error));
        self.search_on_without(tag, shard, now);
    }
}
