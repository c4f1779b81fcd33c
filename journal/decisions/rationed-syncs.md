# Rationed syncs

**The problem.** At 2,000 writes/s each node synced 1,400 times a second, and at 20,000 only 490 to 840. On a disk that is limited to 3,000 operations a second, the lighter load took them all, and its p99 was 24 ms instead of 9.
Syncs were spaced only while the batching timer ran, which takes an *average* of over four requests in flight. On a quick disk a moderate load has fewer than one.

The difficulty is that a lone writer, who sends each write when the last is acknowledged, also syncs 2,000 times a second. It must not wait, since nobody would share its sync.

## Options

| | Verdict |
|---|---|
| A limit for every load | It would halve a lone writer's rate. It is what the setting `syncs_per_second` does, for an operator who knows the disk's allowance |
| Space syncs for as long as the spaced ones carry two batches or more | On paper it locks itself in. With one writer and three nodes that are spaced out of phase, the slowest node always has two batches |
| Lengthen the batching timer instead | On paper. A node gets frames from each leader at a different time, so it would still sync several times in a period |
| **Ration syncs for 100 ms after any moment with four requests in flight** | Built |

Only a leader can tell that writes overlap. Random arrivals at 2,000 a second reach four in flight several times a second, and once syncs are spaced they do so all the time. Up to three callers who each wait never do.
The ration is a bucket of 800 a second that saves up to eight, so a load that needs fewer never waits. Before, every sync in a crowd was followed by a pause of 1 ms. We chose 800 because the old rule gave about that under heavy load.

## Figures

On a shared machine, once, each node now made 810 syncs a second at 2,000 writes/s, and 767 at 20,000. It was not run again on a disk that limits its operations.

What the ration costs was measured with `chat` on three nodes of two cores and one shared disk, three times each, under a trial rule for the timer.

| Writes/s | Ration | Syncs/s | Write p50, ms | µs a write |
|---|---|---|---|---|
| 40,000 | 800 | 676; 786; 792 | 4.7; 3.6; 3.8 | 112; 104; 110 |
| | 2,500 | 1,121; 1,884; 1,563 | 4.3; 3.3; 3.6 | 114; 111; 113 |
| 100,000 | 800 | 773; 788; 769 | 5.7; 5.2; 5.5 | 48; 47; 48 |
| | 2,500 | 1,194; 1,379; 1,246 | 5.6; 5.1; 5.5 | 48; 48; 48 |

So twice the syncs buy at most 0.4 ms.

**Left.** A node that leads nothing sees no requests, so by default it syncs as often as frames come. That happens when all writes go to one room. Four to a dozen callers who each wait, on a very quick disk, now share 800 syncs a second where they had their own.
