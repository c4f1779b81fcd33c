# The log that was kept for a dead node filled the other disks

**How it showed.** Three nodes held 8 MiB, with 700 MiB free beyond `disk_reserve`. One died. The others' logs grew until every write got
`DISK_FULL`, and there was nothing to delete. With somewhat more room, writers were slowed for up to 47 s.

**Cause.** The log kept 2 GiB for neighbours however little was free, and knew nothing of the reserve.

**Fix.** The node gives the log an allowance. Batches that only neighbours want go before the free space falls to where writers are slowed.
That is checked at least once a second, so it also holds when something else fills an idle node's disk. The log keeps the files that its
own writer goes through between two checkpoints, since a full disk might not give them back.

**Tests.** `space::wanted_batches_give_way_to_the_free_space_that_writers_need` in `wal`. With real nodes,
`shared_log::the_log_that_is_kept_for_a_dead_node_is_given_up_on_a_disk_that_is_short_of_room`.

**Cost.** On a disk with less free than `disk_reserve` and 20 checkpoints, a neighbour that misses a checkpoint's worth gets snapshots.
