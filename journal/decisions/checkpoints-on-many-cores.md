# Checkpoints on many cores

**The problem.** Offered 700,000 `chat` writes/s for a minute, three nodes of eight cores [served 324,000 to 492,000](full-cores.md#a-whole-minute), and refused the rest mostly at the limit `storage`.
[Separate machines](../runs/loops-on-machines.md) did the same. Nobody knew what a checkpoint was waiting for.

## The trace

An experimental build (`d86aa02a`) notes at each stage of a checkpoint the time, and the committing thread's CPU, its wait for a core, and its time in writes and pacing. Switches turn each change below off.
Each row is **one run** of `chat` on 40,000 shards, on three nodes of eight cores, for 16 s after 6, in a plain build without LTO on a machine whose memory had been touched. No answer was wrong, and **none held 25 ms.**
The cores waited for the host's: 42 s in the first run, 42 to 44 s in each of the next two pairs, 8 s in the pair after, and 18 s in the last. That favours the sixth and seventh rows.

| In run order, at 700,000 | Served | Errors | p99 (ms) | µs | A checkpoint (ms): saving, writing, serial, rows | Rest between | Mean, highest pressure | Waits for a WAL segment (ms) |
|---|---|---|---|---|---|---|---|---|
| Before | 408,000 | 4.8 M | | 44.2 | 356, 957, 390, 351 | 0 | 0.47, 1.00 | 2,811 |
| Changes 1 to 5 | 662,000 | 724,000 | | 30.0 | 238, 470, 117, 186 | 123 | 0.14, 0.98 | 798 |
| Before, with data in memory | 673,000 | 403,000 | | 27.8 | 213, 366, 124, 262 | 45 | 0.13, 0.92 | 0 |
| Before, with loops on any core | 645,000 | 590,000 | | 30.4 | 316, 381, 163, 238 | 9 | 0.24, 0.99 | 696 |
| **1 to 5, and 256 MiB** | 694,000 | 0 | 422 | 29.0 | 424, 832, 178, 330 | 373 | 0.06, 0.60 | 1,663 |
| The same, with loops on any core | 697,000 | 0 | 172 | 26.9 | 223, 557, 88, 271 | 636 | 0.00, 0.08 | 10 |
| 256 MiB alone | 667,000 | 521,000 | | 30.4 | 410, 851, 231, 787 | 0 | 0.27, 0.88 | 87 |
| 1 to 5 and 256 MiB, in memory, at 1,000,000 | 779,000 | 7.1 M | | 28.2 | 396, 730, 125, 285 | 160 | 0.08, 0.61 | 0 |

- **No single stage was the limit.** A checkpoint was due every second, and its stages took a second between them, even with no disk. One that is late makes the next larger.
- **A writer waits for a core up to twice as long as it runs,** and longer still while it is ahead and yields. Its syncs and the manifest take 10 to 27 ms.
- **The disk has the bandwidth.** Three streams of direct 1 MiB writes of zeros got 2,477 MB/s into new files and 2,775 over old ones, and 1,383 with a sync after each 256 KiB. The three logs need 400.
  But writes were at times slow: in the first row they took 777 ms of each checkpoint.
- **The WAL outran its housekeeper.** A segment lasts 120 ms, one spare was ready, and a new one took 64 syncs. A late checkpoint makes the log grow, so each trouble feeds the other. Single syncs took up to 482 ms.
  This may be the untraced window of 393 ms on two cores, but we have not shown that.

## What changed

1. **Rows no longer make a convoy.** A writer holds a stripe's lock for much of its time, so it often loses its core with one, and the others soon need that stripe. They now put those rows off, and spin before they wait.
   We found this by reading, after a trace in which 80 ms of work took over a second.
2. **Less is serial.** Each writer ends its own segments, and the first writes the host's 40,000 records meanwhile. Joining went from 42-56 ms of CPU to 17-35.
3. **A writer for each core,** and not for every other one. Spare time comes on every core.
4. **A checkpoint leaves idle priority once it is behind its timetable.** It used to wait for storage pressure, which comes after half of the cycle and is noticed up to 100 ms later.
5. **The throttle takes bunches.** It stays on for up to eight seconds after any pressure over 0.5, and kept 10 ms of allowance and a queue of 2,048 writes, which is 9 ms. So long turns refused writes that were well within its limit:
   in its unit test, with turns of 80 ms, 431,000 of 480,000. This is a way for a node at its limit to serve far less than it can.
6. **A checkpoint is 32 MiB for each core, from 128 to 256 MiB.** Much of its cost is for each replica. The range of free space in which writers are slowed stays 4 GiB wide, so that small disks notice little.
7. **The WAL keeps an eighth of its peak in spares,** and fills them in steps as large as its own groups. No run above has this.

Neither 256 MiB nor the first five ended the refusals alone. **The first five were timed only together.**

On six separate machines, offered 1.5 million for 30 s, no call was now refused at `storage`. But they served 1.13 million, hardly more than before, and 1.10 million with loops on any core. So loops keep their cores.

## What it costs

A node of eight cores that was killed under load recovered in 829 ms, with 212 MiB to replay. In proportion, that **projects** to 1.7 s at the end of a usual checkpoint, and to 2.5 to 3 s for a node that was already refusing writes.
So the size stops at 256 MiB. Peak memory rose by about 300 MB, and the default `disk_reserve` of such a node is now 1.5 GiB.

## Wrong guesses

- That the shared disk was full. With data in memory there were refusals too.
- That pacing was the cause. On a crowded machine it took half of the writing, but only because it follows a log that was slow. At the full rate it took 30 ms.

## What is left

The loops take 19 to 22 µs of a write, so three nodes of eight cores stop near 780,000, at 91% of their cores. A checkpoint is 3 to 4 µs.
Saving takes twice as long after a late checkpoint, since the last one's releases come first. Every worker decodes the whole log at a restart, which is the thing to mend before checkpoints grow further.

**Not timed:** nodes of two and four cores, which get all of this but the size; a whole minute; and a rack's return. `b3ffcb81` has a switch for each change.
