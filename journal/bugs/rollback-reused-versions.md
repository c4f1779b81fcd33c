# A cluster that went back to copies handed out its versions again

*Superseded in format 7, by [leaps and skips](../decisions/leaps-and-skips.md).*

**Found by** a review (J21).

**How it showed.** Every node was restored from copies of one moment, and clients were let in before `recover`. The next put got the version of one that had been lost, so a stale guard passed, and a cursor skipped records.

**Cause.** To the nodes that is a power loss on all machines, after which they simply go on.

**Fix.** In format 6 a shard goes on from a random place at least 2^32 further, after both. Each replica that is found on an unproved disk suspects a rollback. A report from a voter whose disk is proved ends that, and so does applying a skip of a later term
than any disk had. A leader that still suspects one proposes the skip before any write. The skip starts a span, as a recovery does, so a cursor from a second start on the same copies is refused where it would pass over records.

**Tests.** `recovery_limits::a_cluster_whose_every_node_went_back_hands_out_no_version_twice`, the story `a_shard_skips_versions_after_a_power_loss_on_all_its_nodes_and_not_on_fewer`, and the shard's two tests whose names begin with `a_skip`.

**Cost.** Versions and positions leap after a reboot of all of a shard's machines, and take five bytes from then on. The shard then refuses a position beyond its next, as a recovered one does. An epoch has room for a thousand skips, after which
the shard runs into the next, and its feeds are reset once. The write path gains a test of each entry's first byte.

## Options

| Option | Verdict |
|---|---|
| A new epoch for the cluster | Every shard would wait for the directory, and every feed would be reset and every increment be whole, after a plain power loss. A skip undoes nothing, so only a feed that has seen lost writes is reset |
| A jump with no span | Copies are often taken with the machines off, so the history that is lost has skipped too. Half the time it went further, and its cursors would pass over the new records |
| A jump that grows with the clock | That orders the two histories, but trusts clocks, and at 2^20 a second uses up an epoch in 200 days |
| Skip whenever a rebooted node leads | Needs no new message, but each single reboot would have a third of its shards skip |
| Stop suspecting on hearing from a leader | That leader may die before its skip is committed |

## Five more ways in

The first three need a lost history that had skipped too, as it has when the copies were taken with the machines off.

**An increment left records out** (an independent test, OB3). `restore --partition` from the lost history's backup raised the counter within the present span, so the shard seemed to have come from there.
A shard that has spans now skips past the backup's counter, by a random number that the command adds to its progress key. One that has none cannot have lost a history, and is raised as before, so that its positions stay small.
Test: `a_partitions_restore_does_not_make_a_lost_historys_backup_this_ones`.

**A lost cursor passed after one more skip** (an independent test, DC4). It then lay between two spans, and in epoch 0 a shard took any such cursor. Spans now note which of them a skip began, and from the first of those on a cursor in a gap is refused.
Test: `a_cursor_of_a_lost_history_is_refused_after_a_further_skip_too`.

**A restored room refused its cursors** (an independent test, OB6). Each shard draws its own skips, so one shard's positions lie in another's gaps. For that reason our first fix of DC4 was undone within the hour.
A cursor in a gap is now taken if its log has never had a record below it since the partition was last dropped, and so is a trim that removes nothing. That takes a lookup. A list of restored rooms in the header would have spared it, but needs a bound.
Tests: `a_cursor_that_a_restored_room_had_stored_is_taken_though_it_falls_in_a_skip`, and `partition_restore::a_cursor_between_two_skips_is_taken_by_a_restored_room_and_not_where_it_would_pass_a_record`.

An independent test (RE1) found that such a room still refused them if the target's log had once been trimmed or dropped, or had expired. The restore now first trims those logs past the backup's counter,
at the cost of a read for each log. A reader from a stored cursor is then told of that trim, and gets every record.

**Plain reboots made calls fail** (an independent test, DC5). After about eleven skips, `restore --partition` could not take another cluster's shard that far. It now skips to anywhere in the first three quarters of the epoch.
And a shard that has only ever skipped takes 2^53 - 1 for the end again. Its refusal of other positions speaks of a recovery or a restore, since gateways of 0.2 know that error by its text.
Tests: `a_shard_goes_past_the_backup_of_one_that_has_skipped_a_hundred_times`, and `after_any_number_of_skips_a_shard_takes_its_own_cursors_those_near_them_and_javascripts_largest`.

**A restart forgot the suspicion** (a review). A node whose disk had been confirmed, and which restarted before the skip was committed, counted as proved and told its peers so. A replica now logs the term that a skip must exceed, before its disk is confirmed.
Written at a vouch, that record cost the election a sync, and a story of 700 ms syncs took over 5 s. We moved it into the wait before the vouch, in two ways. Each still added a sync there, and the story still failed.
It has no slack, and seems to pass by its draws (`restart-of-all`). After a vouch on a slow disk the record now goes with the replica's next vote, which adds no sync and leaves a gap until then. Keeping the disk unproved until the skip would have needed no record, but it would wait for an absent peer again after a `vouch`. Test: the story `a_shard_skips_though_its_nodes_restart_between_a_power_loss_and_its_first_write`.

**What those cost.**

- After two skips, a position that a client has made up may be refused, unless it is within 2^22 of a real one. The simulator's load draws such positions, so its judge now allows that refusal beyond 2^32, and over 2^21 from every version that the shard gave out.
- A recovery's allowance for lost writes, 2^28, would take one lost cursor in 16, since a skip picks from 2^32 places. After a skip it is 2^22, so a reader of more lost writes than that is refused, and one lost cursor in 1,000 still passes (`foreign-position-passes`).
  We first cut it to 2^17, for the same odds as elsewhere. A restore from yesterday's backup would then have refused the readers of any busy shard.
- Whoever may write one partition can make its shard skip. A skip of over 2^40 resets the shard's feeds, which is possible twelve times in an epoch.
- A backup of a shard that has skipped needs a cluster of format 6.

## A kill just after a vouch

**Found by** an independent test (RE2). Nodes were killed as `vouch` returned, and most guards on lost versions then passed, on fast disks too.

**Cause.** The stamp was confirmed in the turn that took the vouch, before the replicas had recorded that they owe a skip. The restart then passed for proved.

**Fix.** After a vouch the stamp waits until no replica is rejoining, and until all that was logged by then is synced. The simulator's model of the disk had a vouch saved by the next turn, and now by that confirmation.

**Test.** `a_shard_skips_though_its_nodes_are_killed_just_after_a_vouch`. **Cost.** A node that dies within a sync of its vouch waits for another, as the manual already allows.

## What remains

`rollback-without-recover`. Format 5 has no skip. A slow disk has the gap above. Copies that include the stamps pass for a restart of the processes, byte for byte, and skipping at each restart of a whole cluster would be the only answer.
