# The edit of a lost record could never be erased

**Found by** an independent test, on one real node. A record was replaced, and the block of its original was given up. `erase` then failed as `NO_SUCH_RECORD`, and the new text stayed in the files and in every backup.

**Cause.** A replacement has a key of its own, and is garbage only below a trim or an expiry.

**Options.** Letting `erase` succeed without a record changes what a command does, and leaves the text until somebody erases what no read shows. Having compaction look for each replacement's record costs a lookup for every edit, and is wrong while a snapshot is half installed.

**Fix.** The listing already reads every mark and pack near the damage. It now notes the replacements whose records it did not meet, and the shard turns them into erasures as it takes its losses.

**Test.** `the_replacement_of_a_record_that_is_given_up_leaves_the_files_and_every_other_stays`.

**Cost.** The listing expands the chunks that it used only to check. Replacements that an earlier release left so are found only if damage is given up near them again.
