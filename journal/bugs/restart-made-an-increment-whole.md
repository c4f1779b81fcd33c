# A failover and then a restart made the next increment a whole copy

An independent test found it. It came with [the check of a shard's time](increment-lacked-revived-records.md), and was never released.

**How it showed.** After a backup, a shard with a maximum age changed its leader and took one write, and then all three nodes restarted. The next increment copied the shard whole, in 6 tries of 6. Release 0.4 copied 300 bytes.

**Cause.** The write was not yet known to be committed, so the restart took the gap of its leap for a skip's. Only skips had noted their time, and an increment does not go on over a skip with none.

**Fix.** From format 8 a leap notes its time too. The time counts only once the gap is doubted, so a failover alone is judged as before.

**What was rejected.** Trusting such a gap. The write may have been in the tail of a copy of the disks, and the backup of a history that dropped it and let records expire.

**Tests.** `an_increment_goes_on_over_a_leap_that_a_restart_has_doubted_unless_it_saw_a_later_time`, and `a_leap_with_its_time_keeps_its_bytes`.

**Cost.** About five bytes in the header for each leap that is kept. A room's past shards leave those times out, since nodes of 0.4 may read them.
