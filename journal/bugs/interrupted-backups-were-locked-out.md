# Two interrupted runs locked a backup job out

An independent test found it.

**How it showed.** `backup --incremental --digest` was stopped twice. Every later run said that the backup had been altered.

**Cause.** A rerun completes the increment that was begun, and starts the next without printing the first one's digest. The run after it required that digest.

**Fix.** The digest of an earlier increment is accepted. It says nothing of the later files, so the run warns and rests on none. A rerun also reports the digest of the increment that it completes. Printing alone would not do, since a run can be stopped between the manifest and the printing.

**Test.** `a_run_with_an_earlier_digest_rests_on_nothing_that_it_does_not_cover`.

**Cost.** That increment is a whole copy. A parent's digest in each manifest would avoid it, but anybody who can write to the destination could then append a forged increment that passes.
