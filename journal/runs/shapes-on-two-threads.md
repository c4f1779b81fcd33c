# The shapes, on two threads

`49e1cbe3` in turn with release 0.3 (`8d480792`), both plain builds, three rounds each. The newer build has [two threads on two cores](../decisions/two-threads-on-two-cores.md), and all else that has changed since the release, so no gain here belongs to one change.

**No target is shown to be met.** Only `crowd-any-node` was run at its target, and it held that once in three.

| Writes/s on three nodes of two cores, and the rounds that held | Release 0.3 | Now | Target |
|---|---|---|---|
| `fleet` | 25,000: all three | 50,000: two. 58,000: one | 72,000 |
| `crowd` on streams | Not measured | Not measured | 50,000 |
| `crowd-unary` | 19,000: none | 30,000: two. 36,000: two | 45,000 |
| `crowd-any-node` | Not run | 35,000: one | 35,000 |
| `chat` | 190,000: all three | 190,000: all three. 230,000: one | 250,000, with the plain build |

## How it was run, and what that spoils

The machine was a 32-core AMD EPYC virtual machine with one disk. `benchmarks/compare/shapes.py` made every run, with the newer build's generator for both builds, and it reported no wrong answer. `fleet` and its generator had 22 cores, and each other shape 16.

- **The runs are short,** which flatters both builds: 20 s after 5 s of warm-up, and 60 s after 40 for `fleet`, whose shape asks for 5 minutes after 2.
- **The rates were fixed, with no search.** So neither build's capacity is known. Release 0.3 held the only rate that it was given in `fleet` and `chat`, so the ratio of the rates is not the gain.
- **`crowd` on streams gave no result in any round.** It was to run beside `crowd-unary` on the one disk. My script overwrote its rates with a list of cores, which `shapes.py` cannot parse. That is from reading the script, since its errors were not kept. So `crowd-unary` had the disk to itself.
- **The host disturbed the newer build's first round.** Its cores waited 803 s in all, against 0.4 to 3.5 s in the other five. In `fleet`, 9% and 5% of the nodes' cores were stolen. In that round's other shapes under 0.1% was, so their misses cannot be put down to the host.

## Rates

A cell has a figure for each round. A run holds if no window's p99 is over 25 ms, and those that missed are in bold. µs is the nodes' CPU for a write and its reads.

| Shape | Build | Writes/s | Windows missed | Worst window, ms | A write's p50, ms | Its p99 | µs |
|---|---|---|---|---|---|---|---|
| `fleet` | 0.3 | 25,000 | 0; 0; 0 of 6 | 10.4; 12.4; 11.9 | 5.1; 5.8; 5.0 | 9.6; 11.5; 10.1 | 162; 167; 162 |
| | Now | 50,000 | **6**; 0; 0 | **91.1**; 19.8; 17.4 | 30; 8.8; 8.8 | 65.5; 17.9; 16.1 | 105; 98; 98 |
| | Now | 58,000 | **6**; **3**; 0 | **10,000**; **26.2**; 15.9 | 53.8; 13.4; 7.8 | 446; 24.4; 14.7 | 94; 91; 84 |
| `crowd-unary` | 0.3 | 19,000 | **2**; **2**; **2** of 2 | **53**; **91.6**; **41** | 3.9; 14; 4.4 | 40.4; 87.6; 31.9 | 199; 220; 205 |
| | Now | 30,000 | **1**; 0; 0 | **54.8**; 12.9; 7.4 | 6.5; 5.1; 3.7 | 39.9; 12; 7.2 | 146; 144; 131 |
| | Now | 36,000 | **2**; 0; 0 | **29.6**; 19.3; 15.8 | 8.3; 5.9; 5.6 | 29.3; 15.8; 14.4 | 129; 127; 125 |
| `crowd-any-node` | Now | 35,000 | **2**; **1**; 0 of 2 | **41.5**; **27.5**; 17.5 | 10.8; 8.7; 6.2 | 36.9; 26.4; 15.6 | 135; 132; 124 |
| `chat` | 0.3 | 190,000 | 0; 0; 0 of 2 | 16.6; 16.8; 14.8 | 6.9; 7.8; 6.1 | 15.8; 16.4; 14.1 | 22.8; 23.4; 22 |
| | Now | 190,000 | 0; 0; 0 | 17.2; 14.5; 10.6 | 8; 7.7; 5.6 | 16.6; 14.1; 10.2 | 25.5; 25.3; 23 |
| | Now | 230,000 | **1**; **1**; 0 | **29.6**; **56.1**; 11.5 | 9.4; 10.9; 5.9 | 26.4; 47.6; 10.7 | 21.7; 22.9; 19.3 |

Only the disturbed `fleet` at 58,000 had errors: 39,702 calls were refused as overloaded, 39,057 at the limit `client` and 645 at `requests`.

**At an equal rate, `chat` cost more than in release 0.3 in every round,** by 12%, 8% and 5%. The newer build's third round was its best in every shape, for a reason that is not known.

## Where the time goes

These are of the second round, the worse of the newer build's two undisturbed ones, with release 0.3's in brackets. [The benchmarks' index](../../benchmarks/README.md#where-the-time-goes) defines the rows.

| | `chat` | `fleet` | Unary | To any node |
|---|---|---|---|---|
| Writes/s | 190,000 (190,000) | 50,000 (25,000) | 36,000 (19,000) | 35,000 |
| Of the cores: computing, % | 63 (59) | 43 (39) | 36 (43) | 40 |
| Sending | 10 (8) | 31 (23) | 34 (22) | 32 |
| In the kernel for the disk | 7 (7) | 8 (8) | 5 (5) | 5 |
| Idle | 20 (26) | 18 (31) | 24 (31) | 24 |
| By thread: front end, loop, log, engine, % | 8, **54**, 7, 12 (7, 50, 6, 11) | **36**, 27, 4, 14 (35, 20, 4, 10) | **46**, 22, 6, 2 (46, 18, 5, 1) | **46**, 23, 6, 2 |
| Threads queued for a core, as % of the cores | 26 (25) | 17 (18) | 36 (10) | 10 |
| A write's time in the leader, p50 and p99, ms | 5.1; 11 (5.3; 15) | 5.1; 11 (3.8; 7.9) | 3.6; 9.1 (3.4; 7.5) | 3.6; 8.0 |
| One sync | 0.5; 2.5 (0.4; 2.6) | 0.5; 2.9 (0.4; 2.5) | 0.4; 2.5 (0.4; 1.2) | 0.4; 2.6 |
| Share of the slowest 1% in the worst 5% of seconds | 18 (19) | 43 (28) | 41 (33) | 33 |
| The engine's share of the cores in those seconds | 27 (21) | 21 (10) | 10 (0.5) | 15 |

Through any node, a write's p99 was 26 ms for its caller and 8 ms in its leader, so that miss lies mostly outside the leader. In `chat` at 230,000 it lies inside: 48 and 43 ms.
