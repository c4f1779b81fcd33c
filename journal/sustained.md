# Ten minutes on separate machines

The first sustained runs of the new write path and engine together. **Neither held.** They are **measured**, one run each, at `be67dd5`: three shared
virtual machines whose nodes had two cores and 2.5 GiB each, 40,000 shards, and 130,000 writes/s from a fourth machine. Other work took 2 to 16% of the nodes' cores.
[The comparison's README](../benchmarks/compare/README.md#sustained-load) has the commands.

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

## What limits it

1. **The host's thread.** At 18 µs a write it is three quarters busy, so every hiccup drains slowly, and even the first windows missed 25 ms.
   [multi-append.md](multi-append.md) has its profile.
2. **The row cache shrinks when it should be growing.** Rows get what the rest of the node leaves. We guessed that the rest would take 900 MB. It took 1,050,
   and each spell of overload added to it for good, up to 1,310. Rows fell from 660 MB to 210, which brought more lookups and so more overload. All of the drift is this.
   Forcing the allocator to return its free pages on the idle node returned none, so the memory is live or pinned, and we have not yet found by what. `a108dde` lends rows
   a little more, and was not in these runs.
3. **A node near its limit gives leadership away,** every 20 to 40 s in the second run, to neighbours that are nearly as full and have none of its rows.

Checkpoints and compaction stayed level. The memory was [found later](level.md#where-the-memory-was).

## At a lower rate

Two more runs of `chat`, at 90,000 writes/s and `83dee06`, on other such machines with 11% of their cores taken. No request failed and there was no election, but **neither held**.
The second had the allocator tidy and sweep as often as before `77acf07`, to see whether that commit pins memory. It adds 75 MB at most.

| | As built | Tidying often |
|---|---|---|
| Windows over 25 ms, of 60; the median window; the worst | 24; 22 ms; 118 ms | 33; 28 ms; 74 ms |
| µs a write: the second minute, and the last | 33.6, 39.3 | 37.9, 41.1 |
| Disk bytes for a user byte | 4.9 | 4.5 |
| MB of rows, and of the rest, at the end | 520, 1,170 | 600, 1,100 |

## Tried on the host, with no gain that could be told from noise

At 190,000 writes/s for 20 s, twice each: forking at 150 steps a thread in place of 500; a period of 2 ms, which saved 0.4 µs in the WAL and cost 4 ms of the median; and
running checkpoints only on idle cores, which starved them until writers were refused.
