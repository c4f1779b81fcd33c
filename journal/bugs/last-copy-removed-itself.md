# A last copy that held its own removal deleted itself

**How it showed.** A shard moved off a node, which went down with that change committed in its log but not applied. The shard's three
disks were then lost. When the node returned, it applied the entry and deleted the only copy. A rescue that came first did nothing.

**Cause.** The entry shows that the group was whole when it was written, and says nothing of the time at which it is applied.

**Fix.** A replica passes over its own removal. It stays the learner that it was, like one that never got the entry, and goes when its
leader tells it to, or when it asks and a member says that the group is whole. A member that is stopped no longer says so. A rescue
keeps the whole log, and goes on from the last membership that names the survivor.

**Tests.** `recover::a_last_copy_that_holds_its_own_removal_is_kept_and_used` and
`a_group_that_can_read_none_of_its_copies_does_not_tell_an_old_one_to_go`, among the simulator's stories.

**Cost.** Such a copy takes its space until the group answers. No format changes.
