# Snapshots go through the checkpoint

Partly superseded: entries now go [straight to segments](straight-to-segments.md), which a commit adopts.

## The problem

A snapshot must install atomically, survive a crash of either side, and use little memory whether it
is one shard of a gigabyte or 13,000 shards of a kilobyte.

## Options

The first was rejected on paper and not built.

1. **Write each snapshot as its own sorted files and ingest them over the old data.** This is what TiKV
   does. It needs a second way into the engine, with its own record of an install in progress and its
   own crash points. Each ingest costs 2-5 ms (design study), so 40,000 small snapshots would take
   minutes (projected).
2. **Pour the chunks into a fresh shard under a fresh key prefix, a *slot*, and let ordinary
   checkpoints write it.** When all of it is durable, one record in the shared log switches the
   replica to that slot.

## Why the second

The checkpoint stays the only writer of the engine, so there is one atomic step to reason about and to
cut the power in. An interrupted install leaves a slot that nothing refers to, which recovery drops.
Thousands of small snapshots share one ingest. Memory is bounded by the receiver, which stops granting
while half a checkpoint's worth of chunks is waiting.

It costs a wait of up to 400 ms for the next checkpoint, and the snapshot's bytes go through the
engine's merges like any others. [drills-earlier.md](../runs/drills-earlier.md) has the measurements.

Snapshots have since been given commits of their own, by the same way into the engine: see [their speed](snapshot-speed.md).
