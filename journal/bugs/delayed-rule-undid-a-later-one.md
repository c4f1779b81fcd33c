# A delayed change of maximum ages undid a later one

**How it showed.** Two calls of `SetMaxAges` with one `if_version`, 100 ms apart, both succeeded. And a call that took back a rule which
had yet to arrive did not keep that rule from being accepted afterwards, and deleting records.

**Cause.** The version stayed the same within a batch of changes, and after a call that altered no rule.

**Fix.** Every call that is accepted raises it.

**Test.** `of_two_changes_to_maximum_ages_against_one_version_only_the_first_is_taken`, in `control`.

**Cost.** Commands that are run at once take turns, about two a second. A call that alters nothing now costs an entry in every shard, as others do.
