# Writes waited for a catch-up beside a lost disk, or while a learner was added

**How it showed.** One follower was far behind. The other came back with an empty disk, or died while the leader was adding a learner. No write was taken until the catch-up ended.

**Cause.** A leader rebased nobody if it knew the third disk to be lost, nor with any change of members unapplied.

**Fix.** Neither condition was in the model, whose rebase knows nothing of the third disk, and whose learner is always there. Only a change of voters now prevents
a rebase. The first could go once [a gap came from the WAL](bug-a-rebase-lost-data-to-a-bad-block.md), so that a rebase no longer puts off the second copy until a snapshot ends.

**Tests.** `writes_resume_though_the_absent_replicas_disk_is_known_to_be_lost` and `writes_resume_though_a_learner_is_being_added`.

**Cost.** If the leader's disk is lost too before the gap is filled, the writes since the rebase go with the older ones that only it had. That was already so when the third disk was dead and nobody knew.

## What still waits

| When | Why |
|---|---|
| The disk is new, emptied or restored, and the third node is away | No fix is safe. The lost disk and the absent node may have acknowledged a write, and the two that are left cannot tell that from a run in which they did not |
| The absent replica is log-only, or has not said that it is complete | A second skip would leave entries on one disk. Both would have to keep their logs and fill gaps from any peer, which is not modelled. Not tried |
| The voters are changing | The model shows that a rebase then loses data: `RebaseWhileMembersChange` |
| The two are overloaded | A choice. Rebases would add to the load. A limit on that wait was not tried |
| Neither has the current state | A write's outcome needs the state, and the tail that must be applied first has no bound |
