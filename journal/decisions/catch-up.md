# Catching up without being noticed

Superseded in part: [each end now has a budget of its own](catch-up-pacing.md).

A node that was away for a minute lacks most of a gigabyte, which all its neighbours would send at once, into the same log and
the same turns as live writes.

## The budget

The receiver grants it, because only the receiver sees the sum. It starts at an eighth of `catch_up_rate` and gains a
thirty-second on each beat. It loses a third whenever the receiver or a sender finds its commits half as slow again as usual.
It never falls below 1.5 times the shards' own growth, so catch-up always ends. Entries and snapshots draw on the same budget.

(That was the first design. Each end now has a budget of its own: see [what a node's return costs](catch-up-pacing.md).)

The only alternative that was run is no budget. A fixed rate was not tried, and the constants were not tuned.

**Measured** with the four `catch-up-*` drills: `chat` at 75,000 writes/s, 3 nodes of 4 cores, 400 shards, one run each, in
round C of [drills-earlier.md](../runs/drills-earlier.md). p99 is the mean of each second's.

| | Budget | Moved | Took | p99 before | p99 during | Worst second |
|---|---|---|---|---|---|---|
| From the log, after 60 s | On | 857 MB | 9.5 s | 9.4 ms | 13.6 ms | 20.1 ms |
| | Off | 806 MB | 5.1 s | 14.8 ms | 31.9 ms | 72.2 ms |
| 400 snapshots | On | 451 MB | 7.0 s | 10.0 ms | 15.3 ms | 20.6 ms |
| | Off | 430 MB | 4.1 s | 9.3 ms | 19.7 ms | 26.8 ms |

The budget nearly doubles the time, and keeps p99 within 1.5 times its usual value where it would otherwise double. The two
runs without it happened to overlap on one disk, so the gap may be overstated.

**The budget once held up shards that were down.** With one node off and another behind, a shard commits nothing until that one has caught up.
Its need went first, but within a budget that had shrunk to protect live writes. A leader that has just restarted made it worse: it knows no usual
commit time yet, and so calls every one slow. A fault run with more data than usual measured 85 MB in 13 s, and 100 stalls of over 5 s. Such a need
now opens the whole budget. The restarted leader is still too cautious for needs that are less urgent.

## What the drills found

**A snapshot took more memory than was staged.** The receiver allowed itself a checkpoint's worth, 64 MiB, which seemed well
within a target of 128 MB. Receiving a 1 GB shard took 157 MB. With half as much staged it takes 106 MB, in the same 10.1 s
(`809d36b`).

**Growing from 3 nodes to 12 stalled some shards for 6 s,** and the budget had nothing to do with it. Routes say where a shard
is going. When all three of its replicas moved, clients asked only the new nodes, and each of those, having no replica yet,
pointed at another. The shard was serving all along. No request failed, so tests that look for errors passed. A node that
awaits a replica now points at where the shard was (`08713e6`). On a busy machine at 20,000 writes/s, that cut the requests
turned away from 24,000 to 5,400. The latency has not been measured again.

## Keeping the WAL for whoever leads next

An independent check took one node away for 8 s and restarted another just before it returned. The first was sent snapshots of half its
shards, though the WAL was far under its cap. So the cost of an absence grew with the data, and with the third node out shards stalled for 10 s.
Stories in the simulator found four causes.

| Cause | Now |
|---|---|
| A restart forgot where each replica's entries lay, and their terms | A saved replica ends with both (`format/history.rs`) |
| The first checkpoint after a restart let go of the WAL that had been kept | A node starts by wanting all that is left |
| One more checkpoint's worth was kept for a node whose silence was not yet noticed, and checkpoints can come sooner than that | All must have been well for twice `suspect_after`, on every beat |
| A node that is up but has no leader for some shard looked well, so a later leader had let go of what it lacked | Its beat says so |

One snapshot in a later fault run led to a fifth, by reading. Raft answers a message of an earlier term with index 0. If its sender had become
leader again, it took that for the end of the follower's log. A unit test shows this. That it caused that snapshot is a guess.

The principle is that any replica may come to lead, so keeping the WAL cannot depend on what a node leads or has noticed so far.
Safety rests where it did: an entry goes only if the leader's log has its term at its index, and the terms are now saved with the log that they describe.

**Measured** with that check's script (3 nodes, 400 shards, `chat` at 20,000 writes/s, a busy machine): 171 to 200 snapshots and about 70 MB before,
and none and 36 to 42 MB after, three runs each.

Two other ways were weighed and not built. Rebuilding the marks by reading the kept WAL would add up to 2 GiB to each restart. Saving only the oldest
mark, as the design study had it, fails because that is the first to be recycled. All the marks take about 3 bytes each: three or so
as a rule, and at most 48 while a neighbour is away, beside some 3 KiB of data for each replica in a full checkpoint (projected). Saving them took
0.04% of a node's CPU, with 40,000 shards at 49,000 writes/s (measured once, with `perf`). The host now hears
where the WAL begins, so that marks go when the cap takes their batches.

The price is disk. The WAL is also kept during elections, and often while leadership returns to a node. A start checks only the WAL that it replays, so
damage to an older batch counts as that batch being gone, and does not condemn the disk. Nothing is kept beyond `log_cap`: a long absence at a high rate still ends in snapshots.
