# A restored room's positions fall below its stored cursors

**Superseded** in format 7, where [a restored room keeps its positions](../decisions/restored-positions.md).

An independent test found it (P3). After `--partition lobby --as` another name, five new messages at 25 to 29 counted as read, since the restored cursor was 3,039.

**Cause.** The restore appends at the target shard's next positions, and cannot know which values are positions.

**Test.** `partition_restore::a_position_that_was_stored_in_a_partition_skips_nothing_after_its_restore` shows the fix. The one after it shows the refusal below.

The target's counter must first pass the source's. These ways were weighed by reading the code, and the last was built:

- **Using up versions with deletes** needs no new format. But each is an item in every change feed, the gap can be many millions, and across epochs it is beyond reach.
- **The jump that a recovery makes** leaves a gap in the shard's history. Reads from the stored cursors would then be refused, and the shard's other readers would be treated as after a recovery.
- **Raising the counter by itself.** The progress key now also holds the backup's counter, and from format 6 on the shard goes past it when that key is put. A separate command would have needed a new call.

**Cost.** Whoever may write one partition can do that, so it reaches at most 2^36 into the shard's span, however often it is asked. That is a sixteenth of what a recovery skips. Further than that, or if it has spans, the shard [skips](rollback-reused-versions.md#five-more-ways-in).
In a shard that was raised so far, a position of an unrelated history passes once in 128 times.

**A backup of a later epoch.** A shard cannot go into a later epoch than its cluster, whose next recovery would then hand the same positions out again. There, for an unrelated history, and before the upgrade is finalized,
the command at first only warned. We thought that refusing would leave no way to get the room back. That was wrong: `recover --epoch` raises a whole cluster's epoch and loses nothing.
So the command now sees from its claim's version whether the shard has passed the backup's counter. If not, it takes the claim back and names that command.

That costs an administrator's help and a reset of every feed, which is why the restore does not do it unasked. A restore that release 0.2 began is still finished, with the warning.

**Format 5.** An independent test (OB4) found that this refused three in four restores `--as` another name in one cluster, until its upgrade was finalized. The claim must not raise the counter there, since a replica of 0.2 would not.
But 0.2 knows the command that jumps. So applying the claim leaves a wish in memory, the leader proposes a jump, and the command asks again for up to a second. A leader that still runs 0.2 does not, and the restore is refused as before.
A flag to go on with a warning would have brought the skipped records back. The cost is one more test of memory each time a leader applies entries.
Test: `partition_restore::in_format_5_a_room_is_restored_as_any_other_above_its_old_positions`.
