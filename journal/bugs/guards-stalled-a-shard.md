# Guards on large values stalled a shard

**How it showed.** 1,024 small batches that each guarded 15 MiB held up every other write to their shard for 35 s.

**Cause.** A guard reads its key's whole value, and a leader admitted a batch by its own size alone.

**Fix.** A leader charges each write with the most that it may read, and keeps the sum for its unapplied writes under 512 MiB. Batches
that may read over 2 MiB get half of that, so single guards and increments still find room. A write that has waited for 1 s and finds none
is refused as `OVERLOADED`, so nothing waits much longer behind it. Only the leader decides, before the write is in the log.

A replica also keeps the versions of up to 256 large values that it has read, until its next checkpoint. That alone would not have
done, since a client can name other keys each time.

**Tests.** The story `resources::a_flood_of_batches_that_read_much_holds_up_no_other_write`, and
`guarding_the_same_large_values_again_does_not_read_them_again` in `shard`.

On three real nodes, with 1,024 batches that guard 15 of 300 such values, another room's put took 0.8 s, and 30.7 s before.

**Cost.** The leader cannot know a cold value's size, so it charges small ones as much. One shard has at most 512 guarded writes or
increments in flight, where it had 1,024, and 16 batches of 16 or more. A burst that it cannot take within a second is refused in part.
