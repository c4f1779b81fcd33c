//! Passes the maximum ages of the cluster's map on to the shard.
//!
//! Any leader that finds its shard with an older list proposes the map's, so nothing has to keep
//! track of which shards have been reached. A shard ignores a list that is not newer than its own.

use std::time::Duration;

use bytes::Bytes;
use flotilla_shard::{Command, MaxAgeHistory};
use flotilla_types::{MaxAgeRules, ShardId};

use super::Replica;
use super::replication::leadership::{Leadership, TICK_GRID};
use crate::replica::group::{Group, group};
use crate::replica::time::WallBounds;
use crate::worker::env::Env;
use crate::worker::outbox::Outbox;

/// The lists that a node's leaders propose come to about one checkpoint in this time.
const TIME_FOR_A_CHECKPOINT: Duration = Duration::from_secs(4);
/// The command waits for every shard, by default for 10 s.
const LONGEST_SPREAD: Duration = Duration::from_secs(5);
/// About what a rule takes besides its names.
const RULE_BYTES: usize = 8;

impl Replica {
    /// With the version of its list.
    pub fn max_age_history(&self) -> (u64, MaxAgeHistory) {
        (self.state.max_ages().version, self.state.max_age_history())
    }

    /// `None` while it is being restored, and so may have another cluster's.
    pub fn max_ages(&self) -> Option<&MaxAgeRules> {
        self.state.check_serving().is_ok().then(|| self.state.max_ages())
    }

    /// The directory takes none: its log is the history of the map.
    pub(super) fn newer_max_ages<'a>(&self, env: &Env<'a>) -> Option<&'a MaxAgeRules> {
        let list = env.map?.max_ages();
        let is_newer = list.version > self.state.max_ages().version;
        (is_newer && self.shard != ShardId::DIRECTORY).then_some(list)
    }

    /// A shard that is being restored will end without a list, whatever version it has meanwhile.
    pub(super) fn has_yet_to_take_max_ages(&self, env: &Env) -> bool {
        let has_list = env.map.is_some_and(|map| map.max_ages().version > 0);
        self.newer_max_ages(env).is_some() || has_list && self.max_ages().is_none()
    }

    /// The map's list, if the shard should take it now. A restore refuses any, and ends without one.
    pub(super) fn max_ages_to_take<'a>(&self, env: &Env<'a>) -> Option<&'a MaxAgeRules> {
        let list = self.newer_max_ages(env)?;
        // A map from before the restore's epoch may lack the backup's rules.
        // And one that is older than another member's may lack a raise that was made during the restore.
        let is_map_too_old = self.state.max_ages().version == 0
            && (env.epoch() < self.state.epoch()
                || self.state.was_restored() && lags(self.group(), env));
        (self.state.check_serving().is_ok() && !is_map_too_old).then_some(list)
    }

    /// One at a time.
    pub(super) fn follow_max_ages(&mut self, lead: &mut Leadership, env: &Env, out: &mut Outbox) {
        let Some(list) = self.max_ages_to_take(env) else { return lead.queued_since = None };
        if self.consensus.entries().applied() < lead.max_ages_index || env.backlogged {
            return;
        }
        let spread = spread_of(list, env);
        let delay = || spread.map_or(Duration::ZERO, |spread| self.group().jitter(spread, env));
        let due = *lead.max_ages_at.get_or_insert_with(|| env.now + delay());
        if env.now < due {
            return lead.tick_by(due);
        }
        if spread.is_some() {
            // Waits go by the clock, and a node with too little CPU would fall behind them.
            let place = (due, self.shard);
            if out.spent.list_bytes >= env.config.list_bytes_per_turn()
                || out.list_queue.first().is_some_and(|&first| first < place)
            {
                out.list_queue.insert(place);
                if lead.stopped_rules_for <= self.state.max_ages().version {
                    lead.queued_since.get_or_insert(env.unpaused);
                }
                return;
            }
            out.list_queue.remove(&place);
            out.spent.list_bytes += bytes_of(list);
        }
        self.propose_commands(
            lead,
            [Command::set_max_ages(list)],
            WallBounds::of(self.group(), env),
            env,
        );
        (lead.max_ages_at, lead.queued_since) = (None, None);
        lead.max_ages_index = self.consensus.entries().last();
    }

    /// Call before a command is stamped. The list may raise an age, so the time for which it is queued must
    /// not count against the old one.
    pub(super) fn spare_records_the_wait(&mut self, lead: &mut Leadership, env: &Env) {
        let Some(since) = &mut lead.queued_since else { return };
        let queued = env.unpaused - std::mem::replace(since, env.unpaused);
        let left_out = self.uncounted.forget(queued, group!(self), env);
        if let Some(list) = self.max_ages_to_take(env) {
            (lead.queued_since, lead.stopped_rules_for) = (None, list.version);
            let wall = WallBounds::of(self.group(), env);
            self.propose_commands(lead, [Command::stop_max_ages(list.version)], wall, env);
            self.uncounted.give_back(left_out);
        }
    }

    /// Whether a leader may have had a list queued for this shard.
    pub(super) fn may_have_waited_for_max_ages(&self, env: &Env) -> bool {
        self.newer_max_ages(env).is_some_and(|list| spread_of(list, env).is_some())
    }
}

/// Whether another member's node has a newer map.
fn lags(group: Group, env: &Env) -> bool {
    let mut heartbeats = group.others().filter_map(|member| env.heartbeat_of(member));
    heartbeats.any(|it| it.map_version > env.map_version())
}

/// Every leader hears of a list at once, and tens of thousands of copies would stall the node.
/// A shard that waits takes only the latest list, so many changes cost little more than one.
/// `None` if the list is short enough to go at once.
fn spread_of(list: &MaxAgeRules, env: &Env) -> Option<Duration> {
    let checkpoints = bytes_of(list) as f64 * env.even_share / env.config.checkpoint_bytes as f64;
    let spread = TIME_FOR_A_CHECKPOINT.mul_f64(checkpoints).min(LONGEST_SPREAD);
    (spread >= TICK_GRID).then_some(spread)
}

fn bytes_of(list: &MaxAgeRules) -> usize {
    let names = list.rules.iter().map(|it| it.prefix.len() + it.log.as_ref().map_or(0, Bytes::len));
    names.map(|bytes| bytes + RULE_BYTES).sum()
}
