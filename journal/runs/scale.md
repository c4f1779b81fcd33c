# Scale: what broke on many machines

[docs/operating/scale.md](../../docs/operating/scale.md) and [the earlier page](scale-earlier.md) have the runs, and describe the machines. Every figure here was measured. The tuning used nine
two-core virtual machines, each with 400 replicas, 8 neighbours and 5,000 `chat` writes/s.

## Frames, not turns

The first run sent 1.17 frames a write. In later ones the tunnels used about as much CPU as the node, and more with more frames.

A longer gap between turns saves frames, but a write waits for a turn five times: half a gap at the leader, half at the
follower, a whole one for the follower's sync, and half at the leader again. It crosses a link only twice. So we tried short
turns, with each link resting between frames, and then with replies to clients resting too.

| Turn, ms | A link sends every | Replies go every | Frames a write | p50, ms | p99, ms |
|---|---|---|---|---|---|
| The old default: up to 2 | turn | turn | 1.17 | 9.3 | 30 |
| 2 | turn | turn | 0.72 | 11.9 | 26 |
| 3 | turn | turn | 0.50 | 14.8 | 24 |
| 4 | turn | turn | 0.38 | 18.2 | 27 |
| 1 | 4th | turn | 0.35 | 12.7 | 23 |
| 1 | 6th | turn | 0.23 | 13.8 | 25 |
| 1.5 | 3rd | turn | 0.32 | 12.7, 13.5, 15.8 | 21, 27, 41 |
| 1.5 | 2nd | 2nd | 0.47 | 12.7 | 30 |
| **1.5** | **3rd** | **2nd** | 0.32 | 13.2 | 20 |

Each figure is one run of 10 or 20 s. Frames and p50 repeat well, and show the gain: at about 0.35 frames a write, resting links
take 13 ms where slow turns take 18. **The p99 does not rank these**, since one setting gave 21, 27 and 41. We took the last row,
and a longer run of it gave 29. The rule in `pacing.rs` allows 1,000 frames/s for each core, so three nodes are not affected.
The earlier rule is the code before 7b6954b.

We did not change the confirmation of reads. At this load every link has entries to carry in nearly every turn, so the
questions add bytes and hardly any frames.

## Stalls at checkpoints were huge pages

Every run stalled for about 300 ms at the first checkpoint. We blamed the checkpoint's thread. A profile showed the host and lane
threads busy instead, with clearing pages at the top. Our reading is that these machines get their memory from the host only when
it is touched, and a huge page touches 2 MB at once.

| | Worst stall | p99 of the window with the checkpoint |
|---|---|---|
| As it was | 363 ms | 122 ms |
| `MIMALLOC_ALLOW_THP=0` | 98 ms | 29 ms |
| ... and checkpoints of 8 MiB, not 64 | 75 ms | 26 ms |

On eight-core machines they more than doubled p99 ([below](#slow-machines-and-the-size-of-the-crew)). They save about 5% of the
CPU with 40,000 replicas, so since 976212c only a node with 16,000 or more takes them. We did not measure where between
4,000 and 40,000 the line belongs.

We also built a checkpoint that rests four times as long as it works, unless the next one is near. Without huge pages there was no
spike left to see above the noise, so it was not kept.

## A merge that stopped all writes

Filling three nodes at 40 MB/s, writes stopped at 11.4 GB, for two minutes. The disk was too full for the next big merge, so the
engine began to push runs down piece by piece, which takes minutes. On two cores that held the only thread for long merges. New
runs piled up over it until level 0 could not be merged, commits waited, and the log's limit refused everything.

There are now always two such threads, and runs that have climbed too high are merged without waiting for what is below them
(ae18917). The same fill then reached 14 GB on two clusters, with a push-down under way for its last two minutes. Their only
errors were during a rolling restart early on. The model that tests the merge policy had assumed two threads all along.

## A thousand nodes on one address

While 1,000 nodes started, the largest cost of their network threads was the kernel's search for a free port. Links bind their
source address, and `bind` must find a port that is free for every target. They now leave the choice to `connect`. We changed
the disk for memory in the same step, so there is no figure for this alone.

## Neighbours

[placement.md](../decisions/placement.md) computes the chance of loss and the spread of failover. This is the cost in traffic, from 50 nodes
on one machine at 1,000 writes/s each (c1583d3): `benchmarks/scale/one-machine.py load DIR --nodes 50 --shards 6667 --rates 50000
--neighbours N`.

| Limit | 8 | 16 | 32 | none |
|---|---|---|---|---|
| Frames a write | 4.4 | 5.0 | 6.0 | 6.7 |
| CPU a write, µs | 354 | 368 | 397 | 439 |
| p50 / p99, ms | 12 / 39 | 15 / 39 | 18 / 42 | 17 / 32 |

An earlier set, with compilers taking half the machine, had 1.8 to 3.7 frames and a p99 of 144 to 255 ms: starved nodes batch more.

On 30 eight-core machines at 50,000 writes/s each, 8 and 16 neighbours gave 0.086 and 0.097 frames a write, and p99s of 57 and
52 ms. So the limit matters on small nodes and hardly on large ones, and 16 stays the default.

## Slow machines, and the size of the crew

Nine eight-core machines each had 4,000 replicas and 50,000 writes/s, without huge pages unless it says so (6043cf5, whose
switches set the threads). Each row is one run of 15 or 20 s.

| | p50 / p99, ms | Errors | CPU a write, µs | Most cores stolen |
|---|---|---|---|---|
| The machines as they came: 6 lane threads, 4 for clients | 18 / timeout, twice | 542,000; 393,000 | 45; 40 | 4.0; 3.9 |
| 1 lane thread, 2 for clients | 26 / timeout | 1.4 million | 34 | 3.5 |
| 4 lane threads, and the node at `nice 10` | 15 / timeout | 352,000 | 35 | 4.2 |
| ... and an idle-priority loop on 6 cores, or on 7 | 26 / timeout; 20 / 74 | 472,000; 0 | 31; 30 | 2.8; 1.8 |
| Such a loop on all 8, with 6 lane threads, or with 2 | 22 / 55; 23 / 48 | 0 | 36; 32 | 0.7; 0.5 |
| **The two slowest machines replaced**, 6 and 4 threads | 14 / 28 | 0 | 41 | 0.9 |
| 3 and 2 threads | 14 / 32 | 0 | 33 | 1.1 |
| 4 lane threads, turns 0.7 ms apart, clients lingering 1 ms | 13 / 41 | 0 | 37 | 2.3 |
| 4 lane threads, and huge pages | 15 / 69 | 0 | 36 | 1.6 |

We had blamed a lane's helper, whose stolen core holds up the turn. But with no helpers it was worse: one thread cannot do the work,
and was in a turn 95% of the time even on some good machines. Three, with two for clients, do about as well as six and four, for a fifth
less CPU.

What decided the tail was which machines we had. Two of the nine lost half their cores' time, took 4 ms for a turn and 5 to 8 for a
sync, and refused requests. With them, even a ping had a p99 of 18 ms, and without them 6. A loop that kept every core awake removed
most of the stolen time, so our reading is that a busy host is slow to wake a sleeping core. The loop made the good machines slower.

## Returning memory

In three of the last four runs above, the worst second was the same one, at 56 to 69 ms. In the two nodes that we looked at, resident
memory fell by 130 and 210 MB about then: the allocator was returning the first checkpoint's buffers, which it does on whichever
thread allocates next. We built a node that keeps free memory until it is quiet, which is not in this history. On one busy machine
its best run, made when the machine was quietest, had a p99 of 20 ms against the usual 58 and more. But four of its six stalled for about a second, which the usual
policy never did. It also held 1.25 GB, not 0.8. So it was not kept.

Later the same pauses were traced on one machine, at 30 to 50 ms inside a turn. The allocator's own thread now returns the pages first
(01576c6), and memory is returned as before.

## Shorter turns on large nodes

With 8 cores and 8 neighbours, a node can afford a frame to each in every millisecond, yet it turned only every 1.5 ms. On 12 and 30
machines, at 50,000 writes/s each:

| Turns every, ms | 1.5 | 1 | 0.5 or 0.4 | 0.2 |
|---|---|---|---|---|
| p50, ms | 15 to 18 | 12 | 12 to 17 | 14 |
| The quickest node's commit, ms | 7.2 to 8.8 | 5.2 | 4.9 to 7.7 | 6.2 |
| Frames a write | 0.08 to 0.09 | 0.11 | 0.08 to 0.11 | 0.14 |
| Syncs a write | 0.010 | 0.015 | 0.015 to 0.021 | 0.019 |

The runs differ in much else, and there was one each at 1 and 0.2 ms. We had expected the shortest to win, but a turn's own work takes most
of a millisecond. So a node turns every millisecond if it can afford the frames (0a35edd). On 56 two-core machines, 1, 1.5 and 2 ms gave a p50
of 12, 15 and 16 ms and a p99 of 39, 34 and 48, so those stay as they were.

[Slow nodes](../decisions/slow-nodes.md) continues this.
