# Giving up damage brought deleted keys back

**Found by** an independent test, on one real node, in three ways.

| Trigger | What happened |
|---|---|
| A sector with a partition's deletes could be read for a moment after it was given up | The purge saw the deletes, and discarded the mark that dropped the keys. The next job failed on the sector, passed over it, and kept the older values |
| A bad block held the newer changes, and the segment with the older values had a bad index that was still cached | Nothing could name the partition, so nothing was dropped. The purge passed over the first hole, and read the second through the cache |
| Only an index was bad, and cached | The purge met no damage and kept the segment. The shard's own check went past the cache and failed for ever, and the list hid the hole |

**Cause.** A hole that was given up counted as empty only for a reader whose read of it failed again.

**Fix.** Cursors and chunk readers ask the engine's list of holes first, so a hole fails for everyone. I first meant to make it *empty* for everyone, as was suggested. Failing is the path that the tests of a lasting bad sector already cover, and it is safe before the drops are saved too.
That matters, because a purge can discard the mark between the checkpoint that saves it and the moment of giving up. So the holes are closed off before any shard drops anything, and opened again if the attempt is refused.

The list is not stored. After a restart an older hole might be readable, while a newer one that hid it has gone. So a compaction takes the oldest run with a hole first. Storing the list in the manifest would need a new format, and would only spare the operator a second run.

**Tests.** `a_hole_that_is_closed_off_or_given_up_stays_one_though_its_sector_can_be_read_again` in the engine. The shard's `losses` tests now also run with warm caches, and with sectors that mend once they are listed. No test shows the order of compactions.

**Cost.** One atomic load for each block that a cursor opens. On a node that has given damage up, also a read lock until it restarts.
