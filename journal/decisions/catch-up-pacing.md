# What a node's return really costs

Superseded in part: a node now has [one repair budget](repair-budget.md).

The causes that remained here were [taken up later](failures-and-returns.md#the-return).

With 40,000 shards, a node's return took p99 to between 36 and 147 ms for as long as its catch-up lasted. We blamed the scan of the WAL, which was not paced.
That was true, and the smaller part. Counting each second's *visits*, the runs of a replica on the ordinary path, found the rest.

Everything here is **measured** on three nodes of two cores, with `chat`, data in memory and a build without LTO, one run each. The machine had a load average of 80 to 270 on 32 cores,
and p99 passed 25 ms, and sometimes seconds, with no fault at all. **So the counts are firm, and the latencies are not. The target has not been shown.**

## By cause

Figures are for one of the two survivors, which leads 20,000 shards. A visit takes 3 to 5 µs.

| Cause | Before | Change | After |
|---|---|---|---|
| Each tick asked a lagging follower for an acknowledgement. The answer is a visit, and a visit brings the next tick forward to 1 s | 30,000-35,000 visits/s throughout | Ask only if one is missing | Under 1,000 |
| The return itself: three or four reviews, and the pings, pre-votes and ticks that they set off | 195,000 visits in one second | One review, over 3 s, or 9 under strain | At most 39,000 a second |
| Entries were cached for a follower that was a minute behind, in fresh memory | The kernel's clearing of pages was second in the host's profile | Cache only once the scan is at the head | Not profiled again |
| Every entry was an append of its own | | The scan joins each shard's entries, about ten at a time | |
| The scan was not paced, and late shards waited for another pass | Up to 78% of a core | A budget, and one cursor | 5 to 25%. Once 70%, on a node that felt no strain |
| An empty disk: four changes of membership for each of 40,000 shards, at the speed of tiny snapshots | About 800,000 visits in 5 s, and refusals | A snapshot is charged 32 KiB for them | At most 33,000 a second, and no error |
| A commit brought a thousand replicas to life in one turn | p50 3 ms, p99 25-45 | They are installed 1 ms apart | p50 5-10 ms, p99 25-34, on a busier machine |
| 20,000 groups of four waited for snapshots | p50 8-20 ms with little being sent, from 3 | Tried: at most 1,024 learners wait (`6c74d46`) | **Removed.** The refill took over 65 s, not 40, and one very noisy run showed no gain |

So that last cause remains. That groups of four are dearer on the fast path is inferred: their members no longer fit inline, and the cost fell as they were refilled.

| Run | Writes/s | Windows of 10 s, from the one with the return (ms) | The worst before it, the failure's apart | Errors |
|---|---|---|---|---|
| Away for 20 s | 65,000 | 14, 21, 62, 29, 13. It had not quite ended after 40 s | 21 | None |
| The same, an earlier run | 65,000 | 25, and then over 10 s, as everything stalled for 20 s, cause unknown. 12,000 replicas then took snapshots | 13 | 1.8 million |
| An empty disk | 65,000 | 39, 53, 44, 32, 29, 15. It ended in 40 s | Single seconds of 50 to 213 | None |
| Paused for 3 s, before the last changes | 65,000 | 163, 42 | | None |

At 90,000 writes/s this machine could not hold the load even before the return, with the old design or the new. The full rate was not tried.

## Who paces

Before, the receiver alone had a budget, and its senders told it when they were strained. One strained sender slowed the other fifteen, and nothing limited what a sender read.
Now each end has a budget for its own clients. Strain also includes cores that are 80% full, which shows before latency does.

What makes a catch-up end is the **floor**. It used to be 1.5 times the average shard's growth, which is wrong for a hot shard, and says nothing of a snapshot.
A scan's floor is now 1.5 times the WAL's growth, and the receiver's is the share of that which the scan finds. A snapshot's floor gets it there before a third of the WAL is written over.
The floor overrules `catch_up_rate`. What remains is hardware: a shard that cannot be copied at full speed before the WAL wraps, which is some 80 GB at 64 MB/s (projected).
Such a follower [now becomes log-only](../bugs/busy-shard-was-never-refilled.md).

Weighed on paper, and not built: running the scan in the kernel's idle class, which cannot be left again without privilege, and so would not end at the full rate.

## What failed on the way

- **Going back for late shards by their number alone** was not enough, because a slow review files them over seconds. The scan now also waits for the review.
- **Going back as soon as the scan reached the head** left 20,000 shards one round short of their end, behind a second pass for 363. It now stays for four rounds.
- **A review with shorter steps** changed nothing. Turns follow each other at once while work is left, so it took the same CPU in the same second. It has to be paced by the clock.
- **Sizing a snapshot by the engine's estimate** was too low for data that compresses. It is now at least twice what has been read, and at least the size of the last.

## The WAL's size

Four minutes at 90,000 writes/s are about 4 GB of WAL, so `log_cap` went from 2 GiB to 16. That alone would fill a small disk whenever a neighbour is away. So beyond 2 GiB the WAL
takes at most a third of the room that the disk would have without it.

## A node that comes back empty

In place, one disk takes every copy. So a node that starts without its replicas tells the directory. If they are more than it could be sent within `dead_after`, and three nodes can share them,
it is given up for dead until they are rebuilt (`control/refill.rs`). Its share is then copied a second time. A node that merely fell behind the WAL is still refilled in place.

## The drills

| Drill, with data in memory | Result | Target |
|---|---|---|
| `catch-up-large-values` | 1,525 MB in 18.6 s; p99 7.5 ms before, 9.9 in the worst 10 s | Met, but **not run on a disk**, which is the hard case |
| `catch-up-after-restart` | 0.44 MB for 3,000 small writes, and no snapshot | Met |
| `catch-up-four-minutes` | **Not run.** With 64 KiB values, a survivor kept 4.4 GB of WAL and sent no snapshot, but the run ended before the catch-up | Not shown |
| `busy-shard` | One snapshot, 413 MB in 26 s | Met |
| `refill-spread`: three copies again | 8.2 s, against 7.5 for a dead node. In an earlier run **16.0**, against 4.3 | Met once in two |
| `refill-large` | 210 and 286 MB/s | **Missed** |
| `refill-small` | 183 and 357 MB/s | Met once in two |

In `catch-up-large-values` the generator could not read back 1,166 of its sampled writes. It could not with no fault either, and none was missing or wrong.
