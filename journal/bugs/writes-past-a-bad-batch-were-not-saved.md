# `recover` saved none of the writes that followed a bad batch

**Found by** an independent test of release 0.4. It had been taken off the known issues as a limit.

**How it showed.** Two disks were lost, and one bit had flipped in the third's WAL, in the tenth of 100 writes. The other 90 were in neither the shard nor a file.

**Cause.** Salvage stops a shard at a hole, rightly, and sets the WAL aside. `recover` asked only replicas for later entries.

**Fix.** Before a rescue, `recover` has every node with files in `set-aside/` read the WALs there, and stream the entries that come after the survivor's last. They are saved in the usual file, and never applied. A WAL counts only if an incarnation that the map or a replica knows wrote it, since another cluster's writes must not be offered for repeating. A commit index marks no entry from before a hole as committed. If the reading fails, the shards stay down, as for any writes that cannot be saved.

**Not chosen.** Having salvage keep the entries in a file of their own needs a new stored format, and does nothing for a disk that release 0.4 salvaged. Asking shard by shard would read the WAL once for each.

**Tests.** `the_last_copy_keeps_an_unbroken_history_up_to_the_damage_in_its_wal_and_says_so` keeps its assertions, and now requires the file to have just the later write. Also `entries_that_the_survivor_has_or_that_a_later_leader_replaced_are_left_out`.

**Cost.** One reading of each such WAL. A node of release 0.4 that has set files aside cannot be asked, so it must be upgraded first, or the run needs `--abandon-later-entries`.

**What is left.** The writes in the bad batch itself. And if a node that had been refilled loses `state/` too, while no replica is left anywhere, nothing knows its incarnation. Its WAL then stays in `set-aside/` unread.
