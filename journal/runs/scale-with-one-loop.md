# Scale with one loop and RocksDB

Superseded by [the peak on separate machines](the-peak-on-machines.md), but for the runs on small machines and on 1,000 nodes.

The goal is a chat service's peak: 1.5 million writes/s of [`chat`](../../docs/operating/workloads.md), each with a read, over 40,000 shards.
A rate *holds* if p99 stays within 25 ms in every 10 s window, with no errors.

These runs were made when the data was kept in RocksDB, before [the present engine](../../docs/internals/engine.md), and before fixes that [made writes slower](../../journal/runs/cost-of-the-fixes.md).

**The throughput was reached, and the latency was not.** No run gave a wrong answer or lost an acknowledged write.

| Goal | Result |
|---|---|
| 30 eight-core machines hold 1.5 million writes/s | **Missed.** They served it for 3 minutes on 2.4 cores each, but p99 was 41 ms, and 0.002% of requests were refused |
| The highest rate that holds on them | **None found.** At 600,000 writes/s p99 was still 30 ms. They served 2.97 million of 3 million offered |
| 300 two-core machines hold 1.5 million writes/s | **Not run:** no more than 110 could be had. 105 served the whole load for 3 minutes with no error, at a p99 of 76 ms. At the load that each of 300 would have, p99 was 34 to 46 ms on 43 to 110 machines |
| A silent failure stalls no shard for over 2 s | 1.05 s on 30 machines, and 1.00 s on 105 |
| p99 is within 25 ms 5 s later, and during catch-up | **Missed**, as it was at or above that before. On 30 machines it went from 24-31 ms to 27-40, with two seconds at 68 and 78 |
| All lose power, and every sampled write is there | Yes: 150,000 of 150,000, on 30 machines and on 105 |
| 1,000 machines form, and fail over within 5 s | **Not run.** 1,000 nodes on 100 machines formed in 8 s, and cutting off ten of them stalled writes for 0.88 s |
| 300 nodes on one machine: ready in 30 s, and idle on 3 cores, 12 GB and 50,000 frames/s | 3.6 s, 1.3 cores, 4.7 GB and 38,000 frames/s |
| Among 1,000, an idle node costs no more than among 300 | **Missed**, narrowly: the same connections, but 6% more memory and 15% more CPU |
| 300 and 1,000 nodes on one machine pass the independent check | Yes. The rate that holds there is 2,000 writes/s at best |

## On separate machines

These were virtual machines on shared hosts, with load generators on machines of their own. They flatter nothing:

- A round trip took 2 to 3 ms. A write needs two.
- Their network runs through tunnels on the machines' own cores. On two cores that cost about as much as Flotilla did.
- The hosts took CPU away, changing from second to second: at times over 4 of a machine's 8 cores. The tables give this as *stolen*.

Nodes had the default settings, 8 neighbours and 10 racks, and no TLS. Syncs took about 0.7 ms. Each run had a new cluster and 10 s of
warm-up, and was made once. Percentiles are of all generators' requests together. The CPU in the tables was measured inside the machines.
[Earlier runs](../../journal/runs/scale-earlier.md), mostly worse, have a page of their own, and [the journal](../../journal/decisions/slow-nodes.md) has the trials between.

### 30 eight-core machines

Each has 4,000 replicas. Of 35 machines, the two that had the most stolen in a six-second probe were left out. Three that had
almost none were set aside for making load, which 15 machines did. The long runs are of e48021f, and the short ones of the same rules just before it.

| Writes/s offered | For | Served | p50 / p99, ms | p99 of the windows | Errors | Node's cores | CPU a write, with its read | Frames a write | Cores stolen, median / most |
|---|---|---|---|---|---|---|---|---|---|
| 600,000 | 19 s | all | 10 / 30 | 34, 26 | 0 | 1.0 | 50 µs | 0.29 | 0.2 / 3.5 |
| 1,500,000 | 20 s | all | 12 / 30 | 30, 31 | 0 | 1.9 | 37 µs | 0.11 | 0.3 / 2.7 |
| **1,500,000** | 179 s | 1,499,870 | 14 / 41 | 27 to 78 | 10,993 | 2.4 | 47 µs | 0.10 | 0.5 / 2.5 |
| 3,000,000 | 19 s | 2,966,500 | 24 / 1,300 | 200, timeout | 1.1 million | 3.5 | 34 µs | 0.04 | 0.3 / 3.8 |

![Three minutes at 1.5 million writes/s](../../docs/scale/30-final-steady.svg)

In the long run only one node refused anything, in two spells of a second or two. Eleven gave some leadership away for being slow.
With no fault injected, the longest stall was 1.3 s. Whole machines, tunnels included, used 3.3 cores. Seen from outside, the median machine
used 64% of its cores and the busiest 74%, generators included.

**What limits the tail.** It follows the stolen time more than the load. In the short run at 1.5 million, the generators taken alone, each
loading two nodes, saw a p99 of 16 to 45 ms, and seven of the 15 were within 25. But about half the machines lost a core or more at some
time, and three replicas are too few to avoid them all. Whether dedicated machines would hold 25 ms is untested.

**A silent failure.** With ten generators, one machine's packets were dropped for 20 s. The worst stall was 1.05 s, and no request failed.
The node caught up on 546 MB in 13 s, and then had its leaders back within a second or two.

![A failure, and then power loss](../../docs/scale/30-final-failure.svg)

**Power loss.** All 30 then lost power under load, dropping what was not synced, and were started again at once. Each recovered in 1.6 s or
less, and every shard had a leader within 6 s. The load went on meanwhile, and 5.2 million requests failed, some in a second spell
of refusals 12 s later. All 150,000 sampled writes were there, or had been overwritten or trimmed by later ones.

### Two-core machines

These are of 3cc81a2, except that the first row is of e48021f. Its nodes had what each of 300 would have: 400 replicas and 5,000 writes/s. The
other rows have all 40,000 shards, and 15 generators.

| Machines | Nodes | Writes/s | For | p50 / p99, ms | Errors | Node's cores | Machine's cores | CPU a write | Frames a write | Cores stolen, median / most |
|---|---|---|---|---|---|---|---|---|---|---|
| 56 | 56 | 280,000 | 20 s | 15 / 34 | 0 | 0.41 | 0.84 | 84 µs | 0.33 | 0.06 / 0.44 |
| 105 | 105 | 1,500,000 | 19 s | 19 / 55 | 0 | 0.62 | 1.17 | 44 µs | 0.11 | 0.06 / 0.95 |
| **105** | 105 | **1,500,000** | 179 s | 21 / 76 | 0 | 0.79 | 1.34 | 55 µs | 0.11 | 0.12 / 0.62 |
| 100 | **300** | 1,500,000 | 19 s | 45 / 300 | 0 | 0.27 | 1.53 | 54 µs | 0.19 | 0.27 / 0.91 |

The last row is the customer's shape on a third of its machines, with `batch_delay = "3ms"` and `--linger 4ms`. It shows that 300 nodes carry
the load, and nothing about their latency. A node's costs at 5,000 writes/s were the same among 9, 43, 56 and [110](../../journal/runs/scale-earlier.md#110-two-core-machines).

![Three minutes on 105 machines](../../docs/scale/105-steady.svg)

The windows' p99 ran from 64 to 90 ms, but for one over 100. There were five elections, and the longest stall was 0.8 s.

In another run one of the 105 was cut off for 20 s. The worst stall was 1.00 s, no request failed, and most seconds' p99 stayed at 50 to 90 ms.
The node caught up on 155 MB in 8 s. Then all lost power under load. Each recovered in 1.1 s or less, 2.1 million requests failed, and none of
150,000 sampled writes was lost. Seen from outside just then, the median machine used 83% of its cores, and the busiest 98%.

![A failure, and then power loss, on 105 machines](../../docs/scale/105-failure.svg)

### 1,000 nodes

Ten ran on each of 100 two-core machines, with 40,000 shards and `memory = "256 MiB"` (3cc81a2). Every shard had a leader 8 s after the first was
started. They served 3,000 writes/s for 44 s, and probed each quiet shard every 8 s, with a p50 of 5 ms, a p99 of 24 ms and no errors. One machine was
cut off for 15 s of that, and the slowest write took 0.88 s. At this rate most shards get no request during a failover, so one may have stalled for longer.

![1,000 nodes, of which ten are cut off](../../docs/scale/1000-on-100.svg)

### Repeating them

```sh
# On each node's machine. Empty the directory between runs, after stopping every node.
flotilla node --data-dir /data --listen 0.0.0.0:7400 --advertise $ME:7400 --http 0.0.0.0:7401 \
    --join $SEEDS --rack $RACK --insecure &
benchmarks/scale/watch.py 127.0.0.1:7401 > node-$ME.jsonl &

flotilla init --addr $SEEDS --nodes 30 --shards 40000 --neighbours 8

# On the I-th of 15 other machines, all at once.
flotilla bench --addr $SEEDS --workload chat --rate 100000 --slice $I/15 --linger 2ms --timeout 5s --warmup 10s --duration 180s \
    --save-sample sample.json --json > generator-$I.json
flotilla bench --addr $SEEDS --verify sample.json      # after a power loss

benchmarks/scale/report.py generator-*.json --nodes node-*.jsonl --chart run.svg
```

A failed request is drawn as taking the whole timeout.

## Much data, little memory

Three two-core machines held 400 shards, so each had all the data. A cgroup gave each node 2 GB, page cache included, with
`memory = "1 GiB"`. They were filled by `flotilla bench --workload benchmarks/scale/fill.toml`, and then ran `chat` at 10,000
writes/s for 20 s, with about 60% of reads finding data.

| Data on each node | Read p50 / p99, ms | CPU a write | Ready after `kill -9`, with no page cache | An emptied node is rebuilt |
|---|---|---|---|---|
| 3.1 GB | 6.4 / 17 | 177 µs | 0.24 s | 29 s |
| 7.1 GB | 6.7 / 22 | 216 µs | 0.32 s | 63 s |
| 11.5 GB | 6.0 / 22 | 217 µs | 0.35 s | 102 s |
| 14.0 GB, two clusters, still merging | 6.9 / 25 and 5.9 / 28 | 341 and 345 µs | 0.36 s | 149 s |
| 14.2 GB, still merging (8193966) | 10 / 39 | 330 µs | 0.49 s | 130 s |

Restart hardly grows with the data. Rebuilding runs at 94 to 112 MB/s without load, close to the default `catch_up_rate` of that time. The
disks were virtual, and their hosts may have cached what the machines could not, so real cold reads may be slower.

The third row was meant to be 14 GB. That fill found a bug, and [writes stopped for two
minutes](../../journal/runs/scale.md#a-merge-that-stopped-all-writes). One node was restarted during that row's `chat`. The first three
rows are of d6bc427, and the fourth has the fix. The disks had no room for 40 GB.

**Two cores cannot quite take that fill of 40 MB/s.** In all three fills with 8193966, and both with 1b3c32b, 1.4 to 2.9% of the writes were
refused. In the four that we watched, merges fell behind at about 6 GB, when the first deep one ran, until the engine had 48 runs and checkpoints
waited. The longest stalls were 1.6 to 6.0 s. Nothing was lost, but a node that cannot keep up should slow its writers gradually, and does not.

## On one machine

This was a 32-core virtual machine with one disk. The runs are of c1583d3, unless they say otherwise.

```sh
make build faults-tool
benchmarks/scale/one-machine.py idle /tmp/scale --nodes 300
benchmarks/scale/one-machine.py load /tmp/scale --nodes 300 --rates 500 1000 2000 4000
sudo unshare --net benchmarks/scale/one-machine.py faults /dev/shm/scale --nodes 1000 --rates 1000
```

| 40,000 shards, idle | 300 nodes | 1,000 nodes |
|---|---|---|
| Ready in | 3.6 s | 19.2 s |
| Cores | 1.3, or 0.0044 a node | 5.0, or 0.0050 a node |
| Memory, counting shared pages once | 4.7 GB, or 15.7 MB a node | 16.6 GB, or 16.6 MB a node |
| Frames/s | 38,200 | 127,300 |
| Threads and sockets, a node | 21 and 21 | 21 and 21 |
| Files | 0.4 GB | 1.3 GB |
| CPU to start: the median node, and the busiest | 0.15 and 1.1 s | 0.36 and 5.7 s |
| 1,000 new clients each make a write | 1.1 s | 1.3 s |

Resident memory adds up to 11.5 GB for 300, since it counts the program 300 times. The three nodes that the new clients asked for routes
spent 3 to 4 s of CPU between them, and no other node over 0.03 s. On a much busier disk, older code took up to 29 s to start 300 nodes, and had
not started 1,000 after 150 s.

**300 nodes hold 2,000 writes/s at best**, in runs of 20 s. Earlier code held that once, with 19 ms in the worst window, and this code just
missed it. With so little load on each node nothing is batched: a write costs 2.7 ms of CPU, 17 frames and 3 syncs of the one disk. No request failed at
any of these rates.

| Writes/s | 1,000 | 2,000 | 4,000 | 8,000 |
|---|---|---|---|---|
| p99, ms | 22 * | 24 | 43 | 696, 148, 48; 111 *, 66 *, 45 * |
| ... of the worst window | 27 * | 25.3 | 48 | |

Runs marked * had `yield_when_slow = false`. [The journal](../../journal/decisions/slow-nodes.md#when-everything-is-slow) has more on the last column.

`faults` pauses, cuts off and kills one node, then a rack, and then kills all, each for 8 s, with the data in `/dev/shm`. No request
of `chat` failed within its 60 s, and no sampled write was lost. These runs are of 8193966, and the second was beside a compiler.

| Nodes | `chat` beside the check | Operations checked | Violations | Worst stall, with a node or a rack away | All led again after the restart | Worst stall, that outage included |
|---|---|---|---|---|---|---|
| 300 | 2,000 writes/s | 280,401 | 0 | 0.92 s | 1.7 s | 10.3 s |
| 1,000 | 1,000 writes/s | 273,427 | 0 | 0.85 s | 6.7 s | 16.7 s |

Stalls are those that `chat` saw. At these rates most shards get no request during a fault, so a shard's stall may have been longer.
Six runs of earlier code found no violation either, though in one, on an overloaded machine, 858,000 requests failed. Another
was abandoned undecided when the judge's probes had grown to 75 GB: with this many shards, give `faults observe` a low `-probe-rate`.

## Sizing

Measured figures are from above. The rest is **projected**.

| To size | Rule | For 1.5 million writes/s and 4 TB |
|---|---|---|
| Cores | 47 µs a write and its read at 50,000 writes/s a node, 55 at 14,000 and 84 at 5,000. Provide three times that, and more on small machines | 71 cores busy of 240, or 126 of 600 |
| Disk | Three copies, and as much again for garbage, compaction and growth | 24 TB: 800 GB on each of 30, or 80 GB on each of 300 |
| Log | 550 bytes a write over its three replicas | 28 MB/s on each of 30 |
| Memory | Nodes used up to 0.4 GB at 5,000 writes/s, and 1.8 GB at 50,000 to 100,000. Give the rest to the row cache, through `memory` | 2 GB or more, and 8 GB or more |
| Rebuilding | About 100 MB/s for each node that receives | An emptied node with 40 GB: 7 minutes. With 400 GB: 67 |
| Neighbours | 8 on two cores; otherwise the default of 16 | |

The 4 TB were not run. They are 12 TB in three copies, which is 40 GB on each of 300 nodes, where 14 GB were measured, or 400 GB on each of 30.
Reads that miss the cache cost more than those above.

Fewer, larger nodes are cheaper for each write, and slower to rebuild. A node served about 99,000 writes/s at the most, so 16
eight-core machines would carry the peak with nothing to spare, and only with a much looser target than 25 ms. Since a node's costs
did not change from 9 machines to 110, we expect 300 to serve 300 × 5,000 = 1.5 million writes/s, with a p99 of 34 ms or more
on machines like these. Watch for stolen CPU and for `flotilla_yielded_sixteenths`, and replace a machine that shows much of either.
