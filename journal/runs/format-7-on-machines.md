# Format 7 on separate machines

This answers [the two questions that one machine left](the-peak-again.md#the-questions-for-separate-machines), and shows where the time goes at the customer's full size.

| Question | Answer |
|---|---|
| Do twelve machines of eight cores serve 1.5 million writes/s through a failure, with no failed call and within the 5 s? | **No,** on these machines. They did so only with no failure. With one, 0.45 to 3.5% of calls failed, and a write waited up to 6.3 s |
| What do they hold with `fleet`'s callers? | Not known. They served 120,000 writes/s, and at twice that the network itself gave way |
| Does the customer's own node work at its real size? | **Yes at three quarters of it,** which is what the disks held, with no failed call through a loss and a rebuild. But it misses 25 ms, and [a restart of all beside 3,600 clients](#a-restart-of-all-beside-a-crowd) is an outage |

No answer was wrong in any run, and no sampled write was lost. **Each row is one run.** Percentiles over 100 ms are rounded up to a hundred, and calls had 10 s unless a row says otherwise.

The machines were virtual ones on shared hosts. Their packets went through tunnels that ran on their own cores, and the least round trip was 2 ms. Their hosts took anything from nothing to two thirds of a machine's time, and that changed from minute to minute.
So two runs differ by more than most changes of code would make them. *The floor* is [a bare replicated write](../../benchmarks/floor), probed beside the load.
The builds were of `12ceae63`. The guided one had been trained on crowded cores.

## Where the time goes at full size

300 machines of two cores stood in ten racks, with 40,000 shards and the guided build. Twenty generators offered 1.5 million writes/s of `chat`, each with a read, for a minute after 20 s of warm-up. No call failed.

| One write | Typical, ms | Slowest 1%, ms |
|---|---|---|
| **As its caller saw it** | **25** | **99** |
| The limit: the floor beside the same load, which is two round trips and a sync | 7.5 | 42 |
| Times the limit | 3.3 | 2.4 |
| A bare round trip beside the load | 4.0 | 26 |
| In half of the generators, at most | 24 | 57 |
| In 90% of them | 31 | 90 |
| In the last | 45 | 157 |

The job has no phases but those of a write, so the machines are ranked by a write's mean time inside them. The shares are of both cores, from what Linux counts. `benchmarks/compare/time_on_machines.py` makes this table.

| Machines | Writes/s led | In the leader, ms | A sync, ms | Computing, % | Sending | On disk | Tunnels and other programs | Stolen by the host | Idle | Threads queued for a core |
|---|---|---|---|---|---|---|---|---|---|---|
| The median one | 5,086 | 14.5 | 0.8 | 9.6 | 3.7 | 3.1 | 26 | 4.5 | 53 | 8.5 |
| The one at 90% | 3,635 | 18.8 | 1.5 | 7.7 | 4.9 | 3.6 | 23 | 29 | 32 | 21 |
| The last | 442 | 45.6 | 4.1 | 8.1 | 5.8 | 5.0 | 11 | 60 | 9.8 | 67 |
| **The mean of the first 90%** | 5,231 | 14.4 | 0.9 | **9.2** | **4.0** | **3.1** | 27 | 7.2 | **49** | 12 |
| The mean of the rest | 2,910 | 23.0 | 1.7 | 11 | 6.6 | 4.7 | 26 | 29 | 23 | 46 |

- **The machines mostly wait, and by choice.** A node uses a sixth of its cores, or 68 µs for a write and its read. With 16 neighbours on two cores it sends to each only every 5 ms, to save packets. We did not trace single writes, but a write needs about three such periods, which matches the 14 ms.
- **The last ones were slower machines,** and did not have more work. Their hosts took four times as much of their time. They had already given away half of their leadership, and the last one nine tenths.
- **What stands in the way of twice the limit** is that period. A shorter one multiplies the packets between nodes, and the tunnels already take more CPU than the nodes do. [The trials of pacing](../decisions/pacing.md) were all on one machine. On a real network it is the first thing to try again, with `batch_delay`.

A second run cut a rack of 30 off for 15 s. No call failed, and the longest that any shard was silent was 3.1 s. In 18 generators no write waited over 1.9 s. One generator fell 5.4 s behind its own plan, so its writes took up to 5.9 s, and the whole run's p99 was 3.1 s.

## Twelve large machines

They stood in six racks, with 40,000 shards, and each had a generator of four cores. All runs offered 1.5 million writes/s of `chat` to a new cluster. *Observed* means that `faults observe` ran beside it, whose callers have short timeouts.

| Run | Build | For | Served | p50, p99 (ms) | The floor's | Calls that failed | Longest write; longest silence of a shard | Stolen from the slowest machine |
|---|---|---|---|---|---|---|---|---|
| Steady, with timeouts of 5 s | Plain | 60 s | 1,499,000 | 29, 500 | 11, 33 | 0, but 2,817 in the warm-up | 0.9 s | 12% |
| A rack cut off for 15 s, observed | Plain | 80 s | 1,238,000 | 40, timeout | 12, 199 | 13% | Timeout; 63 s | 56% |
| The same, with [the fix](../bugs/reads-kept-writes-out.md) | Plain | 90 s | 1,495,000 | 36, 1,100 | 11, 59 | 0.45% | 6.3 s; 2.7 s | 16% |
| The same, not observed | Guided | 90 s | 1,445,000 | 53, timeout | 14, 73 | 3.5% | 4.3 s; 2.5 s | 50% |
| One machine destroyed, and decommissioned 7 s later | Guided | 110 s | 1,481,000 | 35, timeout | 12, 62 | 1.1% | 6.3 s; 2.8 s | 50% |

A write and its read took 29 to 35 µs, so a node used about four of its eight cores. The tunnels took 1.4 more.

- **The second run found a bug.** Three nodes refused nearly every write until the load ended. The observer failed that run for stalls of 20 s, which is also the time between its probes of a shard. It gave no verdict on the third run, and we did not find out why.
- **The failed calls follow the starved machines more than the fault.** In the fourth run they began 20 s before the cut. In the fifth, two generators had 93% of them, and eight had none.
- **The destroyed machine was the one that had most often been slowest,** which flatters that run. Its 10,000 replicas were rebuilt 56 s after the loss, under the full load. [Before this round](the-peak-on-machines.md#the-failures-again-with-a-guided-build), 8% of calls failed in that case.
- **A rack that returns is slow to help.** It took 53 and 63 s to catch up, and in the second run it led nothing until the load ended.

### A starved node keeps its shards

In the second run, a node's writes took 110 to 230 ms for a minute, while most neighbours' took 15 to 35. It gave up at most two sixteenths of its leadership, and gave up most of the rest within 10 s of the load's end.
A node yields only as far as its neighbours have room, and their room is judged by the time that their busiest loop spends in turns. That was 0.8 to 0.9 with half of the cores in use, and a quarter more load raised it by only 0.07. A loop that batches stretches its turns over the time that it has.

[A patch](format-7-on-machines.patch) lets a node whose writes take three times as long as its neighbours' yield one sixteenth a second, however full they look. It ran only together with the fix, twice, so its own gain is not known.
It also fails the story `a_slow_node_gives_nothing_to_neighbours_that_are_full`, which is there because yielding near the limit [once hurt two clusters of five](../decisions/slow-nodes.md). So it was not kept. A measure of a loop's room that batching does not inflate would be better.

### With the callers of `fleet`

Each node had 200 TLS clients of its own, with three reads a write. The cluster had 1,600 shards and `fleet`'s 4.4 GB, which fits in memory here. Each step ran for 25 s, with the guided build.

| Offered | Served | p50, p99 (ms) | A bare round trip's p99 | Calls that failed | A node's cores, and its machine's |
|---|---|---|---|---|---|
| 120,000 | 119,994 | 28, 200 | 40 ms | 0 | 2.1, 5.4 |
| 240,000 | 192,000 | 1,300, timeout | 2.7 s | 1.7 million | 2.9, 5.5 |
| 360,000 | 149,000 | Timeout | 3.2 s | 11.7 million | 3.4, 6.0 |

A bare round trip took seconds in the last two, and the generators were seconds late. So they measure the tunnels, and not the store.

## The customer's own node

Eighteen nodes had 2,400 shards, so each had 400 replicas and 15 neighbours. They ran `benchmarks/scale/customer.toml` over mutual TLS, with the plain build. Each node had **30 GB of JSON messages, and not 40,** since a disk had 24 GB free. That took 18 GB.

The fill took 27 minutes, because we slowed it to let compaction keep up. Its store reached 20 GB with only a third of it sealed on some nodes.

**Three runs measured the set-up.** Each offered 5,000 writes/s a node, or 2,000 in the second.

| Machines of | Generators | Served of each node's share | p50, p99 (ms) | The floor's | What was full |
|---|---|---|---|---|---|
| Two cores | 6 | 37% | Timeout | 16, 1,461 | Tunnels and the host took over half of each machine |
| Two cores | 6 | All of 2,000 | 65, 400 | 11, 67 | |
| Four cores, two of them for the node | 6 | 99% | 2,100, timeout | 92, 3,541 | Probably the generators' tunnels |

My wrong guess was that a tunnel would carry what a network card does. These callers send a packet for nearly every call. So all 18 nodes were decommissioned at once onto machines of four cores, with the node kept to two.
That took 334 s with no load, at about 110 MB/s into each node. Each node then got a generator of its own, with 200 clients.

| Run | For | Writes/s | p50, p99 (ms) | The floor's | Calls that failed | Longest write |
|---|---|---|---|---|---|---|
| Steady | 100 s | 90,000 | 29, 87 | 7, 46 | 0 | 0.4 s |
| One machine is destroyed after 20 s | 240 s | 90,000 | 32, 700 | 8, 53 | 0 | 3.3 s |
| It is refilled on a new machine | 300 s | 85,000 | 39, 300 | | 0 | **5.4 s** |

- **A node used 0.74 of its two cores** and 1.3 GB of memory. That is 154 µs for a write and its three reads. It read the disk about 200 times a second.
- **The rebuild took 278 s** under load, for 32.5 GB. We did not trace its write of 5.4 s. One generator had no rooms in that run, since they were divided while the node was away.
- **`decommission` was refused,** rightly, because the other disks had too little room. So the rebuild was onto one machine, and not spread over seventeen.
- One machine lost 60% of its time to its host throughout, and led only 5 shards.

### A restart of all beside a crowd

The disks that can lose power held only 8 GB, so the two power cuts had 2 GB of messages on each node. They dropped unsynced writes and the stamps, under the full load. **None of 360,000 sampled writes was lost.** In the first, 17 nodes recovered their disks within 1.2 s, and the starved one in 3.3 s.

But the cluster did not serve again. While their own node is away, clients look for its shards at the other replicas, so all 3,600 may dial every node. The last two rows killed the nodes for 2 s and removed their stamps, on a store of 100 MB.

| Nodes of | Clients | The last link between nodes came after | Served afterwards | Calls that failed |
|---|---|---|---|---|
| This build | 3,600 | 12 s, and leaders after 15 | About a seventh. The generators had one thread each, and were 12 s late | 9 million |
| This build | 3,600 | **45 s,** as the load ended | About 6% | 16 million |
| Release 0.3 | 3,600 | Leaders after 13 s | About two fifths. It had not served all before the kill either | 9 million |
| This build | 864 | Leaders after 7 s | All | 28,000 |

Over the first two runs, each node's kernel counted about 200,000 overflows of the queue of new connections. Links between nodes wait in that same queue.
[Holding the door](../decisions/crowds-wait-in-the-backlog.md) was known to delay a peer's link, and it may be why this build did worse than release 0.3. The listener also accepts only one connection in each round of a busy thread.
We did not tell those two apart, nor either from the tunnels' own limit.

This is the known issue `crowd-keeps-peers-out`. Its marked test shows only the held door, and not the overflow.
The fix to build is to empty the kernel's queue at once, keep the crowd waiting in the node, and let peers' addresses go first. It touches the limits on open files, which many tests guard, and was not begun.
