# A root that was cut short, and then a full disk, ended the node

**How it showed.** Simulator seed 62028, on `aede495`. Nothing was lost.

**Cause.** Rewriting the root needed a new page, and a failed write of a root is never tried again, since the other may have been written.

**Fix.** Before a manifest is saved, a root that is short is given its page. If the disk refuses, nothing has changed, and the commit waits for
room like any other.

**Test.** `a_root_that_is_cut_short_on_a_full_disk_only_makes_commits_wait_for_room` in the engine's `hazards`.

**Cost.** Two calls of `fstat` for each manifest.
