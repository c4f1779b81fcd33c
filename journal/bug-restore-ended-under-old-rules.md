# A leader that had missed the rules of a restore expired its records

**How it showed.** The new cluster had a short rule for `room/`, and the backup ten years for `room/legal/`. A node was away while the restore added that rule.
It returned during the loading, could not store the new map, and led some shards. The restore succeeded, and those shards were empty.

**Cause.** A shard ends its restore with no list, and takes its leader's. So it did not help that every shard had gone by the new list before.

**Fix.** A node takes the last step only once its map has the restore's epoch, which is raised after the rules are saved. The claim always had that condition.
That is also why a second run, which finds the rules saved and does not wait for them, lost nothing in a trial.

**Test.** `backup::a_leader_that_has_missed_the_rules_of_a_restore_expires_nothing`.

**Cost.** The restore waits for such a leader, or times out. No format changed.

**Not covered,** by reading: such a node takes over in the moment between the last step and the list that follows it, or the new cluster was in that epoch before it had the rules.
