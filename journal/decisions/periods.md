# What a write waits for on a resting node

In the customer's own shape a node leads 5,000 writes/s and has 16 neighbours. Most of its CPU then goes to what it does once in each
period of the batching timer: a frame to each neighbour, a sync, and the wake-ups around them. A write cost 61 to 68% of what it did in
`d949b89`, and 60% was asked. A longer period would do it, but at 3 ms the median write already took 11 ms, which is nearly four periods.

## Where the four periods went

Such a node [rests](multi-append.md#at-once-or-once-for-each-timer), and takes one turn in each period. Counted from the code, a write waited:

| For | Periods | Now |
|---|---|---|
| The front end to read its socket, which it did when it woke to send a turn's replies | 0.5 | 0.5 |
| The leader's next turn | 0.9 | 0.1 |
| The follower's next turn, and then the leader's | 1 | 1, or 2 if a frame just misses a turn |
| One more of the follower's turns, since its frames had left before its sync | 1 | None |

Two of those waits bought nothing.

- **The front end now also reads just before the timer fires**, unless it has within half a millisecond (`node/runtime.rs`).
- **A resting node holds a turn's frames until that turn's batch is synced.** The sync's report brings a second, short turn, which hears
  neither peers nor clients and so needs no sync of its own. One frame then carries both the node's own appends and its acknowledgements.
  Frames are never held past the next firing, nor while an earlier batch is unsynced, so a disk slower than the period changes nothing.

The time that this saves is spent on a period of 5 ms.

## Figures

All are **measured**, once each, without LTO, on a machine that was busy with other work. CPU differs by a tenth between equal runs.
Seven nodes of one core, each with 6 neighbours and 5,000 writes/s, logs in memory, 4 s a run.

| Period | Reads before the timer | Holds frames | Write p50, p99 (ms) | Read p50 (ms) | Frames/s a node | Syncs/s | µs a write |
|---|---|---|---|---|---|---|---|
| 3 ms, as it was | | | 11.5, 15.6 | 8.4 | 2,018 | 324 | 38.7 |
| 3 ms | Yes | | 9.1, 13.1 | 6.0 | 2,052 | 331 | 47.3 |
| 5 ms | Yes | | 14.7, 21.5 | 9.5 | 1,206 | 190 | 36.7 |
| 5 ms | | Yes | 13.6, 21.0 | 13.6 | 1,294 | 202 | 35.5 |
| **5 ms** | **Yes** | **Yes** | **9.5, 16.1** | **9.5** | 1,282 | 201 | 38.3 |

With so few neighbours and free syncs, the two extra wake-ups cost what the longer period saves. The gain needs more neighbours or a
real disk. Reads pay about 1 ms. A sync of between half a period and a whole one is the worst case, and adds up to a period (*projected*).

The same on the disk, with LTO, in turn with the builds before. Here "now" includes [the new HTTP/2](http2.md), and nothing else that is
meant to save CPU. Seventeen nodes had to share seven cores, and so led only half of the customer's rate.

| µs a write; write p50, p99 (ms) | `d949b89` | Before | Now | Of `d949b89`'s CPU |
|---|---|---|---|---|
| 7 nodes, 5,000 writes/s each | 88.7; 9.4, 15.6 | 53.0; 11.7, 16.5 | 45.5; 11.2, 18.0 | 51% |
| The same again | 77.8; 12.3, 31.2 | 47.0; 11.8, 21.8 | 48.0; 10.8, 24.2 | 62% |
| 17 nodes, 2,500 writes/s each | 142; 11.5, 23.2 | 120; 9.5, 15.2 | 81.1; 11.3, 24.7 | 57% |

## A longer period when the cores are full

On three nodes of one core at 55,000 writes/s, side by side on the disk, twice:

| Period | Write p50, p99 (ms) | µs a write | Of which the WAL's thread | The front end |
|---|---|---|---|---|
| 1 ms | 3.9, 7.3; 4.1, 6.6 | 37.9; 38.7 | 6.3; 6.2 | 6.2; 6.3 |
| 2 ms | 5.6, 9.1; 5.8, 9.8 | 31.0; 33.4 | 4.4; 4.5 | 4.8; 5.1 |

So the period of a node with few neighbours now grows from 1 to 2 ms as its cores fill from 65% to 85%.

## Tried, and not kept

- **A short rest after every turn**, of a quarter or half of the period, on nodes with cores to spare. Five runs at 50,000 writes/s on
  two cores gave 33 to 50 µs and medians of 2.7 to 7.8 ms, with no order between the settings.
- **Resting when the host's thread is full**, though the cores are not. At 120,000 writes/s on two cores, a turn every 1.5 ms took the WAL's
  thread from 1.9 to 1.5 µs. The total did not change in three pairs of runs, and the median was worse in each.
- On paper: **timers in phase** across nodes. Each frame would then wait a whole period at both ends, instead of one period in all.
- On paper: **sending each append to one follower first**. In a copyset all three nodes lead, so only one link in three could slow down.

## The WAL's thread

A profile at 100,000 writes/s put three fifths of it in `fdatasync`, a fifth in the copy to the page cache, and a tenth in waiting for
work. Crossbeam's channel spins and yields before it sleeps, so that thread now uses the standard library's. The rest is paid for each sync, about
110 µs on this virtual disk, and the largest part is the exits to the hypervisor. Only fewer syncs would reach the budget of 1.5 µs a write.
