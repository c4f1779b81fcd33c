# A room that is restored over old logs turns cursors away

**Found by** an independent test (FE2 and FE3). It was open in 0.3, as `restored-over-old-logs`, and is fixed by [keeping a restored room's positions](../decisions/restored-positions.md). That also fixed a sibling that needed no earlier log: a trim that removed nothing made a restored room refuse a later cursor. The rest of this entry is as it was then. Both came with [the refusal of cursors between skips](rollback-reused-versions.md).

**How it showed.** Over a dropped partition, a stream's stored offset got 410, though every record was there (FE2). Over a dropped log that was empty in the backup, a stored cursor got `INVALID` (FE3).

**Cause.** A shard refuses a cursor in a gap if its log once lost records below it. So the restore trims such logs past the backup's counter, and readers are told of that trim. It does so after a whole partition's drop too, which needs none, and it knows only the logs that have records in the backup.

**No fix was built.** A read does not say which kind of removal left its mark, and the target's empty logs are not listed. The earlier changes were not undone, since without them an increment lost records and a lost cursor passed.

**Tests.** The marked `a_room_that_is_restored_over_a_dropped_one_shows_no_trim_after_a_stored_cursor` and `a_log_that_was_empty_in_the_backup_takes_its_stored_cursor_over_one_that_was_trimmed`. Both are now part of `restored_positions::a_restored_room_takes_the_cursors_that_its_old_shard_gave_and_no_others_whatever_it_once_held`.
