# A node that wakes after another has restarted could cause an election

**How it showed.** In one simulator seed, the return of a paused node cost a shard that it did not hold an election, and 0.6 s.

**The cause.** While it was paused, a neighbour lost power and restarted. On waking it answers the cross-checks that have piled up, and says that it still hears the
old process, since silence is counted in rounds that it has slept through. Those who asked then [keep the new process out](../decisions/clones.md) until it has passed again,
and drop its requests for votes in a handover.

**The test.** `clones::a_witness_that_wakes_after_a_restart_causes_no_election`.

**The fix.** A candidate [asks again](ailing-leader-came-back.md) after a resync, so the handover is only delayed. The objection stays. It is what keeps a clone out, so the witness may at most delay its answer until it knows whether the old process still speaks.
