# Overload

[Storms of retries](retry-storms.md) adds a limit on how long writes wait.

Past capacity a store should refuse early, keep its throughput, and be quick again as soon as the load drops. All figures are
**measured**, one run each, with the drills and rounds of [drills-earlier.md](../runs/drills-earlier.md).

A node admits as many requests as it gets through in 50 ms, and more for the first second of a queue. A client retries refusals
from a budget that its successes earn.

## A stall is not overload

In the [baseline](baseline.md), steps well below capacity sometimes failed with refusals. The allowance for a burst came to
200 ms of a lone client's traffic, and a new client has earned almost no retries.

Starting clients with a full budget would have hidden that, but then every client that restarts during an overload multiplies
it. We doubled the node's allowance instead (`bc9a391`), which still ends after a second. This is reasoning: the refusals did
not come back in our searches, before the change or after, so its effect is unmeasured.

## The queue was in the client

`overload` offers twice capacity for 10 s, on 3 nodes of 4 cores.

| | Offered | Useful writes/s | Longest wait under overload | p99 back within 25 ms |
|---|---|---|---|---|
| Admission control alone, round B | 788,000 | 434,000 | 3.2 s, and growing | 4 s |
| The client refuses too, round C | 895,000 | 523,000 | 1.0 s at first, then 0.2-0.6 s | 1 s |

Admission control kept throughput up, yet waits grew. A node must read a call to refuse it, and it could not read them as fast
as they came. They queued in the client, where no limit but a count of 250,000 applied. Now, while a node is refusing calls
*and* its stream is backed up, the client fails new calls at once as not applied (`6574036`). Either sign alone would be
wrong: one hot shard causes refusals, and any hiccup backs a stream up.

The comparison is not clean. The second run also had eight cores for the load in place of four, and other work on the cost of a
write had landed. The generator's own lag, 14 ms in the second run, was not recorded in the first.

Throughput under overload exceeds the "capacity" that a ramp finds, probably because batches are larger. It also falls, from
720,000 in the first second to about 440,000 in the last.

## One hot shard

A shard's backlog was bounded only in bytes, which let one room put thousands of entries into a turn that every other shard on
three nodes then waited for. `hot-shard` offers a room 1.2 times what it can take, beside `chat` on 9 nodes of 2 cores.

| Entries under way | The room alone, appends/s | Among others | The others' p99 |
|---|---|---|---|
| 2 MiB of them, round A | 308,000 | 172,000 | 43.5 ms |
| **1,024**, rounds B and C | 217,000 and 223,000 | 127,000 and 133,000 | 25.3 and 24.6 ms |
| 256, round B | 112,000 | 51,000 | 210 ms, from two bad seconds; 11-28 ms in the other eight |

256 halves the room's throughput and, even without its bad seconds, is little better for the others. So the limit is 1,024
(`4055333`), which meets the target with nothing to spare.
