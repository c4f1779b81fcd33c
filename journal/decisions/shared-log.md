# The shared log

All of a node's replicas write to one log, so that one `fdatasync` serves them all. The log knows only numbered,
opaque batches. It keeps no index of groups or entries: a checkpoint saves every replica's whole unapplied tail, so
nothing older is needed for replay, and truncation is one number.

Figures were measured on one 32-core virtual machine with ext4 (no journal), while other jobs kept 10-17 cores busy.
Contenders took turns for five rounds; cells give the median and the range. CPU is the whole process's, system calls included.

```sh
cd benchmarks/wal-vs-raft-engine
cargo run --release -- write-modes --dir /the/disk
cargo run --release -- logs --dir /the/disk
cargo run --release -- growth --dir /the/disk
```

## Why our own

The rival is `raft-engine` 0.4.2, TiKV's, with recycling on, compression off, 16 MiB files and purging on another
thread. Both store one 200-byte entry for each of some groups and sync, and both drop old entries every 250,000. Each
round is 2,000 syncs, after three such cycles of warm-up.

| Groups | Entries a sync | Log | p50 ms | p99 ms | Worst ms | CPU µs an entry |
|---|---|---|---|---|---|---|
| 400 | 1 | ours | 0.17 (0.12-0.18) | 0.39 (0.32-0.57) | 0.8 (0.4-1.1) | 71.14 (51.95-79.26) |
| 400 | 1 | raft-engine | 0.16 (0.16-0.17) | 0.40 (0.30-0.54) | 0.9 (0.5-1.3) | 71.86 (70.30-75.77) |
| 400 | 20 | ours | 0.18 (0.16-0.19) | 0.45 (0.33-0.63) | 0.8 (0.5-1.1) | 4.10 (3.68-4.30) |
| 400 | 20 | raft-engine | 0.20 (0.17-0.20) | 0.42 (0.29-0.58) | 0.9 (0.5-3.2) | 4.73 (3.75-4.88) |
| 400 | 400 | ours | 0.25 (0.21-0.27) | 0.53 (0.47-0.61) | 1.1 (0.6-3.0) | 0.28 (0.25-0.31) |
| 400 | 400 | raft-engine | 0.44 (0.35-0.46) | 0.95 (0.82-1.41) | 2.0 (1.9-33.1) | 0.76 (0.47-0.82) |
| 40000 | 20 | ours | 0.16 (0.13-0.20) | 0.31 (0.24-0.43) | 0.6 (0.5-0.7) | 3.54 (2.53-4.43) |
| 40000 | 20 | raft-engine | 0.16 (0.14-0.21) | 0.31 (0.22-0.48) | 0.5 (0.4-1.2) | 3.67 (2.84-4.80) |
| 40000 | 500 | ours | 0.23 (0.17-0.31) | 0.50 (0.45-0.60) | 1.4 (0.8-77.9) | 0.21 (0.16-0.30) |
| 40000 | 500 | raft-engine | 0.51 (0.39-0.73) | 1.25 (0.92-1.71) | 2.0 (1.6-3.1) | 0.85 (0.66-1.14) |

With small batches the two cannot be told apart: the sync is the whole bill. With large ones, which is how a loaded
node runs, ours takes about half the time and a third to a quarter of the CPU. That is not cleverness. `raft-engine`
encodes each entry with protobuf and indexes it, so that any entry can be fetched; we scan for catch-up instead, and pay
then. Each log had one round with an outlier (78 ms for ours, 33 ms for the rival), whose cause was not found.

Speed alone would be a weak reason. The stronger ones are that the simulator runs this very code on a disk that loses
power, and that a node must know whether its log is damaged or merely torn, because a damaged one may not vote.

## Buffered or direct writes

One bare 16 MiB file, 1,000 syncs a round.

| KiB a sync | Mode | p50 ms | p99 ms | Worst ms | CPU µs a sync |
|---|---|---|---|---|---|
| 4 | append, fdatasync | 0.36 (0.30-0.46) | 1.56 (0.58-1.84) | 3.4 (1.2-4.6) | 138.03 (111.09-184.99) |
| 4 | overwrite, fdatasync | 0.16 (0.14-0.18) | 0.38 (0.29-0.86) | 1.7 (0.8-2.3) | 58.85 (50.52-73.95) |
| 4 | overwrite, O_DIRECT, fdatasync | 0.14 (0.12-0.17) | 0.43 (0.32-0.72) | 2.1 (0.5-4.0) | 53.12 (47.41-69.80) |
| 4 | overwrite, O_DIRECT, O_DSYNC | 0.14 (0.12-0.17) | 0.42 (0.24-0.93) | 1.8 (0.6-2.9) | 56.04 (43.98-70.09) |
| 32 | append, fdatasync | 0.44 (0.37-0.50) | 0.75 (0.59-0.80) | 1.2 (0.9-2.5) | 169.49 (159.18-200.94) |
| 32 | overwrite, fdatasync | 0.15 (0.14-0.17) | 0.29 (0.28-0.40) | 0.5 (0.4-0.7) | 54.41 (51.44-65.38) |
| 32 | overwrite, O_DIRECT, fdatasync | 0.14 (0.13-0.16) | 0.31 (0.27-0.35) | 0.5 (0.4-2.3) | 47.21 (44.85-50.89) |
| 32 | overwrite, O_DIRECT, O_DSYNC | 0.13 (0.13-0.16) | 0.26 (0.22-0.30) | 0.4 (0.3-0.4) | 45.40 (42.71-48.17) |
| 200 | append, fdatasync | 0.42 (0.37-0.62) | 0.94 (0.75-2.58) | 1.8 (1.1-5.1) | 194.04 (159.34-260.78) |
| 200 | overwrite, fdatasync | 0.19 (0.15-0.25) | 0.50 (0.24-0.61) | 0.8 (0.4-1.1) | 90.54 (63.33-108.97) |
| 200 | overwrite, O_DIRECT, fdatasync | 0.17 (0.15-0.24) | 0.33 (0.28-0.53) | 0.6 (0.4-0.9) | 51.13 (46.47-71.35) |
| 200 | overwrite, O_DIRECT, O_DSYNC | 0.16 (0.13-0.21) | 0.31 (0.19-0.48) | 0.5 (0.3-0.7) | 47.58 (33.62-64.19) |

Overwriting is what matters: it more than halves both the wait and the CPU, as the design study found. So a new segment
is filled with zeros before use, on another thread and in synced steps of 256 KiB, and old ones are recycled.

`O_DIRECT` is a little better again, by 0.01-0.03 ms, and at 200 KiB by about 40 µs of CPU. That is 0.04 µs for each
200-byte entry, in a budget of about 5 µs a replica. We stayed with buffered writes: replay and catch-up read from the
page cache, and every file system supports them. Groups are whole pages already, so this is easy to revisit. It was
measured only on the bare file, not inside the log.

## Torn or damaged

After a power cut the last write may be there in part, its sectors in any order. That is harmless, since nobody was told
of it. The same bytes missing from a synced write mean that the node has forgotten promises. These were reasoned
through, and only the chosen option was built:

| Question | Rejected | Chosen |
|---|---|---|
| Where does a sync start? | Right after the last, which rewrites a page that holds confirmed data | On a fresh 4 KiB page |
| Is an unreadable record the tail? | "Yes, unless a good record follows": with a header per batch, reordered sectors look like damage | One header per sync. Any later header proves that this one was synced |
| Is the newest segment missing? | A manifest: a second thing to keep in step, which needs free space | A segment is written only once its successor exists, so the newest file is always unused |
| How is the tail made durable, if it may be only in the page cache? | Another sync, which does nothing after a failed one. Rewriting in place, which can tear the only copy | Write it again after itself, then add an empty group as a seal |

The price is padding: a sync of 100 bytes takes 4 KiB. So the host must count `footprint`, not payload, toward its
checkpoints, or a light load would overrun the cap forty-fold.

What remains undetectable from the log alone is damage to the last group before a seal or another group follows it.

The tests cut the power, or fail the call, at every write, sync, rename and delete, and then again at every step of the
recovery. To see whether they bite, we broke the log in five ways:

| Sabotage | Crash tests that failed, of the five that inject faults everywhere |
|---|---|
| The tail is not written again | 4 |
| The tail is rewritten in place | 4 |
| No salt | 5 |
| No directory sync after a segment is named | 5 |
| No directory sync in recovery | 2 |

## Space

An idle log is three files of 128 KiB. Segments grow to half of the most that has been needed at once, up to 16 MiB, or to [eight groups](../bugs/commits-waited-for-new-segments.md).
Released segments stay readable for followers until the cap or a tight disk wants them. On a full disk the log restarts
and carries on in the files that it has, provided that no group has to stretch one.

Two first guesses failed their tests before they were committed:

- A group too large for its segment stretches the file, and stretched files were recycled like any other. Two of them
  as spares broke the cap (284 KiB against 256). They are now deleted instead.
- Unwanted segments were deleted beyond a quarter of the cap. A load that released about that much at each checkpoint
  kept deleting and creating files. The log now keeps as much as it has ever needed between two releases.

## Growing and restarting

Restart reads the segments from the checkpoint on, the spares, and only the first group of each older segment. Here the
log grows from nothing in paced syncs of 200 KB, with 64 MB to replay, and is then read from its start. The page cache
is warm throughout; a cold restart was not measured.

| MB kept | Restart ms | Read MB/s | p50 ms | p99 ms | Worst ms | CPU µs a sync |
|---|---|---|---|---|---|---|
| 64 | 28 (23-32) | 923 (808-2297) | 0.70 (0.59-1.21) | 3.66 (2.98-5.87) | 6.4 (4.4-12.3) | 828.61 (730.55-1132.64) |
| 896 | 30 (23-37) | 3972 (3921-5467) | 0.69 (0.58-0.80) | 4.09 (3.88-4.52) | 8.8 (6.4-11.8) | 635.60 (528.85-721.57) |

Restart does not depend on how much is kept. Syncs are much slower here than in the first table, and we guessed that
the zero-filling was to blame. But in two further rounds each, the p99 was 6.2-6.3 ms as built, 6.1-7.6 ms with no
zero-filling at all, 7.5-11.3 ms with one sync for a whole segment, and 6.9-9.4 ms with a pause after each step. The
machine's other work probably hides any difference, so this needs repeating on a quiet one.
