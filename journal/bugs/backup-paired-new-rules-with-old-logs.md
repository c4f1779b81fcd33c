# A backup paired new rules with logs that it had copied before them

**How it showed.** While a backup ran, a log was given ten years, and then its prefix a short age. The cluster kept the log. The one that was restored from the backup emptied it.

**Cause.** A log's own age is copied with its shard, and the rules were read at the end. That made a combination which had never been in force. Reading them at the start
has the mirror image: a rule is raised, and then a log's own age is removed.

**Fix.** Each shard's copy has always begun with the rules of its own moment. The backup holds rules under which no log has a shorter age than under any of those lists, or those
at its start and end. An unchanged list is kept as it is, and one that is older than the backup's first does not count.

**What failed.** At first only the two ends counted. A rule that was raised and lowered again in between, while a log had no age of its own, still had the restore empty that log.
And the backup failed if the two lists together were over the limits for one, which any user could bring about.

**Tests.** `backup::a_rule_that_is_set_during_a_backup_expires_no_log_that_was_spared_from_it`, the two after it, and those in `control/src/longer_ages.rs`.

**Cost.** A rule that was added or shortened during a backup may have to be set again after the restore, and one may show the longest age in place of none.
If a rule that was removed meanwhile finds no room in the list, a wider one takes its age, and so keeps other logs for longer too. No format changed.
