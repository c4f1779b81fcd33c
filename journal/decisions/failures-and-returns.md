# A failure and a return at 70% of the full rate

Superseded in part: [a resync](resync-by-lists.md) no longer waits for a review.

The target is `chat` on 40,000 shards at 70% of the full rate: 94,500 writes/s on three nodes of two cores and 2.5 GiB. One node falls silent, and returns a minute later
with its disk or without. No shard may stall for over 1 s, no call may be refused, and only the window of the failure may miss 25 ms.
The drills are `return-with-disk` and `return-emptied`.

**The stall is met, and no call failed in four whole drills. The 25 ms is missed.**

Figures are **measured** with builds without LTO. Those called *quiet* are from an idle 32-core machine, with three clusters at a time on cores of their own and one disk.
Those called *shared* are from a machine with a load of 70 to 190, with data in memory and no cgroups, and only show the way.
The switches that turn each change off are in `715c94f5`, on the branch `returns-knobs2`.

## The failure

A count of each tenth of a second's visits, by role and message, showed where the time went.

| Cause | Change |
|---|---|
| Clients leave a silent node after 400 ms, and its followers sent them back to it until 750. That was 30,000 visits on each survivor, and the searches had backed off by the time that there was a leader | A follower parks requests once its leader is overdue |
| The survivors reviewed all 40,000 replicas at full speed, and each leader then ticked | The dead node's shards go first, and the rest are spread out |
| Up to two pre-votes in five were repeated while they queued | The first retry waits 10 µs for each shard that a node leads |
| Elections and the calls that have piled up take 350 ms or more, so after 750 ms of silence 1 s is out of reach | A busy node is replaced after 500 ms |

| Quiet | Longest stall in each run, ms |
|---|---|
| `5a2d934e` | 1,485, 1,557, 1,578, 1,599 |
| None of the four | 1,238, 1,238, 1,244 |
| **All four** | 769, 828, 855, 882, 911 |
| All but the 500 ms | 1,154, 1,199, 1,203 |
| All but the dead node's shards first | 982, 1,074, 1,076 |
| All but parking | 852, 938, 1,025 |
| All but the later retry | 811, 873, 934 |

So the later retry shows no gain by itself, and has no test. It stays for the visits that it saves. On four cores at 270,000 writes/s, one run stalled for 827 ms, and one of `5a2d934e` for 1,730, with 7,532 failed calls.

**The largest gain is from suspecting sooner, which is a trade.** A busy node that pauses for 500 to 750 ms now loses its shards, and so may one whose links all need two retransmissions.
An idle link can lose 187 ms of the 750 to the wait for a heartbeat, so the pause that is always tolerated falls only from 563 ms. A node with little load keeps the 750, and
nobody counts as down any sooner. Asking for pre-votes early and for votes at 750 was weighed on paper: it would save about 50 ms.

We expected the first two changes to be enough. In their first runs they gave 1,252 and 1,382 ms, against 1,250 and 1,449.

## The return

| Cause | How we knew | Change, and what it gained |
|---|---|---|
| Each change of membership had every worker walk all its replicas for neighbours, in one turn, eight times a second | Runs of samples in one function | Only changed replicas are read. Shared, the first three windows of a refill had medians of 35, 30 and 34 ms in three runs, and without it 63, 79 and 69 |
| A group of four kept two lists on the heap | The loops took 16% more all through a refill | A learner fits in the replica: 3% more. Shared, one run each, and other changes came between them |
| A shard with no request in the last second was handed back freely, and most are such | 11,700 leaders moved in 3 s | A busy node counts each. They now take 27 s. Its effect on p99 was not measured by itself |
| The returned node parked a call for a shard that it had led, and ranked last, so it asked nobody for 600 ms | `mass-failover` gave 610 ms whatever the fault, in `5a2d934e` too | It turns the call away. Shared, 63 to 362 ms |
| A survey asked the successor before a handover, and the old leader after it | Up to 181 shards were called leaderless | A report names what was just handed over: none since |
| `status` counted shards on the thread that reads clients' sockets | Runs of samples | It counts on another. Not measured by itself |

| Whole drills, one run each | p99 of each window after the failure's, ms. The return is at the bar | Failed calls |
|---|---|---|
| Quiet, halfway through this work, with its disk | 19, 22, 30, 38, 33 \| 40, 81, 73, 44, 56, 41, 37, 50 | None |
| The same, emptied | 17, 21, 23, 29, 34 \| 81, 89, 81, 47, 61, 74, 44, 59 | None |
| The same, emptied, with none of the changes | 25, 16, 28, 26, 35 \| 141, 111, 737, 101, 61, 69, 73, 84 | 18,255 |
| Shared, at the end, with its disk | 23, 45, 28, 23, 23 \| 26, 32, 43, 86, 48, 37, 44, 71, 69, 32, 79, 43, 35, 34 | None |
| The same, emptied | 22, 25, 23, 25, 35 \| 111, 34, 120, 322, 48, 141, 163, 199, 25, 20, 23, 29, 25, 22 | None |

The quiet runs ended 80 s after the return, before the catch-up did. The shared ones were whole after 105 and 78 s, and missed 25 ms before the failure too.
**The final code has not had a whole drill on a quiet machine, nor has `5a2d934e`, nor have four cores.**

## What is left

- Two survivors run at 75 to 85% of their cores, and every write waits for the one follower. The median write then takes 10 to 15 ms, and windows miss even before the node returns.
  The scan of the WAL adds a sixth of a core at its floor. No single long turn was left in the profiles.
- A node that wakes from a pause of 3.5 s held some call for 0.5 to 1.0 s in two runs of three, and `5a2d934e` for 1.2 s in one of one. It probably waits out ballots that it finds in its sockets. That was not traced.
- Of 9,000 fresh seeds one stalled, 4000014003210. Its leader's frames take up to 500 ms and 2% are lost, which is the condition of `borderline-leader`.

## What did not help

| Tried, shared | Result |
|---|---|
| Idle priority for the scan, in odd seconds of one run | The seconds' mean p99 was 36 ms, against 31 |
| A review three times slower once snapshots flow (`7d757373`) | The first windows had medians of 36, 26 and 27 ms without it, and 35, 30 and 34 with it. Removed |

Pinning the two loops, tried in the same way as the first, gave 28 ms against 35. Loops have since been given their own cores.

## Restarting and idling with several loops

Quiet, on two cores a node. Times are of three runs, side by side.

| | `5a2d934e` | Now |
|---|---|---|
| `restart`: ready | 0.49 (0.22-0.80) s | 0.64 (0.32-0.96) s |
| `restart-all-large`, killed | 1.31 (1.30-1.38) s | 1.16 (1.09-1.30) s |
| The same, rebooted | 1.33 (1.32-1.41) s | **2.12** (1.88-2.20) s, since [every disk must now be confirmed](unproved-disks-wait.md) |
| `mass-failover` at 4,000 writes/s, pause | 1,093 (1,026-1,129) ms | 966 (933-1,011) ms |
| The same, kill and SIGTERM | 613 and 615 ms | 612 and 611 ms, before the parked call above was mended |
| `idle`, 400 shards, one run | 0.005 core, 28 MB | 0.005 core, 33 MB |
| `idle`, 40,000 shards, one run | 0.010 core, 228 MB, ready in 2.4 s | 0.012 core, **1,161 MB**, ready in 2.7 s |

That memory was the arena: founding had lasted long enough to pass for a load. A node now overlooks what it logs in its first 4 s, and a shared run then had 250 MB.

## Each return by itself

The [last figures](../runs/last-figures.md#the-guided-build) ran both drills on one disk. These are of `a2776417`, without LTO, at 110,000 writes/s, which we took for 70% of what that build holds, without a search.
The machine was quiet, and one cluster at a time had the disk. Each row is one run. The node was away for 60 s, no call failed, none was called leaderless, and the stalls were 852 to 958 ms. While it was away, windows were 14 to 19 ms.

| The node | Each window's p99 from its return on, ms | Whole after | A survivor's CPU, and its catch-up threads', in cores |
|---|---|---|---|
| Stays away; in memory | 17, 15, 18, 17, 17, 19, 17, 19 | | 1.36-1.48, 0 |
| Has its disk. The scan goes at 1.5 times the WAL's pace; in memory | 17, 19, 20, 21, 20, 19, 19, 18 | Not in 83 s | 1.48-1.58, 0.12 |
| **The same at twice the pace, on the disk** | 19, 23, 23, 22, 24, **30**, 23, 23, 17 | 80 s | 1.53-1.72, 0.17 |
| **Is emptied, on the disk** | **40**, 25, 24, 21, 20, **26** | Not in the run's 53 s | 1.55-1.69, 0.13 |
| Is emptied, with a review of 30 s and snapshots at their floor; in memory | 23, 22, 20, 19, 19, 22 | Not in 53 s | 1.48-1.53, 0.08 |

**The 25 ms is still missed, narrowly, and the cause is the survivors' CPU.** They keep all the leaders until the node is whole, so the catch-up comes on top of 1.4 of their 2 cores.
Their loops then wait for a core for 0.26-0.29 s in each second, where they had waited 0.18. The WAL's share of time in syncs rose only from 37% to 44%.

- **A scan ran at its floor throughout,** which is why a minute's absence took over two. We raised the floor to twice the WAL's pace. That is a trade: the shards have a spare copy about twice as soon, for a twentieth of a core.
  Its windows were some 3 ms longer, of which we cannot tell the disk's part.
- **An emptied node's first window is the review's.** Each visit sets off changes of membership: 23,000 visits a second, and a fifth more work for the loops.
  A review of 30 s halved those. It was not kept: a scan waits only 10 s for a review, so it would need a rule of its own, and its one run was in memory.

The outside check's `in-turn-snapshots` held twice in two there, with stalls of 1.9 s, and 3.3 s for unary calls. It saw no log-only replica when it looked.
At a load of 250 it stalled for 7.5, 7.6 and 8.6 s, and was not whole after 90 s. In the run that we read, the starved drives took 3 s for each checkpoint of a few MB, which is less than the 6 MiB/s offered.
