# Two threads on two cores, and rounds that grow with the load

**The problem.** `fleet` held 25,000 writes/s on three nodes of two cores, and the target is 72,000. Its p99 broke while a quarter of the cores was idle, and threads queued for a core.

**The decision.** A node keeps no more busy threads than it has cores, keeps them apart, and lets those that requests wait for go first. One rule sets the length of a round from the CPU in use.
A sync ends a rest. Clients gather for longer, and **replies are not held**, though that was the plan.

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

- A write waits for about four rounds, so they should be short until the cores are nearly full. The old rule had reached 2 ms and 4 ms of gathering at 85%, and half of that at 75%.
- A call gathers only once, and on a full node that costs no latency at all, since it shortens the queue.
- Holding was built twice: with a rest for each connection after its visit, and as sweeps over all connections. Both are in [a patch](two-threads-on-two-cores.patch). It saves about 1 µs for each millisecond that it adds, which is no better than a longer round, and a busy front thread holds replies by itself.

So there is one rule. A round grows with the square of the load, from nothing at 55% of the CPU to 2.25 ms at 87%. Clients gather for four times as long as it exceeds 1 ms. The load is averaged over 0.8 s.

## Wrong guesses

- That the target needed three or four calls to a packet both ways. Most of the gain came before any packet was shared.
- That the loop was dear because its turns were small. It took 41 µs with rounds of 4 ms and 51 with rounds of 1, on a shared machine. The rest is paid for each call.
- That the engine made the tail. The table that said so counted the second loop as the engine.
