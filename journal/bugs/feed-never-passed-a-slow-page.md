# A feed never passed a page that was slow to read

**Found by** an independent test (RC1). Release 0.2.0 has it too.

**How it showed.** 6,000 rooms each had an erased message, and each read of the disk took 2 ms. The feed gave nothing in 61 s.

**Cause.** Each edited log is a read of its own, and a page counted only its bytes. A page that was still being read after 10 s was taken for one that the consumer had left waiting, and was asked for again.

**Fix.** Such a read counts as a seek, so a page has at most 256. The 10 s count from when the page has been read.

**Tests.** `a_page_has_only_so_many_edited_logs_since_each_is_a_read_of_its_own` and `a_page_that_takes_long_to_read_is_not_thrown_away`.

The same case then gave 4,118 records in those 61 s, at a steady rate. Left to run, it gave all 6,000 in 92 s, with reads of 4 ms.

`flotilla changes` had also said that no leader served the shard. A feed cannot tell that from a slow page, so it now names both causes. Only those words changed, and they have no test.

**Cost.** More pages, each with its probe, where many logs have been edited.

**Not taken.** Ending a page by the clock, since a shard reads none. So a consumer with a short timeout can still give up on a page on a far slower disk. Walks that were given up still run to their ends.
