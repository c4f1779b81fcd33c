# The log outgrew its cap behind a slow checkpoint

**How it showed.** About one simulator seed in 3,000 ended with a WAL a few pages over `log_cap`: 20270 on `aede495`, and 8812571 on `6385d69`.

**Cause.** The WAL keeps to its cap only while the batches that are still needed fit in half of it, and nothing enforced that. A congested
node takes no entries, but it still logged votes, installed snapshots and tests of its disk, and each sync takes a page. In seed 8812571
a new node installed one snapshot every millisecond.

**Fix.** Once a restart would replay half of the cap, the host stops raising `writable_through`, and the driver keeps later batches in memory.
To the rest of the host that is a slow disk: nothing is dropped, and nothing that waits for a sync is sent. Only the batches that a checkpoint
waits for are let through, in one sync, so the checkpoint always ends and makes room. Keeping more room in hand would not have been enough,
since a checkpoint can take any time.

**Tests.** `resources::elections_during_a_slow_checkpoint_do_not_take_the_log_over_its_cap`, and
`resources::votes_that_wait_for_room_in_the_log_are_written_when_a_checkpoint_ends`, which also shows that writes resume.

**Cost.** A node whose log is full casts no vote until a checkpoint ends, and after a second it reports a stalled disk. Reads that need it can wait
as long. Writes that need it were waiting already. A log is full at half of the room that it has, and never at less than four times `checkpoint_bytes`.
No format or message changed. The two pages that each restart adds are as before.

## A burst to many shards

**Closed by [a loop for each core](../decisions/loops.md), where each worker has a share.** Until then: a follower takes entries while its lane's part of the batch is under `checkpoint_bytes`, and there are 16 lanes. Congestion is judged only between turns.
In the simulator, a follower that was paused for 560 ms under heavy writes to 320 shards took a log of 2 MiB to 4.6, and with 1,000 shards one of 8 MiB to 16.3.
`resources::what_a_paused_follower_missed_in_many_shards_fits_in_a_small_log` is expected to fail.

A share for each lane would bound it, as it does for [what a strained disk fetches](last-moment-image-outvoted-a-write.md#a-strained-disk-fetches-too).
That was not tried: it would drop appends far sooner on the path of every write, and each drop costs a resync.
