# The customer's peak on separate machines

## The questions

One machine has cores for three large nodes, with two neighbours each, no network and one disk. So only separate machines can answer these.

1. [Checkpoints limited nodes of eight cores](loops-on-machines.md). With that mended, do six such machines hold 1.5 million writes/s, and twelve 3 million?
2. On twelve, does 1.5 million go on, with a million rooms followed, while a rack is cut off and returns?
3. How soon has every shard three copies again after a node is destroyed under load? Does a power cut on all, which drops unsynced writes and the tmpfs, lose anything?
4. Does the customer's own shape work: 300 small machines at 5,000 writes/s each, through the same failures?

## The runs

`chat` on 40,000 shards, in plain builds, on shared virtual machines of eight cores, with a four-core generator for each. Each row is one run, after 10 s of warm-up. The six ran the changes up to `5a8e68f8` that concern checkpoints, and the twelve `ea23b7ea`.
**None held.** No answer was wrong, no follower missed a record, and no sampled write was lost.

| Nodes | Offered | For | Served | p50 (ms) | The floor's p99 | Calls that failed | µs a write | A node's cores, and its machine's |
|---|---|---|---|---|---|---|---|---|
| 6 | 1,500,000 | 30 s | 1,130,000 | 300 | 61 | 20.5 million | 26 | 5.2, 7.1 |
| 6, loops on any core | 1,500,000 | 30 s | 1,101,000 | 200 | 76 | 24.4 million | 25 | 4.7, 6.7 |
| 12 | 1,500,000 | 60 s | 1,490,000 | 45 | 83 | 1.3 million | 32 | 4.0, 6.1 |
| 12 | 3,000,000 | 40 s | 2,287,000 | 300 | 79 | 56.7 million | 25 | 5.2, 6.9 |
| 12, a million followed, a rack cut for 12 s | 1,500,000 | 60 s | 1,427,000 | 76 | | 6.9 million | 33 | 4.2, 6.3 |
| 12, power cut on all | 1,500,000 | 45 s | 1,222,000 | 200 | | 24.4 million | | |
| 12, one destroyed | 1,500,000 | 45 s | 1,406,000 | 82 | | 8.2 million | 30 | 3.8, 6.6 |

1. **CPU is now the limit, and checkpoints are not.** The six refused nothing at `storage`, yet served no more than before. Twelve served twice what six did. At 1.5 million, the calls that failed were those of two generators. One machine had lost over four cores to its host and tunnels.
2. **It goes on, with refusals,** before the cut as well as after it. The longest stall was 5.7 s.
3. **The power cut lost none of 60,000 sampled writes.** Three nodes that we looked at recovered in 1.1, 1.9 and 3.0 s, and the rate was back 7 s after the cut.
   **The return to three copies was not timed.** `decommission` was refused 4 s after the loss, since it took a second node, which was alive, for down. By our next try the cluster had rebuilt the replicas by itself, after `dead_after`, with no load.
4. **Not answered.** We had 300 machines, but left them idle until they were taken back. [A later run](300-machines.md) answers it.

300 nodes on one machine, at `8a9feae6`, were judged beside builds, at a load of up to 600. No answer of 132,758 was wrong, but the check did not pass: 15 subscriptions were told late, which has since been [partly mended](../decisions/shared-events.md). Leaders took 51 s to return after all were killed. 1,000 nodes were not run.

## The failures again, with a guided build

The questions were whether the new catch-up and replay change these answers, and how soon three copies are back. Twelve such machines ran a guided build of `e283c9b6` at 1.5 million writes/s, once each, beside `faults observe`.
The machines differ from day to day, so no difference here can be laid to one change.

| | For | Served | p50, p99 (ms) | Calls that failed | Longest stall | A node's cores, and its machine's |
|---|---|---|---|---|---|---|
| A million followed, a rack cut for 12 s | 60 s | 1,499,000 | 45, 700 | 100,817 | 5.1 s | 4.1, 6.0 |
| One destroyed, and decommissioned | 45 s | 1,374,000 | 69, timeout | 11.2 million | 5.6 s | 4.1, 6.2 |

- **Only the second of the cut had a p99 of a timeout.** After the return, no second was over 800 ms. Most refusals were at the limit `copyset`.
- **Three copies were back 47 s after the loss was seen,** of which the last 14 s had no load. `decommission` was accepted at once. Eleven machines could not serve the peak and move 10,000 shards: they refused 200,000 attempts a second.
- **A power cut on those eleven** lost none of 115,000 sampled writes. The judge passed all three runs, with 91,438 operations.
- **Six machines were not run again.** Our `init` on six of the emptied twelve never ended. Probably it waited for the other six of their former cluster, since we had not passed `--abandon`.
