# One repair budget for each node, and moves that wait their turn

It supersedes the budgets of [what a node's return really costs](catch-up-pacing.md).

## The problem

When a machine was destroyed at 60% of the full rate, its rebuild failed calls by the hundred thousand. Repair could not slow down, for three reasons.

- Each peer had two budgets at the sender and one at the receiver, each with a least rate of its own. A node with 16 neighbours had 16 times the least.
- A budget counted bytes, but nearly all of a small shard's move is its changes of membership.
- Every leader added its learner as soon as the map changed. So all moves began at once, whatever the budgets said.

## The decision

- **One budget** covers all that a node reads for its peers and all that it grants them. CPU time has a price in bytes, by which the least budget is a twentieth of the cores.
- **Shares go by risk.** A stream for shards that have lost a copy gets eight times the share of one for shards that only move. A shard that is down is not paced.
- **A leader asks for a turn** before it adds a learner, and gets it when its snapshot would be among the next. The turn is what is charged for the move. The directory and a shard with one copy do not ask.
- **A floor follows the shards that wait.** It used to be half of the WAL's rate, however few they were.
- **A map that only says which shards have settled causes no review.** The directory publishes many of those during a rebuild.
- **A node that catches up beside its clients does not hurry its checkpoints,** unless snapshots are held up for one.

Gone are the budgets of each feed and of the intake, the fixed price of a snapshot's setup, and the scan's wait for a review.

## Each change by itself

**Measured** with `chat` on 40,000 shards, on four nodes of one core with data in memory, and builds without LTO. One node was destroyed at 66,000 writes/s, and given up 4 s later.
There was one run of each, on a shared machine with a load of 30 to 50 on 32 cores. So the counts are firm, and the latencies only show the way.

| Build | Failed calls | Visits for each move | Median p99 of a second | Whole after |
|---|---|---|---|---|
| Before | 121,100 | 131 | 160 ms | 31 s |
| One budget, turns, and [resync by lists](resync-by-lists.md) | 30,357 | 340 | 68 ms | |
| No review for settled shards, and [lines in the client](lines-by-age.md) | 0 | 39 to 52 | 51 ms, with spikes of 200 to 635 | 94% at 50 s |
| No hurried checkpoints | 0 | The same | 66 ms, with windows of 63 to 252 | 80% at 50 s |

## A wrong guess

Turns alone made a move dearer. A longer rebuild has more versions of the map, and each had every replica reviewed and ticked. Those were 310 of the 340 visits. The move itself takes about 30.

## What is still missed

Windows do not stay within 50 ms. Three causes were seen in profiles, and none was dealt with:

- Each batch of snapshots adds a sorted run, and reads slowed as those rose to about 120.
- Snapshots are installed in a bunch after each checkpoint.
- Reports on the rebuild walk every replica, which took about 3% of a core.

[A later run](../runs/the-peak-again.md#a-rebuild) found more causes, and dealt with some.

## Tests

`returns::a_rebuild_adds_a_learner_only_when_its_snapshot_is_among_the_next`, the unit tests of `catch_up/budget.rs` and `catch_up/moves.rs`, and the drill `peak-destroy`.
