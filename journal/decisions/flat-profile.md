# What is left in a write's profile

**The problem.** A `chat` write takes 23 to 25 µs against a target of 13, and `puts` on few shards is behind Kafka.
**Both targets are still missed.** Small changes took about a tenth off `puts`, and nothing certain off `chat`.

## The profiles

Three nodes of two cores, with data in memory, without LTO, on a busy machine. Figures are percentages of the nodes' samples in 5 s, once each.

| | `chat`, 40,000 shards, 150,000/s | `puts`, 12 shards, 300,000/s offered |
|---|---|---|
| Applying | 13.8 | 26.4 |
| Of which SHA-256 of the id; searching for it and remembering it | 2.5; 1.1 | 3.9; 6.3 |
| Reading | 6.4 | |
| The rest of the steps, with their prefetching | 16.0 | 2.3 |
| Proposing; accepting | 8.0; 6.3 | 4.8; 3.0 |
| Making commands; replies | 5.6; 3.1 | 7.0; 1.8 |
| Sending to peers | 3.3 | 3.3 |
| The checkpoint's thread | 14.0 | 29.4 |
| Of which sorting keys; ids | 0.7; 1.4 | 4.6; 6.2 |
| The front end; the log's two threads | 7.3; 3.8 | 7.0; 6.2 |

On `chat` nothing stands out, and the hottest instructions of the steps are prefetches and the loads that they need. No row cache's lock showed above 0.3%.
So small changes will not reach 13 µs. On `puts`, applying and checkpoints are over half.

## Each change by itself

Three nodes of two cores, with plain builds and data in memory, on a quiet machine. `chat` ran at 180,000 writes/s, and `puts` on 12 shards at 350,000, for 6 to 8 s. Nodes were made to rest all that they can,
so that no saving went into more turns. Each figure is one run's CPU against the control beside it. The switches are in `bac65a2f`, `d81c050d` and `c6bdda6d`.

| Change | `puts` | `chat` | Verdict |
|---|---|---|---|
| A checkpoint ranks a partition's keys once, and fetches items ahead | 0.93, 0.95, 0.95 | 1.01, 1.00, 1.02 | Kept |
| Two cache misses fewer: no second count of the buffers, and no shared table for patient callers' ids | 0.98, 0.99, 1.00 | 0.99, 1.00, 1.00 | Kept, on weak evidence |
| `sha2` in place of `ring` (`04c97aee`) | 1.00, 0.99, 0.98 | 1.00, 0.99, 1.03 | No: six more crates |
| A busy shard's ids are packed by the millisecond, where each had a key | 0.96, 0.97 | | Kept |
| They are indexed in a table for each 32 ms | 0.97, 1.00 | | Kept, on weak evidence |
| Huge pages on few shards too | 0.97 | | No: 700 MB more |
| Prefetching into the first level, and not the second | 0.99 | 0.96, 1.00, 1.01 | Kept: see below |

**The bound on a shard's writes under way was a limit on 12 shards.** A full node takes 15 ms over a write, so 1,024 allow about 70,000 a second, and the rest take the dearer ordinary path.
A node that leads four shards or fewer now allows 4,096, and one that leads 16 or more [still 1,024](overload.md).

| Offered | 1,024: errors; p99 (ms) | 4,096 |
|---|---|---|
| 480,000 | 159,302 | 0; 89 |
| 470,000 | 57,881 | 0; 54 |
| 470,000 | 126,380 | 0; 70 |
| 470,000, at the end of the series | 0; 19 | 0; 20 |

In such an overload the search for first attempts took a seventh of the loops' time. A turn now gives it up after 16,384 entries in vain. That was not timed by itself.

## What a second loop costs

`chat` at 100,000 writes/s, with the period and the loops fixed and full rests, once each. Figures are µs for a write.

| Period | 1 ms | 2 ms | 4 ms | 8 ms |
|---|---|---|---|---|
| One loop | 31.4 | 23.4 | 20.3 | 17.0 |
| Two | 37.4 | 27.6 | 23.4 | 18.2 |
| The median write with two, ms | 8.9 | 10.3 | 15.7 | 25.1 |

**The second loop's cost is that of its turns,** and not of anything shared: it falls from 6.0 µs to 1.2 as turns get rarer, and two loops at 4 ms cost what one does at 2.
Between profiles at 2 and at 8 ms, about two fifths of the loops' difference was in the kernel, for sockets and sleeping. The rest was spread over every function, as cold caches would be.

## The budget

One profile of `chat` at 150,000 writes/s on a busy machine, less the kernel's first supply of memory, and scaled to the 22 µs of a quiet one.

| Cause | µs | Why it remains |
|---|---|---|
| Proposing, accepting, acknowledging and confirming | 4.9 | Each touches one of 40,000 cold replicas. [Loose entries](encoding-once.md) gained nothing |
| Prefetching for the steps | 1.6 | No other group size or order was better |
| Applying three times | 3.3 | A quarter to a third is decoding, the seal and the id's hash |
| Saving and checkpoints | 3.7 | [Twice the size](full-cores.md) gains 3% of the whole, for twice the replay |
| Parsing and replies | 2.2 | |
| The read | 1.7 | |
| Sockets, sleeping and the supervisor | 1.8 | Paid for each turn |
| The front end; the log; the rest | 1.5; 0.7; 0.6 | Mostly paid for each turn |

With turns so rare that the median write misses 25 ms, a write still takes 17 µs. So 13 needs fewer touches of replicas, and no tuning will reach it.
The best run of `puts` took 9.4 µs: the loops 5.4, checkpoints 2.1, the front end 0.7, compaction 0.5 and the log 0.5. Checkpoints and compaction, which Kafka does not have, take three quarters of its whole 3.4.

## Wrong guesses

- **That the prefetch's hint was worth a fifth.** In `1c89d926`, ways of prefetching take turns within one process. On a crowded machine the first level took 19 to 25% off the workers' CPU, on each of three nodes.
  The quiet machine showed nothing. We do not know whether the crowd or the processor makes the difference.
  Groups of 12, 20 and 64, a rolling pipeline, `prefetchw` and longer prefetches were no better.
- **That a late checkpoint's priority makes the tail at 230,000 writes/s.** One writer, staying at idle priority, and holding frames each missed as widely as the control beside them. The cores were 80 to 95% busy.
- **That ids in order give keys in order.** The first packs by the millisecond put a crowded date's lone keys before a later date's packs, which would have failed the checkpoint on every replica.
  A reading of the code found it. Our test had its crowded date last, and now also has one in the middle.
