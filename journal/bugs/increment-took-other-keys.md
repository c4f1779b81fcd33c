# An increment was taken with another set of keys

It is open, as `increment-with-other-keys`. An independent test found it.

**How it showed.** A base was encrypted for a daily and a spare key, and an increment for the daily one alone, or the other way round. The command said nothing, and the spare key then could not open the whole backup.

**Cause.** Each file is sealed for whatever keys the key file has, and the only check is that one of them opens the base. By reading, the slices of one backup are not compared either.

**The fix that was not built.** The sealed manifest and receipts would list their recipients, and a run that writes would refuse another set. That changes the backup's format.

**Test.** The marked `an_increment_is_refused_unless_each_of_the_backups_keys_opens_it`.
