# Bulk reads: replays, dropped keys and raw segments

For rebuilds, superseded by [writing snapshots straight to segments](straight-to-segments.md).

A log was replayed at about 100 MB/s and a node rebuilt at 314, on a disk that reads 2,300. We wanted 500 and 1,000. `benchmarks/compare copies` times both.

## Replay

We guessed that the disk was waited for. It was only a part. A page has 1,000 records, which is 200 KB of chat, and a call takes about a millisecond however little it does.
So one page at a time cannot pass 200 MB/s.

| Option | Verdict |
|---|---|
| Larger pages | The limit is documented, and budgets are sized by it. On paper |
| The node reads the next page's blocks early | Saves at most the disk's share, and leaves the round trip. On paper |
| **The reader asks for up to eight pages at once** | Chosen, in `flotilla read` only. It guesses each start an eighth low, and drops the overlap. A guess that fails, is trimmed or is not full is thrown away |
| **A full page reads 256 KiB at once, and is not cached** | Chosen. It took four trips to get there, and pushed rows out |
| **The buffers are searched only once the engine's records are used up** | Chosen. On a node with full buffers, over three fifths of its time in a replay went to searching each buffered page, three times for each call |

## Dropped keys

A scan just after a large drop took 23 to 33 ms. Now a drop that is still buffered, and covers the whole scan, spares it the engine and the older pages. A checkpoint leaves out what
its own drops hide, and turns a prefix that holds 128 KiB or more into a range tombstone. In the test, a scan of a dropped megabyte went from ten reads in a row to none.
A scan that is wider than a buffered drop still walks it, until the next checkpoint.

## Raw segments: not built

A profile of an idle rebuild is flat. The senders spend about 3.4 CPU s on a GB, the receiver's host thread about 2, and its checkpoint 2. No function has a tenth of it.
Sending segments as they lie looked like the cure, but on paper it keeps most of the work and adds some:

- Keys and filters' hashes contain the slot, and every value's checksum is to be checked on arrival. So each entry is decoded anyway.
- A shard lies in 30 to 60 runs of each family. A partition that takes a dozen shards would get hundreds of runs, and must merge them at once. Today the sender's merge leaves each room in one run.
- With 40,000 shards, a shard's part of a run is less than a block.
- Garbage would travel too, and with it erased bytes that the receiver must then purge.

What should be tried first is to keep the chunks, and take them off the single threads: read several large shards at once for one peer, and have the checkpoint's writers check each chunk and write it
straight to runs, with no buffer between. Under load the rate is set by the catch-up budget, and `catch_up_rate` allows only 512 MiB/s by default.

## Measured

`compare copies --fill-gb 0.5 --duration 8`, once, side by side on a busy host, in MB/s. So small a rebuild includes much of a node's start.

| | `5a2d934e` | `18b50d72` | Target |
|---|---|---|---|
| Replay, records of 200 B and of 4,000 B | 75 and 174 | 255 and 399 | 500 |
| Rebuild, idle and with load for its first 5 s | 172 and 83 | 171 and 92 | 1,000 and 500 |

A later profile showed the command's one thread as the limit. It now decodes on three, and allows less for a guess the more even the log has been. The two were measured only together.
Nine replays of 200-byte records then ran at 350 to 427 MB/s, where eighteen had run at 267 to 353 on another host. Other changes to the client lie between the two.

A profile then showed all the cores nearly idle, so the limit was the number of pages on their way. These are five replays each of 200-byte records, on a quiet machine, without LTO.

| Pages ahead | 40 MB, MB/s | 160 MB |
|---|---|---|
| 8 | 332-371 | 396-488 |
| **24** | 411-491 | 521-630 |
