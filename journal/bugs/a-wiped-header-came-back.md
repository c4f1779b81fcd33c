# After an upgrade, a torn write that had been wiped could pass for damage

**How it showed.** In 1 of 54,000 random histories of the log, some of which began under the code of earlier versions. They had kills, power
losses, failed syncs and a full disk, also during recovery. The log was called damaged, though it held every batch.

**Cause.** An earlier version begins a segment where the slots now are. A power loss tore such a write. The first start of this version wiped its header,
but that sync failed. The next start saw the zeros in the page cache, and put its copy of the last group in the same segment, past the slots.
Another power loss brought the header back. It named a later batch than the copy, so replay took the copy's batches for lost.

**Fix.** A walk that begins in a segment passes over a torn write in the slots, if it has yet to meet an intact group. That hides no damage: the walk
expects the batch of the segment's first intact group, so nothing can be missing before it. What is written has not changed.

**Test.** `a_torn_write_where_the_slots_would_be_is_no_damage_though_wiping_it_has_failed`.

**A salvage stumbled on it too,** if the segment before was gone. It went on from the batch that the header named, and so passed over the copy behind it.
It now takes no number from a torn write in a slot. Test: `a_torn_write_where_the_slots_would_be_hides_no_copy_from_a_salvage`.
