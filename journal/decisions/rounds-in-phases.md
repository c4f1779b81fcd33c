# A round is served in phases

It goes on from [calls as rows](calls-as-rows.md), and supersedes that entry's choice to let Tokio say which sockets are ready.

## The problem

With 1,000 TLS clients, a call on a stream cost the front end 20 to 25 µs, where a bare server needs 10 to 13. Few calls share a packet, since each of the 3,000 connections has one only every 15 to 25 ms.
These counts are for one call in `crowd` at 30,000 writes/s, on the nodes' six cores. The machine has no counters for misses of the cache.

| For each call | |
|---|---|
| System calls | 2.2: 0.92 reads, 0.99 writes, 0.06 polls and 0.06 of `futex` |
| Switches of thread; wake-ups; interrupts between cores | 0.12; 0.07; 0.02 |
| Timers that TCP set; that fired | 1.8; 0.22 |
| Segments in both directions; those with no data | 2.5; 0.47 |
| µs in the kernel | 9.6: writing 7.0, reading 1.6, polling 0.5 |
| µs outside it | 11.0, with no function over 0.9 |

So several guesses were wrong. There is no second read that finds nothing, wake-ups are already shared, and no `WINDOW_UPDATE` or `PING` has a packet of its own. What was left was cold memory and cold code:
functions that read one flag took 0.1 to 0.15 µs, and so did the C library's wrappers, just after the kernel had run.

## What was built

- **Phases.** A round reads 64 sockets, then runs 64 connections, and then writes 64 sockets.
- **Replies are sorted by connection,** and handed over just before its turn. Before, a connection was loaded once for its reply with no prefetch, and again for its write.
- **The thread's own `epoll` set.** An event is an index into a table, and not Tokio's record for the socket, a waker, a lock and a queue.
- **A connection is one allocation,** with its keys and its first four calls in it. It is fetched in five steps, over the five turns before its own.
- **No buffer is allocated for a usual call.** Connections share the thread's, which stay in the cache. A submission or a bundle begins with room for what it will hold.
- **[TLS in place](records-in-place.md).**
- **A request that overlaps another is peeked at.** Linux sends a lone acknowledgement from within a read that empties a socket with two short segments unanswered. At 50,000 writes/s a quarter of the calls caused one, at 4.8 µs each.

## Figures on a shared machine

All are **measured**, on ten cores that no build used, of a virtual Xeon whose other cores were full. Three nodes of two cores had 40,000 shards in memory, with no LTO, in runs of 4 to 6 s, once each.
Two runs of one build differed by up to a tenth. The µs are the front end's CPU on all nodes, for a write and its three reads. Both builds are from before the change to [how many threads a node runs](two-threads-on-two-cores.md).

| Load | Before | After |
|---|---|---|
| Streams, 30,000 writes/s | 83; 79 | 70; 68; 73 |
| Streams, 50,000 | 65 | 54; 57; 50 |
| Unary, 30,000 | 89 | 78 |
| Unary, 45,000 | 80 | 67; 67; 66 |
| To any node, 35,000 | 98 | 92 |
| `chat` at 170,000, with one read | 2.5; 2.6 | 2.7; 2.8 |
| A lone write's median, ms | 0.95; 0.44 | 0.47; 0.46 |

**The floor** is a bare server in C with 1,000 sockets, AES-GCM both ways and rounds of 2 ms. It took 10.1 µs a call at 40,000 calls/s, and 9.6 at 64,000. A stream's call at that rate now takes 13.7: 8.4 in the kernel, and 5.3 outside it, where it took 11.0.

### Each change by itself

Only the peek had a switch. The others were built together, since a build took eight minutes, so their gains are read from the profiles before and after. The later one was at a higher rate, which flatters it by about a tenth.

| Change | µs a call saved |
|---|---|
| TLS in place, with `send` for `writev` | About 2.9 |
| Our own `epoll` set, and system calls without the C library | About 0.9 |
| Calls in the connection, fetched ahead, with replies sorted | About 1.4 |
| Shared buffers | About 0.5 |
| Phases | Not told apart, and perhaps little: functions that touch no cold memory took about as long as before |
| The peek | Segments with no data, for each write, fell from 2.0 to 1.6 at 30,000 writes/s, and from 2.2 to 1.3 by unary calls at 45,000. That should be 0.5 to 1 µs, which is within the noise of the totals |

The peek has a price: a client now sends a needless probe for a lost tail about once in a thousand calls.

## On a machine of its own

`90302149` ran in turn with `09a65b19`, three times each, on a 32-core AMD EPYC virtual machine with its disk, without LTO. The newer build also has all else that changed between them, such as how many threads a node runs.
Two clusters ran at once, with 16 cores each, in steps of 8 s, with the newer build's generator. No call failed, and no answer was wrong.

**No rate below held a p99 of 25 ms, so no target is shown to be met.** The host disturbed all six runs: their cores waited 79, 87 and 26 s in all for the older build, and 198, 83 and 10 s for the newer, where 1 to 5 s is usual.
Only the third round's latencies say much. A cell has a figure for each round, and a dash where an earlier step had passed 100 ms.

| Load, writes/s | Build | p99, ms | Front end, µs | Whole nodes, µs |
|---|---|---|---|---|
| Streams, 30,000 | Older | 111; 67; 27 | 82; 98; 99 | 134; 147; 149 |
| Streams, 40,000 | Older | –; 123; 68 | –; 82; 84 | –; 136; 137 |
| | Newer | 131; 69; 27 | 65; 69; 71 | 108; 113; 118 |
| Streams, 50,000 | Newer | –; 122; 87 | –; 59; 60 | –; 107; 105 |
| Streams, 60,000 | Newer | –; –; 134 | –; –; 50 | –; –; 94 |
| Unary, 35,000 | Older | 216; 73; 49 | 74; 98; 98 | 145; 143; 143 |
| | Newer | 117; 61; 29 | 80; 83; 83 | 125; 131; 133 |
| Unary, 45,000 | Newer | –; 194; 78 | –; 71; 69 | –; 117; 116 |
| To any node, 35,000 | Older | 80; 153; 81 | 104; 99; 106 | 161; 159; 163 |
| | Newer | 53; 31; 36 | 84; 83; 85 | 146; 133; 140 |
| Streams to nodes of eight cores, 100,000 | Newer, in the worst round | 155 | 66 | 118 |

So the front end takes about a sixth less at an equal rate. In the quietest round, streams had the same p99 at 40,000 as the older build at 30,000, and unary calls were near 25 ms at 35,000.
At the targets of 50,000 and 45,000 the nodes used 87% of their cores, and the median was 28 ms. A call costs more here than on the Xeon, 15 µs against 12 at 50,000, and it was not profiled here.

## What was not built

| Option | Why not |
|---|---|
| io_uring | I checked the earlier study's method, which has multishot receives, registered files and one submission for a round, and ran it again. It took 10.3 and 9.6 µs a call, against 10.1 and 9.6 with `epoll`. The system calls' own entry and their look-up of the file are only 0.5 µs of ours |
| Writing to a socket before reading it, in place of the peek | It helps only when the reply is ready in the same round. And a connection that is not read in its turn looks drained to the rule that finds stale calls |
| Peeking at every request | The bytes must be taken out some time, and a second call for that costs what it would save |
| Another congestion control | BBR is about 0.2 µs a call, and the choice is the operator's |
| A ring in place of the loops' hash map of callers | Estimated at 0.25 µs a call |

## Other shapes

These are of the same machine and method, after the change. A cell is the front end's µs for a write and its reads, and then those of the whole nodes.

| Shape | Writes/s | µs | Segments for a call, and those with no data |
|---|---|---|---|
| 100 clients | 60,000 | 34; 70 | 1.5; 0.16 |
| The same by unary calls | 50,000 | 50; 91 | 1.6; 0.18 |
| 5,000 clients | 40,000 | 69; 113 | 2.9; 0.86 |
| The same by unary calls | 30,000 | 83; 141 | 3.0; 0.93 |
| 1,000 clients with seven reads | 28,000 | 93; 158 | 2.2; 0.26 |

The dearest call is that of 5,000 clients, at 17.5 µs, of which the kernel has 11.2. A connection then has a call only every 90 ms, so the client's TCP cannot wait for the next request to carry its acknowledgement. Only fewer connections would change that.

**Seventeen nodes on four cores missed their target of 95 µs a write.** With 500 plain streams each, one read a write, one loop and a period of 5 ms, they took 111 and 116 µs at 34,000 writes/s, where release 0.3 took 108 and the build before this one 112.
The cores were full in every run, so that figure is only the cores divided by the rate. The slowest 1% took 21 and 33 ms, against 30 and 37. At 42,000 they took 95 µs and kept up, but with a median of 26 ms.
Such a node has a few calls in each round, and finds even its code cold, since four others share its core. A call took 13.8 µs in the kernel and 11.6 outside it, and the loop took 61 µs a write.

## What stands in the way

- **The kernel** has three fifths of a stream's call. Writing is 5.4 µs, of which 3.3 is delivery to the client, since this is loopback. On a network the node would do that work for the requests instead.
- **Outside it** the largest item is waiting for the prefetches, at 0.5 µs. Nothing else is over 0.2.
- **A unary call** costs 3 µs more than a stream's. Half of that is decoding and checking its headers, and the rest its permits and its mailbox.
- **A forwarded call** costs about 10 µs more again, on two nodes, with the shared counters of its budgets as the largest item.
- **The loops** take about 40 µs a write, of which handing calls in and replies out is 8.

## How it is checked

h2spec passes 137 of its 145 cases against a node, and skips four, as before. The `http2` and `requests` fuzzers ran for 150 s each. The wire's tests run on real sockets, and the one for closing failed when the peeked bytes were left in the socket.
The planted bugs `terms-ignore-the-token` and `reply-reaches-a-later-connection` were each caught by their test.
