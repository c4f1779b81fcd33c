# Parked followers

**They were built and tested, and are not in the product.** They take a fiftieth or less off `chat` at its peak, and nothing off `fleet`. They cost 1,800 lines beside Raft's log, and a longer failover.
[The patch](parked-followers.patch) applies to `09a65b19`, with its tests, planted bugs and documents.

## The problem

With 40,000 shards, a follower's memory is cold whenever an append comes, and again when it commits. In a profile of `chat`, accepting, applying and saving on the two followers took about 4 µs of a write's 21.6.
An earlier decision rejected dense rows because a fact would have two homes. Parking answers that: while a replica is parked, its row is the only home of its log's end, and the replica cannot be reached.

## The design

A worker whose followers get over 1,000 appends a second *parks* each one that has nothing under way. One cache line in a dense array, its *row*, then holds the replica's leader, its term and the end of its log.
The row confirms reads and accepts plain writes. Those are logged and acknowledged as usual, and wait in the worker's *arena*, where one flag commits a whole list of them.
The replica is *woken*, and applies them all at once, when eight have gathered, when a checkpoint saves it, or when anything else comes for it. These were the choices.

| Question | Chosen | Why |
|---|---|---|
| How no code reads a stale replica | The table gives `&mut Seat` only by waking, and otherwise a `Held` | The compiler found every reader. `stored_log` had to wake, and reports and pledges had to ask the row |
| How many appends may wait | Eight, whose places fit in the row's cache line | A chain through the arena costs a dependent miss for each. A bound also limits what a wake and a failover must apply, and most applying then happens evenly and not at the checkpoint |
| What may wait | Only plain writes, in marked appends of up to 4 KiB | They cannot stop a replica, change its members or need a read. Anything else wakes it on arrival, so a guarded load loses nothing |
| When | Only while a worker's followers get 1,000 appends a second | An idle node gains nothing, and should show its true state |
| When a chunk is freed | When no row names any of it | It then does not depend on the stages of a checkpoint |
| How entries reach the engine | Through the shard's buffer, as before | See below |

**Entries do not go straight from the arena into the checkpoint.** A prototype did that, and took 0.88 of the CPU where it took 0.91 without. It needs a second way into the engine, and a second judgement of whether an id is fresh.
With rows of eight, only about a sixth of the waking's time is at the checkpoint, so it would gain under 1% here (estimate). It was not built.

## What it first seemed to gain

The method is that of [the encoded pages](encoded-pages.md#what-it-gains-by-itself). Each cell has three runs, in µs for a write. The control is `7e772ae2`.

| Load, writes/s | Without | With | Ratio |
|---|---|---|---|
| `chat`, 80,000 | 20.62; 19.55; 20.27 | 19.30; 17.59; 18.82 | **0.94; 0.90; 0.93** |
| Three reads a write, 55,000 | 25.78; 28.33; 26.20 | 25.92; 26.31; 25.01 | 1.01; 0.93; 0.95 |
| `chat` with a node dead, 60,000 | 15.74; 15.70; 14.79 | 15.43; 15.92; 14.62 | 0.98; 1.01; 0.99 |
| Guards and batches, 25,000 | 37.15; 38.69; 37.09 | 36.64; 38.74; 37.23 | 0.99; 1.00; 1.00 |
| `puts` on 12 shards, 150,000 | 10.97; 9.33; 10.15 | 10.85; 9.52; 9.79 | 0.99; 1.02; 0.96 |

Peak memory on `chat` was the same, at 966 MB. Those nodes had one core each and time to spare, and the build also had two small changes that need no parking.

A later benchmark, against `09a65b19`, added the loads that might have had a cliff. None has. Its host was disturbed in the first round, which is left out: both builds collapsed under retries there.

| Load, writes/s | Without | With | Ratio |
|---|---|---|---|
| Appends whose attempts are given up after 7 ms, 40,000, one core | 28.35; 26.04 | 25.84; 24.13 | 0.91; 0.93 |
| Seven reads a write, 30,000, one core | 49.82; 47.13 | 46.88; 44.65 | 0.94; 0.95 |
| `chat` on 18 nodes of one core, with 12,000 shards, 300,000 | 27.74; 29.23 | 30.87; 28.16 | 1.11; 0.96 |
| `fleet` on 0.8 GB, 25,000, two cores | 173.9; 162.3 | 176.0; 173.3 | 1.01; 1.07 |

## What it gains at the peak

The rate that holds depends on the cost at the peak, where a node has two cores and two loops. Here one binary ran with parking switched off and on, in turn, for 14 s each. The data was in memory, and the ten cores were kept free on a shared machine.

| `chat`, writes/s | µs, off and on | Ratio | The loops' µs | Worst window, ms |
|---|---|---|---|---|
| 200,000 | 22.79; 22.29 | 0.98 | 15.85; 15.18 | 22; 22 |
| 220,000 | 21.51; 21.31 | 0.99 | 14.77; 14.59 | 20; 20 |
| 240,000 | 20.72; 20.82 | 1.00 | 14.53; 14.17 | 51; 129 |
| 240,000, in the other order | 20.68; 20.39 | 0.99 | 14.27; 13.82 | 26; 29 |

Parking also took 45 to 90 MB more memory. A busy turn has hundreds of appends, so fetching them in groups probably hides most of the misses that a row avoids.

On three nodes of seven cores, with data in memory, the build that parks fell behind at 850,000 writes/s in both of its runs, and the other kept up in its one. The host disturbed only the former two, so that proves nothing.
But there is a reason to expect it. Saving wakes every row within a fifth of a cycle, so it gathers work that was even before. Spreading that wider was not tried, since at best it would leave a fiftieth.

## What it costs

A node was killed at 50,000 writes/s, and came back after 6 s. It led 13,333 shards, and each survivor had one core.

| | Without | With |
|---|---|---|
| Longest stall, ms | 216; 256; 200 | **331; 269; 311** |
| Worst window, ms | 63; 79; 55 | 105; 79; 96 |

One survivor was then profiled through such a failover, once each way. Figures are ms of its only core, in the half second around the kill.

| | Without | With |
|---|---|---|
| All visits | 199 | 273 |
| Of which waking rows, and applying their writes | | 31 |
| Fetching memory ahead | 19 | 25 |
| Recounting a replica's gauges, whose memory had not been fetched | 9 | 16 |
| The rest: votes, Raft and the new leaders' first duties | 171 | 201 |

So the writes that waited cost half of the 60 ms that we had guessed. The rest's difference is spread over every function, and may be noise. A winner must apply before it leads, so that debt can only be paid sooner.
The patch therefore wakes the rows of a leader that has missed two heartbeats, which has no test. That can help with a freeze, and not with a kill. With that, and with [more fetched for a visit](reads-in-step.md):

| Longest stall at 50,000 writes/s, ms | Without | With |
|---|---|---|
| A kill | 490; 304 | 610; 350 |
| A freeze | 1,021; 1,036 | 1,027; 1,096 |

## Parked leaders

They were not built. A prototype took 0.94 of the CPU on nodes of one core, where its followers took 0.88. The followers' gain then all but vanished at the peak, and the leaders' has the same source.
They would also put a second commit rule beside Raft's.

## Wrong guesses

- **That a gain on a node with time to spare carries over to its peak.** Measure at the load that the target is about, before building.
- **That the earlier gain was all parking's.** Its control lacked the two small changes, which were kept: a follower's measure of time is fetched with its log, and a plain write returns its version in a register.

## What failed

- **The first form gained nothing.** It handed each append back to the replica's log, and applied it from there. Warm, an entry still took 1 µs: the log's buffer and its offsets grew by reallocation, the shard's page was cold and grew too, and moving the outcome waited for all those stores.
  Committed writes are now applied straight from the arena, after room has been made and fetched once for all of them.
- **Rows were first kept in a slab.** Indexing one reads whether the entry is vacant, so the code that only meant to prefetch a row waited for it, for 0.17 µs a write.
- **The arena first gave its memory back at each lull.** Every chunk then seemed to be fresh memory, with 0.11 page faults a write. It now keeps it for 10 s.
- **The simulator's usual load hardly parks anything,** since few of its writes are plain: 14 appends a seed. A family of seeds with mostly plain writes parks about 400.
- **No seed of 60 caught a mark that names the wake's batch,** presumably since a snapshot makes up for the scan that fails. A unit test compares a woken replica's saved record with that of one that was never parked.
