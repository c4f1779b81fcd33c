# Cold rooms: fewer reads, and what they cost in writes

On a node of 36 GB, the latest ten records of a room that was not in memory took 6.9 reads and 183 µs. Under `chat-steady`, lookups went from 0.65 to 4.6 µs a write in 25 minutes.
We wanted 2 reads and 35 µs, no drift, and no more bytes written than before. **The first and the last of those conflict while writes go on,** and the table below is the price list.

Figures are from `crates/shard/examples/aging`, once each. It scales a node down and runs in simulated time, so its counts repeat. Its CPU times were taken on an overloaded machine, and only show direction.
It reproduces the problem: 7.0 reads after the fill, and 8.3 once the store has grown by half.

## Why seven

A quiet room's records arrive far apart, so each is in another checkpoint. With one rewrite for each byte, they end up in as many runs as the history has tiers. No order of keys changes that:
records that were written at different times meet only by being written again.

| Option | Verdict |
|---|---|
| At most eight runs in a partition, always | On paper. Ten records still fall in five or six of eight like runs, and a store that nobody reads pays too |
| A room's cursors and newest records in one block | On paper. No call reads both, so it saves a read only if a get caches the records for later. Items are merged three times as eagerly as records, and would drag them along |
| Write the latest ten back after a cold read | On paper. It helps only the second read, as the row cache does, and every edit, trim and purge would have a second copy to find |
| **Merge the runs that lookups have paid for** | Chosen |

Each run counts the lookups that read it after a newer run. Had the runs from some run on been one, exactly those *detours* would have been saved. So those runs are merged when their
detours, at some price in bytes, add up to their size. That is renting skis until they could have been bought. It needs no format change and no threshold for each family, and it also merges
items, and runs whose filters are paged.

`--rooms 100000 --memory-mib 50 --fill 20 --rate 6000 --detour-kib N`, from 160 s to 400 s:

| A detour is worth | Reads for a latest-ten | For a get | Compaction's bytes for a byte of value |
|---|---|---|---|
| Nothing, as before | 7.4 to 8.3, rising | 1.3 to 1.4 | 1.6 |
| **4 KiB** | 3.4 to 4.3 | 1.2 to 1.3 | 2.2, after one pass over the old data |
| **16 KiB** | 2.5 to 2.7 | 1.1 to 1.2 | 5.4 |
| 64 KiB | 1.85 | 1.1 | 11.5 |

Merging took 1 to 1.5 ns a byte and a read some 15 µs, so CPU is least at 10 to 16 KiB. A busy node uses 4 KiB, which adds few bytes. A node that uses under a quarter of its cores uses 16.
It first used 64, which alone reaches two reads. But most nodes are that idle all day, and at 15,000 writes/s it would be 20 MB/s of compaction (*projected*), if nearly every cold read finds a full room.
So no price gives both two reads and four bytes written for a byte. Writing without reading costs what it did: 1.16 bytes during the fill, at every price.

## Drift

An hour of `chat-steady` at a tenth of the scale (`--shards 4000 --max-age 120 --seconds 3600 --every 600`), at 4 KiB:

| | Second ten minutes: before, after | Last ten: before, after |
|---|---|---|
| Reads for a latest-ten | 3.4, 2.1 | 6.6, 2.2 |
| Reads that miss memory | 5.2%, 5.1% | 17%, 15% |
| Lookups' µs for a write (before on a disk, after in memory, so compare only the growth) | 2.4, 0.8 | 7.6, 1.3 |
| Compaction's bytes for a byte of value | 0.80, 0.91 | 0.84, 1.11 |
| MB of `state/` | 786, 726 | 1,106, 896 |

Each lookup now costs the same all hour, for a quarter of a byte more. **But there are three times as many,** because ever more of the rare keys exist, and no filter can rule those out. So some drift remains.

## Heads

Most of the bytes are the old history of busy rooms, which a latest-ten never reads. So these merges put the first 3 KiB of each log in one run, and the rest in an older one, which then gets few detours and is left alone.
We guessed that this would make merges three times cheaper. **It did far less,** because the rule already leaves old runs alone once no lookup reaches them.

| Store | Without: reads, bytes | With |
|---|---|---|
| Every room has 20 records, at 16 KiB | 2.6, 5.4 | 2.6, 5.4 |
| Every room has 80, at 16 KiB | 2.8, 6.0 | 2.7, 5.6 |
| `chat`'s skew (`--rooms 300000 --fill 14 --skewed-fill`), at 32 KiB | 2.08, 10.9 | 1.91, 8.9 |

It is kept for the last row, which is the realistic one. It brought one hazard, found by reading. A snapshot arrives newest first, so the run after a log's head may hold much older records,
with the rest between them. Joining those packs would hide the rest. Compaction therefore no longer joins packs that came in a snapshot. The checkpoint has already joined nearly all that could be.

## Going on where it stopped

A batched lookup began again after each trip to the disk, so it probed every filter and searched every index two to four times. Seven tenths of its time were outside the kernel.
Now the scan is a value that can be resumed, and a lookup keeps it between attempts. Pages of filters are read only when their run is reached.

Our first version opened 1, 1, 2 and 4 runs at a time, and **was no faster:** 216 to 238 µs against 192 to 211, with one or two lookups in a batch. A trip costs about as much as three reads when nobody shares it.
It now opens one run, then four, then six, and stops short at a run of heads.

## The 90 runs

We had taken a partition's 90 runs for the cause. With lookups down to two reads, the fullest partition still has about 60. Lookups do not visit request ids, which have the largest fan-in, so those are probably the ones.

## Dropping expired runs unread

Not built. A log's newest expired record stays, without its value, because readers are told where the log now begins, and replicas must agree on that. So a run of expired records
is never wholly garbage. Its stubs could be written apart by each checkpoint, but that is the same work for each log, done earlier and for records that may never expire.

## On real nodes: no gain shown

`compare aged --cap-mib 512 --rate 50000 --duration 10`, once, with `5a2d934e` and `18b50d72` side by side on one disk, which had no room for a cap of 1 GiB. The machine's cores waited for their host a quarter as long as they ran.
**Neither held 50,000 writes/s,** the lowest rate tried, in the 90 s after a cold start. Lookups took 36 to 54 µs a write before and 55 to 60 after, with 2.4 to 2.8 reads each before and 2.5 to 3.1 after.
That is too soon for most merges to have been paid for, but it does not explain why the new build was no cheaper. Its extra trip to the disk is one suspect. Start lower, run for ten minutes, and profile.
The fill wrote 5.6 bytes for a byte before and 5.3 after, by the case's own count, which overstates both. A restart with 7 GB took 0.96 and 0.81 s.

## With a cap of 1 GiB

`compare aged --rate 60800 --duration 30`, once, in a plain build and with the fill at twice its usual pace. `state/` was 16 GB, and all shards had leaders 5.4 s after all three nodes were restarted.
**60,800 writes/s did not hold** in the 80 s after that cold start: the median windows took 144 and 126 ms. 76,000 was an overload.
A third of the reads were lookups, of 2.7 to 2.9 disk reads each. They took 23 of a write's 70 to 74 µs, and threads that the report does not name took 10 to 17 more.
On the same disk, `aging` at 4 KiB gave a cold latest-ten 3.7 to 3.8 reads and 94 to 151 µs. With its files in memory that was 39 to 45 µs.
