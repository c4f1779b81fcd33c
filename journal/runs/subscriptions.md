# A million followed rooms

`benchmarks/subscriptions/run.py`, on one quiet 32-core EPYC: three nodes of four cores, 40,000 shards, and one client with a million rooms, each with 30 bytes of names, followed from now on.
Then `chat` runs at 60,000 writes/s for 16 s, the client appends to 2,000 of its own rooms a second, and after 10 s one node is killed. [The design](../decisions/subscriptions.md) is on another page.

| | Aim | Rust, three runs | Go, one run |
|---|---|---|---|
| All subscribed | 10 s | 1.88-1.95 s | 3.12 s |
| Growth of the nodes' resident memory, for each room | 175 B | 110-128 B | 141 B |
| Growth of the client's | 500 B | 316-326 B | 285 B |
| A node's cores while quiet, of which 0.008 are its own idling | 0.05 | 0.015-0.021 | 0.016-0.018 |
| From the kill until all 333,426 had caught up again | 3 s | 1.15-1.36 s | 2.14 s |
| Pages that they read meanwhile | None for a quiet room | 1,380-1,428 | 3,323 |
| Records missed, of about 33,500 | 0 | 0 | 0 |
| Write p99 of `chat` over the 16 s, the kill included | 25 ms | 20.0-23.7 ms | 21.1 ms |

The reads are about as many as the rooms that were written to since their cursors, but the run does not tell them apart. A test does, for single rooms.

What this does not show:

- The clients use their sets, with one queue of events. A handle, task or goroutine for each room takes more.
- The rooms are empty. Following from an old position takes a read for each room, and was not timed.
- The node is killed, and so its connections break at once. A silent one takes up to a second longer to be noticed.
- A stream that forwards was not measured. [Busy rooms, Python and etcd](busy-subscriptions.md) were measured later.

A first run on a busy machine, with 1,000 shards at 2,000 writes/s, took 6.8 s to resume and read every room. We took the cause to be the rule that then distrusted a slot's first
change list, since the first checkpoint falls at about that moment of a young cluster. The rule was narrowed before the runs above.
