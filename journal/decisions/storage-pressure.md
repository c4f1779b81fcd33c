# One scheduler for background I/O, and one pressure on writers

## The problem

Merges, deletions and checkpoints each had a pace of their own, and none looked at the WAL's syncs, which are all that a client waits
for. Garbage was collected only once writes fell below 1 MB/s. And writers ran at full speed until a limit refused them all.

We wrote three drills, and saw them fail. All figures are **measured**, once each, with `python3 benchmarks/drills NAME` on three nodes, on a
machine that other work kept full. A stall is a time in which the cluster acknowledged no write at all. The load is open loop and
more than can be served, so many writes are refused in every run.

| Longest stall; MB/s served in the second half | `fast-fill`: 40 MB/s onto disks of 60 | `nearly-full`: 80 MB/s of overwrites, disks 80% full | `small-reserve`: the least that is accepted |
|---|---|---|---|
| Before (`2a9229f`) | 7.0 s; 14.5 | 38.8 s, and a crash; 10.3 | 140 s, and two crashes; 0 |
| The first scheduler and throttle (`4069cac`) | 2.1 s; 14.5 | 22.3 s, and a crash; 8.3 | |
| Checkpoints first, a longer memory, less borrowed (about `dae0a63`) | **0.6 s**; 13.8 | 18.3 s; 9.0 | |
| RocksDB merges in pieces (`eb076df`) | | 3.0 s; 24.2 | |
| The engine of runs, in place of RocksDB (`77acf07`) | | 37.8 s; 19.8 | 57.7 s, and a crash; 5.8 |
| And it spares the WAL some disk, and collects eagerly when room is short | 1.3 s; 18.0 | 6.4 s; 56.4 | 10.0 s; 26.7 |
| The same code, on another day (`22cc793`) | | 0.9 s; 69.0, at pressure 1, with a second of 0.3 | |
| Borrowing is bounded (`3356e53`); the nodes were starved of CPU for a minute | 0.8 s; 18.3, for 80 s | | 0.8 s; 75.6 |
| **And the throttle eases off** (`4e01653`), with the nodes given a fair share of the CPU | 1.1 s; 18.4 | **0.6 s**; 79.4 | **0.4 s**; 75.2 |
| And the WAL does not wait for a new segment's syncs | **0.4 s**; 17.4, and a slowest second of 5.4 | | |

In the last two runs on a full disk, pressure stayed under 0.9, and the slowest seconds served 67 and 64 MB/s. The stalls include the drill's own polling.

## Why a full disk stopped writers

Free space fell by hundreds of megabytes within seconds, faster than writers can be slowed. We suspected an old view. Reading the code showed two other holders of a compaction's
inputs: the last manifest, until a checkpoint came or 2 s had passed, and any checkpoint under way. Slowing the writers made checkpoints rarer while it let
compaction loose, so the cure fed the disease. Three rules replaced the flag for a "tight" disk ([`room.rs`](../../crates/engine/src/jobs/room.rs)):

- **Writers feel only what they have taken.** What a compaction has borrowed counts as room, as long as a third of the room is really free for the WAL.
- **Borrowing is bounded.** The manifest is saved as soon as that frees much, partitions shrink with the room, and no compaction starts while a quarter of it is
  out. About 30 MB was borrowed at each checkpoint of `small-reserve`. An old view now delays compaction, and cannot make it fill the disk.
- **The engine and the host share one scale.** The bar for garbage falls over the same range of room as the pressure rises. Before, with large checkpoints,
  writers could be throttled before the engine thought the disk tight.

Installing a compaction's output piece by piece would bound the borrowing too. Smaller partitions do the same with no new state, so that stayed on paper.

## Why a slow disk stopped writers

The longest stalls of `fast-fill` came in its first seconds, with pressure well under 1. A trace of system calls showed the WAL waiting for its next segment, which was being
filled with zeros, and synced after each 256 KiB so as to keep out of the WAL's way. Now those syncs are skipped once the WAL is waiting.
In four runs of the first 8 s each, the longest stall went from 0.6-0.9 s to 0.2-0.3 s.

## The scheduler

[`schedule/policy.rs`](../../crates/disk/src/schedule/policy.rs). The classes at work share a budget, which is cut when a sync takes twice as
long as on a quiet disk, and otherwise grows slowly. Checkpoints and compaction may always keep pace with the WAL, and pressure multiplies a
class's share. A fixed limit [had lost before](failure-detection.md#disks-that-stall-together), since no number suits every disk. The pace that
followed the checkpoints' own rate (`4069cac^`) could not tell that the disk had slowed.

## The throttle

[`pressure.rs`](../../crates/multiraft/src/supervisor/pressure.rs) and [`throttle.rs`](../../crates/multiraft/src/worker/throttle.rs). Only the last was built.

| Option | |
|---|---|
| Refuse a share of the writes | A retry may lose again and again, so the longest wait has no bound. A writer that would gladly wait gets errors |
| A rate that is a fixed function of the pressure | It needs a scale, and checkpoints of 1 MiB and of 128 MiB differ a hundredfold in what they allow |
| **A multiple of the recent rate, and a short queue** | It needs no estimate of the disk, and settles where the disk keeps up |

Pressure falls in a step when a checkpoint ends. The limit used to jump to twice the usual rate then, which crosses the whole ramp within two beats. Now it
resumes at four fifths, and rises over 3 s. In one pair of 80 s runs of `fast-fill`, the slowest second of the second half went from 5.3 to 10.3 MB/s, and the mean from 18.3 to 17.3.

A leader also feels the median of its neighbours' pressures. Otherwise leadership moves to the one node that is well off, which then floods
the others. In a large cluster that median only stands in for each copyset's majority.

## What a checkpoint cost the host

Under `chat` at 110,000 writes/s on nodes of two cores, p99 was 5 ms in quiet seconds and 12 to 20 in those with a checkpoint, with hardly a slow
sync. So we sampled the host's thread inside its long turns.

| Cause | Measured | Now |
|---|---|---|
| The turn that began a checkpoint reserved sixteen large lists, in pages that had been returned 4 s before | 14 ms of page faults | Small parts, and pages are kept for 30 s |
| The allocator took back all that the checkpoint's thread had freed, at once | 9 ms | It takes a page's back when it needs the page |
| A scrape of `/metrics` walked every replica | 12 ms | A lane in each turn |

With the allocator's two settings changed, the median second's p99 at 125,000 writes/s was 10 ms against 14, in one pair of runs.
Checkpoints still show: the host's thread is 70 to 80% busy at such rates, and saving replicas adds to that.

## Wrong guesses

- **That the least budget could be 64 MB/s.** That was more than the whole of the slow disk.
- **That urgent work should simply be let loose.** Urgent compaction then starved the checkpoints, which were much nearer their stop.
- **That the throttle should forget in 5 s.** A long merge shows no effect for longer than that, and the limit fell to nothing meanwhile.
- **That slowing writers would be enough on a full disk.** The merges themselves borrowed the space whose lack stopped the writers.
- **That a scheduling class would take background threads out of the tail.** `SCHED_BATCH`, `SCHED_IDLE` and pacing checkpoints more evenly showed no
  gain that we could tell from the noise, and with other programs on the cores `SCHED_IDLE` let pressure rise to 0.6. None was kept.
  Nodes still checkpoint in step: we did not try to part them.
