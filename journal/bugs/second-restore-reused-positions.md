# A second restore or recovery handed out the same positions again

*Superseded in part. Random starts have replaced the date: see [Histories without dates](../decisions/histories-without-dates.md).*

**How it showed.** Two restores of one backup both began at the base of the same epoch. So did two runs of `recover` on the same copies.
A client of the first history could then pass a stale guard in the second, or skip its records.

**Cause.** Both runs start from the same bytes, and nothing else went into the first position.

**Fix.** A shard's first write in an epoch other than 0 skips 8,000 versions for each second since 2026, by the date in its stamp. The later
history thus begins above the earlier. [Epochs](../decisions/epochs.md) rejected the clock for the high bits, where a wrong year would use up the range.
Here it moves within half of one epoch, so a wrong clock only fails to help. Writes of format 3 skip nothing, and old logs replay as before.

**What is left, and why.** The positions still meet if the first history took over 8,000 writes a second in one shard on average, was
itself recovered, or still runs, or if clocks are wrong, or after 2060. No fix can cover every case. The second run may have the very
same bytes and clock readings as the first, and no way to reach it. It must then begin above whatever the first went on to hand out, which has no
bound, and which it cannot know. Chance can make the two differ, but cannot order them. Only the operator knows, and has `--epoch`.

**Tests.** `a_later_restore_of_one_backup_begins_above_what_an_earlier_one_handed_out` and
`a_later_recovery_from_the_same_copies_begins_above_an_earlier_one`, in `shard`.

**Cost.** An epoch is sure to have room for only 2^43 writes to a shard, where it had 2^44.
