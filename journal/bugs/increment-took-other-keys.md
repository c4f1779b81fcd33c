# An increment was taken with another set of keys

It was known as `increment-with-other-keys`. An independent test found it, and those below.

**How it showed.** A base was encrypted for a daily and a spare key, and an increment for the daily one alone, or the other way round. The command said nothing, and the spare key then could not open the whole backup. Slices were not compared either.

**Cause.** Each file is sealed for whatever keys the key file has, and the only check was that one of them opens the base.

**Fix.** A run compares its keys with those of the last manifest and of every receipt. Each of its keys must open the file alone, and the file's header must have as many recipients. I had thought that the manifest must list its recipients, but this needs no new format, and so covers older backups.

**Tests.** `an_increment_is_refused_unless_each_of_the_backups_keys_opens_it`, `keys_are_all_of_a_files_only_if_they_are_the_same_set`, and a slice in `an_encrypted_backup_shows_no_text_and_restores_only_with_one_of_its_keys`.

**Cost.** Each receipt is read twice. Slices of a base that were begun together with different keys spoil their destination, and say so.

## A long key file was cut

Only its first 64 KiB were read, so the last two of 33 keys opened nothing. A longer file is now refused (`a_file_that_is_too_long_is_refused_and_not_cut`).

## A damaged header ended the increments

A flipped bit in an earlier manifest's header looked like another key, which stopped every run. Once the key has opened the last manifest, that now counts as damage, and the run copies everything. So it does for an increment's receipts (`an_increment_copies_everything_if_an_earlier_manifests_header_is_damaged`).
