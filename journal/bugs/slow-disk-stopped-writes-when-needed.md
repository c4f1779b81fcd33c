# A slow disk that had fallen behind stopped writes when it was needed

**How it showed.** One node's flushes took 300 or 400 ms while the other two went on at full speed. When one of those was killed, every shard stopped for 5 to 21 s.

**Causes, and their fixes.**

1. *It was congested by then*, and took no entries until a checkpoint ended. A slow disk now [keeps room](../../docs/internals/leadership.md#a-slow-follower): from one and a half checkpoints
   it is sent nothing that the others can commit without it. It also grants catch-up in small amounts, since 111 MB of that once went into one sync of 16 s.
2. *It counted a page of log for every batch*, though hundreds shared a sync. It now counts what each sync wrote, after a restart too.
3. *Checkpoints, compactions and new segments synced as they pleased*, and each of the log's syncs waited behind theirs. While a neighbour is down or slow, they now take turns (`disk/sync_turns.rs`).
4. *The log waited for new segments*, once for 8 s, since making one takes five flushes and there was one to spare. Up to 8 MiB of them are now kept in stock. A slow disk fills one in steps of 4 MiB or four groups,
   and leaves it short if the log is waiting. It also makes the next spare before it deletes old segments, for which the log once waited 13 s.

**Tests.** The faults `slow-disk-beside-dead` and `long-slow-disk-beside-dead`. In `slow_disks`: `a_slow_disk_that_has_fallen_behind_takes_writes_when_it_is_needed` and
`batches_that_share_a_slow_sync_count_only_for_what_it_writes`. Also `a_disk_that_turns_slow_has_spares_in_stock`, and the tests in `sync_turns.rs`, `pool.rs` and `segment.rs`.
For catch-up: `a_catch_up_leaves_a_slow_disk_the_room_that_it_keeps` and `a_slow_disk_takes_little_catch_up_into_one_sync`.

**Measured.** With flushes of 400 ms the longest stall is now 1.6 to 2.4 s: with the suite's small log, and with checkpoints of 128 MiB after 80 s at 12,000 large writes a second.

**What failed.** With the first three alone, flushes of 0.8 s still stalled shards for 11.5 s. Taking the log for idle whenever it was not in a sync let others in while its write waited for the file system's journal.

A follower was also spared while the other was behind a stalled link, and writes took that link's round trip: `a_slow_disk_is_not_spared_while_the_other_follower_is_behind_a_stalled_link`.
And a checkpoint waited out the first 5 s of a failover even on a node that refused writes until it ended. No run showed that: `a_checkpoint_that_writes_wait_for_does_not_wait_out_the_failover`.

**Cost.** A slow follower is left behind sooner, and becomes log-only when it is needed. Its checkpoints then take longer, and so does saving the cluster map.
Every log takes up to 8 MiB more, and one that is at its cap keeps that much less for neighbours, or a quarter less if it is small. Beats have one more flag, which earlier versions ignore.

**What is left.** A sync that has begun cannot be put off, and on ext4 it can take four flushes. So flushes of a second still [break the 5 s](slow-disk-beside-a-dead-node.md).
