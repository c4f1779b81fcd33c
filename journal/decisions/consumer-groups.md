# Consumer groups

**The problem.** A chat service needs something to happen after each message: room lists, badges, notifications. When the sender does that itself and is killed, half of a room of 500 never hears of the message.
The change feed is the right source, but each user of it had to write leases, share out the slices and store cursors, and could not start from the present without walking all that is stored.
See [the manual](../../docs/using/groups.md) and [how it works](../../docs/internals/groups.md).

## Options

All but the chosen ones were weighed on paper.

| Question | Rejected | Chosen, and why |
|---|---|---|
| Who shares out the slices? | A coordinator on the directory's leader, which would need failover, a format and tests of its own | Guarded writes to one partition. They are linearizable already, and are backed up and moved like any data |
| Where does the logic live? | In each client, which is five copies of the part that can lose records | In the node that serves the call. A wrapper only receives and acknowledges |
| What holds a cursor? | A log of deltas, which an age rule could trim. A key for each shard, which is 40,000 writes a round | One key for each slice |
| When is it saved? | At each acknowledgement, which adds a commit to every batch | Once a second, and on leaving. A crash repeats a second's records, which a consumer must bear anyway |
| How is a batch acknowledged? | By a separate call, which a balancer may send to another node | On the member's own stream |
| How does a worker show that it lives? | By a heartbeat in the background, which keeps a hung worker's slices for ever | By acknowledging, or by calling `renew`, within 6 s |
| How is a batch kept small? | By splitting a reply in the node, where half a page has no cursor | The leader makes small pages |
| Who says that records were missed? | The node, by comparing offsets, which needs a number for every log | The shard's leader, from its marks and its counter |

Slices move only between batches, and a member that is busy keeps its own. So a join or a clean exit repeats nothing.

## `WriteMany`

One message to a room of 500 is 500 batches for as many partitions. `WriteMany` takes them in one call, and the node runs each as if it had come alone, so it adds no rule about order, atomicity or rights.
The step at which a batch failed travels in a field of its own. Adding it to each variant of the Rust `Error` would have broken every caller's `match`.

## Figures

Measured three times on a 32-core virtual machine, built without LTO. The two benchmarks ran side by side on different cores, and the host disturbed the third run. Each had three nodes of two cores.

| Goal | Result | |
|---|---|---|
| A million deliveries are exact while workers and nodes are killed and paused | Exact each time, with 3 faults and 12 to 27 messages repeated. A shared machine's slower run had 10 faults, and was exact too | Met |
| A message reaches 500 members within 100 ms at p99, at 50,000 deliveries/s | p50 21, 21 and 23 ms. p99 275, 256 and 183 ms. 58 to 60 µs of the nodes' CPU a delivery | **Missed** |
| A group costs `chat` under 5% more than a plain feed, at 110,000 writes/s on 40,000 shards | 38.7, 38.3 and 40.6 µs a write, against 41.1, 38.7 and 39.3 | Met, within the noise |

The first two are `benchmarks/groups/run.py`, with and without `--faults`. The third is `benchmarks/changes/run.py live`, with `feed` and `feed --group`.

## Where the tail comes from

The script now says in which second each late message was posted, and how long it waited for the feed and for its writes. On ten quiet cores of a shared machine, without LTO and with the data in memory, nearly every late message came in seconds 8 to 10.
A profile by time showed why:

1. Until then every index is in the buffers, and the engine is empty, so a guard reads nothing and the row cache stays empty.
2. The first checkpoint takes one of each node's two cores for 0.9 s, on all three nodes at once.
3. Then every user's keys miss at once, on three replicas. Fetches took 2.2 of the six cores for a second, and messages queued behind each worker's batch.

Later checkpoints keep the rows up to date, and the second made few messages late or none. We had guessed at the members' rounds and at the disk. The rounds do not show, and data in memory did not remove the stall.

A fifth of the fetches' time was in the cache's `Slab::free`. A row that came and went at the start of a page listed and sorted all that page's cells each time. Cells are now cut as they are needed.

| Build, in the order of the runs | p50, ms | p99, ms | p99 after the first 12 s, ms |
|---|---|---|---|
| Before, twice, half an hour earlier | 36, 28 | 240, 216 | Not recorded |
| After | 24 | 132 | 47 |
| Before | 21 | 116 | 37 |
| After, twice | 23, 25 | 99, 110 | 51, 64 |

So the machine's state matters more than that change, and **its gain is not shown.** The build after it also has other changes to the front end. **A warm cluster meets the goal, and a new one's first 20 s miss it in most runs.** One run with its data on a disk that builds shared had a p99 of 440 ms.
What would remove the stall is to make a row when a guard finds a partition absent, so that the first checkpoint fills it. That was not built, since it helps only a store with nothing in it. An old store that restarts has the same misses.

## Limits that we accepted

- A slice's cursor is saved whole. With 40,000 busy shards that is about 1.4 MB a second for each group, by arithmetic.
- A member needs the role `write`, since its node writes for it.
- After `recover` or a restore, a group's cursors may be of a lost history. It then fails with the feed's error until an operator resets it, because skipping in silence would hide the loss.

## How it is judged

The simulator runs no `tokio` task, so it judges only the leaders' side. Members run in a model of their own, in simulated time, behind two small traits. See [the manual](../../docs/internals/groups.md#how-it-is-tested).
The simulator's first check of `missed` was wrong in one seed of 1,000: it asked to be told of a record that a recovery had lost, for which a group gets a `reset`.

`faults run -groups` runs members beside the workload and the faults, and checks that every record was delivered or said to be missed, in order, and that no slice had two owners.
