# A watch kept a value that a recovery had given up

**Found by** an independent test, as a lead.

**How it showed.** A watch was shown a put, and then all nodes went back to snapshots from before it. The watch connected again before `recover` was run, and kept that value for good.

**Cause.** Its cursor was older than the put, so the restored leader knew of no change. A cursor of an earlier epoch does cause a reset, but only when it is added, and a new epoch ended no stream.

**Fix.** A `Subscribe` stream ends as `NOT_LEADER` in place of its first reply in a new epoch. So its cursors keep the old epoch, and watches get their state again.

**Test.** `a_watch_gets_its_state_again_after_a_recovery_that_changes_no_leader`. On three real nodes, `flotilla watch` printed the old and the lost value before the fix, and now prints the old one again.

**Cost.** Each new epoch has all subscriptions added again, a plain stub's too. Until `recover` is run, the watch still has the lost value.

**Not taken.** Ending a shard's subscriptions when it applies the new epoch is too late, since a reply may already have given their cursors that epoch.

## After a rollback with no `recover`

**Found by** an independent test (OB1). All nodes went back to copies, and 15 of 24 watches resumed with the lost value.

**Cause.** Both histories had skipped from one counter, and so were close. A cursor from the lost one passed for a recent one of a quiet room.

**Fix.** A watch resumes without its state only from a counter that the shard has been at, as the feed does.

**Test.** `a_watch_of_a_lost_history_is_not_told_that_nothing_has_changed`.
