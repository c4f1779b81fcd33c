# A test of truncated files failed one run in ten

**How it showed.** `disks::truncated_files_of_any_kind_heal_unaided` gave up waiting until damage to `.heap` was found.

**Cause.** The test was wrong. It demanded a new life, which takes three bad blocks. One or two bad blocks can span all eight shards,
which are then refilled in place, as designed, and the rest of the damage is dropped unread.

**Fix.** For `.heap` alone it also accepts a failed read that is followed by eight installed snapshots. Every later check stays.

**Test.** The same one. **Cost.** None.
