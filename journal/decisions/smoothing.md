# Bursts, not averages, decide the rate that holds

Superseded in part: merges and deletions are now [our own engine's](compaction.md), and are paced by [one scheduler](storage-pressure.md).

## The problem

At 200,000 `chat` writes/s on 40,000 shards, three nodes of four cores were two thirds busy and missed 25 ms in most seconds.
Under `puts` at 400,000 they refused writes with half their cores idle. A trace of every turn, the scheduler's figures for each
thread and the disk's counters showed four kinds of burst.

| Burst | What we saw | Now |
|---|---|---|
| Saving for a checkpoint | All 40,000 replicas were saved in a rush. At its end, when the host's thread joined the pieces, turns took up to 19 ms | Saves keep pace with the log, over a third of a checkpoint. The checkpoint's thread joins them |
| Checkpoints themselves | Each costs two visits and three keys for every shard, however little it changed | 128 MiB, not 64 |
| Merges | 1,000 MB/s of writes, on a disk that sustains 900-1,400, and syncs of up to 0.8 s | Each goes 1.5 times as fast as checkpoints arrive, and flat out only when runs pile up |
| Deleting what was merged | The file system discards it at once. Deleting 2 GB held up syncs for 19-26 ms | 512 MiB/s. A pause after each file gave 13-14 ms. [Later](merge-stalls.md), 4 MiB at a time |

A [fixed limit](failure-detection.md#disks-that-stall-together) on merges had lost before, because no number suits every load.

We also cut the steady costs that the profile showed. A visit that is only about reads skips Raft. A lane stays on one thread
from turn to turn. Empty queues go back to the allocator, whose memory is warm. The read pool wakes one thread for 128 reads, not
for 32. A new checkpoint is brought into the page cache without being copied out, which saved 0.7 µs a write in one pair of runs,
and means that it is no longer verified on arrival: damage is found by whoever reads the block.

## The trials

**Measured** in three alternating rounds on an otherwise idle 32-core virtual machine: 3 nodes of 4 cores, `chat` offered at
280,000 writes/s for 20 s after 12 s of warm-up. We had meant that as a high load, but this machine was slower than ours, and it
was an overload. So the table compares throughput and CPU, and says little about the tail. Commit `6043cf5` has every row, chosen
by the variable shown.

| | Thousands of writes/s | CPU µs for a write and its read |
|---|---|---|
| Before (`1733b35`) | 243, 248, 263 | 42.2, 40.8, 38.3 |
| **All of the above** | 267, 262, 272 | 38.4, 39.1, 37.4 |
| Lanes go to any thread (`OLDCREW=1`) | 276, 272, 261 | 36.0, 36.7, 38.6 |
| Four threads in a turn (`CREW=4`) | 280, 271, 265 | 37.3, 38.6, 39.6 |
| Merges not paced (`THR=0`) | 259, 267, 253 | 39.1, 37.5, 40.3 |
| Checkpoints yield their core often (`YIELD=1`) | 270, 251, 271 | 37.8, 41.1, 37.6 |
| Checkpoints and merges in `SCHED_IDLE`, set with `chrt` | 256, 260, 258 | 40.3, 39.5, 39.6 |
| One thread for gRPC (`FRONT=1`) | 267, 266, 273 | 37.7, 38.0, 37.0 |
| Two, each with its own connections (`SHARDED=2`) | 266, 251, 271 | 38.6, 39.9, 37.6 |
| Replies 2 ms apart (`REPLY=1900`) | 268, 264, 271 | 38.0, 38.4, 37.7 |
| The allocator never returns memory | 264, 277, 262 | 39.0, 36.4, 39.2 |
| Turns not paced (`batch_delay = "0s"`) | 255, 267, 279 | 40.5, 38.2, 36.3 |

The whole gained about 7%, and no single switch stands out from the noise, so we took none of the extras. Keeping lanes on their
threads was a tie here, and 1.4 µs better in one pair of runs below saturation. It stays because it also lets a turn wake only as
many threads as its size is worth, which [mattered on eight cores](../runs/scale.md). One gRPC thread saves 0.6 µs, but would cap unary
calls and read-heavy loads at one core.

The same rounds ran `puts` at 330,000 writes/s for 30 s:

| | p99 of the run, ms | p99 of the median second | CPU µs | Refused |
|---|---|---|---|---|
| Before | 234, 257, 406 | 32, 31, 41 | 21.5, 22.2, 20.6 | 14,078; 5,921; 39,100 |
| Six checkpoints to a merge (`LAZY=0`) | 55, 44, 42 | 20, 21, 26 | 21.2, 19.5, 20.1 | None |
| **Eighteen, while writes flood in and nobody reads** | 85, 105, 82 | 10, 10, 11 | 18.4, 17.7, 17.4 | None |

That is a real trade. The wide merge is cheaper and usually quieter, but its worst seconds are worse, and 30 s flatter it, since
its first merge begins after 24. We kept it because the disk is the limit under such a load, and it rewrites a tier less. It ends
with the first checkpoint that is read or late, so data that is loaded and then read is merged as usual.

## What ninety seconds showed

Searches in steps of 3 s now gave `puts` 359,000 writes/s, but every run of 90 s refused writes, even at 200,000. We blamed the
deletions, and then a limit on the disk's bursts, which took 104 GB at 1,200-2,400 MB/s without complaint. Its counters showed a
second merge straight after the first, which read nothing from the disk. The very first checkpoint lands deepest, and the rule
that newer runs may not outgrow the oldest had 2 GB rewritten for the sake of 110 MB. These are single runs at 250,000 writes/s:

| | Refused | p99 of the worst second, ms |
|---|---|---|
| As it was, 60 s | 1,204,647 | Refusals |
| A negligible old run is left alone, 60 s | None | 194, as a merge began |
| And merges read ahead 256 KiB of each input, not 2 MiB, 30 s | None | 63 |

A bad window remains when a wide merge runs, of 42 to 143 ms in two later runs, so six checkpoints to a merge may yet be the
better choice for the tail. Our first form of the new rule (`fe6b92e`) also stopped a merge that a test of reclaiming space waits for. Why the second merge
slowed the disk so much, at no higher a rate than the first, we do not know. Both were [taken up later](merge-stalls.md).

## Wrong guesses

- **The scheduling class.** On our own machine `SCHED_IDLE` took p99 from 72 and 84 ms to 37 and 36. Once the bursts were gone it
  did nothing, and in overload it was the only switch that lost in every round. Pinning each lane thread to a core made p99 worse.
- **That we could judge by single runs.** One binary cost 27 µs at 260,000 writes/s, and ten minutes later 36 at 280,000. Two copies of one
  single-threaded benchmark, side by side, took 10 and 18 µs. These virtual cores share their caches and memory with strangers.
- **That an earlier drop in the peak of `puts` came from the crew or the limit for hot shards.** Neither was undone, and the peak
  is now above the baseline's. When we looked, the nodes were waiting for the disk.

## What is left

A write and its read make seven visits: the proposal, two appends, one and a half acknowledgements, the read's arrival and its
confirmation, and a third of a timer. They are half of the CPU, and most of that is waiting for memory. Putting off the slower
acknowledgement and applying in bulk on followers each **project** to 3%, and were not built. Nor was keeping values where they
were first written. We project that it would spare `puts` a third of its disk traffic, but it would scatter a room's latest records over many files.
