# A purge skipped a replica that had moved away during the one before

**Who found it.** A review, SR1, after an independent test's lead. It was never released.

**How it showed.** In the simulator, `purge --wait` succeeded on a node whose files still held an erased record.

**The cause.** A round does no work if some counters show that nothing has changed since the last. A replica that left just after a round had looked at it was counted as gone, though its copy was kept. The next round deleted that copy, which changed no counter.

**The fix.** Deleting a kept copy now counts as a change. That came with [the wait for such copies](snapshots-missed-a-move.md).

**The test.** `a_replica_that_moves_away_during_a_purge_is_removed_by_the_next` tries 80 timings. Without the fix it fails with the purge 300 ms ahead of the move.

**The cost.** None that was seen.
