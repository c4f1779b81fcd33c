# Seeds and planted bugs at format 7

## The open stalls

Seven seeds had been left untraced. Each was replayed on `12ceae63`, where three still fail. All three pass every other check when they are run to their end.
The other four pass there: 4000016007455, 4000050007846, 4000050007867 and 4000034772138. Any change of timing gives a seed another course, so that does not show that their causes are gone. We did not replay them on older code.

In each of the three, the leader's links carry 2 KiB/s. The check sends its probe 3 s after the last fault, and allows it 2 s.

| Seed | Cause | Resumes after | The probe waits | Known issue |
|---|---|---|---|---|
| 4000050007674 | The leader is prompt enough to be kept, and commits small writes. Then an entry of 2 KB goes out in pieces, and the probe waits behind it. The leader is replaced | 5.3 s | 2.3 s | `large-write-blocks` |
| 4000050931365 | The same, with an entry of 4.8 KB, whose first piece arrives 2.7 s after the last fault | 6.0 s | 3.0 s | `large-write-blocks` |
| 4000170931286 | See below | 9.9 s | 6.9 s | `slow-leader-kept` |

We had guessed that 4000050931365 was `slow-leader-kept`. Its trace is also full of refusals by admission, which misled us next, but probes skip admission.
In the first two the trouble begins with the large entry, seconds after the fault, and the probe waits under 5 s. The check is unchanged.

In 4000170931286 a move is in its joint step, from nodes 1, 2 and 3 to nodes 1, 2 and 9. Node 2 wins an election 0.6 s after its links narrow, since it has the longest log.
Its link to node 3 has little else to carry, so node 3 hears it promptly and acknowledges every entry. But a commit also needs node 1 or node 9. Node 1 gives up on the leader, and node 9 gets the term's first entry 3.6 s late, behind the traffic of other shards.
Node 1 asks for pre-votes, and gets none: its log is shorter than node 3's, and node 3 has no complaint. So nothing commits, and the only voter that could win does not stand.

Followers judge a leader by their own link, and a leader judges itself by its median link. Neither asks whether this shard commits. A rule that did would change when every shard holds elections, and [the last change of that kind](../decisions/one-measure-of-slowness.md) failed stories in all four variants. So no fix was tried.
The three seeds are marked tests in `stories/seeds.rs`.
