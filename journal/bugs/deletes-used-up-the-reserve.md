# Deletes used up a full cluster's reserve, and then no delete worked

**How it showed.** A full cluster took batches of 4,000 deletes, or of maximum ages, until no byte was free. Deletes then timed out for good.

**Cause.** Such writes skipped every check of space, but their tombstones, marks and request ids take some. Compaction stops taking space at
three eighths of the reserve, so it could no longer collect them.

**Fix.** Once a member of a full shard has under half of the reserve, they are rationed to 32 KiB/s on each node, with a burst of 1 MiB.
A log's maximum age is then refused, since its mark is never garbage. Refusing them all would have left no way out for disks that something
else has filled.

**Test.** The story `resources::deletes_are_rationed_once_half_of_the_reserve_is_spent_and_a_small_one_still_passes`.

**Cost.** A clean-up is slow down there. Beats carry one more bit of health, which an older node neither sets nor reads.

## Trims of logs that never existed

**How it showed.** A trim or a drop leaves a mark for good, even if there was no such log. A client that sent them could still spend the
whole reserve, at 32 KiB/s for each leader.

**Fix.** Below half of the reserve, a leader looks for the log before it proposes the write. If one has neither a record nor a mark, the
batch is refused as `DISK_FULL`. No new log can be made on a full shard, so the marks are bounded by the logs that it has. While there is
room, such a mark is data like any other.

**Tests.** The story `resources::cutting_logs_that_never_existed_cannot_spend_the_rest_of_the_reserve`, and
`a_cut_of_a_log_that_never_existed_is_told_from_any_other` in `shard`.

On three real nodes that were full, batches of such trims were refused from 20 s on, with over 400 MiB of the 1 GiB still free.

**Cost.** Down there a trim waits for a read, one at a time in each shard, and is refused as `OVERLOADED` after 1 s in the queue.
In the simulator a shard then took about 200 trims a second with reads of up to 5 ms, and 20 with reads of up to 50 ms.

**Rejected on paper.** To leave the mark out would change what readers are told, and what an old log replays to. A fixed total would lock
out a large and honest clean-up. The engine's filters need no read, but are too often wrong. A drop of a whole partition is not checked,
and must be before the protocol offers it.
