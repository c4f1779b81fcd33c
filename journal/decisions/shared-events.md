# One copy of an event for each stream

**The problem.** One room with 10,000 subscribers and 200 messages a second should leave other rooms within 25 ms. It did not, and its leader sometimes moved.
That is two million deliveries and about 460 MB a second, from a node of two cores.

**How we knew the cause.** We expected the host's loop over the rows. In a profile of that room alone, the front end took nearly as much as the three hosts together, and no one function stood out:
it was encoding, copying and sending the same record a thousand times for each stream, a megabyte at a time, while other calls waited.

| Option | Result |
|---|---|
| **An event lists the stream's other subscriptions that get it.** The front end joins runs of equal events | Below. A dozen lines in the node, and no change to the rules of the backlog |
| Group them in the registry and the backlog too | Put off, since no function of theirs had over 2.2% of the three nodes' time. That was wrong: it all falls on one loop. [Built later](#audiences) |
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

## Audiences

Beside 100,000 writes/s other rooms still took 56 ms, and once the room's subscribers fell 15 s behind. A profile of such a run showed page after page being read, compared and encoded:
each of the 10,000 read for itself, and their events were no longer neighbours, so none was shared. They cost most when the node had least to spare.

Now an event has a list of ids from the registry on, and up to 64 subscriptions that are at one position share a read (`93eade31`).

| Option | Result |
|---|---|
| Count a shared event once toward a delivery's size | Given up on paper. A node that forwards to a plain stub would have made 10 GB of one record of 1 MiB |
| Keep a page until all who want it have had it | Given up on paper. Nothing tells a page that its record has been erased, so it must not wait |
| Index those that are behind by log and position | Not needed. They are ended together and added again together, so they are neighbours in the queue |
| **Neighbours share a read, and those for which the delivery has no room read again** | About 30 share a full page of messages |

`busy.sh crowd 100000 8`, with `c078ad67` and `a870db4f` in turn, without LTO, on a quiet machine. The second also [spreads its probes](../runs/busy-subscriptions.md#spreading-the-probes), which this load has few of.

| | Before | After |
|---|---|---|
| Other rooms' write p99 | 213, 49, 64 ms | 23.3, 21.2, 23.2 ms |
| The room's lag at p99, on its worst stream | 1,196, 16, 23 ms | 5.4, 3.9, 7.2 ms |
| Write p99 of that stream's generator | 257, 91, 159 ms | 25.5, 23.0, 29.7 ms |
| Changes of the room's leader | 1, 0, 0 | None |

No record was missed. Nobody fell behind afterwards, so these runs time the lists, and not the shared reads. Those are only counted, by a test.

## What remains

- There is little slack. The registry still visits all 10,000 rows for each record. One row for each stream and log would end that.
- A watch's events are joined only in the front end, and so are the markers of edits.
- It gains nothing if each subscriber has a stream of its own, or with `Follow`. That was not measured.
