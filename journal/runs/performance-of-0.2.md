# The figures of release 0.2

Superseded by [the present figures](../../docs/performance.md). This is the page as it stood until format 7. "Now" and "the present build" mean release 0.2.

Three nodes of two cores held **210,000 durable writes/s** of [`chat`](../../docs/operating/workloads.md) for a minute, on 40,000 shards and with a read for each write. Release 0.1 held 125,000.
From 400 shards up, Flotilla holds far more than Kafka, JetStream or Dragonboat. **On 12 partitions Kafka holds nearly twice as much.**

## Method

Every figure is from a 32-core AMD EPYC virtual machine that ran only the benchmarks. Unless it says otherwise, three nodes of two cores share loopback and **one disk**,
with default settings, fsync and request ids. The generator has other cores, and checks the answers. [Sizing](../../docs/operating/scale.md) covers separate machines.

A rate **holds** if p99 is within 25 ms in every 10 s window, with no error. CPU for a write is summed over all three replicas, and includes the kernel and any reads that come with it.
[The journal](last-figures.md) has every run, the worse ones too.

## The main job

`chat` on 40,000 shards for a minute, on a new cluster, with the guided build. On two cores it took turns with release 0.1, which has only a plain build.

| Cores a node | Writes/s | Runs that held | Worst window, ms | CPU µs a write | Also missed |
|---|---|---|---|---|---|
| 1, earlier build | 95,000 | 1 of 1 | 18 | 22 | Nothing higher was tried |
| 2 | 200,000 and **210,000** | 1 of 1 each | 15 and 17 | 21 | |
| 2 | 220,000 | **1 of 2** | 19 and 46 | 20 | Nothing higher was tried |
| 2, release 0.1 | 125,000 | 3 of 3 | 16-18 | 29-30 | In earlier runs, 135,000, and 125,000 once |
| 4, earlier build | 342,000 | 1 of 1 | 20 | 24 | 383,000 |
| 8, earlier build | 492,000 | **0 of 1** | 70 | 29 | 616,000, with errors |
| 8, data in memory | 700,000 | 1 of 1 | 15 | 24 | Nothing higher was tried |

The *earlier build* is a guided build from shortly before release 0.2, and the others are of that release. On two cores it held 190,000 three times, and missed 200,000.

```sh
python3 benchmarks/compare/versus.py target/pgo/flotilla --rate 210000 --cores-per-node 2
```

These also held for a minute on two cores, once each, with the earlier build and data in memory. Nothing higher was tried.

| With | Writes/s |
|---|---|
| TLS and access rules | 162,000 |
| 100,000 rooms followed | 162,000 |
| Syncs that take 2 ms | 152,000 |
| One node stopped for a quarter of every 50 ms | 114,000 |

**A minute on a young store flatters Flotilla, so plan for less.** A write costs more once the data outgrows memory.
On [a store ten times the memory](../decisions/cold-rooms.md#on-real-nodes-no-gain-shown), 50,000 and 60,800 writes/s missed just after a cold start.

## Other traffic, beside release 0.1

Both are plain builds, run at the same time, with up to four clusters on the disk. Each cell is the median of three runs of 8 s: CPU µs a write, and p99 in ms.
YCSB's data fits in memory here.

| Case | Writes/s | Now | Release 0.1 |
|---|---|---|---|
| `chat` | 100,000 | 30; 13 | 33; 14 |
| With TLS and access rules | 100,000 | 32; 16 | 36; 16 |
| By unary calls | 30,000 | 98; 4.8 | 120; 5.0 |
| From 1,000 clients | 40,000 | 96; 8.1 | 100; 8.6 |
| On 17 nodes of one core ‡ | 85,000 | 40-41; 18 | 41-44; 18 |
| With records of 4 KiB | 10,000 | 326; 8.1 | 333; 8.3 |
| Records of 256 KiB | 100 | 18,200; 15 | 19,500; 16 |
| Guards and batches | 40,000 | 57; 8.5 | 61; 8.3 |
| One hot room, once, in memory † | 80,000 | 29; 8 | 29; 11 |
| YCSB A † | 70,000 | 56; 15 | 52; 19 |
| YCSB B † | 14,000 | 253; 14 | 246; 14 |
| YCSB E, once, in memory † | 600 | 7,280; 8 | 6,420; 21 |
| YCSB F † | 30,000 | 126; 17 | 118; 20 |

† [Later runs](ycsb-beside-the-release.md) of 6 s, with two clusters on the disk. YCSB's extra CPU is the price of a second loop.

‡ Ranges of [two or three later runs](../decisions/resting-earlier.md) of 6 s, on builds with switches.

A lone write takes 1.0-1.2 ms in both. **Idling takes more memory than it did,** in one run each:

| An idle node | Now | Release 0.1 |
|---|---|---|
| With 40,000 replicas | 0.013 core, 247 MB | 0.011 core, 227 MB |
| One of 300 on a machine | 0.0046 core, 43 MB; all ready in 4.1 s | 0.0047 core, 36 MB; 4.7 s |
| One of 1,000 | 0.0052 core, 41 MB; 11.5 s | 0.0049 core, 33 MB; 20.5 s |

[The baseline](../decisions/baseline.md), which kept its data in RocksDB, held 62,000 writes/s of `chat` at 60 µs, in one search with steps of 5 s.

## Beside other systems

![The writes a second that each system holds, and its peak](performance-of-0.2.svg)

Each system gets the same six cores and [`puts`](../../docs/operating/workloads.md), with three replicas. [One search](../../benchmarks/compare/README.md#searches) finds every rate, in steps of 5 s, which flatter them all.
In the chart, Flotilla has the earlier build and its defaults. [The others are tuned](../../benchmarks/peers/README.md#tuning), except Kafka on 4,000 partitions, and none was run on 40,000. No rival's rate was held for a minute, nor was Flotilla's here. `make compare` runs the comparison.

- **Kafka wins on 12 partitions.** Alone on the machine, with fsync, it held 970,000 writes/s at 3.4 µs each. Flotilla's earlier build held 398,000 and 445,000, at 11-12 µs. The present one barely held 540,000 at 8 µs, in one step on a new cluster. Kafka only appends, while Flotilla also indexes each key.
- **Without fsync, Kafka's peak on 400 is nearly four times Flotilla's.** It took 342,000 writes/s there at a p99 of 32 ms, so a looser bar would close most of that gap. A power cut can then lose acknowledged writes.
- **Flotilla wins on many shards,** because they share each fsync. With fsync on 400, the best other system held a thirtieth of its rate. On 40,000, the present build held 400,000 in one step, alone on the disk.

Most rivals ran once, two to the disk, and those without fsync had their data in memory. Sharing costs much: Kafka then held only 431,000 on 12 partitions, and 1,400 on 400, where alone it held 2,250.
Flotilla ran alone on 12 and 400 shards, and two to the disk on more.

| On 12 shards, with fsync | Silence when a leader's node freezes, s | 10,000 writes/s, all followed: write p99, ms | Delivery lag at p99, ms |
|---|---|---|---|
| Flotilla | 0.79 and 0.81 | 2.7 | 0.1 |
| Kafka, with a session of 1 s for the freeze | 1.3 and 2.1 | 36 | 5.5 |
| etcd, one shard | 1.3 | 107 | 575 |
| Dragonboat | 1.5 | | |
| JetStream | 7.2 | 40 | 70 |

Each figure is one run, with three clusters on the disk. The silences mostly reflect each system's timeouts, and Kafka's consumer is not tuned.

## Failures and overload

In [these drills](../../docs/operating/resilience.md#drills), one node falls silent under 110,000 writes/s, and returns a minute later.
[Each ran once](../decisions/failures-and-returns.md#each-return-by-itself), without LTO, on nodes capped at 2.5 GiB. No call failed, but **the return misses 25 ms,** since the survivors' cores are nearly full.

| The node returns | Stall at the failure, s | Windows while it is away, ms | After its return, ms | Caught up after |
|---|---|---|---|---|
| With its disk | 0.85 | 16-18 | 17-30 | 80 s |
| With an empty disk | 0.96 | 17-19 | 20-40 | Not within the run's 53 s |

These are the longest stalls when a node that leads 13,333 shards fails under 50,000 writes/s. Each is of two runs, with plain builds and data in memory.

| The node | Now, s | Release 0.1, s |
|---|---|---|
| Is killed | 0.14-0.42 | 0.61-0.62 |
| Freezes | 0.66-0.75 | 1.03-1.05 |
| Gets SIGTERM | 0.30-0.32 | 0.61 |

Offered 700,000 writes/s for 8 s, the plain build served 344,000, having just served all of 350,000. p99 was back within 25 ms a second after the load fell. That is one run, with data in memory.
In [storms of retries](../decisions/respites.md) at twice the capacity, over half of the sustained capacity was acknowledged in time on average, once each. In the worst second of guarded writes it was under a third.

## The other features

These are of plain builds, each timed when the feature was last tuned. Most ranges are of three runs, and each link gives the conditions.

| Feature | Case | Measured |
|---|---|---|
| [Subscriptions](subscriptions.md) | A million quiet rooms from one Rust client, on nodes of four cores | Subscribed in 1.9 s, and resumed 1.2-1.4 s after a kill. A room takes 110-128 B on the nodes, and about 320 in the client |
| | [The same on etcd](busy-subscriptions.md#each-client-and-etcd), once | 19 s and 14 s; 942 and 5,064 B |
| | [One room with 10,000 subscribers](../decisions/shared-events.md), beside 100,000 writes/s | Other rooms' p99 is 21-23 ms, and the room's lag 4-7 ms |
| [Change feed](../decisions/change-feed.md#measured) | Following everything | 2-7% more CPU |
| | Copying everything, from nodes of four cores | 234-295 MB/s a node to one Rust consumer, and 269-318 to three. 45-54 to Go |
| [Consumer groups](../decisions/consumer-groups.md#where-the-tail-comes-from) | 50,000 deliveries/s to rooms of 500, on nodes of two cores, on a shared machine with data in memory | p50 23-25 ms. p99 47-64 ms once warm, and 99-132 with a new cluster's first checkpoint |
| [Node and the JVM](../decisions/jvm-client.md#one-task-for-all-jobs) | Appends from one process, with 1,000 in flight, on a shared machine | 101,000-116,000 a second from Node, and 147,000-161,000 from Java |
| [Gateway](../decisions/gateway.md#figures) | Single appends | 15,000-26,000 a second on one core |
| | 50,000 idle streams over HTTP/2 | 280 MiB |
| [Import](../decisions/importing.md#the-commands-own-thread) | Into 1,000 rooms; into 100,000 | 508,000-562,000 records/s; 231,000-248,000 |
| [`ReadMany`](../decisions/importing.md#the-commands-own-thread) | A sidebar of 200 rooms | 3.3-3.6 ms |
| [Listing](../decisions/listing.md#measured) | 1,000 partitions in 40,000 shards | 0.53-0.64 s |
| [Backup](../decisions/incremental-backups.md#figures) | Of cached data, beside 50,000 writes/s | 57 MB/s by default, at a write p99 of 5-7 ms. 297-333 MB/s with no limit, at 14-18 ms |
| [Restore](../decisions/restore-beside-the-log.md#measured) | 2 GB in 400 shards, on nodes of four cores | 314-333 MB/s |
| [Rebuilding a node](../decisions/straight-to-segments.md#measured) | The same store | 536-550 MB/s idle, and 199-234 beside 15,000 writes/s. With 40,000 shards, 320-365 idle |
| [Reading a log from its start](../decisions/bulk-reads.md#measured) | Records of 200 B, five runs | 521-630 MB/s over 160 MB, and 411-491 over 40 |

## An hour

**No rate has been shown to hold for an hour.** The guided build on three nodes of two cores, each capped at 2.5 GiB, ran `chat-steady` at 120,000 writes/s on a busy machine.
The median window took 15 ms, but [29 of 360](first-hour.md#a-third-hour) missed 25 ms. In 28 of those the disk stalled or the host took the cores. 1,150,683 calls failed.
A write cost 12% more in the last ten minutes than in the second ten. A node wrote 5.2 bytes for each byte of value.
