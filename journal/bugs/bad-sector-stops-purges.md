# One bad sector stops a lone node's purges

**Who found it.** An independent test, W4. What this entry leaves open was closed by [giving damage up](../decisions/giving-up-damage.md).

**How it showed.** Deleted bytes of a sound shard were still stored after 480 s, with `erase_within` at 40 s. Release 0.2.0 removed them after 430 s.

**The cause.** A purge compacts a partition with a bad block as a whole. Since [a compaction keeps a last copy](compaction-gave-up-a-last-copy.md), it gets past that block only after a refill.

**The fix.** When compactions meet such a block twice during a purge, its keys get a partition of their own. The rest is purged as usual, and so are the other runs' segments that overlap those keys.
The purge then wipes the free space and ends, claims nothing, and `status` names damage. Nothing is given up, so the keys are back if the error passes. Counting every try again would have brought back that loss of data.

**What stays open.** The block's own segment is kept whole. The first marked test turned out to have its removed value in that very segment, so it still fails. To punch out the segment's other pages,
the engine would have to know that no old snapshot reads them. A purge that claims nothing also keeps the WAL. Beyond 64 such blocks, whole partitions are passed over.

Punching those pages would not be enough either. A block shares pages with its neighbours and with the segment's index, and a write to such a page could tear what is a last copy. The index would first have to move to a blob of its own, which changes the format. That was not built.
For removed bytes within the bad block itself no fix exists. The error may pass, and then the block's other keys are owed, or it may last.

**The tests.** `a_purge_removes_what_lies_far_from_a_block_that_cannot_be_read`, the model `purges_go_around_bad_sectors_and_give_nothing_up`, and the marked `a_purge_removes_what_shares_a_segment_with_a_block_that_cannot_be_read`.

**The cost.** Up to two more partitions for each block.
