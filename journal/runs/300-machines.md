# The customer's own shape, on 300 machines

This answers [two questions that were left open](the-peak-on-machines.md#the-questions): whether 300 small machines serve the peak through failures, and how soon a lost node's shards have three copies again.

300 shared virtual machines of two cores stood in ten racks, with 40,000 shards and default settings. Twenty more offered 1.5 million writes/s of `chat`, each with under a core. Another ran `faults observe` through the failures.
The build was a guided one of 0.2.0, with the first changes for [the third hour](first-hour.md). Every shard had a leader 4 s after `init` began.

The four runs followed each other on one cluster, once each. One generator's files could not be fetched, so the figures are of the other nineteen. Percentiles over 100 ms are rounded up to a hundred.

| | For | Calls that failed | p50, p99 (ms) | The floor's | Each generator's p99: least, median, most | Longest stall | µs a write | Elections |
|---|---|---|---|---|---|---|---|---|
| Steady | 60 s | 0 | 28, 200 | 28, 157 | 50, 61, 631 | 0.97 s | 62 | 22 |
| A million rooms followed, and a rack of 30 cut off for 15 s | 80 s | 0 | 34, 800 | 29, 161 | 67, 101, 1,729 | 2.7 s | 68 | 5,350 |
| One machine destroyed | 60 s | 0 | 32, 300 | 27, 125 | 57, 82, 461 | 1.5 s | 65 | 185 |
| Power cut on all, and the tmpfs emptied | 60 s | 13.3 million | 48, timeout | | | 7.1 s | | |

- **The peak is served, with no failed call,** but for the seconds without power. No answer was wrong, and no follower missed a record. The judge passed all three failures, with 158,945 operations and 53,363 deliveries.
- **It does not quite hold.** The steady p99 was within 1.5 times the floor's, though two of its six windows were between 200 and 300 ms. But the nodes refused 12 attempts a second between them, which the clients retried.
- **The machines set the latency.** The median node used 0.30 core, and its machine 1.10, with its tunnels and stolen time. A bare ping beside the load took 22 ms at p50, where an idle one took 2. The floor probed only the first twelve machines, from one generator's.
- **The rack's cut missed 1.5 s.** The cut itself took up to 3.6 s to reach every machine. The judge's few probes saw 0.53 s.
- **Three copies were back within 15 s** of the loss being seen. `decommission` took 4 s, and the 400 moves had ended 6.5 s later. The store was under five minutes old.
- **The power cut lost none of 200,000 sampled writes,** of all twenty generators. Cutting and restarting the machines took 6.3 s of the 7.1.
- **A node synced 195 times a second,** against a limit of 1,000, and took at most 520 MB. The design with one loop cost 84 µs a write at this load, on 56 machines.

![The rack's cut and return](../../docs/scale/300-rack.svg)

## 300 and 1,000 nodes on one machine

`one-machine.py faults` ran once at each size, on a plain build of `9e768d46`, with 32 cores, data in memory and 1,000 writes/s of `chat`. It pauses, cuts off and kills a node and a rack, and then kills all for 8 s.

| Nodes | The judge | Operations checked | Calls of `chat` that failed in their 60 s | All led again after the restart | Worst stall, that outage included |
|---|---|---|---|---|---|
| 300 | Passed | 273,290 | 0 | 3.9 s | 12.9 s |
| 1,000 | Passed | 241,595 | 0 | 17.0 s | 27.7 s |

[With one loop](scale-with-one-loop.md#on-one-machine), all were led again after 1.7 and 6.7 s. The difference was not traced.
