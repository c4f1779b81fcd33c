# A subscription's delays added up

**How we knew.** The independent check's seed 835467426, `stutter-beside-dead`, broke the promise that a subscription is served or ended within 5 s, in three rounds of three. It had first been put down to load.
On a healthy node whose only peer was slow, a watch got `reset` after 3.6 s, then heartbeats, and was ended after 5.8 s. No delivery was wrong.

**The cause.** The search for the leader was allowed 3.5 s, the probe 2 s and a read 3 s, and nothing bounded their sum. A node that forwards looked at its timeout only between attempts.

**The fix** (`f1c8c843`). The leader ends an add that has had no page for 3.5 s. A node that forwards ends one that has been unserved for 4 s, wherever it is. The seed then passed, in one round, on a less busy machine.

| How to spare a client that reads slowly | Verdict |
|---|---|
| Do not | A large prefix would never finish on a slow link |
| Start the clock again whenever a delivery has waited, as for reads | A pause of the node can look the same, and each would buy 3.5 s more |
| **Leave out only the time that deliveries waited** | Chosen |

## A live subscription's delays added up too

A leader may take 4 s to end a live subscription whose shard it cannot confirm. A node that forwarded it then allowed 4 s more, and sent heartbeats meanwhile.
That was found by reading. It may be why the same seed once left a follower without a record for 5.4 s.

| Option | Verdict |
|---|---|
| Pass every end on | A plain stub would no longer be carried through a failover |
| Each reply says how old the leader's last confirmation is | That is up to 2 s on a healthy leader, so an ordinary failover would nearly use up the rest. On paper |
| **Count what the leader may have taken, by the reason that it gives** | Chosen. After `DEADLINE_PASSED` half a second is left, which is enough if there is a new leader. After a step down, 3.25 s are |
