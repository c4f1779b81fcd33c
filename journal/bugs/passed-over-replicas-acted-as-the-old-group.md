# Two replicas that `recover` passed over could act as the old group

**How it showed.** Two replicas were damaged, and `recover` carried on from an older copy in quarantine. Their nodes restarted out of its
reach, forgot the damage, elected a leader, and took writes.

**Cause.** A replica was fenced only when the survivor heard from it, and only in memory.

**Fix.** A fence is a record of the log, and is saved in checkpoints. If the replicas that a rescue passes over are a majority, `recover`
fences them first, and waits until each reports that as synced. If the rescue then never comes and the group goes on, a fenced replica
asks its leader to replace it.

**Tests.** `recover::two_damaged_replicas_that_were_passed_over_never_act_as_the_old_group` and `a_replica_that_was_fenced_in_vain_is_replaced`,
among the simulator's stories.

**Cost.** A new kind of record, and one more byte in a fenced replica's saved form. Older directories are read as they are. An older
version refuses a directory that holds either, as undecodable. `recover` takes one more round for such shards.
