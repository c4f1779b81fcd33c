# Restored records expired, and their group was not told

**Found by** an independent test, with a worker that took 0.7 s a batch.

**How it showed.** A room of 1,000 records with a maximum age was restored. The group got 327 of them and a `trimmed`, and no `missed` for the other 673.

**Cause.** A restored record is shown at its old position and stored at a new one. A group's counters go by stored positions, and two places compared them with a shown trim mark: a walk that goes on amid a log, and a trim that is reported as it happens. The shown mark lay far below the counter, so the records seemed to have been given already.

**Fix.** Both now get the stored mark too. We looked at the other callers of `tell_if_missed`, and they had it already. Using the trim's own version would have needed no new field, but would have sent a `missed` for every trim during a walk.

**Tests.** `a_group_is_told_of_restored_records_that_expire_before_it_has_them`, and `..._that_are_trimmed_before_it_has_them`.

**Cost.** Eight bytes for each change that waits in a leader's queue.
