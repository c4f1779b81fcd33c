# After one bad block of marks, other shards' trimmed records never left the disk

**How it showed.** A bad block spanned a slot that no replica had. Long after its replicas were refilled, another shard trimmed 8 MB, and none
of it was ever collected.

**Cause.** Only the slots of replicas are dropped, so the rest of the block's range stays lost. The garbage rule read marks ahead to the end
of their key space, that scan failed for the lost range, and an error means "keep".

**Fix.** If reading ahead fails, the rule reads only the slot that it is judging.

**Test.** `a_bad_block_of_marks_does_not_keep_other_shards_trimmed_records_for_ever` in `shard`'s `hazards`.

**Cost.** Beside a lost range, a compaction makes two scans of marks for each slot.
