# Damage to the last log write passed for a torn write

**How it showed.** C was down, and A and B acknowledged a write. One bit of it flipped in B's log, and B lost power. B dropped the write
as torn, and made a majority with C that had never heard of it.

**The cause.** A later header proves that a group was synced, but the last has none. The stamp file says so too, but is not synced, so
the power loss took it back.

**The fix.** Each write comes with a page of parity, within the one sync. A synced group was whole, so recovery can rebuild one bad page
of it, its header included, and then writes it again. A torn write that lacks one page is rebuilt too, and one that lacks more is dropped
as before, so neither raises a suspicion.

**The tests.** `last_write`, in `crates/wal`, harms each page of groups of several sizes, and cuts the power at each step of the repair.
With real processes: `disks::a_flipped_bit_in_the_last_write_and_a_power_loss_lose_nothing`.

**The cost.** Each sync writes 4 KiB more: twice the bytes for a group of one page, and 6% more for one of 64 KiB. The log takes one
page more for each segment, and 8 bytes for each group. There is no further sync. The format keeps its version, since readers have always passed over
pages that hold no group: old logs are read as they are, and the old code reads new ones.

**What failed.** At first the parity page stayed in the log. That halved what a log of small syncs can hold, so followers needed
snapshots sooner and small logs overran their caps. Five stories and several seeds failed.

Then the parity lay where the next group begins. In 2,718 random histories a bit of the last synced batch was flipped, and in 15 it was lost unnoticed,
since the power had failed during the next write and garbled the parity too. So parity now goes to two slots at the start of the segment, in turn:
`a_bad_page_and_a_power_loss_during_the_next_write_lose_nothing`. That costs a second `pwrite` in each sync, to another place in the file, and one more page of each segment.
A segment that older code has begun has a group where the slots would be, and is finished in the old way, with the old gap. Older code reads
the new logs, but does not look in the slots, so it can rebuild nothing.

At first recovery, too, wrote its parity to a slot. But a node that was killed may have its last group in the page cache alone, and the other slot then guards the
last synced one. A power loss during the restart could garble it: `a_bad_page_a_kill_in_the_next_write_and_a_power_loss_in_the_restart_lose_nothing`.
So recovery leaves the slots alone until its seal is synced.

It then put that parity behind its copy of the last group, and that was wrong too. A power loss could keep the parity and neither group. The next recovery
sealed the log where the lost group had been, and the parity fitted whatever came next. So a dropped batch returned, in 2 of 60,000 random histories,
and with one flipped bit it took the place of a synced one: `what_a_restart_has_dropped_does_not_take_the_place_of_a_later_write`. Recovery now writes
no parity at all. It needs none, since its seal vouches for the copy before anything is acknowledged.

**What is left.** Two bad pages. An honest power loss can leave [those very bytes](../decisions/what-no-node-can-know.md#the-last-write-before-a-power-loss).
