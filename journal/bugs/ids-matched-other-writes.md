# A request id could match another write

What it leaves open is superseded by [retiring-format-5](../decisions/retiring-format-5.md#request-ids-of-old-formats).

**Found by** a review (J25, J39).

**How it showed.** A test found two puts with one fingerprint. Under one id, the second was acknowledged and never applied (J25).
Just after an upgrade from 0.1, an id could be chosen to stand for one in another user's partition, whose write was then refused (J39).

**Cause.** A fingerprint had 32 bits. And ids of the dates that format 3 had used kept [its form](id-stood-for-one-in-another-partition.md), so that a retry across the upgrade would not run twice.

**Fix.** In format 6 every write is of kind 7. It is remembered with 64 bits, of which the low half is the old fingerprint, and always under the hashed id.
An id of format 3's dates is looked for in both forms, whatever its write's kind, since a leader with an old map may log the retry in format 5.

Refusing those dates as expired was dropped on paper: one id from a fast clock under 0.1 would have stopped all writes.

**Tests.** `no_other_write_with_the_same_id_is_taken_for_a_retry` and `no_id_stands_for_one_in_another_partition_just_after_an_upgrade_from_format_3` now send in format 6, and have no marks.
`a_write_with_a_date_that_format_3_used_runs_once_in_whatever_formats_it_is_sent` guards the retries.

**Cost.** An id takes 36 bytes of memory, where it took 32, and 5 more on disk. The speed was not measured. A backup that holds such ids needs a cluster in format 6.

**What is left** is `ids-from-before-the-upgrade`, until those ids expire, and no fix exists. Take two writes A and B with one id, that the old format remembers by the same bytes: any two in format 3, which stored no fingerprint, and two with the same 32 bits in format 5.
In one run A is applied before the upgrade, and in the other B. Both are overwritten, and the log is compacted, so the shard holds the same bytes. Then A arrives. In the first run it is owed its outcome, and in the second it must not be acknowledged.
Answering "unknown" in both would be true. But it would deny every retry across the upgrade the outcome that it is promised. In format 5 that would catch one misuse in four billion, and for the ids of 0.1 every one.
It would still break programs that make their ids rightly, for the sake of those that do not, so it was not built.
The marked tests are `no_id_of_format_3_stands_for_one_in_another_partition` and `no_other_write_is_taken_for_a_retry_of_one_in_format_5`.

An independent test (LB3) found a further cost. Once the upgrade is finalized, the `backup` command of 0.2 cannot read the longer fingerprints, and wrongly calls its backup damaged. Nothing is lost, and this release's command completes it.
