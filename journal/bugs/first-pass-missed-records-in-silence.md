# A group from the beginning was not told of what went during its first pass

**Found by** an independent test. No release has it.

**How it showed.** A group was made without `from_now`, and its worker died before it acknowledged a batch. Then 480 records were written and trimmed. The worker came back, got the few that were left, and no `missed`.

**Cause.** A walk from nothing took its own first page for the group's beginning, and called all that had gone before it older than the group. But that page is read again until it has been acknowledged, and may come hours after the group was made. Such a walk also skipped the marks, since it has nothing to remove.

**Options.**

| Option | Verdict |
|---|---|
| Fix each shard's counter and time when the group is made, and tell only of what goes later | It has no false alarms. But making a group would need a leader for every shard, a position would need a new layout, and the moment is lost again in a recovery or a restore. Not built |
| **A walk from the beginning is owed every record that a log has ever had** | One rule, which deletes a special case, and also holds after a recovery or a restore |

**Cost.** A first pass has a `missed` for each log that was ever trimmed. That is true, since the group did not get those records, but an alert on `missed` should wait until the group has caught up once.

**Tests.** `groups::a_group_from_the_beginning_is_told_of_records_that_go_before_its_first_pass_has_reached_them`. The fault runs had excused any record from before a `reset`, which every first pass begins with.
