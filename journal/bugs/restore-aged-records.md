# A restore expired records under the backup's rule

**How it showed.** Records were 1 s old in a backup with a rule of 20 s. The new cluster had 30 days for the same prefix. The restore took
30 s, succeeded, and left none of them.

**Cause.** The first chunk installs the backup's rules. Each later step advanced the shard's time, and the last made permanent what that had expired.

**Fix.** A step of a restore is stamped with no elapsed time, and so is the jump to a new epoch, which may come between two steps. Ignoring
the time when a step is applied would have done too, but replicas that replay an old log would then differ from those that had applied it.

**Test.** `records_do_not_age_while_they_are_being_restored`, in `shard`.

**Cost.** An idle shard loses up to an hour of its time at a new epoch, so its records expire that much later. No format changed.
