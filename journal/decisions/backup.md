# Backup and restore

Partly superseded: a restore's entries now go [beside the log](restore-beside-the-log.md).

[Incremental backups](incremental-backups.md) build on this, and supersede its files and its figures.

The need: copy a running cluster, and fill a new one of another size. Only the chosen design was built, so the comparisons below are
reasoning and not measurements.

## Taking a copy

| Option | Why not |
|---|---|
| Copy each node's files | Three times the data, tied to the old nodes' ids and placement, and a node rightly distrusts a copied disk |
| Scan through the public API | It cannot list partitions or logs, and pages come from different moments |
| **Stream each shard's snapshot** | Chosen. It is logical, checksummed, from one moment, and already what catch-up relies on |

The node first answers an ordinary linearizable read, and then snapshots its own replica. What a replica has applied only grows, so
the snapshot is at least as recent as the read, even if leadership has moved in between. Raft needed nothing new.

The client sets the pace by reading slowly. After a failover the shard's copy starts again, because the new leader cannot offer the
old moment. One moment for *all* shards would need a barrier across groups, and no operation spans two shards, so there is none.

## Putting it back

| Option | Why not |
|---|---|
| Write data directories offline | The tool would need every node's disk, and a second implementation of founding |
| Replay as puts and appends | Versions and positions would change, and clients hold them as cursors and guards |
| **Propose the chunks as Raft commands** | Chosen. Replication, durability, admission and failover come with it. The price is that every byte passes through the log |

The first idea was to make chunks blind writes, which could be repeated freely. But a late repeat would then undo a client's write,
and a half-filled shard would answer reads. So a shard's header records the backup's id, the chunks taken and whether it has finished:
one byte on disk for a shard that was never restored. That gives exactly-once chunks, resuming, and the refusal to serve, all decided
by the state machine and so alike on every replica.

The old cluster went on handing out versions after the backup. The counter therefore moves to a later [epoch](epochs.md).

## A backup that could not be restored

A review took a backup after 200 batches of 4,096 decrements. It exited 0, and `restore` called it damaged. A pack of request ids held
up to 256 outcomes of 57 KB each, a chunk ended only with a whole pack, and only the reader had the limit of 4 MiB.

| Option | Why not |
|---|---|
| Raise the limit | A pack could reach 20 MB (projected), and a chunk becomes one Raft entry |
| Let a chunk end inside a pack | The reader needs a second cursor, and each search for an id still reads packs of that size |
| **End a pack at 5 KiB** | Chosen. A pack of plain writes is as large as before, and a chunk is at most 256 KiB and one value |

The cause was two sets of checks. There is now one, in `shard/src/restore.rs`, and `backup` reads its files back through the code
that `restore` uses before it writes the manifest. Looking for other such backups found three: a counter past the last version that
a restore accepts (only after thousands of recoveries), a file removed during the copy, and two backups started into one directory.

## Measured

Once, on one heavily loaded 32-core machine, after 20 s of `flotilla bench --workload chat --rate 30000 --save-sample` on three local
nodes with 4,000 shards, at the default `--rate`: the backup was 90.8 MiB and took 1.8 s, verifying it 0.4 s, and restoring it onto
five nodes 2.6 s. None of the 5,000 sampled writes was lost. Nothing larger has been tried, nor the cost to live requests measured.
