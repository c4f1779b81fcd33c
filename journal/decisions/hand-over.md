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

`benchmarks/hand-over` was one node on eight cores, with real sockets, files and wake-ups. It spun for 16.5 µs in place of each write that it led, at 333,000 a second.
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
