# The shapes, with calls as rows

`d61d242b` in turn with release 0.3 (`8d480792`), both plain builds, three rounds each. The newer build has [calls as rows](../decisions/calls-as-rows.md), and all else that has changed since the release, so no gain here belongs to one change.

**The engine's shares below are too high:** they include each node's second loop. See [what the engine costs](../decisions/what-the-engine-costs.md#first-a-wrong-number).

**Every target for many callers was missed.** Only the shape through a balancer gained severalfold.

| Writes/s that held, on three nodes of two cores | Release 0.3 | Now | Target |
|---|---|---|---|
| `crowd-any-node` | Missed 6,250 three times, narrowly | **28,000** three times | 35,000 |
| `crowd` on streams † | 19,500 once in three | 25,600; 13,100; 25,600 | 50,000 |
| `crowd-unary` | 12,500 once in three | 18,400 once. It missed 23,000 three times | 45,000 |
| `fleet` | 15,600; 19,500; 19,500 | 20,000; 25,000; 25,000 | 72,000 |
| `chat` | 170,000 three times | 170,000; 212,000; 212,000 | 300,000, with the guided build |

† These ran while `fleet` was loading its store onto the same disk. See below.

## How it was run, and what that spoils

The machine was a 32-core AMD EPYC virtual machine with one disk. `benchmarks/compare/shapes.py` made every run, with the newer build's generator, and no answer was wrong.
Two clusters ran at once, each with 16 cores: `fleet` and then `chat` on one, and the three crowds on the other.

- **The runs are short,** which flatters both builds: 20 s after 4 s of warm-up, and 30 s for `fleet`, whose shape asks for 5 minutes after 2. So they do not compare with [the baseline](baseline-of-the-shapes.md).
- **Only the newer build searched** for its rate, in steps of 5 s and by quarters, with at most two whole runs. Release 0.3 ran at fixed rates from the baseline. It held the highest one that it was given in `chat` three times and in `fleet` twice, so its capacity there may be higher, and the gain smaller.
- **`crowd` on streams shared the disk with `fleet`'s preload.** That was my mistake. In two runs of release 0.3 a sync took 17 or 18 ms at the median, where it usually takes 0.5. In the newer build's second round, steps from 16,000 to 40,000 missed by 56 to 118 ms, probably for the same reason. Take that shape as unsettled for both.
- The host disturbed the newer build's first round: its cores waited 44 s in all, against 1 to 5 s in the other five.

## Rates

A cell has a figure for each round. The figures are of the highest whole run that held, or else, in brackets, of the lowest that missed. µs is the nodes' CPU for a write and its three reads, or one in `chat`.

| Shape | Build | Writes/s | p50, ms | Worst window, ms | µs | Generator, cores | Last client connected, s |
|---|---|---|---|---|---|---|---|
| `crowd` | 0.3 | (15,600); 19,500; (15,600) | 48; 4.1; 39 | 119; 12; 105 | 208; 188; 171 | 1.9; 2.2; 1.7 | 14; 15; 15 |
| | Now | 25,600; 13,100; 25,600 | 9.8; 4.2; 5.9 | 22; 11; 15 | 166; 266; 158 | 3.2; 1.7; 3.0 | 2.8; 2.3; 2.1 |
| `crowd-unary` | 0.3 | (12,500); (12,500); 12,500 | 4.8; 4.1; 3.5 | 34; 60; 7.8 | 313; 304; 301 | 1.6; 1.5; 1.4 | 16; 15; 15 |
| | Now | 18,400; (23,000); (23,000) | 3.5; 5.1; 5.1 | 8.3; 28; 36 | 192; 172; 173 | 1.9; 2.6; 2.7 | 2.1; 2.6; 2.2 |
| `crowd-any-node` | 0.3 | (6,250) three times | 5.3; 4.9; 4.4 | 42; 28; 26 | 684; 677; 680 | 0.8; 0.7; 0.6 | 13; 14; 10 |
| | Now | 28,000 three times | 8.6; 8.0; 11 | 18; 17; 23 | 159; 157; 166 | 3.0; 3.0; 3.2 | 0.7; 0.8; 0.8 |
| `fleet` | 0.3 | 15,600; 19,500; 19,500 | 7.3; 6.7; 5.5 | 20; 14; 11 | 270; 216; 208 | 2.6; 3.0; 2.8 | 4.1; 3.9; 4.0 |
| | Now | 20,000; 25,000; 25,000 | 8.8; 8.8; 7.7 | 21; 20; 17 | 220; 181; 174 | 3.1; 3.4; 3.3 | 0.6; 0.5; 0.5 |
| `chat` | 0.3 | 170,000 three times | 6.8; 7.3; 6.4 | 16; 16; 14 | 25; 25; 25 | 0.9; 0.9; 0.8 | |
| | Now | 170,000; 212,000; 212,000 | 8.0; 9.2; 9.5 | 17; 18; 20 | 26; 22; 22 | 0.8; 1.1; 1.0 | |

The newer build's next steps up, as their p99 in ms: `crowd` at 32,000 had 23, 29 and 24, and at 40,000 had 48, 118 and 145. Unary calls at 28,800 had 43, 22 and 18, and at 36,000 had 32, 36 and 67.
Any node at 35,000 had 27, 30 and 33. `fleet` at 31,000 had 35, 29 and 28. `chat` at 266,000 had 132, 37 and 89. One step of `chat` at 332,000 fell behind, with 159,633 errors. No other run of either build had any.

The only round in which both builds have a whole run of `chat` at 170,000 is the disturbed one. There the newer had 26 µs against 25, and a median of 8.0 ms against 6.8. So it is not shown that `chat` costs less at an equal rate.

## Where the time goes

These are of the newer build's third round, with release 0.3's in brackets: its second round for `crowd`, and otherwise its third. [The benchmarks' index](../../benchmarks/README.md#where-the-time-goes) defines the rows.
The limits are [the baseline's estimates](baseline-of-the-shapes.md#the-rooflines). The job is single requests, so it has no phases.

| | `chat` | `fleet` | `crowd` | Unary | To any node |
|---|---|---|---|---|---|
| Writes/s | 212,000 (170,000) | 25,000 (19,500) | 25,600 (19,500) | 23,000 (12,500) | 28,000 (6,250) |
| µs, and the least that the hardware could need | 22; 6 | 174; 65 | 158; 59 | 173; 59 | 166; 59 |
| Of the cores: computing, % | 63 (53) | 38 (38) | 34 (33) | 35 (36) | 42 (44) |
| Sending | 5 (7) | 26 (22) | 29 (23) | 27 (21) | 32 (22) |
| In the kernel for the disk | 9 (9) | 9 (9) | 4 (5) | 5 (5) | 4 (5) |
| Idle, so waiting | 24 (31) | 27 (32) | 33 (39) | 34 (37) | 23 (29) |
| By thread: front end, loop, log, engine, % | 7, 27, 6, **37** | **36**, 19, 4, 13 | **42**, 20, 4, 2 | **41**, 19, 5, 1 | **54**, 18, 4, 2 |
| The front end's µs for a call, from those shares | 1.0 (1.4) | 22 (25) | 25 (25) | 27 (41) | 29 (106) |
| Threads queued for a core, as % of the cores | 23 (20) | 37 (19) | 28 (10) | 26 (10) | 30 (9) |
| A write, typical and slowest 1%, ms | 9.5; 18 | 7.7; 16 | 5.9; 15 | 5.1; 30 | 11; 23 |
| Its time in the leader | 6.7; 15 | 4.9; 11 | 3.9; 11 | 3.3; 27 | 5.8; 12 |
| One sync | 0.5; 2.9 | 0.7; 3.2 | 0.8; 5.2 | 0.4; 3.1 | 0.5; 4.1 |
| One turn of the loop | 0.4; 2.9 | 0.4; 2.2 | 0.2; 1.3 | 0.2; 1.2 | 0.5; 2.9 |
| The generator's lateness at p99 | 1.5 | 0.6 | 0.4 | 0.5 | 0.5 |
| Share of the slowest 1% that fell in the worst 5% of seconds | 25 | 44 | 47 | 90 | 38 |
| The engine's share of the cores in those seconds, and always | 42; 37 | 16; 13 | 16; 1.5 | 0.5; 1.4 | 12; 1.6 |

## What stands in the way

- **The kernel.** Sending is 17 µs a call in `crowd`, with the nodes' own links, where the limit assumes 13 for everything. At 50,000 writes/s that alone would take 3.4 of the six cores.
- **A call on a stream costs the front end no less than it did,** at 25 µs. The design study's prototype had halved it, and I expected the same. What streams gained in rate probably comes from the second thread. Rows paid off for unary calls, and above all for forwarded ones.
- **The cores are not full when the tail breaks.** A quarter to a third is idle, while threads queue for a core two to three times as much as they did. A node now has two front threads, a loop, the log and the engine on two cores, and rounds wake several of them at once. That this makes the tail is inferred, since no request was traced.
- **The slowest writes come in bursts.** In `crowd` and to any node, those are seconds in which the engine works. By unary calls they are not: nine tenths fell in the worst second or so, nearly all of it inside the leader, with the disk's mean time for a write at 0.6 ms against 0.2. The shared disk may be the cause.
- **In `chat`** the engine is still the largest part, at 37% of the cores.

Through a balancer a cluster now holds more than when clients route, although two thirds of the calls make a second hop. A likely reason is that each such client has one connection and not three, so its calls find the socket warmer and need fewer lone acknowledgements. That was not tested.

Next: run `crowd` alone on its disk, with a search for both builds; count segments and wake-ups for each call; and try giving the loop and the log priority over the front end.

Not run: 100, 2,000 or 5,000 clients, seven reads a write, larger nodes, the lone write, and the Node and JVM clients.
