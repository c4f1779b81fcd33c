# Drills before loops

Superseded by [the present figures](../../docs/performance.md#failures-and-overload). Many of these drills have not been run since.

What clients see when real node processes are harmed under load. Every figure is measured, and is one run unless it reads
*median (least-most)*. No load that ran to its end saw a wrong answer or a lost write. [The misses](#the-misses) are listed at the end.
Most of the drills predate the [fixes of many bugs](../bugs/README.md), which [made writes slower](cost-of-the-fixes.md) and changed how leaders are replaced. [Known stalls](#known-stalls) has later figures.

```sh
make drills                                    # all of them, in over an hour; needs python3, cc, ip and nft
make drills DRILLS='kill pause --runs 3'
python3 benchmarks/drills --help
```

## Conditions

One 32-core virtual machine (AMD EPYC), loopback, and **one disk for all the nodes**, whose syncs took about 1 ms under
load. The load is [`chat`](../../docs/operating/workloads.md) at half of `--holds`, on cores of its own. A hung or slow disk is a
[preloaded library](../../benchmarks/drills/slow_sync.c) that holds up syncs, but not reads or buffered writes.

| Shape | Command | The rate that holds |
|---|---|---|
| 9 nodes of 2 cores, 1,200 shards | `taskset -c 0-25 python3 benchmarks/drills --holds 253000 DRILL` | From a search in steps of 3 s |
| 3 nodes of 4 cores, 400 shards | `taskset -c 0-15 python3 benchmarks/drills --holds 150000 DRILL` | Chosen: a search gave 90,000 beside another cluster, and alone a ramp kept p99 under 25 ms to 260,000 |
| 3 nodes of 2 cores | `taskset -c 0-7 python3 benchmarks/drills --holds 70000 DRILL` | Chosen, as about half of that |

Drills on 3 nodes, other than `overload` and `resize`, ran **two or three at a time**, on separate cores but the same disk.
That was in four early rounds:

| Round | Code |
|---|---|
| A | `dfa581e` |
| B | `6d5cfac`, with the changes of `809d36b`, `bc9a391` and `4055333` |
| C | `6c8b725`, with the changes from `809d36b` to `a559878` |
| D | The commit named, without link-time optimisation, while builds and fault runs shared the machine and its disk |

## The present design on a quiet machine

Each drill ran once on `1fcffb1`, or where marked † on `64b2cf4`, on a 32-core machine that ran nothing but these, up to three at a time on separate cores.
Only one at a time had its data on the disk, and the others had `--dir` in memory. Run one as `taskset -c 0-15 python3 benchmarks/drills DRILL`, with as many
cores as its row gives. In runs marked ‡ the machine's cores waited 20 to 255 s in all for its host's. The sections below are of busier machines, and mostly of earlier code.

| Drill | Cores, data | Target | Measured | |
|---|---|---|---|---|
| `link-1-mbit` | 8, memory | 3 s | 1.9 and 2.0 s at 200 and 2,000 writes/s. At 40,000, **10.1 s** and 83,881 errors | **Missed** at 40,000 |
| `link-10-mbit` | 8, memory | 3 s | 1.4 s at 10,000 writes/s, and **3.02 s** at 40,000, with 4,080 and 5,239 errors | **Missed** at 40,000 |
| `link-loss` | 8, memory | 3 s | 0.8 s at 60 writes/s, and 1.8 s with 4,333 errors at 40,000. In all seven runs of links, 133 shards moved 152 to 226 times | Met |
| `slow-voter`, on 48 shards | 8, memory | Five syncs of 1.21 s | **7.1 s**, twice. The client [has been changed since](#a-node-is-half-alive) | **Missed** |
| `rolling-restart --holds 150000` | 16, memory | 200 ms | 179 ms on 400 shards. On 40,000 the drill **failed**, since the restart outlasted its 80 s of load | **Not shown** on 40,000 |
| `far-behind --runs 1` ‡ | 16, disk | 2 s | 1.4 s, both times, with no error | Met |
| `bad-block`, in a block of records ‡ | 8, memory | Only its shards | 2 shards, no restart, and a stall of 9 ms | Met |
| `catch-up-large-values` ‡ | 16, disk | Twice the p99 | 5.2 ms before and **17.3** during, with 491 errors; 2,279 MB in 27 s | **Missed** |
| `refill-large --runs 3` ‡ | 8, disk | 300 MB/s | **272** (234-313) MB/s | **Missed** |
| `refill-spread` † ‡ | 10, memory | As fast as for a dead node | **7.8 s**, against 6.2. An earlier run was stopped unfinished after 100 s | **Missed** |
| `read-flood --holds 150000` ‡ | 16, disk | 99% of writes, no move, 3 s | No error and no move, a p99 of 39 (35-88) ms meanwhile, and back at once | Met |
| `rack-and-slow-node --holds 100000` | 28, disk | No error, twice the p99 | No error. The median second went from 3.7 to **8.0 ms**, and the worst was 848 | **Missed** |
| `overload --holds 400000` † ‡ | 14, memory | 90%, 2 s | **61%** of 336,000 writes/s, and **8 s**, with no election. That `--holds` was over the capacity. An earlier run was stopped unfinished after 120 s | **Missed** |
| `nearly-full` ‡ | 8, memory | 1 s | **1.3 s**, and no crash | **Missed** |
| `small-reserve` ‡ | 8, memory | 1 s | 0.2 s, and no crash | Met |
| `fast-fill` † ‡ | 8, disk | 1 s | 0.4 s, and no crash | Met |

On 40,000 shards, 90,000 and 102,000 writes/s held while a node was away for 60 s. Its return cost no request, but [windows of up to 76 ms](performance-earlier.md#failures).

## After the speed work

The drills were repeated on `6c1fee9`, one cluster at a time, and these figures replace the earlier ones below. Nine nodes kept
`--holds 253000`. Three nodes of 4 cores had `--holds 200000`, a third more than before, and `resize` had 70,000 on 28 cores.

| Drill | Runs | Longest stall, ms | Other shards' p99, ms | The same, beside a compiler and tests |
|---|---|---|---|---|
| `kill` | 5 | 92 (72-154) | 19.6 (14.7-**34.8**) | 129 (98-175); **28.3** (14.7-51.5) |
| `pause` | 5 | 882 (858-890) | 21.6 (18.6-**25.1**) | 874 (852-901); **26.2** (17.8-28.7) |
| `cut` | 5 | 859 (834-893) | 14.0 (13.8-19.6) | 894 (868-921); 24.8 (24.1-**30.8**) |
| `hang` | 5 | 45 (44-67) | 13.9 (13.8-14.7) | 102 (76-166); **25.2** (24.2-28.9) |
| `terminate` | 5 | 41 (39-46) | 14.7 (14.1-15.6) | 47 (41-**78**); 16.8 (16.0-**38.9**) |
| `no-fault` | 5 | 41 (22-55) | 13.8 (13.4-21.2) | |

| Drill | Measured | |
|---|---|---|
| `idle`, 40,000 shards | Ready in 0.8 s; 0.007 core, 197 MB, 16.5 frames/s, no fsync | Met |
| `restart`, 3 runs | 0.41 (0.25-0.52) s | Met |
| `restart-all-large`, 9 runs each: [40,000 replicas on two cores](../decisions/unproved-disks-wait.md#what-it-costs) | 0.68 to 0.97 s after a kill, and 1.23 to 1.97 s without the stamps, as after a reboot | Met |
| `restart-all`, 3 runs | 0.52 (0.50-0.53) s with 400 replicas a node, 0.84 (0.39-0.99) with 4,000 | Met |
| `mass-failover`, 3 runs | Kill 150-158 ms, pause 963-1,003 ms, SIGTERM 112-135 ms | Met |
| `balance` | 1.03 times the mean; within 10% in 1.5 s | Met |
| `slow-disk` | p99 of 16.6, 21.6 and 18.4 ms; the node ended up leading nothing | Met |
| `hot-shard` | 211,000 appends/s alone; the others' p99 22.9 ms | Met |
| `catch-up-log` | 1,180 MB in 13.4 s; p99 8.9 ms before, 13.8 during | Met |
| `catch-up-snapshots` | 604 MB in 7.4 s; p99 10.0 ms before, 21.2 during | **Within 25 ms, but over twice** |
| `rebuild`, 2 runs | 174 MB in 6.9 and 12.8 s after `dead_after`; p99 22.8 and 22.1 ms | Met, but slower than before |
| `resize` | Growing: 10.0 s, p99 13.5 ms. Shrinking: 13.5 s, 18.3 ms | Met |
| `overload`, 2 runs | 104% of 535,000 and 112% of 465,000 writes/s get through, with no election. The last second over 25 ms came **6 and 8 s** later. In the second run p99 was 12 ms after 2 s, with later seconds of up to 43 | **Missed** |
| `full-load` at 150,000 writes/s | No election, handover or error in 10 minutes. The median window's p99 was 16 ms, and 8 of 60 were over 25 | Met |
| `full-load` at 200,000 | **95 elections**, and 6.5 million requests failed. We did not find the cause, and suspect the one disk | **Missed** |

`bounded-log`, `big-shard` and the runs without a budget were not repeated.

Four drills were run again on `c1583d3`, after [slow nodes began to give leadership away](../decisions/slow-nodes.md), on a noisier machine
(`--holds 150000`):

| Drill | Measured | |
|---|---|---|
| `balance` | 1.01 times the mean; within 10% in 1.7 s | Met |
| `overload` | 107% of 476,000 writes/s get through, and p99 is back within 1 s | Met |
| `hot-shard`, 5 runs | 209,000 to 303,000 appends/s alone; the others' p99 **88.6**, 16.9, 20.9, 11.8 and 11.5 ms | Met in four |
| `slow-disk` | p99 of 14.4, 16.5 and **37.4** ms | Missed in one window |

On `c96c004`, once each: `overload` let 104% of 469,000 writes/s through and was back within 1 s, and `slow-disk` had 11.9, 11.5 and 10.8 ms.

## A node fails

9 nodes, round C, 10 runs each, on each node in turn. A run includes the node's return. The stall is the longest that any
write waited. "Other shards" have no replica on the node, and their target is 25 ms. No request failed in any run.

| Drill | Fault | Target | Longest stall, ms | Other shards' p99, ms |
|---|---|---|---|---|
| `kill` | `kill -9` | 500 ms | 93 (50-450) | 13.0 (9.8-**274**) |
| `pause` | SIGSTOP | 1,500 ms | 839 (830-860) | 15.2 (10.6-**44**) |
| `cut` | Every packet to and from it is dropped | 1,500 ms | 839 (831-879) | 13.1 (9.9-22.5) |
| `hang` | Its syncs never return | 3,000 ms | 77 (31-160) | 11.8 (9.9-**32**) |
| `terminate` | SIGTERM | 50 ms | 31 (29-41) | 11.5 (10.0-17.9) |
| `no-fault` | None, for comparison (4 runs) | | 27 (13-62) | 10.8 (9.7-12.2) |

A hung disk costs so little because a leader commits on its two followers' disks.

| Drill | Target | Measured | Round |
|---|---|---|---|
| `mass-failover`: 13,333 leaders at once, `--holds 130000`, 2 runs | 3 s | Kill 150-151 ms, pause 1,003-1,032 ms, SIGTERM 112-149 ms | A |
| The same on 2 cores a node, `--holds 60000`, 3 runs | 3 s | Kill 286-424 ms, pause 1,032-1,164 ms, SIGTERM 177-545 ms | B |
| `balance`: the busiest survivor after 10 s | 1.25 times the mean | 1.01 | C |
| `balance`: the returned node is within 10% | 30 s after catching up | 1.3 s | C |

If the only other live replica is far behind, it becomes a [log-only voter](../../docs/internals/log-only-voters.md). The target is 2 s, and these runs were on a very busy machine:

| Drill | Longest stall | |
|---|---|---|
| `far-behind`: 1 GB | 1.4 to 2.5 s, in six runs | Met in two |
| `far-behind-10-gb` | 3.4 s, with all three nodes on one disk | **Missed** |
| `bad-block`: one block of records in 1 GB | 53 ms. Two shards were refilled, with no restart | Met |
| The same for the only block of items, which every shard shares | 26 ms, and 11 s on starved cores. 394 of 400 shards were refilled, with no restart | **Missed**: the drill allows four |

## A node is half alive

[leadership.md](../../docs/internals/leadership.md) says what happens, and [the journal](../decisions/leader-capacity.md#results) has every run. These were on 3 nodes of 2 cores, which other work kept very busy.

| Drill | Target | Measured |
|---|---|---|
| `link-1-mbit`, `link-10-mbit`, `link-loss`, at up to 10,000 writes/s | 3 s | 0.9 to 2.4 s. The node's 133 shards moved 125 to 309 times in a minute |
| The same at 40,000 | 3 s | 2.6 to 2.9 s at 10 Mbit/s and with loss, in the quieter runs. **Up to 65 s** in busier ones, before [a fix](../decisions/leader-capacity.md#results). At 1 Mbit/s, **10.1 s** before another, and 2.1 s in [a full run](late-resumptions.md) since |
| `slow-voter` | Five syncs | 3.7 and 5.0 s with syncs of 1.22 s. The probes of 400 shards then fill admission, and most other calls are refused |
| The same with 48 shards | Five syncs | 4.7 s with syncs of 1.21 s, in two short runs, since the Rust client [stopped holding calls back](../decisions/leader-capacity.md). It was 7.1 s |
| The fault `slow-applier` | 5 s | 1.3 to 1.5 s, in three rounds. **7 to 11 s** at 40,000 operations/s, which is a [known issue](../../docs/known-issues/README.md) |
| `rolling-restart`, 400 shards | 200 ms | 72 ms, and **7 and 11 s** beside test suites. **Not shown** with 40,000 shards |

## Starting and idling

| Drill | Target | Measured | Round |
|---|---|---|---|
| `idle`: 40,000 shards are ready | 15 s | 0.6 s | A, B |
| `idle`: a node with 40,000 replicas | 0.05 core, 400 MB | 0.002-0.003 core, 168-171 MB | A, B |
| `idle`: 400 shards against 40,000 | The same traffic | 16 frames/s and no fsync in both | A, B |
| `restart`: a killed node is serving | 2 s | 0.19 (0.17-0.27) s, 10 runs | C |
| `restart-all`: the longest stall, 400 replicas a node | 5 s | 0.20 (0.20-0.27) s, 3 runs; at worst 0.32 s in 4 more | A; C |
| The same with 4,000 | 5 s | 0.29 (0.28-0.30) s, 3 runs; at worst 0.51 s in 4 more | A; C |

These nodes had run for under a minute, and the page cache was warm. Replay is bounded by the
[checkpoint](../decisions/checkpoints.md), and a node with 14 GB restarted in 0.36 s ([scale.md](../runs/scale-with-one-loop.md#much-data-little-memory)). `restart-all` ran at 45,000
writes/s in round A. In round C at least one kill of each four fell in the warm-up and went unmeasured, which the drill now rejects.

## Moving data

Write p99 should stay within 25 ms, and during catch-up within twice its usual value. The p99 given is the mean of each
second's, over the move or its worst 10 s. The rest are from round C.

| Drill | Moved | Took | p99 before | p99 during | Worst second |
|---|---|---|---|---|---|
| `catch-up-log`: away for 60 s | 857 MB | 9.5 s | 9.4 ms | 13.6 ms | 20.1 ms |
| `catch-up-log-unlimited`: budget off | 806 MB | 5.1 s | 14.8 ms | 31.9 ms | 72.2 ms |
| `catch-up-snapshots`: 400 snapshots | 451 MB | 7.0 s | 10.0 ms | 15.3 ms | 20.6 ms |
| `catch-up-snapshots-unlimited`: budget off | 430 MB | 4.1 s | 9.3 ms | 19.7 ms | 26.8 ms |
| `rebuild`: one dead node of 9 | 168 MB | 4.6 s after `dead_after` | | 17.1 ms | 35.8 ms |
| `resize`: 3 to 12 nodes of 2 cores | | 11.6 s | | **2,853 ms** | **6,160 ms** |
| `resize`: 12 to 6 | | 5.8 s | | **160 ms** | **918 ms** |
| `resize`: 3 to 12 nodes on 16 shared cores, round D, `4ba84a4` | | 10.3 s | | **27.4 ms** | 48 ms |
| `resize`: 12 to 6, the same run | | 13.6 s | | **77.5 ms** | 109 ms |

`refill-small` and `refill-large` time an emptied node's refill with 1 GB. On a machine that was busy with other work, an idle cluster moved
100 to 250 MB/s, **short of the target of 300**. [The journal](../decisions/snapshot-speed.md) has each run.

Catch-up has been [redesigned](../decisions/catch-up-pacing.md) since that table. These are of the present design, on a machine that other work kept overloaded.

| Drill, with data in memory | Result | Target |
|---|---|---|
| `catch-up-large-values` | 1,525 MB in 18.6 s; p99 7.5 ms before, 9.9 in the worst 10 s | Met, but [**missed** on a disk](#the-present-design-on-a-quiet-machine) |
| `catch-up-after-restart` | 0.44 MB for 3,000 small writes, and no snapshot | Met |
| `catch-up-four-minutes` | **Not run.** With 64 KiB values, a survivor kept 4.4 GB of WAL and sent no snapshot, but the run ended before the catch-up | Not shown |
| `busy-shard` | One snapshot, 413 MB in 26 s | Met |
| `refill-spread`: three copies again | 8.2 s, against 7.5 for a dead node. In an earlier run **16.0**, against 4.3 | Met once in two |
| `refill-large` | 210 and 286 MB/s | **Missed** |
| `refill-small` | 183 and 357 MB/s | Met once in two |

In `return-with-disk` and `return-emptied`, one of three nodes with 40,000 replicas falls silent at 70% of `--holds`, and returns a minute later. On two cores at 94,500 writes/s,
the failure stalls writes for 0.77 to 0.91 s, and no call fails. Through the catch-up, p99 [does not stay within 25 ms](../decisions/failures-and-returns.md#the-return).

In the first table, the two runs with the budget off overlapped on the disk, which counts against them. Both resizes ended exactly balanced, with no error.

| Drill | Target | Measured | Round |
|---|---|---|---|
| `big-shard`: extra memory to move 1 GB | 128 MB | None above its earlier level on the sender, 106 MB on the receiver | B |
| `bounded-log`: 10 minutes at 35,000 writes/s with idle shards, a dead follower, and 200 shards without a majority | Under the cap | 2,994 MB written; never above the cap of 537 MB | B |
| The same: peak memory in each minute | Flat | 354, 550, 726, 876, 878, 899, 909, 903, 921, 928 MB | B |

Memory climbs for four minutes and then by 6% in six. That run, beside `full-load`, also had 143,928 failed requests of 42 million.

## Too much work

| Drill | Target | Measured | Round |
|---|---|---|---|
| `hot-shard`: the most that one room takes | | 223,000 appends/s alone, 133,000 among other load | C |
| `hot-shard`: the others' p99 | 25 ms | 24.6 ms; 25.3 ms in round B | C |
| `slow-disk`: 100 ms on one node's syncs | 25 ms | 12.6, 11.0 and 15.2 ms in three windows of 10 s | C |
| `overload`, on cores 0-19: twice capacity, with retries | 90% of capacity | 117% of the 448,000 writes/s that a ramp reached; 78% in the worst second | C |
| `overload`: p99 is back within 25 ms | 2 s | 1 s | C |
| `full-load`: 10 minutes at 150,000 writes/s | No election | **7 elections** | B |
| The same at `6d2af4d` | No election | **70 elections**; 4,964,234 requests refused | D |
| The same at `b65eaa4`, where merges wait for their own writes | No election | None, and no handover; 60,577 of 180 million requests refused | D |

A request is charged to [what it waits for](../../docs/internals/architecture.md#overload), so work that is stuck refuses only its own kind. These drills ran once
each, on a machine that was badly overloaded by other work. [The journal](../decisions/budgets.md) has every run.

| Drill | Target | Measured |
|---|---|---|
| `rack-and-slow-node` at 50,000 writes/s: the shards that avoid the slow node | No error, twice the p99 | No error; 19 ms, then 20. `d949b89` passes at that rate too, and the machine could not carry 100,000 |
| `read-flood` | 99% of writes, no leader moves, p99 back in 3 s | 99.9% and no error, where `d949b89` served 32%; back at once. **150 leaders moved** |
| `cut-off`, while clients retry on it | 0.1 core | 0.01 |
| `small-node-floods`, with `memory = "175 MiB"` | 200 MiB | 162 to 184 MiB |

The `overload` rows above come from a ramp that understated the capacity. The drill now finds it by steady runs on fresh clusters.
Its first run since **missed**, with 53% and 8 s, but its generator fell 4 s behind. Two runs with more cores for the generator served 94% and 87%, and were back in 1 s.

Three more drills offer more than the disks can take: `fast-fill`, `nearly-full` and `small-reserve`. No node crashes in them, and writers are slowed
smoothly: the longest stalls were 0.4, 0.6 and 0.4 s, where the target is 1 s, though `nearly-full` has since stalled once for 1.3 s. [The journal](../decisions/storage-pressure.md) has the runs.

## Known stalls

Reviews and drills found these cases, in which a shard with a connected majority takes no write for over 5 s, or stays short of a
replica. None gave a wrong answer. The figures are from one to three runs each on busy machines. The [known issues](../../docs/known-issues/README.md) are the whole list.

| When | What happens | Measured | What to do |
|---|---|---|---|
| One replica is down, and frames between the other two take over about 450 ms | An election and a write take three round trips, and [more](../bugs/distant-survivors-split-the-vote.md#what-remains) under BBR, or if the link is new or one is behind | Under load, 4.3 to 5.2 s at 460 ms with BBR and about 3.5 s with Reno, and 10 s at 1 s. In the simulator: 4.8 to 7.8 s with up to 1 s each way, and 10 to 14 s with up to 2 s | Bring the third back |
| One write takes seconds to cross every link | Other writes wait behind it. Beyond 30 s it is taken for silence, and [deposes its leader](../../docs/internals/leadership.md#a-leader-that-makes-no-progress) | By arithmetic, 1 MiB takes 5 s at 1.7 Mbit/s | Write smaller values |
| One replica is down, and another is far behind and [cannot become log-only](../../docs/internals/log-only-voters.md#what-remains) | The shard waits until it has caught up. On a new, emptied or restored disk it waits for the third node | 4 s for 88 MB, and 15 s for 800 MB | Wait, or bring the third back |
| One replica is down, and another's syncs take a second or more | Writes resume after up to four syncs, or six if both disks are slow. On ext4 a sync can take four flushes | 3.7 to 7.1 s with flushes of 1.2 s. Up to 13 s with flushes of 1 s and a log of 8 MiB that had fallen behind | Replace the disk |
| All three are up, both followers are behind or stalled, and the leader or the nearer follower is overloaded | Nobody is [rebased](../../docs/internals/log-only-voters.md#when-a-rebase-is-put-off), and the shard waits for a catch-up | Not measured | Lower the load |
| A node with little memory is refilled while its disk is saturated | Snapshots take turns with checkpoints, and each turn stores about half a checkpoint. The refill ends, but slowly. Writes go on | 1.2 to 2.5 MB/s with `memory = "256 MiB"`, in one fault run | Lower the load, or raise `memory` |
| A node returns, and while it is behind another loses power, with tens of thousands of shards on each | The survivor holds every election and then rebases every shard, and refuses requests meanwhile | 5.5 to 7.1 s with 40,000 shards on three machines of two cores; 3.4 s after `kill -9`; 4.3 s after a pause, in [a later run](late-resumptions.md) on idle cores | Keep fewer replicas on a node, or give it more cores |
| All nodes lose power, and the one that stays away was log-only | Some shards resume late. [The cause is not known](late-resumptions.md) | 5.4 s once, and 6.1 s on overloaded cores | Leave cores to spare |

The shipped clients add little to a failover. One that is itself cut off from a leader waits about 2 s before it has its calls forwarded, and one behind a load
balancer whose node falls silent waits 3 to 4.5 s. On a link that loses a quarter of its packets a follower or a call [now and then waits 6 or 7 s](../bugs/followers-go-back-to-a-lossy-leader.md).
When more calls are sent at once than a link can carry in 2 s (`crowded-link`), small ones pass them. An asyncio follower once gave up there, and once under `lossy-node`.
Its timeout has since been made to start when its stream is lost, as in Rust and Go, but neither failure could be reproduced before that change or after. `make client-faults` prints each client's longest wait under [each fault](../../faults/README.md#the-shipped-clients).

## The misses

- **The latest drills** missed as [their table](#the-present-design-on-a-quiet-machine) shows. The worst is a stall of 10 s when a busy leader's link crawls at 1 Mbit/s, which has [since been mended](late-resumptions.md).
- **Ten minutes at more than can be sustained** caused elections: see the last row [above](#after-the-speed-work). A disk that
  [stalls for over a second](../decisions/failure-detection.md#disks-that-stall-together) can still cause one.
- **After an overload**, single seconds are over 25 ms for up to 8 s.
- **Other shards' p99** was over 25 ms in the worst run of a kill and of a pause. The cause was not found. All nodes share the
  disk, and a run is only 3 to 6 s long, so one slow sync decides it.
- **Catching up by snapshot** a little more than doubled p99.
- **SIGTERM** meets 50 ms at 400 replicas a node, but not at 40,000, where all 13,333 handovers start together.
