# Calls as rows

It supersedes how calls reach a worker in [the front end's first entry](front-end.md), and the task for each connection in [the one on HTTP/2](http2.md).
[Rounds in phases](rounds-in-phases.md) has since replaced Tokio's part in watching the sockets, and done most of what is listed here as left.

## The problem

From 1,000 TLS clients, release 0.3 held [10,000 to 19,500 writes/s](../runs/baseline-of-the-shapes.md) on six cores, with three reads each, where a few batching clients get 170,000.
A design study measured a bare server at 10 to 13 µs a call, with epoll or io_uring alike, and our front end at 21 on a stream, 41 for a unary call under TLS, and 89 if two thirds were forwarded.
The profile was flat, because each call had a request object, a map of headers, a future, a mailbox, a timer, permits and a submission of its own. A node of two cores also had only one thread for all that.

## Options

| Option | Verdict |
|---|---|
| More threads, and nothing else | The study's lone node went from missing 5,000 writes/s to holding 7,000 in one run of two. Done first, by the number of connections, since a second thread is dear for a few busy ones |
| Keep a task for each connection, and add rows and a shared mailbox | Estimated at 2 to 4 µs a call more. No task knows when a round ends, so submissions could not be shared without a second task and a lock |
| Threads of our own on `mio`, as the study's prototype had | It spent 11 to 15 µs. But timers, forwarding and subscriptions need Tokio, and would be woken across threads. Not built |
| **One Tokio task for each thread, which owns all its connections** | Chosen. Tokio still tells it which sockets are ready, and was under 7% of the thread's samples afterwards |

The prototype had a second port and a second parser of HTTP/2. Here a row is one of two kinds of call in the same session, so windows, resets, refusals and respites are written once.

### Headers

The prototype kept a *meaning* with each entry of HPACK's table. That needs every rule about headers a second time. Instead a connection remembers what the ordinary checks found, under the bytes of the headers that bear on it.
A proxy's `traceparent` or a changing `grpc-timeout` is not among those, so it costs nothing. The bytes are compared in constant time, since one connection may carry many users' tokens.

### Admission

The prototype admitted a round once, which works only while all clients share one credential. It would also have lost what each connection's account knows: its share, the size of its reads, and whether it is impatient.
So a submission is a list of parts, each with its own credential, room and deadline. That costs a few atomic operations a call, about 3% of a loop's samples, and keeps every limit as it was.

### Replies

| Option | Verdict |
|---|---|
| Only the thread's tray | A client that stops reading could have any amount there, uncharged. It would need the mailbox's rules again |
| Only a mailbox for each stream or call, as before | Three locks, a buffer and two changes of a three-level budget for each reply |
| **The tray for the first 8 KiB of successes, and the mailbox for the rest** | Each call has already paid for 8 KiB, so the tray needs no bound of its own |

### Deadlines

A timer wheel for the thread would keep an entry for each call until its deadline, which is 600,000 at the target. A connection has one timer instead, which is left running when its calls end, and is set again only for an earlier deadline.

## Figures

**The targets were missed.** On a quiet machine, [the whole build](../runs/shapes-with-rows.md) held 25,600 writes/s on streams, 18,400 by unary calls and 28,000 to any node, against 50,000, 45,000 and 35,000.
The gain from more threads has not been measured by itself, since the nodes below have one core.

These are **measured**, on a machine with about three times as many runnable threads as cores, where every miss of the cache is dear. They compare only with each other.
Three nodes of one core, 400 shards, data in memory, no LTO, and one core for the generator. The µs are the front end's CPU on all nodes, for a write and its reads. "Before" is `9d3bc897`, which also lacks the encoding of pages as they are read.

| Load | Front end before, µs | With rows | Write p50 and p99 before, ms | With rows |
|---|---|---|---|---|
| `crowd` on streams, 6,000 writes/s, once | 136 | 127 | 3.1, 13 | 2.9, 13 |
| By unary calls, once | 196 | 153 | 3.4, 11 | 3.3, 16 |
| To any node, once, with [forwarding on a stream](forwarding-on-a-stream.md) | 390 | 200 | 31, 171 | 4.6, 14 |
| `chat`, 40,000 writes/s, twice | 5.6; 5.4 | 5.6; 5.7 | 6.9, 14; 8.1, 44 | 6.5, 18; 7.1, 34 |
| `chat` at 300 writes/s, so lone calls, twice | 258; 215 | 212; 255 | 0.65, 5.0; 0.61, 5.5 | 0.60, 6.1; 0.69, 6.1 |
| The same by unary calls, twice | 360; 409 | 218; 313 | 0.91, 6.0; 0.92, 6.1 | 0.57, 5.1; 0.80, 4.2 |

So a unary call gains a fifth, a forwarded one half, and a stream's call little. **That is far less than the prototype's halving on streams, which I had expected.**
At this rate a connection has a call every 125 ms and a round holds few, so waking and TCP's lone acknowledgements are much of the cost: there were 15 segments for a write's four calls. The generator's one core allowed no rate near capacity.

### What is left

A profile of the front end, by unary calls at an offered 11,000 writes/s, had 40% in the kernel, 10% in TLS, 7% in Tokio and 6% in copies. No function of ours was over 2.2%.
Many that do almost nothing, such as reading one flag, had 0.5% each, so the rest is misses of the cache: by reading, a call touches about 90 lines that belong to its connection.

Keeping HPACK's table in one piece, and fetching the next three connections ahead of their turns, took 124 and 130 µs to 124 and 116, with 500 clients at 7,000 writes/s. That is within this machine's noise.
Next would be TLS with no buffers of its own, and fewer objects for each connection.

## How it is checked

- h2spec passes 144 of its 145 cases against a small server whose calls are all rows, and the same with futures. The other takes 16 KiB for our largest frame. It cannot reach a node's own rows, since it sends no gRPC.
- Half of the `http2` fuzzer's calls are now rows. It ran for four minutes.
- The tests of limits, storms and credentials passed unchanged.

**One hole was opened and closed.** A connection also remembered the terms of a user who may see no data, whose later calls then got a user's room and not a stranger's.
`a_user_who_may_see_no_data_cannot_fill_a_node_with_calls` passed all the same, since a sixteenth of the room was left. It now asks for more than that.
