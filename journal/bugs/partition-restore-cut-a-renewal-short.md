# A partition's restore gave the backup's TTL to a client's write

An independent test found it.

**How it showed.** A restore was interrupted between putting keys and giving them TTLs. A client put one of them for an hour with the same value, and appended to a stream with a TTL. After the rerun both were gone within 9 s.

**Cause.** The restore took any key with the backup's value for its own. An append cannot renew a stream whose key `alive` has no TTL yet, and nothing looked at the log.

**Fix.** The progress key notes the version that it got in each batch of such keys. A key was absent before its batch, so it is the restore's own only if its version is below that one. One number for all batches would not do, since a client may write between two of them.
A stream whose last record is not the backup's gets its whole TTL. Otherwise the end of its log guards the step.

**Test.** `a_restore_gives_the_backups_ttl_to_no_key_or_stream_that_a_client_has_renewed_meanwhile`.

**Cost.** Up to about 25 bytes in the progress key for each batch of expiring keys, and one read for each stream with a TTL. A restore that release 0.4 left unfinished must be finished by that release, or dropped.
