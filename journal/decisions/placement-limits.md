# Limits on placement: what comes before racks

## The problem

The planner kept a shard's replicas in three racks whenever there were three, however small one was. A review started one node without
`--rack` beside two zones. It was given every shard, and the backtracking search for that plan ran for over ten minutes, on the one task
that changes the map. The same rule piled a dying zone's replicas on its last nodes. The planner knew nothing of disks.

The rule had a cliff. With none of a zone's nodes left, shards doubled up in the other two, evenly. With one left, it was to hold everything.

## What was chosen

**Each node has a limit, and racks give way to it** (`placement/shares.rs`). It is the lower of what three quarters of its disk can hold, and
twice the mean. The second is for cores and memory, and does not apply below 500 replicas, so that small clusters always keep their racks apart.
A shard that finds no room in a third rack puts a second replica in another. Only if no node has room does it stay short.

| When a small rack is full | Losing a node | Losing a large rack |
|---|---|---|
| Leave the shard with two replicas | Stops it | Stops it, whichever rack |
| **Put two in one rack** | Is survived | Stops it, if it is that rack |
| Overfill the small rack | Is survived until its disks fill | Likewise |

**Every search has a budget of steps** (`budget.rs`). When it is spent, one greedy pass places what is missing, and balancing stops where it is.
A time limit would make two runs differ, and the simulator relies on plans that repeat. Planning in slices of a second, each committed, would move
replicas twice, and a slice can be used up by a sweep that finds nothing. Both were weighed on paper.

**Long plans have their own queue** (`control/controller.rs`). Drains and finished moves pass them, and the plan is then carried over to the newer map.
With a plan made to last 20 s for the purpose, drains and resumes took 0.4 to 1.1 s meanwhile (measured).

**A new rack is refused if it would ask over 1.5 times the mean of its node** (`control/new_rack.rs`). With limits such a join is no disaster, but it
still copies a double share, and is nearly always a missing or misspelt flag. The cluster cannot tell that from the first node of a third zone, so the
operator says which with `--new-rack`. Letting the rack's nodes wait, empty, until enough had come would need no flag, but a mistake would go unnoticed.

## Figures

Measured, in single runs of the planner alone on a busy machine, with disks that can hold anything. Nodes had 390 to 400 replicas. The rows
with no rack are what `--new-rack` now allows; without it, the join is refused. `cargo run --release -p flotilla-placement --example changes` repeats them.

| Nodes, shards, zones | Change | Before: most on a node; copies; CPU-s | After |
|---|---|---|---|
| 300, 40,000, 2 | A join in a zone | 405; 398; 0.09 | 405; 398; 0.09 |
| 300, 40,000, 3 | A join with no rack, which is accepted | 402; 398; 0.10 | 402; 398; 0.08 |
| 60, 8,000, 2 | A join with no rack | 8,000; 18,132; 15 | 787; 788; 0.04 |
| 100, 13,000, 2 | The same | 13,000; 33,589; 146 | 773; 908; 0.10 |
| 300, 40,000, 1 | The same | Not finished in 600 s | 735; 797; 1.30 |
| 300, 40,000, 2 | The same | Not finished in 600 s | 798; 799; 0.81 |
| 300, 40,000, 3 | 70 of a zone die | 1,440; 43,887; 0.72 | 1,044; 35,232; 0.37, and 9,051 shards have two in a rack |
| The same | 75 die | 1,728; 50,099; 36 | 1,067; 35,377; 0.50, and 13,481 |
| The same | 75 die, with room for 600 on each | Room was ignored | 600; 30,004; 0.24 s, and 25,000 |
| The same | 75 die, with room for 480 | | 480; 18,148; 0.22 s, and 16,000; 12,000 stay short |

## Wrong guesses

The first budget for balancing was 400 million steps, about 5 s. It stopped growth from 3 nodes to 300 halfway, with 22,723 replicas on one node.
At 1,500 million that plan ends as it did with no budget, in 17 s, and so does growth from 500 nodes to 1,000. That is too long to hold up a drain, hence the second queue.

One pass of repair, and then balancing, seemed enough. In about one random history in 1,600, repair took a small rack's nodes to their limit
and left a few shards with two replicas in one rack, although balancing then made room. So repair runs again at the end.

## What is left

[Rebalancing by size](placement-by-size.md) has since superseded the first and the last of these.

- Replicas are taken to be of one size, the median of what nodes report. No node knows its shards' sizes apart.
- A plan that runs out of steps is not taken up again until the next change.
- Limits are looked at only when a plan is made. A disk that fills later does not set one off.
