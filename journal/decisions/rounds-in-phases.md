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
