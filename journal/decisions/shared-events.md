# One copy of an event for each stream

**The problem.** One room with 10,000 subscribers and 200 messages a second should leave other rooms within 25 ms. It did not, and its leader sometimes moved.
That is two million deliveries and about 460 MB a second, from a node of two cores.

**How we knew the cause.** We expected the host's loop over the rows. In a profile of that room alone, the front end took nearly as much as the three hosts together, and no one function stood out:
it was encoding, copying and sending the same record a thousand times for each stream, a megabyte at a time, while other calls waited.

| Option | Result |
|---|---|
| **An event lists the stream's other subscriptions that get it.** The front end joins runs of equal events | Below. A dozen lines in the node, and no change to the rules of the backlog |
| Group them in the registry and the backlog too | Not built. In the profile afterwards no function of theirs has over 2.2% of the nodes' time. Each subscription must still be able to end by itself |
| Have the client keep one subscription for each log | Not built. Each has its own cursor and pace, so all three clients would need a registry |

A client asks with `shares_events`, since a stub that ignored the list would silently miss records.

`benchmarks/subscriptions/busy.sh crowd 60000 15`, with the subscribers on ten streams. The builds took turns:

| | Before | After |
|---|---|---|
| Other rooms' write p99 | 140, 63, 332† ms | 12.0, 13.7, 14.3†, **33.5**† ms |
| The room's lag at p99, on its worst stream | 10.8 s, 96 ms, 13.7 s† | 3.4, 3.7, 4.7†, 14.9† ms |
| Changes of the room's leader, as asked each second | 4, 0, 3† | None |
| Runs in which all records had arrived by the end | 1 of 3 | 4 of 4 |

† The machine's cores were also waiting for their host. Two earlier runs before the change gave 63 and 118 ms.

## What remains

- Beside 100,000 writes/s† the node is overloaded: other rooms took 56 ms, and the room's subscribers fell 15 s behind. One that falls behind reads for itself, so 10,000 of them
  read the same pages and share nothing. They cost most when the node has least to spare. Sharing those reads is the next step.
- It gains nothing if each subscriber has a stream of its own, or with `Follow`. That was not measured.
