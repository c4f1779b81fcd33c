# The log-only voter

[docs/internals/log-only-voters.md](../../docs/internals/log-only-voters.md) has the design. This is how it was chosen.

## The problem

With one replica gone and another far behind, a shard waited for the whole catch-up: 8 to 15 s for 1 GB at `d949b89` (from the design
study), and minutes at the customer's size (projected). The fault runs found 5 to 7 s for a few hundred small snapshots on a slow drive.

## Keeping two complete copies

Skipping to the commit index is unsafe if two voters do it in turn: the study's model loses a write in eight steps.

| Option | For | Against |
|---|---|---|
| The study's *solid* index, the highest that two complete replicas hold, in every append, with a bit in every acknowledgement | No new messages | A multi-append's number has no such bit. It must travel with the commit index on each of six paths, and costs every healthy write |
| A mark in the group's log or membership | Survives changes of membership by itself | A leader without a majority cannot commit it, so the follower must not count until it has |
| **Doubts:** the leader syncs a note before it asks, and neither side agrees while it has a note about the third | Two pairs of three always share a voter, as with votes. Nothing on the fast path changes | A doubt must be ended by asking, and new or restored voters must begin with some |

The first two were weighed on paper. All three leave the same gap: nobody may skip while the absent replica is log-only.

The model (`crates/multiraft/tests/log_only`) is the study's, with doubts in place of the solid index, and with memory apart from disk, a
restored disk and a joint change. Searched in full, it holds in 9.2 million states with three terms and four entries, 13.6 million with a restored
disk, 21.3 million with power loss and 37.4 million with a change of members; the last three have two terms. Faults are combined only in random
walks, 70,000 of them in `make test` and 6 million in the long search. Each of 19 bugs has a way to lose data. Three rules are not in the study: a new voter's doubts, a restored
disk's, and that a joint configuration must not end on the strength of a log-only copy.

## Where the entries wait

| Option | Result |
|---|---|
| In memory, as a stopped replica's do | 8 MiB, and then the shard stalls |
| In the WAL, pinned | A full WAL would stop the very records that end the refill. On paper |
| In the engine, but in memory from the moment that the snapshot is captured (`c28004c`) | Built first, since it needs no second way to apply. With a slow snapshot the 8 MiB filled, and two stories stalled |
| **In the engine, and replayed from there** | No snapshot is too slow. It took about 200 lines, and removed the hold and its timer |

## When to skip

A rebase turns a catch-up from the log into a snapshot, which may be far larger. So the leader waits 500 ms, and three times that while the third
voter is up and may recover. It does not wait if the third is down and a snapshot is needed anyway. Filling the gap from the WAL instead [came later](../bugs/a-rebase-lost-data-to-a-bad-block.md).

That was too eager. A node whose disk had stalled counted as not keeping up, even the leader itself, so a stall of every disk rebased every shard that had a follower behind.
That is the likely cause of the 12,000 snapshots in [one run at 40,000 shards](catch-up-pacing.md), which was not repeated; the simulator shows it with one shard. A leader now rebases only when that would let
something commit sooner, and a node with thousands of shards [waits longer](../../docs/internals/log-only-voters.md#when-a-rebase-is-put-off). The price is that such a node resumes in about 3 s, not 2 (projected).
A limit on rebases a second was rejected, since the last shards would miss promise 4. A third voter that is away for longer than the wait still costs every shard that is behind a snapshot, even an idle one.

## A bad block

The engine already named a bad block's keys, so the host now stops the replicas in that range and leaves the node alone. Three bad blocks, or one for
each 16 replicas, still refill the whole node. `EIO` on a block counts as damage, but a compaction does not give such a block up for some minutes:
an error that passes, on storage that all three replicas share, must not destroy all three copies.

## Results

All measured, single runs, with three nodes and 10,000 writes/s on 16 cores that other work kept at a load average of 100 to 200. Stalls of 0.2 to 1 s
came with no fault at all. A node is paused, so 750 ms of each figure is the wait for its silence. `make drills DRILLS=far-behind` repeats them.

| Case | Longest stall | Target 2 s |
|---|---|---|
| 1 GB, just back; data in memory | 1.4 s. 2.5 and 2.2 in two runs on a busier machine | Met once in three |
| 1 GB, in the middle of catching up | 1.9 s. 2.2 and 2.0 likewise | Met once in three |
| 10 GB, in the middle of catching up; all three nodes on one busy disk | 3.4 s. The refill took 180 s, and the node 321 MB of memory at most | **Missed** |
| `bad-block`: one block of records in 1 GB | 53 ms. Two shards and 6 MB were refilled, with no restart | |
| The same for a block of items, of which each shard had about one | 26 ms, and 11 s beside busy loops. 394 shards and 959 MB were refilled | |
| The simulator, with a catch-up that never ends | Under 2 s | Met |
| `make faults SEED=8841402` with 3 nodes and 400 shards | 2.2 s. It is not known that those are the flags that gave 5 to 7 s | |

After the silence and the wait come about five syncs in a row: the election, the follower's first answer, the doubt, the rebase and the first entry. In the
10 GB run writes already took 0.5 to 0.9 s before the fault. Sending the first entries with the rebase, and not waiting when a snapshot is needed, came
after that run, and were not measured at that size. One refill at 1 GB had a later stall of 3.7 s, on the busiest machine; its cause was not found.

The simulator catches ten planted bugs within 260 seeds each (`faults/planted/log-only-*`). An eleventh is left to a story.

## Wrong guesses

- That a snapshot arrives soon enough for what follows it to wait in memory.
- That a block holds one or two shards. A block of a checkpoint with two keys spanned 281 shards of 400, and scans fail in all of them.
- That an acknowledgement with no notice after it means that the follower runs. A multi-append's number can become one.
