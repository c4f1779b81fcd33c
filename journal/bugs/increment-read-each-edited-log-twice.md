# An increment searched the new records of every log that had ever been edited

An independent test's measurement showed it: an increment of 90,000 rooms with one old replacement each took 366 s, where a whole backup took 9.5 s.

**Cause.** To learn whether a replacement is new, the increment looked for a marker among its log's new records. That is a search of every run for each such log.

**Fix.** Every edit rewrites the log's state, which has a version. A log whose state is no newer than the last copy is not searched. One with a new edit still is.

**Measured** once each, with 30,000 rooms on a busy machine: the increment took 18.2 s before and 6.7 s after, and a whole backup 3.4 s and 3.2 s. The full size was not run again.

**Test.** `an_increment_reads_new_records_only_once_in_a_log_with_no_new_edit`.

**Cost.** One more lookup of a mark for each log with a replacement.
