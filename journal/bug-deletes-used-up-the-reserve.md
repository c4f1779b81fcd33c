# Deletes used up a full cluster's reserve, and then no delete worked

**How it showed.** A full cluster took batches of 4,000 deletes, or of maximum ages, until no byte was free. Deletes then timed out for good.

**Cause.** Such writes skipped every check of space, but their tombstones, marks and request ids take some. Compaction stops taking space at
three eighths of the reserve, so it could no longer collect them.

**Fix.** Once a member of a full shard has under half of the reserve, they are rationed to 32 KiB/s on each node, with a burst of 1 MiB.
A log's maximum age is then refused, since its mark is never garbage. Refusing them all would have left no way out for disks that something
else has filled.

**What remains.** Dropping a log or a partition leaves a small mark for good, even if there was nothing to drop. Those are the best way out, so
they are only rationed. A client that drops names which never existed can still spend the reserve, at 32 KiB/s for each leader.
So can one that trims them. Leaving the mark out would take a read for every drop, and a fixed total would lock out a large and honest clean-up.
The marked test is `dropping_logs_that_never_existed_takes_no_lasting_space` in `shard`'s `tenants`.

**Test.** The story `resources::deletes_are_rationed_once_half_of_the_reserve_is_spent_and_a_small_one_still_passes`.

**Cost.** A clean-up is slow down there. Beats carry one more bit of health, which an older node neither sets nor reads.
