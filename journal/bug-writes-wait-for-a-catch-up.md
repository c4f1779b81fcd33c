# Writes waited for a catch-up while a learner was added

**How it showed.** One follower was far behind. The other died while the leader was adding a learner. No write was taken until the catch-up ended.

**Cause.** A leader rebased nobody with any change of members unapplied.

**Fix.** That condition was not in the model, whose learner is always there. Only a change of voters now prevents a rebase.

**Test.** `writes_resume_though_a_learner_is_being_added`.

**What failed.** Writes also wait if the third disk is known to be lost, and a rebase was allowed there too. But the voter's tail is then of no use without the leader's disk.
When that was lost before the gap had been filled, `recover` dropped writes that had been acknowledged since the rebase, in five runs of five. With no rebase they would not have been
acknowledged, so the change was undone. `a_write_that_is_acknowledged_beside_a_lost_disk_outlasts_the_loss_of_another` keeps it so.

## What still waits

| When | Why |
|---|---|
| The disk is new, emptied or restored, and the third node is away | No fix is safe. The lost disk and the absent node may have acknowledged a write, and the two that are left cannot tell that from a run in which they did not |
| The absent replica is log-only, or has not said that it is complete | A second skip would leave entries on one disk. Both would have to keep their logs and fill gaps from any peer, which is not modelled. Not tried |
| The absent replica's disk is known to be lost | A rebase would acknowledge writes that one more lost disk takes away, as above |
| The voters are changing | The model shows that a rebase then loses data: `RebaseWhileMembersChange` |
| The two are overloaded | A choice. Rebases would add to the load. A limit on that wait was not tried |
| Neither has the current state | A write's outcome needs the state, and the tail that must be applied first has no bound |
