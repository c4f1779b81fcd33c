# Damage to log that no restart needs cost a node its votes

**How it showed.** A leader keeps checkpointed WAL for a follower that is away. One bit flipped there. When the follower returned, the
scan met the bit, and the leader began a new life. With the third node down, the shard took no write until that node returned.

**The cause.** A reader forgave damage only before the batch at which this start's replay had begun, and that mark never moved.
Readers and recovery also walk a segment from its start, and took damage on the way for damage to what they were asked for.

**The fix.** A read that begins before the last release and fails, for damage or `EIO`, says that those batches are gone, so the follower
gets a snapshot. A walk passes over damaged batches before the first that it was asked for.

**The tests.** `released_damage` and `damage_to_a_released_batch_spares_the_needed_ones_in_its_segment`, in `crates/wal`.

**What failed.** At first a walk also passed over damage between the last intact group and a torn write. The log then resumed behind that group,
below its checkpoint, and would have given new batches numbers that no later start replays. That is now reported as damage:
`a_log_never_ends_before_its_checkpoint_though_a_torn_write_follows_a_bad_page`.

**The cost.** None. `EIO` in a segment that a start must read still ends the node, with its files untouched.
