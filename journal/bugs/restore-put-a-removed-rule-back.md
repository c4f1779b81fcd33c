# A later slice or a rerun put back a rule that had been removed

An independent test found it, and the two other symptoms below.

**How it showed.** A backup had a rule that was not wanted. The operator removed it during the restore, and was told that it had gone. The next slice, or a rerun, added it again, and all 40 records expired. Every command exited with 0.
A restore in 68 slices also made the first shards forget their own gap, so 23 of 300 lost cursors were taken. And seven restores in 50 slices took positions past 2^53.

**Cause.** Each run added whichever rules the cluster lacked, and raised the epoch. It could not tell a rule that was never added from one that had been removed.

**Fix.** One change of the directory adds the rules, raises the epoch and notes the backup's id in the map. A run that finds its id there changes nothing.

**What was rejected.** Skipping the step once any shard is claimed needs no new format. But a run that is killed between the rules and its first claim leaves no trace, and the removal then succeeds at once. Claiming first fails the other way: a rerun would skip rules that were never added, and one of those may be what spares a record.

**Tests.** `a_restore_that_is_run_again_does_not_put_back_a_rule_that_was_removed` and `the_slices_of_a_restore_share_one_epoch_and_one_with_no_shard_succeeds`.
`a_restore_can_be_run_again_after_the_directory_has_been_recovered` had required that the removed rule come back, and now requires that it does not.

**Cost.** Nine bytes in the map, from format 8. The command refuses a cluster that has an earlier format in force, where release 0.4's command still works. It no longer waits for fresh routes.

## Two smaller faults of slices

A slice with no shard exited with 1 if the others had ended, and now succeeds.

A slice found damage in another slice's files only after it had claimed every shard. It now first lists all files, and so finds any that is missing or has the wrong length (`a_slice_claims_no_shard_if_another_slices_file_is_missing`).
A flipped bit is still found only by its own slice, since finding it sooner means that one machine reads the whole backup. That costs a new cluster which has served nobody.

By reading, a restore that was stopped during its last check of the streams could not be run again, and never printed the address. The rerun now does both before it says that the backup has already been restored.
