# After a recovery, a group that began from now got all of history

**Found by** an independent reading of the promises. The manual said so, but a push worker would have notified users of every old message.

**Cause.** No cursor crosses a recovery, and nothing remembered where the group had begun.

**Fix.** In format 8 a group's position keeps the shard's counter at its start. After a `reset` the walk begins there, if the surviving history has stood at that counter. Two histories never give one number to different writes, so all below it came before the start. Restored records are stored above it, and come.

| Option | Verdict |
|---|---|
| Store the first cursors apart, and go back to them | They do not cross a recovery either |
| Have the member drop records by position or date | A restored room keeps both, and must come again |
| If the start was lost, begin where the histories parted | We built this, and its test showed that it passes over the survivor's uncommitted tail. The lost leader may have dropped such a write, and acknowledged its retry after the start |
| **If the start was lost, begin at the beginning** | Chosen |

**What is left.** A group that began in format 7 has no start until it is reset from now. A restored cluster has other shards, so its groups begin at the beginning. What the group had acknowledged since its start comes again.

**Tests.** `after_a_recovery_a_group_from_now_gets_all_but_what_is_shown_to_precede_its_start`, and `a_group_outlasts_a_restart_and_goes_back_to_its_start_after_a_recovery_and_to_the_beginning_after_a_restore`.

**Cost.** Up to 10 bytes for each shard in such a group's cursors, and a new layout of a position.
