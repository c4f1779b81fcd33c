# Truncating a log that thousands of groups share

A shared log can drop its oldest segment only when no group needs anything in it. An idle group's last vote, the tail of a
group without a majority, and the entries that a dead follower lacks would each pin it for ever.

## The options

Only the last was built. The first three were rejected on paper, so there are no figures for them.

| Design | Why not |
|---|---|
| Rewrite live entries forward, as `raft-engine` does | A second write path through the log, with its own ordering and recovery rules. A stuck group is rewritten on every lap |
| Truncate each group on its own, with an index of every entry | Memory for each entry, and a write for each group. It still needs something else for the group that cannot move |
| One cut, with the node stopped while everything is saved | The simplest to reason about, but the pause grows with the number of changed replicas |
| **A checkpoint spread over many turns** | Chosen |

A checkpoint notes the log's position and then saves each changed replica, a few in every turn: its buffer, vote, membership
and whole unapplied tail. Once the log is synced that far, one file enters the engine. Replay starts from the noted position,
and no group needs anything older. Older log is kept only as a favour to followers, and only while the cap allows. The price
is that replay meets records that a replica's saved state already includes, and must skip them. See
[`checkpoint.rs`](../../crates/multiraft/src/supervisor/checkpoint.rs).

## How large

**Measured** with `python3 benchmarks/drills checkpoints`: `chat` at 35,000 writes/s for 20 s, 3 nodes of 2 cores, 400 shards,
one run each, in round B of [drills-earlier.md](../runs/drills-earlier.md). The node is killed when at least 85% of a checkpoint's
worth awaits replay.

| `checkpoint_bytes` | CPU per write, all nodes | Write p99 | Peak memory | Restart |
|---|---|---|---|---|
| 16 MiB | 65.3 µs | 17.3 ms | 202 MB | 0.19 s |
| **64 MiB** | 55.2 µs | 16.0 ms | 324 MB | 0.38 s |
| 256 MiB | 52.3 µs | 12.1 ms | 351 MB | 1.02 s |

Going from 16 to 64 MiB saves 15% of the CPU, and going on to 256 only 5% more. Replay costs about 3.5 ms for each MiB, and a
node may be three checkpoints behind. That **projects** to 0.8 s at 64 MiB, and to 3 s, past the 2 s target, at 256. So the
default stays. The memory of the last row is understated, since so short a run holds few checkpoints of that size.

With 40,000 shards a checkpoint has a large fixed cost, and the default [later became 128 MiB](smoothing.md). That projects to 1.5 s.

## Does anything pin it?

**Measured** with `bounded-log`: for ten minutes, with two nodes of five dead, 200 shards without a majority and others idle,
a node wrote 2,994 MB and its log never passed the cap of 537 MB.
