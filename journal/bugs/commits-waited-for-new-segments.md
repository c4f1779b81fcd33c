# On a slow disk, commits waited for new segments of the log

**How it showed.** One node's syncs took 0.8 s and another was killed, at 60 writes/s of 3 KB. Writes resumed after 6.7 to 8.3 s, against 2.1 s with records of 100 bytes.

**Cause.** A young or lightly used log has segments of 128 KiB. On a slow disk each group filled one, and the next then waited for a new spare, which takes two more syncs.

**Fix.** A new segment holds at least eight groups like the last one that ended a segment, up to 4 MiB, and one of that size is filled without pausing for syncs.

**What failed.** Stretching the present file while no spare is ready never waits, and passed a test of power cuts. But a segment's header gives only its first size, so a file
that was cut short could then lose several synced groups and pass for a torn write.

**Test.** `a_young_log_with_large_groups_does_not_need_a_new_segment_for_each`.

**Cost.** A young log with large groups takes up to 12 MiB. The two small spares that exist when a disk turns slow are still used first, and each can cost a wait.
