# A set of snapshots held no replica of a shard that was moving

**Found by** an independent test (O8).

**How it showed.** While a cluster grew from 3 nodes to 12, the new disks were snapshotted, and 20 s later the old ones. After a restore, two shards had lost everything.

**Cause.** A replica was deleted as soon as its group was whole elsewhere.

**Fix.** It now leaves its seat, but stays on the disk for an hour, recorded as fenced. The running node counts it nowhere. Any start finds it in quarantine, where `recover` can use it, and a whole group tells it to go again.
That takes no new format. A purge that is asked for, a bad block in it, a disk that runs short, or the shard's return deletes it at once.

**Test.** `recovery_limits::snapshots_from_before_and_after_a_move_keep_every_earlier_write`.

**Cost.** Moves free disk space and memory an hour later, unless the disk is short. A restart within that hour shows such replicas in quarantine for a moment, and begins their hour again.

An independent test (DB3) then lost all of a shard's new nodes, and `recover` began it empty beside these copies. It now takes the best of them if no other replica is left
(`a_shard_that_loses_all_its_replicas_goes_on_from_one_that_it_left_behind`).

The fix also caused a loss (DB4). Once such a shard had been begun afresh, a later `recover` preferred the old copy's longer log to three sound replicas.
It now ignores a quarantined copy on a node that the map does not name, if a sound replica has both a later epoch and a later term
(`a_copy_that_a_move_left_behind_does_not_outrank_a_shard_that_was_begun_afresh_since`). The old copy could still win if its node was down at the first `recover`, had since been given the shard again,
and had yet to get its snapshot at the second. So a node to which the shard is only moving counts as one that the map does not name. The same test has the case.

Such a copy also made `recover` wait for its old voters (DB6). It is now ignored too if a sound replica has committed all that it holds.

An independent test (LB1) then moved a shard twice, and restarted a node with the older copy. That copy, now in quarantine, hid the later one on a running node, so `recover` lost a write that it could have kept.
Kept copies now compete whenever all that was found was itself left behind. The unit test above has the case. They also compete beside members that are all damaged or diverged, unless those can go on without a rescue.

At first a replica was kept only if its node's map had moved the shard away. DB3's test then failed once in three runs. By reading, a small shard can move before its old node has that map.

A review then saw that a node's own daily purge deleted the copies too, so any set of snapshots had a chance of meeting one. Such a round has a third of `erase_within`, and now gives a quarter of that to the copies' hour.
A copy that had caught up for the round before it left holds nothing that the round must remove, so moves that go on do not hold a round up. Deleting a copy now counts as a change, or an idle node would have skipped the next round's sifting.
The test is the story `a_purge_that_has_time_waits_for_a_copy_that_a_move_left_behind`.

An independent test (CC1) found that `decommission` was refused for lack of room during that hour. A node's bytes included the copies, and its count of replicas did not, so every replica seemed larger.
Nodes now report that count too (`copies_that_moves_have_left_behind_make_no_replica_seem_larger`).

**Turned down.** Leaving the replica in its seat would have shown in `status`, `/stoppable`, `/readyz` and the neighbours, and held up purges.

## What remained

The known issue `snapshots-miss-a-move`, for a set that took longer than the replica was kept. We argued that nothing could be done: a node is not told of snapshots, must delete in the end, and must do so at once for `purge --wait`.
That was true of the node, and overlooked both `recover` and the operator. [Such a set is now refused, and can be announced](../decisions/whole-snapshots.md).
