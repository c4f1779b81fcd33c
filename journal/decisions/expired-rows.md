# Expired records among the rows, and lookups that went alone

In [the first hour](../runs/first-hour.md), lookups grew from 1 to 5.7 µs a write and compaction from 2.1 to 4.5. We had blamed the cursors, which never expire.
But a cached tail judged no age. Under `chat-steady` it kept ten records of which most had expired, and a lookup opened run after run to find those ten. Its detours then paid for merges that no reader needed.

## Fewer lookups

These are counts from `aging --shards 1200 --offset 4 --max-age 120 --seconds 3600 --every 600 --rate 11000 --memory-mib 224`, which is a tenth of that hour's node. They repeat, whatever the machine.
Each row adds to the one above. A dash is a run that was stopped early.

| Reads that miss memory, % | Minutes 10-20 | 20-30 | 30-40 | 50-60 | Compaction's bytes for a byte, 50-60 |
|---|---|---|---|---|---|
| Before | 2.9 | 4.2 | 5.1 | 7.2 | 0.89 |
| Tails are cut | 1.3 | 2.4 | 3.3 | - | - |
| Evicted tails leave remnants | 0.8 | 1.9 | 2.9 | - | - |
| Filters are asked at every miss | 0.7 | 1.6 | 2.4 | 4.9 | 0.74 |
| Filters keep whole keys longer | 0.7 | 1.6 | 2.4 | 3.8 | 0.74 |
| **The hand cuts expired tails as it takes credit** | 0.6 | 1.1 | 1.9 | 3.3 | 0.75 |

- **Cut.** A tail ends with its first expired record, without the value, and a lookup stops there. It then takes 1.5 reads, where it took 1.85.
- **Remnants.** An evicted tail whose records expire within ten minutes leaves its newest position and time, in about 70 bytes. The row says before which time it was cut, and a reader checks that against its own expiry. So the cache's guess at the time can cost only a miss.
- **Filters.** A get asked them only if its room had no row at all. Otherwise an absent key woke a thread, which asked them.
- **Whole keys.** A run's filter gave those up at a mean of four keys to a room, which the oldest runs reached after 40 minutes. Most rooms there have one or two. Keeping them up to ten costs about 30 MB at full scale (*projected* from 3).
- **The hand.** A tail that had earned credit kept its dead values for up to seven rounds.

**Misses are halved, and still grow.** After an hour a leader's cursors alone would fill the rows' room.

### What lost

| Beside the same build without it | Misses, % |
|---|---|
| No credit for finding a key absent, since a filter could have said so | 4.1 against 3.8 at the end. An evicted room takes three lookups to become whole again |
| A remnant starts with three credits | 3.7 against 3.8. It only moves misses from logs to cursors |
| Half of the bytes on probation, not a quarter | 3.8 against 3.8 |
| Reading a room whole after eight misses, not two | 1.7 against 1.6, in minutes 20-30 |
| A fan-in of 16 for items, not 8 | 1.7 against 1.6. Merges for garbage took over what tiers saved: 0.68 bytes against 0.70 |
| A detour is worth 1 KiB, not 4 | 2.4 against 2.4, in minutes 30-40. Tiers took over: 0.72 bytes against 0.71 |

So we found no merge that could be left out. On a real node, compaction's profile is flat: 14% reads shards' headers, 8% compresses, 8% surveys, and 13% is in the kernel.
Sharing the prefixes of names within a row would save a seventh of a cursor's bytes (on paper), and is not built.

## Cheaper lookups

After a batch of under eight, one thread of the read pool rests for four batching periods, and 4 ms at most. Lookups that come meanwhile wake nobody, until eight are waiting.
A node that is not batching never rests, so a lone read waits for nothing. Lingering before a batch, as `891539bc` did, wakes the thread twice and delays the first lookup too. That is on paper.

## What takes the rows' room

On a lone node of 40,000 shards with `memory = "2240 MiB"`, eight minutes into `chat-steady` on an overloaded machine, the rows had 950 MiB, the engine's caches 95, and all else 1,010 to 1,050. Once the load had ended, all else was 750.
In `aging` the filters grow from 7 to 23 MB over the hour, which is 160 MB more at full scale (*projected*), and about what the rows lost. A byte of filter saves more lookups than a byte of rows,
as the row for whole keys shows. So the rows were given no fixed share, and what a surge takes from them is still open.
