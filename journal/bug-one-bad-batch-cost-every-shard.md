# One bad batch or block in a last copy cost every shard on the node

**How it showed.** Two disks were lost, and the third had one bad batch in its WAL. The new life kept nothing after that batch, so
`recover` lost the later writes of every shard. And one bad block of request ids could keep an engine from loading, which then went to
`set-aside/` with all its shards.

**Cause.** The salvage stopped at the first gap, as a record does not name the entry before it. A start reads the request ids that are
dated ahead of their shard's clock, and those have no second copy.

**Fix.** The salvage reads on. A replica takes its next entries if they follow its committed ones, or have the term of the entry before
them: one leader made both, so Raft's log matching holds for all that precedes. Anything else ends that replica's salvage. A start
leaves ids that it cannot read in the engine, where the write that needs one stops that replica alone.

**Tests.** `recover::a_bad_batch_in_the_last_wal_costs_only_the_shards_that_wrote_to_it` and
`entries_past_a_bad_batch_are_not_joined_to_those_that_it_replaced`, among the simulator's stories;
`last_copy::the_last_copy_keeps_what_other_shards_wrote_after_the_damage_in_its_wal`, with real processes; and the shard's
`damage::a_bad_block_of_request_ids_does_not_keep_the_engine_from_loading`. **Cost.** None.

## What stays open

A shard that had an entry in the bad batch still loses what follows. The log holds commands, whose outcomes depend on all before them.
Applied across the hole, a guard that failed could pass, and records would get other positions than clients were told. That would trade a
loss that `recover` announces for wrong answers that nothing does. A shard whose next entry begins a new term stops too, since the missing
batch may have replaced the entries before it. So does an engine of which both copies of a root, the manifest, a header or a vote are bad.
`last_copy::the_last_copy_keeps_what_follows_the_damage_in_its_wal` is expected to fail.
