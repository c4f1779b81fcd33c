# Sustained runs

## The first, on separate machines

The first sustained runs of the new write path and engine together. **Neither held.** They are **measured**, one run each, at `be67dd5`: three shared
virtual machines whose nodes had two cores and 2.5 GiB each, 40,000 shards, and 130,000 writes/s from a fourth machine. Other work took 2 to 16% of the nodes' cores.
[The comparison's README](../../benchmarks/compare/README.md#sustained-load) has the commands.

| | `chat` | `chat-steady` |
|---|---|---|
| Median window's p99 | 57 ms | 80 ms |
| Requests that failed, of 156 million | 409,000 | 1,514,000 |
| Elections | 0 | 323 |
| µs a write: the second minute, and the last | 30.3, 38.6 | 30.1, 37.3 |
| ... the host's threads | 18.0, 19.2 | 18.1, 18.2 |
| ... checkpoints and compaction | 4.3, 4.0 | 4.6, 4.7 |
| ... lookups | 0.6, 9.1 | 0.9, 8.1 |
| Disk bytes for a user byte | 4.3 | 4.4 |
| `state/` at the end | 11.7 GB | 6.1 GB |

### What limits it

1. **The host's thread.** At 18 µs a write it is three quarters busy, so every hiccup drains slowly, and even the first windows missed 25 ms.
   [multi-append.md](../decisions/multi-append.md) has its profile.
2. **The row cache shrinks when it should be growing.** Rows get what the rest of the node leaves. We guessed that the rest would take 900 MB. It took 1,050,
   and each spell of overload added to it for good, up to 1,310. Rows fell from 660 MB to 210, which brought more lookups and so more overload. All of the drift is this.
   Forcing the allocator to return its free pages on the idle node returned none, so the memory is live or pinned, and we have not yet found by what. `a108dde` lends rows
   a little more, and was not in these runs.
3. **A node near its limit gives leadership away,** every 20 to 40 s in the second run, to neighbours that are nearly as full and have none of its rows.

Checkpoints and compaction stayed level. The memory was [found later](../decisions/level.md#where-the-memory-was).

### At a lower rate

Two more runs of `chat`, at 90,000 writes/s and `83dee06`, on other such machines with 11% of their cores taken. No request failed and there was no election, but **neither held**.
The second had the allocator tidy and sweep as often as before `77acf07`, to see whether that commit pins memory. It adds 75 MB at most.

| | As built | Tidying often |
|---|---|---|
| Windows over 25 ms, of 60; the median window; the worst | 24; 22 ms; 118 ms | 33; 28 ms; 74 ms |
| µs a write: the second minute, and the last | 33.6, 39.3 | 37.9, 41.1 |
| Disk bytes for a user byte | 4.9 | 4.5 |
| MB of rows, and of the rest, at the end | 520, 1,170 | 600, 1,100 |

### Tried on the host, with no gain that could be told from noise

At 190,000 writes/s for 20 s, twice each: forking at 150 steps a thread in place of 500; a period of 2 ms, which saved 0.4 µs in the WAL and cost 4 ms of the median; and
running checkpoints only on idle cores, which starved them until writers were refused.

## After the work on memory, checkpoints and the host

[level.md](../decisions/level.md) and [host-cost.md](../decisions/host-cost.md) have the changes. These runs are **measured**, one each, at `ecb30b8`, by
`benchmarks/compare sustained-chat --rate RATE`. Three nodes of two cores shared one disk. Compilers and simulators ran on the machine's other cores,
at a load average of 10 to 50, and the run at 160,000 was also profiled for a few seconds. **None held.**

| Writes/s | 140,000 | 160,000 | 210,000 |
|---|---|---|---|
| Windows over 25 ms, of 60 | 6 | 18 | 60 |
| The median window, and the worst, in ms | 11, 91 | 20, 91 | Failed requests in most |
| Requests that failed | 0 | 0 | 11 million, all refused |
| µs a write: the second minute, and the last | 27.0, 26.2 | 25.2, 26.4 | 22.2, 28.1 |
| ... lookups | 0.6, 1.9 | 0.5, 2.4 | 0.4, 3.5 |
| Disk bytes for a user byte | 4.65 | 4.61 | 4.66 |
| `state/` over the live data | | 1.26 | |

Two of the six bad windows at 140,000 came while every node's syncs were slow. The other four are unexplained. At 210,000 the nodes were
overloaded with only 1.6 of their 2 cores in use: the host's thread is busy for most of each second, and loses its core to checkpoints.

| Tried, by switching every 20 s within one run | p99 of the windows, in ms | |
|---|---|---|
| Background work sleeps for 0.15 or 0.4 ms where it now yields; 170,000/s | 12-22 and 12-22, against 11-15 | No gain |
| The host's thread has a core to itself; 190,000/s on virtual machines | 29-42, against 31-94 | A little. It would harm nodes that share cores |
| Checkpoints and compaction at nice 5; the same run | 34-68 | No gain |

### On an idle machine

One more run at 140,000, of `9630443`, with nothing else running after its first few minutes. **It held**, which is 23,300 writes/s for each core where the target is 35,000.
The median window's p99 was 11.6 ms and the worst 20.6, and nothing was refused. A write cost 24.6 µs in the second minute and 27.3 in the last, which is
11% more. A user byte cost 4.62 disk bytes. No higher rate has been tried on an idle machine.

### An hour of `chat-steady`

150,000 writes/s at `ecb30b8`, on three shared virtual machines whose nodes had two cores and 2.5 GiB. **It collapsed.** Requests began to fail
after 18 minutes, and 121 million were refused in all. There was no election and no wrong answer, and a user byte cost 4.3 disk bytes.

| Minute | 5 | 10 | 15 | 20 | 30 | 40 |
|---|---|---|---|---|---|---|
| Writes/s served | 150,000 | 150,000 | 150,000 | 150,000 | 121,000 | 118,000 |
| Lookups, µs a write | 1.2 | 2.7 | 4.8 | 6.6 | 13 | 21 |
| MB of rows | 971 | 939 | 725 | 449 | 332 | 142 |
| MB of the engine's filters and indexes | 81 | 151 | 193 | 202 | 265 | 332 |
| MB of everything else | 1,110 | 1,110 | 1,260 | 1,460 | 1,540 | 1,730 |

So we were wrong to conclude from five minutes that the rest of the node is flat. It begins to grow after ten minutes, before any request fails,
and takes the rows' memory just as the rooms' keys, which never expire, outgrow it. Ten minutes is also when request ids begin to expire, but we have
not found the cause. A profile of the lookups afterwards was flat: cursors, indexes, checksums and system calls.
