# Damage to the last log write passed for a torn write

**How it showed.** C was down, and A and B acknowledged a write. One bit of it flipped in B's log, and B lost power. B dropped the write
as torn, and made a majority with C that had never heard of it.

**The cause.** A later header proves that a group was synced, but the last has none. The stamp file says so too, but is not synced, so
the power loss took it back.

**The fix.** Each write ends with a page of parity, within the one sync. A synced group was whole, so recovery can rebuild one bad page
of it, its header included, and then writes it again. A torn write that lacks one page is rebuilt too, and one that lacks more is dropped
as before, so neither raises a suspicion. The next group begins on the parity page. If its header lands, that proves the sync instead.

**The tests.** `last_write`, in `crates/wal`, harms each page of groups of several sizes, and cuts the power at each step of the repair.
With real processes: `disks::a_flipped_bit_in_the_last_write_and_a_power_loss_lose_nothing`.

**The cost.** Each sync writes 4 KiB more: twice the bytes for a group of one page, and 6% more for one of 64 KiB. The log takes one
page more for each segment, and 8 bytes for each group. There is no further sync. The format keeps its version, since readers have always passed over
pages that hold no group: old logs are read as they are, and the old code reads new ones.

**What failed.** At first the parity page stayed in the log. That halved what a log of small syncs can hold, so followers needed
snapshots sooner and small logs overran their caps. Five stories and several seeds failed.

**What is left.** Two bad pages: both in the group, or one there and a parity page that a torn next write has garbled. An interrupted
write may garble every page that it touches, so an honest power loss can leave those very bytes, and then the node must resume without suspicion.
Only a second sync can tell the two apart, and `stamp_dir` is that.

In 6,000 random histories of writes, releases and power cuts, no undamaged log was reported or lost a batch. In 2,718 of them a bit of the last synced batch was flipped.
It was rebuilt or reported in all but 15, in each of which the power had failed during a later write. Parity in two fixed pages of each segment, written in turn, would be
out of that write's reach. We have not tried it: it takes a second write in each sync, and moves the first group of every segment.
