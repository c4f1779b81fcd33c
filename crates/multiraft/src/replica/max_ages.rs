//! Passes the maximum ages of the cluster's map on to the shard.
//!
//! Any leader that finds its shard with an older list proposes the map's, so nothing has to keep
//! track of which shards have been reached. A shard ignores a list that is not newer than its own.

use flotilla_shard::Command;
use flotilla_types::{MaxAgeRules, ShardId};

use super::Replica;
use super::leadership::Leadership;
use crate::env::Env;

impl Replica {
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
            self.propose_commands(lead, [Command::set_max_ages(list)], self.wall_bounds(env), env);
            lead.max_ages_index = self.consensus.entries().last();
        }
    }
}
