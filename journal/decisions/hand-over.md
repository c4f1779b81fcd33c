# The loops' threads: one WAL, shared sockets, and the hand-over between cores

**The problem.** The design study imitated loops with separate clusters, so each had a log, sockets and connections of its own. What it costs to share them had never been measured.
[loops.md](loops.md) has the pure side.

## The roofline

At 1,000,000 writes/s of `chat` on three nodes of eight cores, a node logs all of them and leads a third. With the study's 250 bytes for each:

| | Needs | Has |
|---|---|---|
| The one disk of all three nodes | 750 MB/s of log, and about half as much in checkpoints | 1.8 to 3.1 GB/s, by `dd` with direct I/O |
| The WAL's thread: two copies, two checksums and parity, and 1,000 syncs of 0.1 ms | About 0.3 core | One core |
| The sockets to peers | 170 MB/s each way, about 0.3 core | One core |
| Wake-ups at 20 µs: 13 threads, twice in each period of 2 ms | 0.26 core | |
| All the work | 24 cores, used to about 80% | **19 µs a write** |

So neither the one log nor the shared sockets should be the limit. The cost of a write is: it was 22 to 27 µs.

## A model first

`benchmarks/hand-over`, at `4d1b9b49`, was one node on eight cores, with real sockets, files and wake-ups. It spun for 16.5 µs in place of each write that it led, at 333,000 a second.
The control has eight loops that take one turn every 2 ms, three threads for connections, one for shared sockets and one for the log.
Each row is the median of three runs of 2 s, on a quiet virtual machine. "Overhead" is the CPU that was not spun.

| Change | p50, p99 (ms) | Overhead (cores) | Syncs/s | Verdict |
|---|---|---|---|---|
| The control | 12.7, 20.1 | 0.58 | 1,168 | |
| The loop that arrives first writes for all | 12.1, 18.9 | 0.58 | 1,208 | Lost on slow syncs, below |
| `O_DIRECT` | 12.8, 20.2 | 0.60 | 977 | No gain, alone or with three nodes on the disk |
| Sockets for each loop | 12.7, 20.1 | 0.60 | 1,405 | No gain, for eight times the connections |
| Connections on the loops' threads | 15.4, 21.7 | 0.53 | 1,023 | Slower here |
| Slices of 0.1 ms for all threads but the loops | 12.6, 19.4 | 0.69 | 1,677 | No |
| Two turns in a period | 10.2, 16.7 | 0.70 | 1,446 | |
| No rest: a turn for every input | 7.3, 13.5 | 0.78 | 2,045 | The largest effect by far |
| Syncs of 2 ms | 16.4, 24.0 | 0.47 | 277 | |
| The same, with the first loop writing | 17.0, 31.8 | 0.47 | 285 | No: its own shards wait |
| The same, with a second write in flight | 15.5, 22.8 | 0.53 | 572 | No: 1 ms, for the rule that tells a torn tail from damage |
| 400,000 a second, which is 89% of the cores | 20.1, 35.7 | 0.50 | 864 | |
| The same, with sockets and connections on the loops | 17.9, 23.5 | 0.46 | 895 | Better at the very limit. Not built |

We expected the writer and the sockets to matter, and they did not. The last row is the one real loss: with no more threads than cores, the tail holds for longer.
It would need the gRPC runtime inside each loop.

## The real threads, one change at a time

`chat` on 40,000 shards and three nodes, plain builds, default settings, on the disk, as root. Runs took 8 or 10 s, so these rank little but large effects. The switches were not kept.

| Change | Cores a node, writes/s | Without: p99 (ms); µs | With | Verdict |
|---|---|---|---|---|
| Two loops, against one | 2, 135,000 | 61; 25.6 | 18; 32.0 | Kept. **The second loop costs a quarter more CPU**, with four times the turns |
| Loop 0 runs workers too | 2, 160,000 | 73; 29.9 | 60; 28.3 | Kept up to four loops |
| | 4, 330,000 | 69; 28.1 | 43; 27.1 | |
| Each loop sends its own frames (`b0c46c3d`) | 2, 135,000 | 28, 232; 32.8, 30.1 | 25, 19; 32.9, 31.2 | Kept, on weak evidence |
| Short slices for the log's thread (`aa7c8e04`) | 2, 135,000 | 25, 19; 32.9, 31.2 | 301, 26; 33.4, 32.0 | Removed |
| Half the rest | 2, 135,000 | 18; 32.0 | 17; 33.2 | No |
| Syncs 2 ms apart | 2, 135,000 | 18; 32.0 | 148; 31.3 | No |
| Each loop pinned to a core | 8, 560,000 | 20; 33.0 | 14; 30.8 | [Built later](full-cores.md). A pinned loop cannot leave a core that another process takes |
| | 8, 650,000 | 249; 31.1 | 31; 29.7 | |

We guessed that slow syncs on a full node were the log's thread waiting for a core, and made the tail. Short slices gave a tenth more syncs, and no better tail.
Gathering a stream's messages, and encoding replies outside the mailbox's lock, were not timed by themselves.

## What holds

**No rate was then known to hold for a minute** ([one has since](../runs/first-hour.md)). All 20 runs of a minute missed, in every build. During the first 16 the machine's cores waited 220 to 570 s for the host's in each 160 s.
In the last four they waited 20 s in 77, and all four clusters of two cores a node refused work: `cb47b586` at 110,000 and 125,000, `2df3ddc8` at 125,000, and `5a2d934e` at 100,000. That was not traced.
The nearest were on four cores, side by side: 240,000 with a worst window of 65 ms, and `5a2d934e` at 170,000 with 73. Eight cores collapsed at 470,000 and 560,000. No answer was wrong.

These are runs of 8 or 10 s on quiet machines, of builds from `f2fbf3cf` to `cb47b586`. No search was made for the highest rate.

| Cores a node | Held | Missed, with p99 (ms) | µs |
|---|---|---|---|
| 1 | | 65,000 (27) and 80,000 (30) | 29-33 |
| 2 | 135,000, in one of two runs | 150,000 (99) | 31-33 |
| 4 | 270,000, in four of four | 330,000 (43) | 31-33 |
| 8 | 560,000, in four of four; 650,000, in one of two | 700,000 (32), with data in memory | 27-33 |

So twice the cores do about twice the work. **1,000,000 is missed**, as the roofline said: at 650,000 a write takes 29 µs, of which the loops take 18.8, the front end 4.3,
checkpoints 3.0, the sockets 1.0 and the log 0.9. The generator then uses 6.9 of the 8 cores that are left. Both older builds held 280,000 on eight cores, and were not tried higher.

| Other cases, 10 s, once each | `cb47b586` | `5a2d934e`, beside it |
|---|---|---|
| Syncs made to last 2 ms | Held 105,000 on two cores and 210,000 on four, which is 78% | |
| One node stopped for 12.5 ms in every 50 | Held 80,000 on two and 160,000 on four, which is 59% | |
| 5,000 writes/s a node, 400 shards, two cores: syncs/s; p50; µs | 811; 2.8 ms; 195 | 1,204; 2.5 ms; 209 |
| The same on four cores | 895; 2.3 ms; 237 | 1,984; 1.7 ms; 279 |
| 100 writes/s among the generator's probes: p50, twice | 1.29, 1.37 ms | 1.41, 1.22 ms |

In the last case both builds sync 1,540 times a second, since so few requests are no crowd. Idling, restart and failover were not timed.
The WAL still goes through the page cache. Dropping its pages after each segment was not tried.
