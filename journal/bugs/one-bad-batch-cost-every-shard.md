# One bad batch or block in a last copy cost every shard on the node

**How it showed.** Two disks were lost, and the third had one bad batch in its WAL. The new life kept nothing after that batch, so
`recover` lost the later writes of every shard. And one bad block of request ids could keep an engine from loading, which then went to
`set-aside/` with all its shards.

**Cause.** The salvage stopped at the first gap, as a record does not name the entry before it. A start reads the request ids that are
dated ahead of their shard's clock, and those have no second copy.

**Fix.** The salvage reads on. A replica takes its next entries if they follow its committed ones, or have the term of the entry before
them: one leader made both, so Raft's log matching holds for all that precedes. A record whose entries begin a new term names the term of the entry before them,
so the same check holds across any number of elections. A snapshot is taken too, once a later batch has shown that the engine holds every checkpoint so far. So is the refill of a log-only replica, if its log holds the snapshot's last entry.
A skip to a leader's log rests on nothing earlier, but gives up entries, so it is undone unless a refill follows. Anything else ends that replica's salvage. A start
leaves ids that it cannot read in the engine, where the write that needs one stops that replica alone.

**Tests.** `recover::a_bad_batch_in_the_last_wal_costs_only_the_shards_that_wrote_to_it`,
`a_shard_that_changed_its_leader_after_a_bad_batch_of_another_loses_nothing`, `a_shard_whose_first_election_after_a_bad_batch_of_another_failed_loses_nothing`,
`a_shard_that_took_a_snapshot_after_a_bad_batch_of_another_loses_nothing`, `a_snapshot_past_a_bad_batch_is_not_taken_if_the_engine_lacks_it`,
`a_copy_that_became_log_only_after_a_bad_batch_and_was_refilled_loses_nothing` and the two after it,
`entries_past_a_bad_batch_are_not_joined_to_those_that_it_replaced` and `a_later_leaders_entries_past_a_bad_batch_are_not_joined_to_those_that_it_replaced`, among the simulator's stories;
`last_copy::the_last_copy_keeps_what_other_shards_wrote_after_the_damage_in_its_wal`, with real processes; and the shard's
`damage::a_bad_block_of_request_ids_does_not_keep_the_engine_from_loading`.

**Cost.** About 16 bytes of log for each replica at each change of leader. The term is written as a vote for a replica that cannot exist, and the true vote follows it in the same batch.
So an earlier build of format 4 reads the new logs rightly. In a log that such a build wrote, a shard stops at a new term unless all its entries are known to be committed.
A first fix inferred the term, which held for one election only.

## What stays open

A shard that had an entry in the bad batch still loses what follows. The log holds commands, whose outcomes depend on all before them.
Applied across the hole, a guard that failed could pass, and records would get other positions than clients were told. That would trade a
loss that `recover` announces for wrong answers that nothing does.

No rule can do better. Take two histories that differ only in the bad batch: in one it set a key to A, and in the other to B. The next entry is guarded on A.
It was acknowledged in the first and refused in the second, and the disks that are left hold the same readable bytes in both. So whatever `recover` does with that
entry is wrong in one of them, unless it stops at the hole and says so. Even a plain put may have been a retry that the missing entry had already carried out.
Only another copy would help, and this is the third of three to fail.

A copy that became log-only after the bad batch and was never refilled goes back to what it had before, so it cannot lend its tail to another.
Everything may be lost with an engine of which both copies of a root, the manifest, a header or a vote are bad.
`last_copy::the_last_copy_keeps_what_follows_the_damage_in_its_wal` is expected to fail.
