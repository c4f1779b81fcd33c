# What the loop costs with many callers, and reads that are fetched in step

## The problem

`fleet` and `crowd` leave the loop and the log about 25 µs for a write and its three reads. They took about twice that, and nobody had profiled the loop with those callers.
We expected to find nearly empty turns. **The profile is flat, the target is missed, and these changes take about a twentieth off the loop.**

## The profile

Three nodes of two cores ran on ten cores that were kept free on a shared Xeon machine. `perf` sampled one node for 8 to 11 s, in a build with thin LTO and frame pointers. Figures are µs for a write and its reads, on all three nodes.
`fleet` had 0.5 GB in memory behind a small cache, and `crowd` a real disk. The first two columns are of a build with [parked followers](parked-followers.md), which moves about 1.3 µs of `fleet`'s applying into its check.

| The loops' work | `fleet`, 30,000/s | `crowd`, 28,000/s | `chat`, 220,000/s |
|---|---|---|---|
| Running confirmed reads, with their fetching ahead | 9.8 | 6.0 | 2.5 |
| Committing and applying, on three replicas | 6.2 | 5.3 | 4.8 |
| Proposing | 2.4 | 1.9 | 1.5 |
| The followers' check, of appends and of reads | 3.7 | 2.5 | 1.3 |
| Asking for reads' confirmation | 1.1 | 1.1 | 0.3 |
| Taking calls from callers | 3.7 | 3.7 | 1.0 |
| Making and delivering replies | 6.4 | 4.4 | 0.8 |
| Sending frames to peers, and hearing theirs | 7.3 | 6.5 | 0.9 |
| The supervisor, at both ends of a turn | 2.6 | 2.2 | 0.4 |
| The rest: waiting, reading sockets, mail, timers and checkpoints | 7.4 | 8.5 | 1.7 |
| **In all** | **50.6** | **42.1** | **15.2** |

- **A turn's own cost is small.** The supervisor takes a twentieth. Frames take a seventh, which is about 30 µs for each frame at its two ends, and over half of that the kernel and TLS. Only fewer rounds remove that.
- **A read's confirmation is cheap,** at about 0.6 µs with the followers' check and their reply. Running it takes 2 to 3 µs, and taking and answering the call 2 more.
- **The log thread's 10 µs in `crowd` is 130 µs for each sync,** of which `fdatasync` takes 70, the two writes 14 and the stamps 10. Our own checksums take 3.
- **The loop in `chat` takes 15 µs, and not 8.** Earlier tables counted every loop but the first as the engine.

## What changed

| Change | Why |
|---|---|
| A group of reads is fetched a step at a time (`shard/read/ahead.rs`) | A read waited for its buffer's index, and then for each record in turn. Its key was also made and hashed twice only to fetch its row |
| A buffer's index is one array (`shard/buffer/index.rs`) | `hashbrown` keeps tags apart from items, so a search took two misses. It shows where neither lies, and the code that meant to fetch them ahead waited for the first |
| A group's history is one iterator, and a page's records are not returned by value | Five adapters did not inline, and 1.4 KB was copied for each page |
| A long varint is read as one word | Each buffered record has two times of five or six bytes |
| A table of counts says whether a partition may have subscriptions, and its only one needs no second search | Every append on a leader searched a B-tree once or twice |
| The first table of a shard's ids takes 3,500, where it took 800, and is skipped for newer ids | A shard of `fleet` made a table for every two or three ids |
| A visit fetches Raft's table of followers and the shard's gauges | They took about a seventh of the visits in a failover. This was not timed by itself |

### What they gain

The control has the two small changes that came from parking, and not these. Each figure is one profile's, taken in the same way. Whole runs differ by more than these gains, so the parts are compared.

| µs for a write | `fleet`, before and after | `chat`, before and after |
|---|---|---|
| Running reads, with their fetching ahead: the first four changes | 9.75; **7.64** | 2.50; **2.02** |
| Of which reads of logs | 4.21; 2.93 | 0.92; 0.68 |
| Finding subscriptions | 0.76; 0.50 | 0.31; 0.20 |
| Taking calls, which did not change | 3.70; 3.73 | 1.04; 1.03 |
| The loops in all | 50.6; 44.0, but with one loop in place of two | 15.2; 14.7 |

On `puts` those took the loops from 7.12 and 7.22 µs to 6.86, in one run.
The change to the ids' tables then took the search for an id in `puts` from about 0.56 to 0.36 µs. Fetching that index's fields took the count of a shard's bytes in `fleet` from 0.35 to 0.14. Remembering an id cost the same in both.

`chat` held 220,000 writes/s for 13 s on this machine with and without them, in memory. No search for its rate was made, so its target of 250,000 is not shown.

## What failed

**Fetching a write's cell in a large index while its seal and id are hashed.** The miss went from the write, which fell from 1.17 to 0.55 µs in `fleet`, but making the key again and fetching took 0.71. On `puts` it was even. It was taken out.

## What was not built

| Idea | Why not |
|---|---|
| The WAL writes frames from where they lie | The batch already refers to them. One copy is left, of 0.1 µs, and the group's checksum, page sums and parity all want it in one piece |
| Replicas keep more memory across checkpoints | Growing buffers and ids takes about 0.4 µs in `chat`, mostly before a shard's first checkpoint has shown its appetite. Slack would cost memory on 40,000 shards |
| Direct writes for the log | A small program on the shared disk took 25 to 88 µs for a sync either way, and its noise hid any difference. [The earlier trial](shared-log.md) found little |
| Asking only one follower to confirm a read | It would save 0.3 µs a read, and a slow follower would then hold reads up |
| The leader sends the id's hash | It would save 0.2 µs in `chat`, for 10 more bytes in each command and a new format |

## `puts` on 12 shards

The target of 7.5 µs is missed. At 350,000 writes/s this machine took 13.9, before the change to the ids' tables.
The loops took 7.2, of which applying was 3.4: the buffer's index 0.7, searching and remembering ids 1.1, and decoding with its two hashes 0.9. Checkpoints took 3.0, the front end 1.0 and the log 1.0.
Without the profiler it took 12.0 to 12.6. Followers' applying is under a fifth of that, so the target needs cheaper checkpoints and ids as well.

## The tail of large nodes

Three nodes of seven cores ran `chat` for 15 s, once each, on a quiet 32-core EPYC machine, at `09a65b19`.

| | 850,000/s, in memory | 700,000/s, on one disk |
|---|---|---|
| Worst window; the range of each second's p99, ms | 65; 21 to 108 | 50; 28 to 137 |
| µs for a write; share of the nodes' cores | 21.4; 86% | 25.0; 83% |
| One node's turns: all; over 6 ms; over 26 ms | 63,554; 1,058; 15 | 69,598; 396; 5 |
| Its syncs: all; over 6 ms; over 13 ms | 11,822; 2; 0 | 8,096; 180; 23 |
| Cores' worth of waiting for a core, on each node: the seven loops; the front end; the sockets' loop; the log | 0.84; 0.81; 0.45; 0.21 | 0.79; 0.72; 0.44; 0.25 |

**There are no cores to spare, and the disk is not the cause.** The tail is as long in memory. Each core has a loop that is bound to it, so the sockets' loop, the log and the front end must each take a core from one.
Those three waited about twice as long as they ran, and a write passes through them five times. A write costs what it does on two cores, so 850,000 on 21 cores is the same target as 243,000 on six.
This was before those threads had short time slices, and was not repeated since. No single request was traced.

## Wrong guesses

- **That turns were nearly empty, and their fixed cost was the trouble.** Most of the cost is paid for each call.
- **That cold memory was most of a follower's cost.** Parking removed most of those misses, and a thirtieth of the loop.
