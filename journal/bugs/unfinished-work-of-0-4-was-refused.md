# Work that release 0.4 had begun was refused, with advice that did not help

An independent test found both cases. They came with other fixes, and were never released. Neither lost anything, and 0.4's command could still finish the work.

**A partition's restore.** It was interrupted under 0.4, and run again with this release, which called it "an unfinished restore of something else" (4 of 4). [The new guards](partition-restore-cut-a-renewal-short.md) had changed the plan's hash, so as not to carry on from a progress key that does not show which puts were its own.
But that matters only once a key with a TTL has been put, or a stream's `config`, which now comes later. The plan now knows 0.4's hash and the steps that both have in common, and takes the work over until then. After that it names the cause, and the way on.
The test is `a_restore_that_release_0_4_began_goes_on_unless_it_has_put_a_key_that_is_to_expire`. Its hash was read from the progress key of the real 0.4.

**An import.** 0.4 took `--part 1` after a file without `--part`, and [this release does not](import-lost-or-doubled-data-in-silence.md). If such an import was half done, the refusal advised `--part 2`, which is refused too. By reading, the same goes for a part that begins at the very time at which the last one ended.
A ledger does not show which release wrote it, so letting every begun file through would weaken both checks. They stay, and the message and the manual now say to finish that import with 0.4.
