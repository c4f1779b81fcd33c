# A backup paired new rules with logs that it had copied before them

**How it showed.** While a backup ran, a log was given ten years, and then its prefix a short age. The cluster kept the log. The one that was restored from the backup emptied it.

**Cause.** A log's own age is copied with its shard, and the rules were read at the end. That made a combination which had never been in force. Reading them at the start
has the mirror image: a rule is raised, and then a log's own age is removed.

**Fix.** They are read at both ends, and the backup holds rules under which no log has a shorter age than under either list. An unchanged list is kept as it is.

**Tests.** `backup::a_rule_that_is_set_during_a_backup_expires_no_log_that_was_spared_from_it`, and those in `backup/src/max_ages.rs`.

**Cost.** A rule that was added or shortened during a backup may have to be set again after the restore, and one may show the longest age in place of none.
The backup fails if the two lists together are over the limits for one. No format changed.

**Not covered.** A rule that is raised and then lowered again within one backup counts as unchanged.
