# Two threads on two cores, and rounds that grow with the load

**The problem.** `fleet` held 25,000 writes/s on three nodes of two cores, and the target is 72,000. Its p99 broke while a quarter of the cores was idle, and threads queued for a core.

**The decision.** A node keeps no more busy threads than it has cores, keeps them apart, and lets those that requests wait for go first. One rule sets the length of a round from the CPU in use.
A round logs and sends before it applies, and a sync ends a rest. Clients gather for longer, and **replies are not held**, though that was the plan.

## How it was measured

The figures are of the real `fleet`, with its whole store, on a 32-core AMD EPYC virtual machine with Linux 6.18, in plain builds with switches. One cluster took all the steps of a series, each of 7 s and **once each** unless a cell has several figures.
A second cluster ran `crowd` and `chat` on the other 16 cores, with its data in memory. It changed `fleet`'s CPU by up to a tenth, and the store is dearer for some minutes after its preload. So compare only within a table.
µs is the three nodes' CPU for a write and its three reads. *Queued* is the time that the front end, the loops and the log waited for a core, in the same unit.

## What was wrong: too many threads

With 200 clients a node started a second front thread. A loop counts its time in turns, which includes its waits for a core, so it then looked busy and the node added a second loop.
That made four busy threads on two cores, beside the log and the read pool. Each waited about as long as it ran, and the second loop made its own frames and batches.

| At 35,000 writes/s, with the old rule for rests | p50; p99, ms | µs | Queued |
|---|---|---|---|
| Two front threads and two loops, as it was | 16.3; 40 | 151 | 150 |
| **One of each** | 13.6; 27 | 136 | 48 |

| At 40,000, with equal periods and short slices | | | |
|---|---|---|---|
| Two front threads and two loops | 16.5; 46 | 132 | 126 |
| One front thread and two loops | 16.6; 40 | 122 | 83 |
| Two front threads and one loop | 16.6; 39 | 119 | 70 |
| **One of each** | 16.0; 30 | 123 | 36 |

One front thread is enough because it cannot fall far behind. The later it comes to a connection, the more calls it finds there, and 200 connections take it about 4 ms whatever the load.
With 1,000 that is 20 ms, and `crowd` at 45,000 had a p99 of 31 ms with one thread and 21 with two. So beyond half of the cores there is a thread for each 512 connections.
The loops get the part of the cores that their work is of all the work. That leaves `chat` its two.

## What each of the others gains

These are at 50,000 writes/s, with rounds fixed at 1.5 ms and no gathering, after the front end had begun to [work in phases](rounds-in-phases.md). The first row ran before the others, and again after them.

| | p50; p99, ms | µs | A sync's p99, ms |
|---|---|---|---|
| **All three** | 8.6; 17, and 10.6; 19 | 98, and 109 | 3, and 3 |
| A sync does not end the rest | 10.3; 18, and 12.4; 22 | 101, and 108 | 3, and 3 |
| The loop and the front thread may share a core | 10.8; 29 | 105 | 3 |
| The kernel's usual slices | 10.7; 20 | 110 | 5 |

- **A sync ends the rest.** A follower's acknowledgement used to leave at the *end* of the next round's turn. It now gets a short turn of its own, which takes 1.8 ms off the median for no CPU that we could see.
- **Cores of their own.** The kernel often woke one thread on the other's core. We did not trace why. An earlier series agrees, with 26 and 27 ms against 35 and 30. Tying the log and the read pool to the front end's core was worse, at 36. Tying the log to the loop's changed nothing.
- **Short slices** gain the least, and their effect on the p99 is within the noise. A sync's p99 went from 6 ms to 3 or 4 in the earlier series too. Any user may ask for one, whereas a better niceness or a real-time policy needs a privilege, and could starve a thread that holds a lock.

## What to wait for

Three waits can save CPU: the round of the loops, the client's gathering, and the node's holding of a connection's replies. The budget is 25 ms, so the question is what each saves for a millisecond.

| Writes/s | Round, ms | Gathers | Holds | p50; p99, ms | µs | Of which the front end |
|---|---|---|---|---|---|---|
| 40,000, before phases | **1** | | | **7.8; 16** | 122 | 56 |
| | 2 | | | 11.5; 22 | 112 | 55 |
| | 1 | 3 | | 10.0; 22 | 121 | 56 |
| | 1 | | 3 | 10.8; 19 | 124 | 58 |
| | 1 | | 6 | 13.1; 26 | 124 | 55 |
| | 2 | 3 | 6 | 19.2; 30 | 110 | 50 |
| 60,000 | 1.5 | | | 14.8; 50 | 95 | 41 |
| | 1.5 | 3 | | 15.0; 28 | 92 | 38 |
| | **1.5** | **5** | | **14.3; 27** | 88 | 35 |
| | 1.5 | | 4 | 22.9; 42 | 95 | 37 |
| | 1.5 | 3 | 4 | 17.5; 27 | 90 | 33 |
| | 1.5 | 5 | 4 | 19.8; 34 | 88 | 30 |
| | 1.5 | 3 | 6 | 20.6; 35 | 88 | 30 |
| | 2.5 | | | 16.6; 32 | 92 | 38 |
| | **2.5** | **3** | | **15.2; 28** | 85 | 35 |
| | 3.5 | 3 | | 22.8; 38 | 77 | 30 |
| 66,000 | 2 | 4 | | 14.7; 34 | 79 | 31 |
| | 2 | 4 | 5 | 19.3; 31 | 73 | 24 |
| 72,000 | 2.5 | 4 | 5 | 23.3; 38 | 70 | 24 |

- A write waits for about four rounds, so they should be short until the cores are nearly full. The old rule had reached 2 ms and 4 ms of gathering at 85%, and 1.5 and 2 at 75%.
- A call gathers only once, and on a full node that costs no latency at all, since it shortens the queue.
- Holding was built twice: with a rest for each connection after its visit, and as sweeps over all connections. Both are in [a patch](two-threads-on-two-cores.patch). It saves about 1 µs for each millisecond that it adds, which is no better than a longer round, and a busy front thread holds replies by itself.

So there is one rule. A round grows with the square of the load, from nothing at 55% of the CPU to 2.25 ms at 87%. Clients gather for four times as long as it exceeds 1 ms. The load is averaged over 0.8 s.

## Sending first

Applying and reading are over half of a busy turn, and the turn's frames and batch waited for them, at the leader and again at the follower. So a round is now two turns. The first checks appends, proposes, logs and sends. The second takes the steps, while the disk and the peers work.
Steps already waited in a queue within a turn, so nothing new can come between them. They are put off only once, and never while the ordinary path has anything queued.

| Write p50; p99, ms, in turn | Two halves | One turn |
|---|---|---|
| `fleet` at 60,000, for 10 s | 12.7; 38, and 12.9; 23 | 19.2; 35, and 15.7; 29 |
| A small store at 30,000, with rounds of 2 ms, on a shared machine: the p50 | 9.8, 9.7, 9.5 | 10.9, 10.9, 11.6 |
| `chat` at 110,000, likewise | 10.8, 11.3, 11.1 | 12.1, 11.2, 11.5 |

The median gains 1 to 3 ms in `fleet`, and little in `chat`. The p99 is not settled. On the small store it cost the loop and the front end 1 to 4 µs each, since reads and writes now finish apart more often.

## The result

These compare the commit before these changes (`6dce881f`, whose front end already works in phases) with all of them, in plain builds with the newer generator. No answer was wrong. Cells have the worst window's p99 in ms, for each of three rounds.
The two `fleet` clusters shared a disk, and took turns with steps of 20 s, so each also had idle time in which to merge. **That flatters both**, as the shape asks for 5 minutes. A dagger marks a step that the host disturbed.

| `fleet`, writes/s | Before | µs | Now | µs | Its p50, ms |
|---|---|---|---|---|---|
| 32,000 | 18; 29 †; 18 | 138; 149; 132 | | | |
| 40,000 | 38 †; 23; 21 | 123; 116; 122 | | | |
| 50,000 | | | **21; 18; 18** | 102; 100; 98 | 10.7; 9.9; 9.0 |
| 58,000 | | | 35 †; **23; 20** | 92; 89; 87 | 14.5; 12.7; 10.4 |
| 66,000 | | | 59 †; 33; 29 | 83; 84; 80 | 16.5; 17.5; 13.4 |

The older build was not tried above 40,000, so the gain in capacity is at most 45%. **The target of 72,000 is missed.**
The newer build's warm-up, at 45,000 with a cold cache and just after the other cluster's preload, had a window of 741 ms and 1,475 failed calls, whose kind we did not record. Its syncs' p99 was 12 ms, so the shared disk was probably at its limit. The older build warmed up at 25,000.

The other shapes ran side by side on one disk, for 10 s, and swapped cores between rounds.

| | Before | p50 | Now | p50 |
|---|---|---|---|---|
| `crowd` at 32,000 | 12; 13; 12 | 5.8; 6.6; 6.1 | 13; 13; 11 | 5.4; 5.5; 5.2 |
| `crowd` at 44,000 | 52; 39; 54 | 13.0; 12.8; 12.3 | 36; 40; 27 | 10.0; 10.1; 7.8 |
| `chat` at 100,000 | 12; 13; 12 | 5.3; 5.4; 5.4 | 11; 10; 10 | 5.3; 5.2; 5.1 |
| `chat` at 190,000 | 19; 19; 24 | 10.6; 10.0; 9.9 | **22; 27; 34** | 8.5; 8.5; 8.3 |

**`chat`'s tail at 190,000 was worse in all three rounds,** for writes alone: the reads' p99 was 16 or 17 ms, against 16 to 22. We did not trace it. Shorter rounds leave a checkpoint less idle time, and the old rule lengthened them within 0.2 s of its start, so that is the first thing to try.
At 100,000 `chat` spends 42 µs where it spent 35 to 39, and still misses its target of 6 ms. It reached 6 or 7 only with its data in memory and no rest at all.

## What stands in the way

At 66,000 writes/s the cores are 88 to 92% full. A write and its reads cost the front end 31 µs, the loop 31, the read pool 12, the log 3 and the engine about 4. Waiting longer would reach 72,000, at a p99 of 38 ms. Within 25 ms they must cost about 72 µs, which is an eighth less.
The generator is not the limit: it takes 6 cores at that rate, and was at most 1 ms late. Its profile is flat, and was left alone.

Not tried: nodes of over two cores, the lone write, and callers who each wait for their reply. Gathering is asked of every client, though those of `crowd` probably call too seldom to gain by it.

## Wrong guesses

- That the target needed three or four calls to a packet both ways. Most of the gain came before any packet was shared.
- That the loop was dear because its turns were small. It took 41 µs with rounds of 4 ms and 51 with rounds of 1, on a shared machine. The rest is paid for each call.
- That the engine made the tail. The table that said so counted the second loop as the engine.
