# A read error that passed during a start lost writes

**Who found it.** Independent tests, W1 and W2. Both came from [an earlier fix](bad-sector-kept-a-node-down.md), and neither was released.

**How it showed.** After a power loss, `EIO` on the log's last pages lost the acknowledged writes in them. And 1.5 s of `EIO` on one page of the log or of `identity`, as two nodes of three started, stopped every shard until `recover`.

**The cause.** A start took a page that had failed for 40 ms for blank, and acted on that for good. The unsynced stamp trailed the log, so its end looked torn and was overwritten.
Elsewhere the blank page was damage, and each node ended its incarnation without asking who else had.

**The fix.** Any unreadable page fails the log's recovery, before that changes anything. The node then asks for 5 s whether other nodes hold all its shards.
Only if they do does it give the log up, and only the salvage after that reads past bad pages. Otherwise it exits, and the next start reads again.

For checksummed small files the earlier fix is undone: the node exits, and names the file. Without its identity or its map it cannot ask the others. A stamp with a bad page is still replaced.

**Not chosen.** Calling such a log damaged would have turned W1 into W2. Waiting without end, as for a missing folder, would not notice that the error had passed.

**The tests.** `bad_sectors` in `crates/wal`, and `a_read_error_that_passes_costs_a_node_that_is_needed_only_a_restart`. Three tests of the earlier fix demanded the faulty behaviour, and were replaced.

**The cost.** A lasting bad sector anywhere in the pages that a start reads costs a refill, even in a spare segment. D3 is open again for `identity` and `membership`, and S8 for a node that is needed: `bad-sector-stops-a-start`.

## The same rule for every file

An independent test (A1) found the same mistake in the stamp: an error that passed destroyed the proof in `stamp_dir`, and beside a dead peer the shard then waited for a vouch.
That file is now replaced only when the disk is judged, and the node first asks the others, as for its log.

The guess that a node cannot ask without its identity or its map was wrong. `seat` or `founding` names its cluster, a seed has the map, and its address gives its seat.
So if `identity` or `membership` cannot be read, it asks before it opens the directory. If every shard can do without it, it empties the file, which then counts as damaged. That fixes D3.

A node that is needed still exits: `bad-sector-stops-a-start`. It could be taught to do without a spare segment, but no fix is possible for a page that may hold writes. In one run the error passes a second later, and in another it lasts. To go on without the file loses writes in the first.

**The tests.** `a_stamp_file_that_cannot_be_read_is_replaced_only_once_the_disk_is_judged`, and those in `io_errors`.

**The cost.** If a page in `stamp_dir` stays unreadable, a node that is needed exits until the file is deleted, as its message says.

## The older page proved an old copy

It was a wrong guess that one readable page of a stamp is proof enough. An independent test (DB5) took a disk back by one batch, and made the newer page unreadable. The node counted at once, and an acknowledged write was lost.
Now a stamp with an unreadable page proves nothing: `a_stamp_with_a_page_that_cannot_be_read_proves_no_old_copy`.

## So did one beside a garbled page

That was left open as `damaged-stamp-proves-a-copy`, since a garbled page looks like one that a power cut tore while a start rewrote it for the same batch.

**The fix.** Only a new batch takes the other page, and a start rewrites the newer page in place. The two are then at most one sync apart, and a sync is one checksummed group of the log.
So a page that is alone proves a log only if that goes beyond it, by the boot that the page names. A torn write always leaves such a log, and an old copy never does. A blank page counts as a garbled one, so a new file gets both at once.

**The same mistake elsewhere.** A start that accepted no proof overwrote only one page, so the other still proved the disk if the process died before its first batch. It now overwrites both.

**Not chosen.** Calling every garbled page a reboot would have made some power cuts cost a vouch in spite of `stamp_dir`. A third page for the start's note would have changed the file.

**The tests.** In `custody`: `a_stamp_with_a_flipped_bit_proves_no_old_copy`, and the three after it. The one that cuts the power at every step passes unchanged.

**The cost.** One more sync of `stamp_dir` at an unproved start. A garbled older page now counts as a reboot.

## A spare segment

**The fix.** If a stamp outside the disk names the last batch that can have been acknowledged, and the readable log ends exactly there, later segments hold nothing. A start replaces those that it cannot read, and goes on. In every other case it fails as before, with nothing changed.

**The tests.** `a_spare_that_cannot_be_read_is_replaced_only_if_the_rest_is_known_to_hold_every_write` spoils every page in turn. `a_node_that_is_needed_starts_with_a_bad_sector_in_a_spare_segment` has lost its mark.

**What stays open.** After a reboot with no `stamp_dir`, a spare cannot be told from the segment with the last writes, which is W1. The marked test now reboots. Doing without the unused end of the segment in use, or a `membership` that peers could supply, is possible and was not built.
A review found two more cases by reading, and neither was run. A start fails on the first pages of a segment that no replay needs. And a running node exits if a read of later batches crosses a bad page of such old ones. To drop that segment at once could cost a log-only voter its gap, for an error that may pass.
