# `recover` dropped the writes that a log-only survivor had acknowledged

**Found by** an independent test (L5), after the simulator (J11).

**How it showed.** A follower that was 30 MB behind acknowledged 24 writes, and then both others were lost. `recover` went on from its old state, and deleted them with a vague warning.

**Cause.** They follow entries that no disk has.

**Fix.** After the loans, `recover` reads every log that still ends later than its survivor's, and saves the writes in a synced file. It says how many, from which entries, and where.
If it cannot, the shard stays down, unless `--abandon-later-entries` is given.

The first run also used to fail with "1 shards still have no leader", since such a voter ignored the order until a checkpoint had saved its state. It now asks for one, and `recover` repeats the order.

**Test.** `recovery_limits::writes_that_the_survivor_cannot_apply_are_saved_before_it_goes_on`.

**Cost.** Users' data lies in a file that no purge reaches. A survivor that still runs 0.2 cannot be read, so it needs an upgrade or the flag.
The file is the operator's and not the node's, since the node's disk may be the one that is full or damaged, and a file there would hold up its purges.

## What remains

The writes are not in the shard: `log-only-survivor`. Take two runs that differ only in the gap. In one, a put in the tail is new. In the other it is the retry of a put in the gap, whose key was deleted after it.
The survivor's disk is the same, and the key must exist in the first and not in the second. So not even a write with no guard can be applied.
A tail that follows no gap is replayed, unless it is damaged (`state_that_tail_follows`). In L5 the state ended at entry 41, and the tail began at 129.
