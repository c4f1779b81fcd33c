# A restore is overdue on a narrow link

An independent test found it (Z11), in 0.2 too. With the command on 2 Mbit/s and records of 1 MB, `restore` ended after 60 s with "the request is overdue".

**Cause, as read.** Up to 32 chunks share the link, and a node gives each `ARRIVAL_LIMIT` in all.

**Fix.** The bytes on their way are bounded by a window. It starts at 1 MiB, grows by each chunk that is taken within 5 s, and halves with each that takes 15 s. A chunk that is overdue all the same is sent again, unless it had the link to itself.

**Turned down.** Cutting the count of chunks after one is overdue wastes a minute at each cut, and small chunks would raise the count again just before large ones came. A longer limit on the node would let idle callers hold its memory for longer.

**Cost.** On a fast link the window takes a few round trips to open. One chunk must still arrive within a minute, which for a record of 1 MiB takes about 150 kbit/s.

**Test.** `slow_backups::a_restore_ends_though_many_shards_share_a_narrow_link`. Its 12 MiB take two minutes on that link.
