# `WriteMany` passed `memory` and the wait limit

**Found by** an independent test.

**How it showed.** With no leader, 300,000 writes in calls of `WriteMany` took a node of 512 MiB to over 700. In an overload about 40% of the writes that were taken timed out.

**Cause.** Each write had a search of its own, whose future takes about 3 KiB, and was charged a tenth of that. No write was put to the wait limit.

**Fix.** Writes whose shards have a replica on the node go to the loops together. Only the rest get a search, and each search is charged the size of its future, as is each group of a `ReadMany`. The call is put to the wait limit once, before it is decoded, and is taken or refused whole.

**Considered.** Putting each write to the wait limit, which seemed enough. But the queue was in the front end, where that cannot see it. A node on one shared core was offered 400,000 writes a second with a timeout of 2 s, in one run of 9 s each:

| | Acknowledged | Late |
|---|---|---|
| Each write put to the limit | 555,000 | 219,000 |
| And submitted together | 1,709,000 | 303,000 |
| And refused by the call, undecoded | 1,865,000 | 41,000 |
| The same writes on `Stream` | 2,111,000 | 0 |

**Still open: too many writes are late.** That third row was the best of its runs. Three more had 6%, 10% and 11% late of those not refused, against an aim of 5%, and `Stream` had none on the same crowded machine. Nearly all of the late calls time out whole. The front end's thread seems to fall behind in bursts while the loops' waits stay short, so the wait limit lapses. None of these helped, and none was kept:

| Tried | Late, in four runs |
|---|---|
| Not refusing `WriteMany` by its headers for want of room | 11% to 17% |
| No respite for a connection that sends it | 7% to 40% |
| Giving the wait limit the time until the front end collects a write's reply | 8% to 14% |

Next to try is the way of `Stream`: hand plain writes to the loops undecoded, as a row.

**Tests.** `many_writes::writes_that_wait_for_a_leader_stay_within_the_nodes_memory`, and `many_writes_are_refused_undecoded_once_those_ahead_of_them_would_make_them_late`.

**Cost.** A call can go up to 1,000 writes beyond the wait limit. A write that finds no room for its search is refused at the limit `buffers`.
