//! Passes the maximum ages of the cluster's map on to the shard.
//!
//! Any leader that finds its shard with an older list proposes the map's, so nothing has to keep
//! track of which shards have been reached. A shard ignores a list that is not newer than its own.

use std::time::Duration;

use bytes::Bytes;
use flotilla_shard::{Command, MaxAgeHistory};
use flotilla_types::{MaxAgeRules, ShardId};

use super::Replica;
use super::leadership::{Leadership, TICK_GRID};
use crate::env::Env;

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

    /// The directory takes none: its log is the history of the map.
    pub(super) fn newer_max_ages<'a>(&self, env: &Env<'a>) -> Option<&'a MaxAgeRules> {
        let list = env.map?.max_ages();
        let is_newer = list.version > self.state.max_ages().version;
        (is_newer && self.shard != ShardId::DIRECTORY).then_some(list)
    }

    /// One at a time. A restore refuses the list, and ends without one.
    pub(super) fn follow_max_ages(&mut self, lead: &mut Leadership, env: &Env) {
        if let Some(list) = self.newer_max_ages(env)
            && self.consensus.entries().applied() >= lead.max_ages_index
            && self.state.check_serving().is_ok()
            && !env.backlogged
        {
            let due = *lead.max_ages_at.get_or_insert_with(|| env.now + self.delay_for(list, env));
            if env.now < due {
                return lead.tick_by(due);
            }
            lead.max_ages_at = None;
            self.propose_commands(lead, [Command::set_max_ages(list)], self.wall_bounds(env), env);
            lead.max_ages_index = self.consensus.entries().last();
        }
    }

    /// Every leader hears of a list at once, and tens of thousands of copies would stall the node.
    /// A shard that waits takes only the latest list, so many changes cost little more than one.
    fn delay_for(&self, list: &MaxAgeRules, env: &Env) -> Duration {
        let names =
            list.rules.iter().map(|it| it.prefix.len() + it.log.as_ref().map_or(0, Bytes::len));
        let bytes: usize = names.map(|bytes| bytes + RULE_BYTES).sum();
        let checkpoints = bytes as f64 * env.even_share / env.config.checkpoint_bytes as f64;
        let spread = TIME_FOR_A_CHECKPOINT.mul_f64(checkpoints).min(LONGEST_SPREAD);
        if spread < TICK_GRID { Duration::ZERO } else { self.jitter(spread, env) }
    }
}
