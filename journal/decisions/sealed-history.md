# Sealed history: a log's old records are written once

In release 0.3 a node of 40 GB read an old page of 50 in 29 reads of the disk, and the latest 50 of a quiet room in 11. Erasing one record in 7,000 had a purge rewrite all 28 GB of records.
The cause is the same for all three: a room's records arrive far apart, so they lie in as many runs as the history has tiers, and every segment of 1 MiB holds records of hundreds of rooms.
We wanted 3 reads for an old page, 4 for the latest 50, a purge that writes under a fourteenth as much, and chat JSON in three quarters of the disk. [docs/internals/chunks.md](../../docs/internals/chunks.md) describes the result.

Figures are from `crates/shard/examples/aging`, which scales a node down and runs in simulated time, so its counts repeat. Its CPU times were taken on an overloaded machine, and only show direction.

## What it gained

The target is a store of 200 million messages in 100,000 rooms, with `memory` of 800 MiB. **This is a fortieth of that,** with the same records for each room and the same rooms for each checkpoint, measured once:
`--rooms 2500 --offset 1 --shards 10 --fill 2000 --skewed-fill --text FILE --seconds 0 --erasures 750 --memory-mib 20 --rate 500`. The text was this project's documents. `--format 6` has the layout of release 0.3.
Reads are of rooms drawn evenly, past the row cache. [A real node](../runs/a-large-store.md) was measured later.

| | Format 6 | Sealed | Target |
|---|---|---|---|
| An old page of 50: reads | 59 | **2.5** | 3 |
| A page by date | 57 | **2.9** | 10 |
| The latest 50, straight after the fill | 13.6 | **6.4** | 4, which it misses |
| The same once each room has been read once | 7.2 | **2.9** | 4 |
| A purge after 750 erasures: MB read, and written | 1,018, 577 | **54, 33** | A fourteenth written. This is a seventeenth |
| In use, and in the files, MB | 624, 679 | **468, 508** | Under 0.75. Both are 0.75 |
| Bytes that jobs wrote for a byte of value | 0.79 | **1.73** | |
| Jobs' CPU for a write, µs | 4.4 | 8 to 9.5 | |

The runs' landmarks, which also come with format 7, have a part in the first two rows. They were not measured apart.
The last two rows are the price, where history only grows. Straight after a fill the latest 50 lie in however many young runs there happen to be: another rule and phase gave 4.9. Merging twice as often would meet that target with no reads, and would double the price, so it is left to the merges that lookups pay for.

## What to separate

| Option | Verdict |
|---|---|
| A smaller fan-in | Simulated beforehand, for a node of 4 TB: at 4 the latest 50 lie in 4.7 pieces where they lay in 10, and each record is written 7.8 times where it was 4.0. It does nothing for purges |
| Every value apart from its key, as in WiscKey | On paper. A page of 50 would take 50 reads |
| Runs of old history that are never merged again | On paper. Their number grows with the history, so each log needs a directory of them, which is a list of pointers after all |
| **A full pack apart from its key** | Chosen. The same simulation gave 3.5 writes and 3.6 pieces, at 400 GB and at 4 TB alike |

The first sketch had pointers that the shard would know of, with a new kind of read for each caller. It turned out that a chunk can simply be a large pack. The engine swaps the pointer for the pack inside the scan, and no reader, snapshot, backup or digest had to change to stay right.
Callers that need less may then ask for less: searches and listings take the outline, and increments and feeds skip by position.

A pointer is marked by its first byte, which no pack has, and not by a flag in the block. So the format of blocks is unchanged, and a pointer or an outline that reached a reader by mistake would fail to decode rather than pass for records.

## Who owns a chunk's pages

An extent is free when its last `Arc` is dropped. That one rule makes snapshots, jobs and crashes safe, so chunks had to come under it.

| Option | Verdict |
|---|---|
| A blob in the manifest for each chunk | On paper: 125 million entries for a terabyte |
| Volumes that live or die whole | On paper. A purge after 30,000 erasures would rewrite 30 GB of volumes of 1 MiB. To write under 2 GB they would have to be under 64 KiB, which is the first option again |
| Counts of dead bytes for each file, kept by compactions | On paper. A dropped range frees pointers unread, so the counts drift, and a purge needs to know exactly which pages are dead |
| Holds for each segment | Everything that clips or shares segments would have worked unchanged. But a segment of pointers names a volume of nearly every compaction there has been, so a long history has about one hold for every five chunks |
| **Holds for each run, on pages** | Chosen. A compaction knows exactly what its output names. The manifest has about 90 bytes for each MiB, as it had for a segment |

The price is the *stray*: a run that is clipped, or loses a range, holds pages that it no longer names. That would be harmless but for purges, which date what they find clean. Dating a whole hold would have let a stray with an erased record be freed later with a new date, and never be wiped.
So a run knows that it may have strays, a purge counts its pointers first, and `Holds::redate` asserts it. The planted bug `engine-forgets-stray-chunks` makes that mistake.

## Pages of their own

A chunk must leave the files without its neighbours, so it has whole pages. Cut blindly, a chunk of 5.5 KB would waste a third of its two. So the sealer estimates from the last chunks how many records will just fit, and tries again if it is badly wrong.

| On 600,000 JSON messages, in two pages | Tries for each chunk | Pages filled | Compressed, of the packs' size |
|---|---|---|---|
| Level 1, aiming at 0.96 | 1.02 | 0.953 | 0.430 |
| **Level 3**, aiming at 0.96 | 1.02 | 0.953 | 0.420 |
| Level 6, aiming at 0.96 | 1.02 | 0.953 | 0.407 |

Jobs took 2.7, 3.1 and 5.7 µs a write at those levels, on an overloaded machine. A first try's size varied by only 1.6%, so the aim is now 0.98. These messages have 28 bytes that nothing can compress: a random id, a proof and the record's checksum.

**A wrong guess:** the first search only stepped to the nearest page boundary. Records of 4,200 random bytes then got two pages each, and the store nearly doubled, from 84 to 162 MB. It now looks through all sizes up to 64 KiB, and leaves inline what would take more room as a chunk.

## When to merge with the oldest run

Sealing in the usual tiers is not enough. A quiet room fills a chunk only over hundreds of checkpoints, and its records meet only in a merge that includes the oldest run.

| Rule | What happened |
|---|---|
| All runs once most of the oldest is sealed, and the young ones are as large | 20 million messages: only 1.1 of 2.5 GB was sealed, and an old page still took 44 reads. The oldest run never became mostly sealed, since only such a merge makes it so |
| The share from the oldest run's sealed bytes | It met the targets. But on paper it is bad for `fleet`, whose old history is sealed and whose new records expire in two minutes: every minute it would rewrite all the rooms' tails, to seal nothing that lasts |
| **The share from what the last such merge yielded** | Chosen. Growth of the chunks for each young byte is about 0.7 where history is kept, and nothing where it is not |
| A fan-in of 6 among the young runs as well | The latest 50 took 5.15 reads where they took 4.94, which is the phase of the merges. Dropped |

Checkpoints seal no new records. That keeps Zstandard off the path that writers wait for, and records that die young are never compressed.

**A wrong guess:** at first they sealed nothing at all, on the view that a refill or a restore would be sealed by later merges. No merge came, since runs that arrive side by side form no tier. A store of 186 MiB was refilled at 317 MiB, and could not be restored onto a disk like its own.
Merging sooner would still need the room first. But a snapshot sends each chunk as one large pack, so the receiver now seals such a pack as it writes it, with no joining or cutting. It compresses to the same pages as it did at the sender.

## Erasures that have been applied

An erasure's mark lasts as long as its record. Without more to go on, every purge would read again every chunk that ever had one. A count of marks in the pointer would nearly do, but marks can vanish, and a proof that counts never agree by chance would rest on every rule for garbage.
So the outline lists the erased positions themselves, at a byte or three each, and a chunk is clean if every mark is on that list.

## Reading many chunks

A scan of a whole shard meets the volumes of all past compactions in turn. One window that follows the last chunk, which was the first design, therefore makes every read 8 KiB. A disk that is limited by operations would take that badly, so each volume has its own window, which grows by half of what it has read so far.
A lookup reads one chunk for each trip to the disk. The engine's histories found that out: their scans begin again at each trip, and took minutes.

## Left out

- **Sealing the pointers in turn.** They are about 45 bytes for each 8 KiB, so 5 GB for a terabyte, and each merge with the oldest run rewrites them. The young runs wait for a share of that, so the cost for each write does not grow, but the runs become more.
- **Sending chunks as they are** in snapshots, and scrubs that check a chunk without expanding it.
- **A purge no longer reads all the records,** so it no longer finds rot in old history by the way. The daily scrub does.
