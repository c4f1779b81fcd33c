# Judging the store from outside

The simulator shares the store's code, and so can share its misunderstandings. It also has no kernel, sockets or
RocksDB files. [`faults/`](../../faults/README.md) was therefore written from the documents and the protocol alone, without
reading `crates/`. All figures here were measured, on a 32-core machine that was heavily loaded with other work.

## Making ten million operations checkable

The search for a linearization is exponential in the operations that overlap, and a write with an unknown outcome
overlaps everything after it. Splitting by key is the usual answer, but scans and batches span keys. So the unit is a
room, and three things keep it small:

- A room is retired after 300 operations, or after five unknown outcomes.
- Unknown writes are retried with the same id until they are answered, which closes their intervals.
- The model knows that versions rise, so replies all but dictate the order of writes.

Loading and checking a record of 138,000 operations took 2.5 s, and no room of a real run has been undecided.

## Power loss

Copying a mounted loop image drops unsynced data, but the copy is not of one instant, and it cannot be slow, hang or
fail. A FUSE file system of our own would have to imitate the inodes and times that the tripwires read. Neither was
built. Instead real ext4 sits on a loop device whose backing file is served from memory, with a write cache that a cut
empties in part. Every disk fault, block-level snapshots included, is then a few lines. Blocks are torn at 4 KiB, never
inside one.

The first version hung for good when it was killed during a hung-disk fault: a child had inherited the FUSE descriptor,
and kept open the connection that it was waiting on. `disk/fuse.go` now opens that descriptor itself.
It hung once more, when another program called `sync()` during `power-loss-all`. That held a lock while it waited for
one stopped drive, and remounting another drive waited for the lock. All drives now run again before any is remounted.

## Can it fail?

The first runs found nothing, which proves nothing. Two controls were run with real processes.

| Control | Result |
|---|---|
| `fsync` and `fdatasync` made no-ops by `LD_PRELOAD`, then `power-loss-all` | No shard came back: `resumes`, `heals` |
| `rolled-back-majority` with neither of its settings applied, which is the gap that [disks.md](../../docs/operating/disks.md) admits | `durable`, `linearizable`, `at-most-once`, `follow`, `one-leader`, `positions-rise`, `needs-majority`, `resumes` and `heals` |

The second control passed at first, and so exposed a weak fault. The snapshot was taken just before the cut, so the peer
that was cut off held a later stamp and caught the rollback by itself. It is now taken after.

Two blind spots were closed on the way. Probing every shard keeps every group awake, so one round in four leaves most
shards unprobed. And a node that wrongly convicts its own disk is refilled and answers rightly, so no client sees it;
that one check reads the nodes' logs.
