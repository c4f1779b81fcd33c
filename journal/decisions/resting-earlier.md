# Resting earlier, and what small callers cost

A `chat` write should cost 74 µs by unary calls and 56 from 1,000 clients, and on 17 nodes 60% of what it does in `5a2d934e`. It cost 98 and 96.
These loads fill under half of the cores, so nodes [did not rest](periods.md), and the loops took 46 µs of a unary write where they take 15 at the full rate.

All runs are of plain builds with switches (`498f3ac7`), on the disk of a 32-core machine that ran nothing else, for 6 s after 2. Up to three clusters ran at once. Each figure is one run.

## The rule that was tried

In `202dc671` the CPU in use counts three times over, once 24 to 48 requests are in flight. So rests begin at 18% and not at 55%.

| µs a write; p50, p99 (ms) | Unary, 30,000 writes/s | Again | 1,000 clients, 40,000 writes/s |
|---|---|---|---|
| As it was | 95; 3.1, 6.7 | 104; 3.5, 10 | 97; 4.3, 8.5 |
| Three times over, for any crowd | 59; 7.0, 13 | 68; 7.6, 15 | |
| **Only from 24 in flight** | **59; 7.1, 13** | **71; 7.9, 19** | **80; 8.3, 15** |
| The same, with a period of 3 ms for 2 | | | 76; 12, 20 |
| With 5 ms | | | 74; 15, 28 |

Earlier runs (`de9c235f`) split the gain for unary calls: 98 as it was, 74 with earlier rests, 66 with the period doubled as early, and 65 with frames held for the sync too. `5a2d934e` took 117.

## What it costs

Callers who each wait for their reply pay for latency with throughput. These are thousands of appends a second from one Go client, on three nodes of two cores, for 2 s each.

| Callers | 1 | 16 | 64 | 256 | 1,024 | 4,096 |
|---|---|---|---|---|---|---|
| As it was | 1.06 | 11.1 | 29 | 79 | 180 | 217 |
| For any crowd | 1.05 | 9.8 | 21 | 50 | 112 | 224 |
| **Only from 24 in flight** | 1.04 | 10.8 | 29 | **53** | **119** | 224 |

So a lone write and small pools are as they were, and **pools of a few hundred lose a third.** At first we took that trade, because a chat service's writes do not wait for each other, and its budget is 25 ms.

**Then we removed the rule.** It acts only on a node with cores to spare, and a fuller node rests already. So it should raise no rate that holds. It saves CPU that nothing else wanted, and doubles the latency of a common kind of program.
A unary write therefore still costs 98 µs at that load, and misses 74 by choice.

## Two misses that the rule did not mend

**With it, 1,000 clients cost 80 µs, and 88 under a profiler.** Of those 88, the front end takes 58, and 70% of that is the kernel's. Each client calls a node 27 times a second, so nearly every call has a read and a write of a socket to itself.
No period within 25 ms can merge those: at 5 ms the front end still took 51 µs. Its kernel time and the loops alone exceed 56.

**The customer's shape costs what it did.** Seventeen nodes of one core each lead 5,000 writes/s, on 2,267 shards.

| | µs a write | p50, p99 (ms) | Syncs a second on a node |
|---|---|---|---|
| `5a2d934e` | 42.1, 40.8, 43.9 | 11, 18 | 194 |
| Now | 40.3, 41.3, 39.7 | 11, 18 | 191 |
| Now, with `batch_delay = "10ms"` | 31.8 | 20, 34 | 96 |

Both releases already rest for the whole period of 5 ms there, so the new rule changes nothing. From the two periods, about 17 µs is paid for each period, and 23 for each write.
The target is 25, which would take a period of about 40 ms (*projected*).

## Twice the capacity

`chat` on three nodes of two cores and 40,000 shards, with data in memory. The rate was offered for 8 s, and after a lull twice that for 8 s, and then 0.3 of it.

| Rate | Served of it; worst second's p99 (ms) | Served of twice that: mean, and worst second | p99 in the two seconds after, ms |
|---|---|---|---|
| 300,000 | All; 51 | 344,000; 274,000 | 91, 8 |
| 350,000 | 349,000; 124 | 344,000; 297,000 | 196, 10 |

Nothing between 350,000 and 600,000 was offered, so the capacity may be a little higher.
