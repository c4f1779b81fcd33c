# The baseline of the shapes

Release 0.3 (`8d480792`, plain build) in [each shape](../decisions/shapes.md), beside [Cassandra and JetStream](../decisions/peers-in-the-shapes.md). Later work on speed is held against this.

**On three nodes of two cores it holds 170,000 writes/s of `chat`, 15,600 of `fleet`, about 10,000 of `crowd`, and 6,250 through a balancer.** Cassandra held 1,250 of `crowd`, once in three rounds.

**The engine's shares below are too high:** they include each node's second loop. See [what the engine costs](../decisions/what-the-engine-costs.md#first-a-wrong-number).

The machine was a 32-core AMD EPYC virtual machine with one ext4 disk, and `benchmarks/compare/shapes.py` made every run. No answer was wrong.
**Up to four clusters ran at once, on separate cores but on that one disk,** so the tails are probably worse than `make bench` alone would show.
This is the shapes' own size, of 3 nodes, and not the customer's 300.

## Flotilla

A cell has a figure for each of three rounds. Rates rise by a quarter, and µs is the nodes' CPU for a write and its three reads, or one in `chat`.

| Shape | Held, writes/s | Lowest whole run that missed | p50, ms | Worst window, ms | µs | Generator, cores | Last client connected, s |
|---|---|---|---|---|---|---|---|
| `chat` | 87,000 †; **170,000**; 136,000 † | 109,000 †; 212,000; 170,000 † | 5.0; 11; 8.3 | 12; 21; 17 | 41; 28; 33 | 0.5; 1.1; 1.0 | |
| `fleet` | none; **15,600**; **15,600** | 19,500, in 7 of 30 windows; not tried; not tried | 6.6; 4.5; 5.4 | 27; 21; 17 | 218; 250; 263 | 4.4; 3.9; 4.3 | 1.2; 1.3; 1.5 |
| `crowd` | **10,000**; 19,500; **10,000** | 12,500, in 1 of 6; not tried; not tried | 2.5; 4.8; 2.8 | 11; 24; 16 | 371; 189; 367 | 1.1; 1.7; 1.1 | 7.7; 9.3; 9.0 |
| `crowd-unary` | unfinished; **10,000**; 12,500 | 15,600; not tried; not tried | 2.9; 2.9 | 14; 11 | 388; 296 | 1.1; 1.2 | 9.4; 9.7 |
| `crowd-any-node` | **6,250** three times | Steps of 7,810 took 120 to 157 ms | 4.9; 4.8; 5.0 | 18; 16; 20 | 680; 681; 680 | 0.7 | 5.0; 4.9; 4.9 |

† The host disturbed these rounds. The virtual cores waited 258 and 164 s for it in about 200 s, against 2 s in the second round.

- `fleet` had its whole store, which took 63 to 78 s to load, and its whole length. The host disturbed all three rounds a little. Only the first searched, and the others ran a fifth below its miss.
- `crowd` on streams is the least certain. Steps of 8 s missed and held at random from 12,500 to 19,500, with windows of 9 to 100 ms, while JetStream used the same disk. The cause was not traced.
  Beside only `chat`, 15,000 for 15 s had a worst window of 9 ms in the one round that the host left alone. So take its capacity as 15,000 to 19,500, and 10,000 as what held in every round.
- The first round of `crowd-unary` was cut off by a time limit, after a whole run at 15,600 had missed with 68 ms.
- An earlier set of `crowd`, with [the dearer generator](#the-generator) and a host that took up to 14% of the nodes' cores, was worse. It held 12,500, 10,000 and 10,000 on streams; 5,120, 6,400 and 5,120 by unary calls; and 5,000, none and 5,000 to any node.

## The peers

These had smaller stores and shorter runs than Flotilla, which favours them. `fleet` was 2 minutes after 10 s, on 1 GB for Cassandra and 250 MB for JetStream. `crowd` was the whole minute, after 5 s.
Only one or two whole runs were made in a round, so "none" does not mean that no lower rate would hold. Cassandra's three rounds ran at the same time, after 60 or 90 s of load. The host was quiet.

| Shape | System | Held | Lowest whole run that missed, and its worst window in ms | Best step of 8 s | µs |
|---|---|---|---|---|---|
| `fleet` | Cassandra 5.0.9 | none; none; none | 1,560 (29); 1,950 (408); 1,560 (73) | 1,560; 1,950; 1,560 | 3,037; 2,556; 3,055 |
| `fleet` | JetStream | 655; none; none | not tried; 1,020 (61); 819 (79) | 655; 1,020; 819 | 3,373; 2,743; 2,904 |
| `crowd` | Cassandra 5.0.9 | none; 1,250; none | 1,950 (42); 1,560 (71); 1,000 (80) | 2,440; 1,560; 1,250 | 2,441; 3,458; 3,997 |
| `crowd` | JetStream | none; none; none | 1,280 (185); 1,020 (32); 1,020 (90) | 1,280; 1,020; 1,020 | 2,669; 2,912; 2,745 |
| `crowd` | JetStream, with reads that may be stale, once | none | 2,000 (229), for 30 s | 2,000 | 1,719 |

Cassandra is not linearizable here, and JetStream reads one message where the others read a page. Cassandra served 3,050 writes/s of both shapes with windows of 88 and 154 ms, and fell behind at 3,810 of `crowd`.
JetStream kept up with every rate that was tried, up to 2,500, and missed only by its tail, so the shared disk may have hurt it most. Neither peer's syncs were counted in these shapes.

**To be safe, take the best peer as its best short step: 1,950 in `fleet` and 2,440 in `crowd`.** Five times those are 9,750 and 12,200. Release 0.3 is past the first, and reached the second on streams in one round of three.

## The rooflines

The limit is CPU. The log takes 600 bytes a write over three nodes, so even 200,000 writes/s are 120 MB/s. The least latency is two round trips and a sync, which is 0.27 ms here.
The unit costs below are **estimates** from design studies on a Xeon, and were not measured on this machine. A bare server takes 12.8 µs to read, decrypt, encrypt and answer a call that has a packet to itself.
A batched write and one read need about 6 µs over three replicas, and each further read about 1.

| Shape | How it is counted | Least µs | Limit on six cores, writes/s | Best run | Its minute of writes would take |
|---|---|---|---|---|---|
| `chat` | The write and its read | 6 | 1,000,000 | 170,000 | 10 s |
| `crowd`, on streams or unary | Four packets, 51; the write and three reads, 8 | 59 | 100,000 | 19,500; 12,500 | 12 s; 7 s |
| `crowd-any-node` | The same, if forwarded calls share packets | 59 | 100,000 | 6,250 | 4 s |
| | If each is forwarded alone, two thirds cross two more sockets | 127 | 47,000 | | 8 s |
| `fleet` | As `crowd`; 0.066 pages of history at 20 µs; ten rewrites of three copies of 170 B at 1 GB/s | 65 | 92,000 | 15,600 | 10 s |
| | If four calls share a packet | 27 | 220,000 | | 4 s |

## Where the time goes

All of this is measured, in one round of each shape that the host hardly disturbed. [The benchmarks' index](../../benchmarks/README.md#where-the-time-goes) defines the rows. The job is single requests, so it has no phases.

| | `chat` | `fleet` | `crowd` | Unary | To any node |
|---|---|---|---|---|---|
| Writes/s | 170,000 | 15,600 | 19,500 | 12,500 | 6,250 |
| Of the cores: computing, % | 66 | 35 | 33 | 35 | 46 |
| Sending | 5 | 26 | 24 | 22 | 20 |
| In the kernel for the disk | 9 | 7 | 5 | 5 | 5 |
| Idle, so waiting | 20 | 31 | 39 | 38 | 29 |
| By thread: front end, loop, log, engine, % | 7, 28, 6, **39** | **35**, 20, 5, 8 | **33**, 22, 5, 2 | **31**, 24, 5, 1 | **45**, 20, 5, 1 |
| Threads queued for a core, as % of the cores | 27 | 16 | 10 | 10 | 8 |
| A write, typical and slowest 1%, ms | 11; 20 | 5.4; 11 | 4.8; 16 | 2.9; 7.1 | 5.0; 16 |
| Its time in the leader | 7.9; 16 | 3.6; 7.7 | 2.6; 7.3 | 1.8; 4.8 | 2.3; 5.6 |
| One sync | 0.5; 3.1 | 0.5; 3.0 | 0.5; 2.0 | 0.5; 1.5 | 0.6; 1.9 |
| One turn of the loop | 0.7; 3.1 | 0.3; 1.4 | 0.1; 0.7 | 0.1; 0.4 | 0.1; 0.4 |
| The generator's lateness at p99 | 1.1 | 0.4 | 3.6 | 0.4 | 0.5 |
| Share of the slowest 1% that fell in the worst 5% of seconds | 16 | 29 | 54 | 60 | 43 |
| The engine's share of the cores in those seconds, and always | 43; 39 | 12; 8 | 1.9; 1.5 | 6.4; 0.8 | 3.7; 0.5 |

**What a write waits for.** A typical one spends 1.8 to 7.9 ms in its leader, of which the sync is 0.5 and a turn under 1. The rest is the wait for its own node's next turn, and for its followers'.
That is inferred, since no request was traced.

**Why the last were last.**

- In `chat` they come evenly. The engine takes two fifths of the cores at all times, and the other threads queue behind it. Each node has too much to do.
- Through a balancer, the front end is one thread of a node's two cores, so 45% means that it is nine tenths full. Two thirds of the slowest writes' time is outside the leader, and a quarter more load gives 120 ms or more. The limit is that thread.
- In `fleet` and the other two, the front end is two thirds full, and a third of the cores are idle. The slow writes come in bursts. In `fleet` and by unary calls, those are seconds in which the engine is busier.
  On streams at 19,500 they are not, and the generator was 3.6 ms late on its two cores, so part of that tail is ours.
- When the host took 11 to 13% of the nodes' cores, `crowd` at 15,000 had windows of 90 and 135 ms, against 9 without.

So with many callers, give the front end less to do for each call, and let it use the idle third. In `chat`, give the engine less to do.

## The generator

`crowd` on streams. The runs at 15,000 lasted 15 s, and took turns.

| Clients | Threads | Writes/s | Cores | µs a call |
|---|---|---|---|---|
| The real library | 8 | 15,000 | 4.5; 4.0; 4.7 | 67 to 78 |
| Lean, and woken by each reply | 3 | 12,500 | 2.0, once, for a minute | 40 |
| Lean, and woken by each reply | 16 | 15,000 | 3.6; 3.7; 3.7 | 60 |
| **Lean, and reading once in a round** | 2 | 10,000 | 1.1; 1.1 | 28 |
| | 2 | 19,500 | 1.7 | 22 |

With the real library the nodes took 242 to 258 µs a write, and with lean clients 254 to 270, so the lean ones do not flatter them. `fleet` still takes 4 cores, at 65 µs a call. At 72,000 writes/s that would be 19 cores, unless the client gathers its calls.

## Every feature against its floor

`benchmarks/operations`, once, on the same machine alone, with the tree of this entry and not release 0.3. A round trip took 0.079 ms, a sync 0.11, and the start of a process 2.7.
A get is 2 to 5 floors through every interface, and a put 3 to 5. These were the worst, at ten times the usual size unless marked.

| Feature | Slowest for its floor | ms | Floors | Quickest interface, ms | Whose it is |
|---|---|---|---|---|---|
| Watch 20,000 keys | asyncio | 115 | 195 | Rust, 18 | The Python client: 5 µs a key |
| Read 1,000 rooms at once | Python | 42 | 179 | Rust, 4.7 | The Python client: 37 µs a room |
| Follow 20,000 records | Python | 146 | 88 | Rust, 68 | Half is shared by all: 3.4 µs a record |
| List 1,000 partitions | asyncio | 13 | 77 | Stubs, 10 | The nodes, which visit every shard |
| The feed of 4,000 changes, usual size | Python | 20 | 56 | Rust, 7.3 | Both |
| Import 200,000 lines again; for the first time | The command | 373; 687 | 21; 14 | | The command |
| From an append to a long poll, usual size | The gateway | 4.6 | 13 | Go, 0.9 | The gateway |

Everything else was within 11 floors.
