# Speed before loops

Superseded by [the present figures](../../docs/performance.md). These are the runs that the page used to show.

Every figure here predates the [fixes of many bugs](../bugs/README.md), which [made writes slower](cost-of-the-fixes.md). "Now" and "the present design" mean the commits that are named.

## Builds

This is `chat` at 130,000 writes/s on 40,000 shards and three nodes of two cores, with data in memory. Each figure is the median of three runs of 20 s, made side by side.

| | CPU for a write (µs) | Write p50, p99 (ms) | Runs that held |
|---|---|---|---|
| The last release, plain | 30.6 | 7.5, 42 | 0 of 3 |
| Plain | 26.5 | 9.0, 18 | 3 of 3 |
| Guided | 24.0 | 6.5, 16 | 3 of 3 |

On the disk, the plain build has [held 125,000 for a minute](first-hour.md), and missed 190,000. An hour at 110,000 missed, on a busy machine. [The journal](../decisions/cheap-gains.md#all-together) has every run. The rest of this page is of earlier code.

## The present design, against `d949b89`

On three nodes of two cores a `chat` write takes 22 to 30 µs of CPU, where `d949b89` takes 52 to 62. The nodes served 200,000 writes/s for a minute
with no error. But **only one of the six latest one-minute runs held**: the last, at 140,000. The others, from 130,000 to 200,000 and one of them at 140,000 too,
each had a 10 s window of 31 ms or more. That rate also [held for ten minutes](sustained.md#on-an-idle-machine), once. Most targets for the write path are missed. No run gave a wrong answer.

All of this was measured on a 32-core virtual machine with one disk, on loopback, with fsync and request ids on. Unless it says otherwise
a case is `chat` on 40,000 shards and 3 nodes of 2 cores. "Now" is `64b2cf4`, or where marked † `1fcffb1`, seven commits before it. Only four
runs, which say so, are of the later `9630443`. A rate holds if p99 is within 25 ms in every 10 s window, with no error. CPU is for all nodes together.
Three figures are three runs in order, alternating with `d949b89`, with the median in bold. The machine was started afresh for each series, and its host had other
tenants. In the round marked ‡, its cores waited 255 s in all for the host's; in the others, 5 s at most.

| Target | Measured | |
|---|---|---|
| 2.4 times the rate of `d949b89` | It held 60,000 in one run of two. We held 140,000, which is 2.3 times that, in one of two, and missed 130,000 once | Missed |
| 30,000 writes/s for each core | 33,000 are served, but with a p99 of 75 ms | Missed |
| 11 µs a write outside the engine's threads | 19 to 26 µs, against 45 to 49 | Missed |
| At 150,000/s on 4 cores: a third of the p50, 0.4 of the p99, 55% of the CPU | 0.45, 0.53, 66% | Missed |
| 60% of the full rate holds while a node is away | In all four runs, at 90,000 and 102,000/s † | Met |
| It holds during the catch-up too, also with an empty disk | No error, but the worst windows were 36 to 76 ms † | Missed |
| It holds after a pause | The next window was 19 ms at 90,000/s, and 27 at 102,000 † | Met at 90,000 |
| 1,000 clients: twice the rate, so 40,000/s | Held in one run of three, where `d949b89` held 20,000 in two | Missed |
| 16 neighbours: 60% of the CPU | 59% in the median, and 70% in the worst round | Barely met |
| 8 cores do 1.7 times the work of 4 | 1.2 to 1.3 times, with the generator nearly out of cores | Missed |
| TLS and access rules cost at most 15% | At 130,000/s, 30.4 µs ‡ against 29.7, in one run each. Neither held | Not shown for the rate |
| YCSB's mixes gain 1.5 times | Our searches ran out of time. [On a busy machine](../decisions/level.md#blocks-among-the-rows), 1.4 to 1.8 times | Not shown |
| Under twice the capacity, 90% is served, and p99 is back in 2 s | 61% and 8 s, in one run ‡ | Missed |
| A node that is cut off uses almost no CPU | [0.01 core](drills-earlier.md#too-much-work) while clients retry on it | Met |
| After a second failure, writes resume no later | 2.8 s, against 3.5 | Met by [an earlier build](#earlier-builds) |
| At the full rate, a node catches up in the end | It did at 120,000/s, in one run | An earlier build |
| Large values, one hot room, failover, restart and idling are no slower | About the same, but idle nodes take a third more memory | Met, the last three by an earlier build |

### The full rate

Each row is one run of 60 s after 10 s of warm-up, alone on the machine. Every write that was offered was served.

| | Writes/s | Held | Write p50, p99 (ms) | p99 of each window (ms) | CPU (µs) | Outside the engine (µs) |
|---|---|---|---|---|---|---|
| `d949b89` | 60,000 | Yes | 5.3, 17 | 12, 14, 13, 19, 24, 15 | 61.0 | 48.7 |
| | 60,000 | No | 5.3, 18 | 14, 16, 18, 13, 27, 14 | 62.1 | 49.4 |
| | 65,000 | No | 5.1, 16 | 11, 12, 14, 14, 15, 39 | 51.9 | 44.5 |
| Now | 130,000 | No | 4.7, 22 | 16, 15, 31, 22, 28, 14 | 29.7 | 26.3 |
| | 140,000 | No | 3.2, 34 | 9, 8, 10, 11, 11, 106 | 25.8 | 23.1 |
| | 150,000 ‡ | No | 4.4, 23 | 14, 12, 15, 19, 35, 77 | 25.5 | 22.7 |
| `9630443` | 140,000 | Yes | 3.8, 17 | 16, 14, 18, 23, 13, 14 | 27.1 | 23.9 |
| Now † | 170,000 | No | 7.0, 47 | 30, 32, 56, 42, 61, 48 | 24.5 | 21.3 |
| | 200,000 | No | 10.4, 75 | 76, 107, 93, 58, 40, 36 | 22.3 | 19.3 |

In earlier series, after 30 s of warm-up, `d949b89` held 58,000 and missed 65,000 twice. `efec1dc` held 120,000 and 140,000 (26.4 µs), and missed 150,000.
So the work since then has not measurably lowered the cost of a write in this shape.

| µs a write, by thread | Host and lanes | Front end | WAL | Checkpoints | Compaction | Reads |
|---|---|---|---|---|---|---|
| `d949b89` at 60,000 | 27.4 | 16.0 | 5.2 | 2.1 | 4.8 | 5.2 |
| Now, at 140,000 | 15.3 | 4.4 | 3.4 | 2.0 | 0.2 | 0.5 |
| Now †, at 200,000 | 14.1 | 3.9 | 1.3 | 2.2 | 0.4 | 0.4 |

The latency is lost before the cores are full: at 200,000/s the nodes use three quarters of them, and each host thread 0.8 of one.
Up to 150,000 the bad windows all came after the first 20 s, in both builds. We did not find their cause.

### Failures

A node was killed 1 s into the run, and started again at 61 s. Each row is one run, alone on the disk, while drills with their data in memory
used other cores. No request failed. The window of the kill itself, 36 to 68 ms, is left out, and the load ended a few seconds before the catch-up did.

| Now † | Writes/s | The five windows while away (ms) | The four after its return (ms) | Caught up in (s) |
|---|---|---|---|---|
| With its disk | 90,000 | 12, 12, 11, 18, 20 | 19, 24, 25, 46 | 45 |
| | 102,000 | 10, 22, 14, 13, 15 | 24, 42, 19, 30 | 47 |
| With an empty disk | 90,000 | 11, 9, 11, 11, 13 | 36, 32, 22, 21 | 45 |
| | 102,000 | 13, 16, 15, 21, 25 | 37, 37, 76, 69 | 48 |

A pause of 2 s caused no error, and a stall of 1.2 s at 90,000/s and 1.4 s at 102,000. In both runs the cluster was not yet whole 14 s later, when we stopped looking.

### Other shapes

The first two rows measured 20 s, and the rest 10 s. Each run was alone on the machine. Our first run of each was in the round marked ‡.

| | `d949b89` | Now |
|---|---|---|
| 150,000/s on 4 cores a node | p50 9.5 / **7.9** / 7.6 ms; p99 24 / 18 / **22** ms; 48 / **43** / 41 µs | p50 **3.5** / 10.8 / 3.0 ms; p99 **12** / 31 / 6 ms; **28** / 36 / 27 µs |
| 1,000 clients | At 20,000/s, worst windows of **12** / 62 / 10 ms; **212** / 225 / 209 µs | At 40,000/s, **58** / 75 / 20 ms; **109** / 113 / 100 µs |
| 17 nodes of one core, 2,267 shards, 85,000/s | Held in all, with a p99 of 14 to 17 ms, for 91 / 102 / **95** µs | Held in all, with 17 to 19 ms, for 52 / 71 / **56** µs |
| 4 cores a node, offered 300,000, 400,000 and 500,000/s | | 299,000, 271,000 and 406,000 served |
| 8 cores a node, offered 500,000, 600,000 and 700,000/s | | 343,000, 355,000 and 483,000 served |

The last two rows had a timeout of 1 s, and all but their first run were far overloaded. With 8 cores the nodes used under 11 of their 24, and the generator 7 of its 8.
The disk was not shown to be the limit. `efec1dc` did better near its limit: it served all of 350,000 on 4 cores, and 456,000 to 479,000 of 480,000 on 8.

Large values and one hot room ran once each, alone, for 8 s. `d949b89` ran in an earlier series, and in its last two cases the generator could not read back all of its sample.

| Writes/s | `d949b89` | `9630443` |
|---|---|---|
| `chat` with 4 KiB records, 10,000 | 391 µs; p99 7.0 ms | 346 µs; p99 12 ms |
| Appends of 256 KiB, 100 | 28 ms of CPU; p99 7.5 ms | 24 ms of CPU; p99 5.6 ms |
| Appends to one room, 100,000 | 27.9 µs; p99 8.1 ms | 27.4 µs; p99 5.7 ms |

### Earlier builds

These are of `efec1dc`, or for the second failure `be67dd5`, both from before the node had [its own HTTP/2](../decisions/http2.md) and [budgets](../decisions/budgets.md).

- **At 120,000/s**, in one run, a node that was away for 60 s caught up under load in 67 s. There was no error, and its windows were 46 to 100 ms.
- **A second node** was killed 2 s after the first had returned from 25 s away, at 39,000/s. Writes stalled for 2.6 / **2.8** / 4.3 s, against
  **3.5** / 3.5 / 6.2 s. Both builds refused requests as overloaded meanwhile: **131,000** / 130,000 / 251,000, against **193,000** / 192,000 / 392,000.

| Drill, three at once | `d949b89` | `efec1dc` |
|---|---|---|
| Stall when the leader of 13,333 shards is paused (ms) | 989 / **913** / 872 | **980** / 982 / 943 |
| When it is terminated (ms) | 189 / 142 / **174** | 228 / 135 / **154** |
| Ready after a restart, on 400 shards (s) | 0.23 / 0.20 / **0.22** | 0.20 / 0.16 / **0.19** |
| Idle, on 40,000 shards (cores) | 0.008 / 0.006 / **0.007** | **0.007** / 0.008 / 0.007 |
| Idle, on 40,000 shards (MB) | 173 / **170** / 169 | **228** / 230 / 224 |

Four cases ran at once, for 8 or 10 s. YCSB's mixes had nodes of one core, a timeout of 1 s and a preload of only 100 MiB, which fits in
memory, so they say nothing of cold reads. All but B were offered more than they could serve, and paid for refusing the rest.

| Writes/s offered | | `d949b89` | `efec1dc` |
|---|---|---|---|
| A, 80,000 | Served | 54,000 / 63,700 / **59,700** | 37,900 / 61,800 / **59,200** |
| B, 15,000 | µs, with its 19 reads | 202 / 188 / **193** | 173 / 160 / **170** |
| E, 2,000 | Served | 1,085 / 1,252 / **1,134** | 1,234 / **1,368** / 1,452 |
| F, 60,000 | Served | **38,400** / 42,500 / 37,500 | 42,300 / **42,100** / 38,500 |
| `chat` with 4 KiB records, 10,000 | µs; median p99 | 344 / **323** / 314; 16 ms | **331** / 326 / 331; 15 ms |
| Appends of 256 KiB, 100 | ms of CPU; median p99 | **20.2** / 18.3 / 21.1; 8.8 ms | 18.4 / 19.4 / **18.8**; 7.5 ms |
| Appends to one room, 100,000 | µs; median p99 | **23.6** / 22.9 / 23.8; 13 ms | 22.9 / **23.6** / 24.4; 10 ms |

The last three held in every run. Their limits were not sought.

### Running them

For `d949b89`, give its binary, and add `--generator` with a build of `ad233b8`, which still routes as it does.

```sh
v() { python3 benchmarks/compare/versus.py target/release/flotilla "$@"; }
v --rate 140000 --warmup 10
v --rate 130000 --warmup 5 --duration 20 --secure
v --rate 90000 --warmup 3 --duration 100 --fault kill --fault-at 1      # or empty
v --rate 90000 --warmup 2 --duration 20 --fault pause --fault-at 4 --fault-for 2
v --rate 150000 --warmup 5 --duration 20 --cores-per-node 4
v --rate 40000 --warmup 4 --duration 20 --connections 1000
v --rate 85000 --warmup 3 --duration 10 --nodes 17 --cores-per-node 1 --shards 2267
v --rate 700000 --warmup 2 --duration 10 --cores-per-node 8 --bench-flags=--timeout=1s
taskset -c 0-13 python3 benchmarks/drills overload --holds 400000 --dir /dev/shm/drills
v --rate 39000 --warmup 2 --duration 45 --fault second --fault-at 2 --fault-for 25 --bench-flags=--timeout=20s
v --rate 80000 --warmup 3 --duration 8 --cores-per-node 1 --workload ycsb-a --preload 100MiB --bench-flags=--timeout=1s
v --rate 10000 --warmup 2 --duration 10 --workload workloads/chat-4k-records.toml
taskset -c 0-7 python3 benchmarks/drills mass-failover idle restart --holds 40000 --runs 3
```

The hot room and the large appends are [workload files](../../workloads/README.md#describing-your-own) with one `append`: of 200 B to one room, and of 262,144 B to 10,000.

## The earlier design

**The rest of this page is of the earlier design**, before the present write path and engine.

On three nodes of four cores, in short runs, Flotilla took 10.7 times Dragonboat's writes and 27 times etcd's at a p99 of 25 ms,
for under a third of Dragonboat's CPU. Over a minute [`puts` holds less](#steady-load), and it missed over half of
[its own targets](#the-targets). [Scale](../../docs/operating/scale.md) has the runs on many machines, and [resilience](drills-earlier.md) those with failures.

A figure that names no commit is of `c1583d3`. Four later fixes to leadership and catch-up (`8193966`, `577109d`, `7796acf`, `c96c004`) were not timed.
That commit kept its data in RocksDB, and not in [the present engine](../../docs/internals/engine.md).

## The comparison

Each cell has the three rounds in order, with the median in bold. No run was left out, and Flotilla gave no wrong answer.

| System, [workload](../../docs/operating/workloads.md), shards | Writes/s at p99 ≤ 25 ms | Peak writes/s | CPU µs per write at the peak |
|---|---|---|---|
| Flotilla, `puts`, 400 | **400,781** / 400,781 / 400,781 | **622,265** / 560,588 / 642,795 | **14.0** / 15.1 / 12.9 |
| Flotilla, `puts`, 4,000 | 400,781 / 323,438 / **337,500** | 505,265 / 435,293 / **441,588** | 18.0 / 19.7 / **19.1** |
| Flotilla, `puts`, 40,000 | 421,875 / **337,500** / 267,188 | 441,657 / **424,052** / 406,135 | 21.8 / 19.9 / **21.1** |
| Its baseline, `puts`, 400 | 250,000 / **200,000** / 200,000 | 617,560 / **391,516** / 375,365 | 16.8 / **24.6** / 24.6 |
| Dragonboat, `puts`, 400 | 27,500 / **37,500** / 37,500 | 206,345 / **227,660** / 228,077 | 52.1 / **45.5** / 45.5 |
| Dragonboat, `puts`, 4,000 | None of the rates tried | **111,202** / 115,608 / 88,829 | **102** / 98.8 / 126 |
| etcd, `puts`, one group | **15,000** / 15,000 / 15,000 | 47,983 / 40,925 / **41,083** | 137 / 156 / **151** |
| Flotilla, `chat`, 40,000 | 225,000 / **159,375** / 137,500 | 306,460 / **256,952** / 226,111 | 31.9 / **38.3** / 39.8 |
| Its baseline, `chat`, 40,000 | 95,625 / **90,000** / 90,000 | 198,808 / **189,239** / 187,400 | 51.9 / 54.7 / **54.1** |
| The floor for `puts`: an estimate, without the network | | | 7-10 |

CPU is for all three replicas, with the kernel, any merging that fell within the step and, in `chat`, the read for each write.

| Conditions | |
|---|---|
| Machine | One 32-core AMD EPYC virtual machine with Linux 6.18, running nothing else. A lone sync took 0.4-0.5 ms, and a round trip 0.2 |
| Layout | Three nodes of 4 cores on loopback and one disk, and the load generator on 8 other cores |
| Settings | Fsync on. Flotilla has its defaults, with request ids; the peers are [tuned](../../benchmarks/peers/README.md#tuning) |
| Versions | Flotilla `c1583d3`, baseline `9c1ec62`, Dragonboat `v4.0.0-20221229082114`, etcd `v3.7.4` |
| Method | [A search](../../benchmarks/compare/README.md#searches) from empty directories, in steps of 3 s. In these runs it bisected only twice for the peers, and Flotilla was not emptied between steps. The systems took turns, in reverse order in the second round |
| Noise | The virtual cores share a host. Summed over the cores they waited 17, 13 and 30 s in the three rounds, of about 440 s each |

```sh
make bench BENCH_FLAGS='--step 3 comparison'
```

[`performance-earlier.jsonl`](performance-earlier.jsonl) has these runs. We added the `round`, the `commit`, the `steps` of a search as
thousands of writes/s offered and the p99 in ms, and the p99 of a steady run's `windows`. 10027 means that over 1% failed.

### What it leaves out

- **Time.** Steps of 3 s on a nearly empty store flatter every system, and Flotilla most, since it puts merging off during a flood
  of writes. The peers were not run for longer.
- **Precision.** One stall decides a step, so `chat` gave 225,000 in one round and 137,500 in another. Flotilla also keeps the
  data of a search's overloaded steps, while the peers start afresh.
- **Equal work.** The peers do not deduplicate retries, each system has its own load generator, and the Dragonboat is from 2022.
  TiKV was not run.
- **A network, and a disk for each node.**

## Steady load

A rate [holds](../../docs/operating/workloads.md#what-is-measured) only if every 10 s window of a minute, after 30 s of warm-up, is within 25 ms and
free of errors. These are all the attempts, made with `python3 benchmarks/compare hold-puts --rate R` or `hold-chat`.

| Workload, shards | Writes/s | Held | p50 / p99 / p99.9, ms | Worst window | Refused | CPU µs | Frames, syncs a write | Disk bytes a user byte |
|---|---|---|---|---|---|---|---|---|
| `puts`, 400 | **250,000** | **Yes** | 7.0 / 18.8 / 29 | 22 | 0 | 27.0 | 0.020, 0.009 | 3.6 |
| | | No | 6.7 / 24.3 / 81 | 72 | 0 | 21.4 | 0.021, 0.009 | 3.4 |
| | | **Yes** | 6.1 / 11.5 / 29 | 21 | 0 | 22.5 | 0.021, 0.010 | 3.6 |
| | 200,000 | No | 6.6 / 20.2 / 46 | 26.5 | 0 | 30.1 | 0.026, 0.012 | 3.4 |
| | | Yes | 5.4 / 8.3 / 12 | 9 | 0 | 23.5 | 0.027, 0.013 | 3.4 |
| Its baseline | 250,000 | No | 8.7 / failed | | 1,617,703 | 35.8 | 0.019, 0.007 | 7.6 |
| | 200,000 | No | 6.7 / failed | | 250,643 | 41.1 | 0.026, 0.010 | 7.5 |
| `chat`, 40,000 | 170,000 | No | 10.6 / 26.8 / 35 | 29 | 0 | 52.1 | 0.023, 0.011 | 4.9 |
| | **150,000** | **Yes** | 7.6 / 18.4 / 29 | 20 | 0 | 42.4 | 0.033, 0.016 | 4.8 |
| | | **Yes** | 8.3 / 19.7 / 28 | 22 | 0 | 46.2 | 0.032, 0.015 | 4.8 |
| | | **Yes** | 7.6 / 16.9 / 24 | 20 | 0 | 43.0 | 0.033, 0.016 | 4.9 |
| | 75,000 | Yes | 6.1 / 12.7 / 16 | 14 | 0 | 56.7 | 0.070, 0.034 | 5.5 |
| Its baseline | 150,000 | No | 31.2 / failed | | 801,684 | 72.5 | 0.013, 0.006 | 8.5 |

Disk bytes are for each replica. Two machines of one kind were used.

- `puts` held 250,000 in two runs of three, and each of its misses was one window. The host was at its busiest around the miss at
  200,000, but quiet for the one at 250,000. We mended [five kinds of stall](../decisions/merge-stalls.md).
- Do not count on 150,000 for `chat` on a noisy host. On one, `6c1fee9` missed at five rates from 190,000 down to 85,000, and held 70,000.

**Ten minutes, with little memory.** `chat` did not hold 100,000 writes/s on 40,000 shards (`compare sustained-chat-4 --rate 100000`, then called `soak`; one run).
There was no error and p99 was 18.2 ms, but four of the 60 windows missed, at 35, 30, 28 and 459 ms. We do not know what stalled in
the last. Each node was capped at 2.7 GB, page cache included, and ended with 8.5 GB stored. A write cost 65 µs. The only rate that
has held is 60,000, once, on `64f9b8d`, with a worst window of 24.4 ms.

## Other traffic

One search each, on `1136479`, with 40,000 shards: `python3 benchmarks/compare --step 3 variants`. The host took much more time
from the rows marked †.

| `chat`, but with | Writes/s at p99 ≤ 25 ms | Peak writes/s | CPU µs per write at the peak |
|---|---|---|---|
| 3 reads for each write † | 90,000 | 167,830 | 55.7 |
| 7 reads for each write | 101,250 | 134,260 | 73.1 |
| Flat popularity † | 150,000 | 271,300 | 35.3 |
| 4 KiB records † | 45,000 | 59,116 | 140 |
| Unary calls † | 63,281 | 88,160 | 106 |
| 1,000 followers of one room | 135,000 | 327,353 | 30.4 |
| 8 cores a node | 187,500 | 418,520 | 37.3 |
| `memory` at 1 GiB: 822 MB were resident at most † | 135,000 | 203,150 | 43.1 |

## What the other features cost

`chat` at 100,000 writes/s for 10 s, in three alternating rounds: `compare hold-chat --rate 100000 --duration 10 --binary B`.
The features are built in and not in use. [TLS](cost-of-tls.md) costs 2-11% when it is.

| | Before: CPU µs; p99, ms | After |
|---|---|---|
| Security (`cf1bb05`, `4d2677b`) | 59.0, 57.5, 56.6; 31, 13, 15 | 58.7, 56.2, 57.3; 14, 13, 13 |
| The console and monitoring (`4687c42`, `54a2173`) | 59.9, 53.3, 59.1; 15, 11, 14 | 55.7, 55.4, 57.0; 13, 13, 14 |
| All of them, and the later speed work (`cf1bb05`, `1136479`) | As in the first row | 39.3, 41.9, 40.9; 22, 15, 14 |
| Smoother merges and more (`1b3c32b`, `c1583d3`), at 150,000 for 20 s | 38.9, 35.1, 37.3; 18, 17, 17 | 38.1, 37.3, 40.1; 20, 19, 21 |

## The targets

| Target | Measured | |
|---|---|---|
| `puts` within 25 ms: 10 times Dragonboat, at 400 shards | 10.7 times, in steps of 3 s. Against the next rate tried, 9.7 | Met, narrowly |
| 30 times Dragonboat, at 4,000 | 337,500 writes/s. Dragonboat's p99 was 36-78 ms at 4,000 writes/s, the lowest rate tried | No ratio to give |
| 25 times etcd | 26.7 times, in steps of 3 s. Against the next rate tried, 24.3 | Met, narrowly |
| In all, about 400,000 writes/s | 400,781 in steps of 3 s. For a minute, 250,000 in two runs of three | Missed |
| A peak of twice Dragonboat's, at 400 shards | 2.7 times | Met |
| At 40,000 shards, 70% of the rate at 400 | 84%, and 67% in the worst round. By the peaks, 68% | Met |
| 15 µs of CPU per write at the peak, merges included | 14.0 µs with few merges, and 21-30 with them, at lower rates | Missed |
| `chat`: 25,000 writes/s per server core | 13,300 in steps of 3 s, and 12,500 for a minute | Missed |
| That for 10 minutes, with data several times the memory | 8,300 per core did not hold. 5,000 did on `64f9b8d`, with data 3.5 times the memory | Missed |
| At half that rate, p99 within 10 ms and p99.9 within 25 ms | 12.7 and 15.8 ms at 75,000 writes/s | Missed |
| A lone write: one fsync, two round trips and 0.3 ms | 1.37, 1.38 and 1.77 ms, which is 0.47, 0.50 and 0.88 beyond them | Missed |
| 8 cores do 1.7 times the work of 4 | 1.5 times at the peak, and 1.2 within 25 ms (`1136479` against `6c1fee9`) | Missed |
| Resident memory stays within `memory` | In [all 24 overloads](memory-under-overload.md) | Met |

## Where the time goes

By thread, in CPU µs for one write on all three replicas, from one run each on a quiet spell of our own machine, before
`1e5ada7`. `chat` ran at 260,000 writes/s for 12 s, before any merge, and `puts` at 250,000 for a minute.

| | `chat`, 40,000 | `puts`, 400 | The limit |
|---|---|---|---|
| Raft and applying | 13.9 | 11.9 | Cache misses, in seven visits for a write and its read. The profile is flat |
| gRPC | 6.2 | 2.3 | Two fifths of it is the kernel, mostly waking threads |
| Reads of the engine | 2.4 | | 14 when the data is not in memory |
| Checkpoints and the log | 2.8 | 2.9 | |
| Merges | 2-4 in longer runs | 3.0 | |

- **`puts` is limited by the disk**, which three nodes share. Each byte is written about 3.5 times by each.
- **`chat` is limited by memory latency** while its data is cached, and then by the disk again: with memory capped, 180,000
  writes/s kept it 90% busy.
- **A lone write** crosses between threads four more times than a bare sync and two round trips do, and waking an idle virtual core
  took about 90 µs. The three nodes' syncs also queue for one disk. We kept the log's own thread, since the host must never wait
  for a disk.

| Tried | Kept |
|---|---|
| [Buffers and sorted files, or the memtable](../decisions/state-engine.md#buffers-and-sorted-files-against-the-memtable) | Buffers: 4.29 µs a write on each replica, against 6.39 |
| [Levelled, universal or our own tiers](../decisions/state-engine.md#levelled-universal-or-our-own-tiers) | Tiers: nearly as cheap as universal, without its need for free disk |
| [Scanning, or a cache of rows](../decisions/state-engine.md#rows) | The cache: 8.2 µs a read, against 16.0 |
| [Direct I/O](../decisions/state-engine.md#direct-io) | For checkpoints only |
| [Flushing at once, on a timer or adaptively](../decisions/threads-and-batching.md#when-to-flush) | Adaptively. The runs did not rank them under load |
| [Prefetching replicas, and fewer visits](../decisions/host-turns.md#where-the-time-went) | Both: 23-27 µs fell to 13.9 at 40,000 shards |
| [Background work in bursts, or spread out](../decisions/smoothing.md) | Spread out: under `puts`, the median second's p99 fell from 32 ms to 10 |
| [Other numbers of threads, scheduling classes and yields](../decisions/smoothing.md#the-trials) | None: they were ties |
| [Driving `Raft` without `Ready`](../decisions/host-turns.md#driving-raft-without-ready) | From the start; the other side was never built |
