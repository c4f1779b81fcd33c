# A leader that had missed the rules of a restore expired its records

*Superseded in part, and what stayed open is closed: see [Rules after a recovery](../decisions/rules-after-a-recovery.md) and [Histories without dates](../decisions/histories-without-dates.md).*

**How it showed.** The new cluster had a short rule for `room/`, and the backup ten years for `room/legal/`. A node was away while the restore added that rule.
It returned during the loading, could not store the new map, and led some shards. The restore succeeded, and those shards were empty.

**Cause.** A shard ends its restore with no list, and takes its leader's. So it did not help that every shard had gone by the new list before.

**Fix.** A leader gives a shard its first list only once its map has the shard's epoch, which a restore raises after the rules are saved.
That is also why a second run, which finds the rules saved and does not wait for them, lost nothing in a trial.

**Test.** `backup::a_leader_that_has_missed_the_rules_of_a_restore_expires_nothing`.

**What failed.** At first it was the restore's last step that waited for such a map. The test then failed on a busy machine,
where the node was handed shards just as they finished: it probably took one over between that step and the list.

**Cost.** No rule expires anything in a restored shard while it has such a leader. No format changed.

## A cluster that was already in that epoch

After `recover --epoch 32` in the new cluster, the old map had the restore's epoch too, and the records were lost as before.
Now a restore begins above the cluster's own epoch. A run that finds chunks loaded does not raise it again.

**Test.** `backup::a_leader_that_missed_a_restores_rules_expires_nothing_though_already_in_its_epoch`.

**Cost.** A run that is interrupted between its first claim and its first chunk uses up an epoch.

## Routes from a node that had missed that epoch

The restore learnt the cluster's epoch from the first node to give it the routes. If that node had missed the last `recover`, the epoch did not rise, and the records were lost again.
Now the restore asks the directory for the version of its map once the rules are saved, and takes the epoch from routes that are at least that new. So every map with a later epoch has the rules.
It reads the cluster's own rules in the same way, since a node that was cut off could have shown it one that had been removed.

**Test.** `backup::a_leader_that_missed_a_restores_rules_expires_nothing_though_the_routes_are_stale`.

**Cost.** A restore takes up to a second longer, and a second run needs the directory too. No format changed.

## A rule that was raised during the restore

**How it showed.** A restore was paused while loading, and a node stopped. The new cluster's rule for `room/` was raised from 1 ms to ten years, and the command succeeded.
The node returned, could not store the new map, and led some shards. When the restore had finished, 24 records of 50 were gone.

**Cause.** While it loads, a shard has the backup's list. That had a higher version than the map's, so the shard counted as having taken the raise. The node's map had the restore's epoch.

**Fix.** A shard that is being restored counts as having yet to take the map's list. The command then times out, as it already did if the backup's version was the lower.
As after any raise that timed out, the old age may still expire records, and in the same run it did.

**Test.** `a_shard_that_is_being_restored_is_not_said_to_go_by_the_latest_ages`, in `multiraft`.

**Cost.** No change of rules succeeds until a restore has finished. No format changed.

## What stays open

A directory that is recovered from before the restore stays below the shards' epoch. A shard that has no list yet then never takes one, until `recover --epoch` raises the map's.
The same has been seen with no restore, when the directory went back to before a `recover --epoch 20`.
It cannot tell that map from one that lacks the backup's rules, and keeping records is the safer mistake.
Test: `backup::a_first_rule_is_taken_though_the_directory_has_gone_back_to_before_the_restore`.

A backup records the map's epoch, and not the shards'. So one of a cluster with shards in epoch 64 and a map in epoch 2 was restored "in epoch 34", and 37 shards of 40 took no rule there.

**What failed.** Having the directory learn the epoch from the shards was tried in two ways.

- It took the epoch and kept its rules. A short one then expired a record that the backup's forgotten rule had spared.
- It removed every rule first. That was merged, and undone, since it also removes rules that nothing had forgotten. A cluster whose directory had once been recovered was given ten years for `room/legal/`,
  and then the backup above. The restore succeeded, and seconds later no rule was left, with only a line in a node's log to say so. A short rule for `room/` then expired all 40 records under `room/legal/`.
  It also mended nothing in a new cluster that was given that backup.

A rule that does not apply keeps records, and the next `max-age` fails. One that vanishes can lose them.
`backup::a_rule_from_before_that_restore_stays_and_expires_nothing_that_the_backup_spared` guards against both.

## A restore and a recovery that wait for each other

A restore was killed while loading. `status` answered, `backup` said to let the restore finish, and a second run ended it. A change of rules timed out and blamed a lack of leaders, so that message now names restores too.
If the change removed one of the backup's rules, the second run sets it again and times out, and the third carries on.
Test: `backup::a_restore_can_be_run_again_though_one_of_its_rules_was_removed`.

If the directory is recovered as well, no run ends. To set the rule again shortens an age, which a recovered directory allows only once every shard has its rules, and a shard takes none until it is restored.
Such shards could be left out of that count, since they end with no list. Their nodes would have to report them apart, which was not tried. No record is lost, since the cluster has served nobody.
Test: `backup::a_restore_can_be_run_again_after_the_directory_has_been_recovered`.
