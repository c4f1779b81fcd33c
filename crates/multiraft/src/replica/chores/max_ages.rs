//! Passes the maximum ages of the cluster's map on to the shard.
//!
//! Any leader that finds its shard with an older list proposes the map's, so nothing has to keep
//! track of which shards have been reached. A shard ignores a list that is not newer than its own.

use std::time::Duration;

use bytes::Bytes;
use flotilla_shard::Command;
use flotilla_types::{MaxAgeRules, ShardId, Unpaused};

use super::Chores;
use crate::replica::env::Env;
use crate::replica::group::Group;
use crate::replica::outbox::Outbox;
use crate::replica::replication::leadership::TICK_GRID;

/// The lists that a node's leaders propose come to about one checkpoint in this time.
const TIME_FOR_A_CHECKPOINT: Duration = Duration::from_secs(4);
/// The command waits for every shard, by default for 10 s.
const LONGEST_SPREAD: Duration = Duration::from_secs(5);
/// About what a rule takes besides its names.
const RULE_BYTES: usize = 8;

/// A leader's wait for its turn to propose a long list.
#[derive(Default)]
pub struct ListWait {
    /// While a list is queued or inherited: until when the wait has been taken off the shard's time, on `Env::unpaused`.
    since: Option<Unpaused>,
    /// The version of the last list for which it has stopped the shard's rules.
    stopped_rules_for: u64,
}

impl ListWait {
    /// Meanwhile no command may take the fast path, which would count the wait.
    #[inline]
    pub fn is_running(&self) -> bool {
        self.since.is_some()
    }

    pub(super) fn begin(&mut self, env: &Env) {
        self.since = Some(env.unpaused);
    }
}

impl Chores<'_> {
    /// One list at a time.
    pub fn follow_max_ages(&mut self, env: &Env, out: &mut Outbox) {
        let group = self.leader.group();
        let Some(list) = max_ages_to_take(group, env) else { return self.list_wait.since = None };
        if group.consensus.entries().applied() < self.done.max_ages_index || env.backlogged {
            return;
        }
        let spread = spread_of(list, env);
        let delay = || spread.map_or(Duration::ZERO, |spread| group.jitter(spread, env));
        let due = *self.done.max_ages_at.get_or_insert_with(|| env.now + delay());
        if env.now < due {
            return self.leader.tick_by(due);
        }
        if spread.is_some() {
            // Waits go by the clock, and a node with too little CPU would fall behind them.
            let place = (due, group.shard);
            if out.spent.list_bytes >= env.config.list_bytes_per_turn()
                || out.list_queue.first().is_some_and(|&first| first < place)
            {
                out.list_queue.insert(place);
                if self.list_wait.stopped_rules_for <= group.state.max_ages().version {
                    self.list_wait.since.get_or_insert(env.unpaused);
                }
                return;
            }
            out.list_queue.remove(&place);
            out.spent.list_bytes += bytes_of(list);
        }
        self.propose_now(Command::set_max_ages(list), env);
        (self.done.max_ages_at, self.list_wait.since) = (None, None);
        self.done.max_ages_index = self.leader.group().consensus.entries().last();
    }

    /// Call before a command is stamped. The list may raise an age, so the time for which it is queued must
    /// not count against the old one.
    pub fn spare_records_the_wait(&mut self, env: &Env) {
        let Some(since) = &mut self.list_wait.since else { return };
        let queued = env.unpaused - std::mem::replace(since, env.unpaused);
        let (uncounted, group) = self.leader.uncounted();
        let left_out = uncounted.forget(queued, group, env);
        if let Some(list) = max_ages_to_take(group, env) {
            *self.list_wait = ListWait { since: None, stopped_rules_for: list.version };
            self.propose_now(Command::stop_max_ages(list.version), env);
            self.leader.uncounted().0.give_back(left_out);
        }
    }
}

/// The directory takes none: its log is the history of the map.
pub fn newer_max_ages<'a>(group: Group, env: &Env<'a>) -> Option<&'a MaxAgeRules> {
    let list = env.map?.max_ages();
    let is_newer = list.version > group.state.max_ages().version;
    (is_newer && group.shard != ShardId::DIRECTORY).then_some(list)
}

/// A shard that is being restored will end without a list, whatever version it has meanwhile.
pub fn has_yet_to_take_max_ages(group: Group, env: &Env) -> bool {
    let has_list = env.map.is_some_and(|map| map.max_ages().version > 0);
    newer_max_ages(group, env).is_some() || has_list && group.state.check_serving().is_err()
}

/// The map's list, if the shard should take it now. A restore refuses any, and ends without one.
pub fn max_ages_to_take<'a>(group: Group, env: &Env<'a>) -> Option<&'a MaxAgeRules> {
    let (list, state) = (newer_max_ages(group, env)?, group.state);
    // A map from before the restore's epoch may lack the backup's rules.
    // And one that is older than another member's may lack a raise that was made during the restore.
    let is_map_too_old = state.max_ages().version == 0
        && (env.epoch() < state.epoch() || state.was_restored() && lags(group, env));
    (state.check_serving().is_ok() && !is_map_too_old).then_some(list)
}

/// Whether a leader may have had a list queued for this shard.
pub(super) fn may_have_waited_for_max_ages(group: Group, env: &Env) -> bool {
    newer_max_ages(group, env).is_some_and(|list| spread_of(list, env).is_some())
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
