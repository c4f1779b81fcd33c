//! Tells the versions of a map that only record the end of moves from those that ask for something new.

use crate::ClusterMap;

impl ClusterMap {
    /// Whether it differs from `earlier` only in which shards are known to have arrived, or in its users. A rebuild makes
    /// several such versions in every second.
    pub fn only_settles(&self, earlier: &ClusterMap) -> bool {
        // There is no wildcard here, so a new field does not compile until it is compared.
        macro_rules! are_the_same {
            ($($field:ident),*) => {{
                let ClusterMap { version: _, previous: _, users: _, $($field),* } = self;
                $(*$field == earlier.$field)&&*
            }};
        }
        are_the_same!(
            format,
            cluster,
            moves_version,
            epochs,
            max_neighbours,
            nodes,
            tokens,
            targets,
            max_ages,
            proposed_max_ages,
            last_backup,
            restored_backup,
            hold,
            reached,
            lineage,
            preferences,
            standbys,
            behind,
            roles
        )
    }
}
