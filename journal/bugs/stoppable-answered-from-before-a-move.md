# `/stoppable` said yes on a node that a move was making necessary

**Found by** an independent test, which showed it in 7 runs of 7.

**How it showed.** One of three nodes was frozen, and a fourth joined. The fourth said 200 about 1.3 s after it was asked, and was stopped at once. Six of 12 shards then had no leader.

**Cause.** There were two, and the second is the real one.

1. The host's verdict was taken first, while the node held nothing. A survey then waited a second for the frozen node, and nothing was checked again.
2. The answer was about the members that the groups had at that instant. Moves go on, and need nobody's leave. With the third node killed and not frozen, the answer came in 0.3 s and was true, but a stop 1.2 s later caused the same outage.

**Fix.** `control/stoppable.rs` judges the plan as well as the present. For each shard that the map gives this node, and that is moving or has yet to arrive, every other node that could be a voter beside it must be up, not drained, and sound.
The host is asked last, and the answer is no if new moves were planned meanwhile. It goes by the newest map that the node has heard of, even one that a full disk cannot store.

| Option | Why not |
|---|---|
| Only ask the host last | It mends the first cause and leaves the second |
| Require a majority of the target without this node | It misses a move of two replicas, in which the healthy one of the two that leave may go first, and a drained newcomer |
| Say no whenever a shard is moving here | During a growth of hours no new node could be restarted, though all is well |
| Have a leader never replace a sound voter while another is down | A move could then never make a node necessary, which is the cleanest rule. But one damaged or full disk would hold up every decommission that touches its shards |

**The same kind elsewhere.** A node that was given up for dead holds nothing when it returns, so it said yes just before it was given shards again. It now says no while any other node is down or drained.
`drain` ends with the same check on each node, so it gains the fix. Its own first check, in the directory, already refused moving shards. `purge` asks again under the newest map, and `upgrade --finalize` is decided in the directory.
The refill of a damaged node uses the host's verdict alone. We left that, by reading only: it asks a second time just before it acts, within one process, so no operator's delay comes between.

**Tests.** `stoppable::a_joining_node_is_not_stoppable_while_a_node_that_will_share_its_shards_is_away`, with the third node frozen and killed, and two in `control/stoppable.rs`. The planted bug is `stoppable-overlooks-a-move`.

**Cost.** A survey for each answer while any of the node's shards is moving, where only a missing replica called for one before. A node whose peers are catching up says no for longer.

**What remains.** The answer reserves nothing. A join, a death or a decommission after it can plan a move that needs the node.
