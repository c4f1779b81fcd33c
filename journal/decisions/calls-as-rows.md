# Calls as rows

It supersedes how calls reach a worker in [the front end's first entry](front-end.md), and the task for each connection in [the one on HTTP/2](http2.md).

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

To be measured.
