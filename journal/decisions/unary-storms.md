# A storm of unary calls

Its guess that the wait limit is to blame is superseded by [a trace](../bugs/storm-waits-for-the-front-end.md).

This goes on from [storms of retries](retry-storms.md), which left two things open: plain unary callers got about nothing through a surge, and a third of their writes sometimes failed for half a minute.

## One cause: waiting for the thread

Two rounds of work had made refusals cheaper, and the surge was still lost. Then a profile, taken while nothing was acknowledged in time, showed the loops at 30% of the node. It was doing plenty of writes, all too late.
Each socket held about 200 KB, which is a quarter of a second of calls.

The rule for stale writes went by how long a connection had been read without running dry. But one turn of its task reads 400 KB. So it ran dry at every turn, and the time between turns was invisible.
The wait limit could not see it either, since that times a write from when it reaches its worker.

**Now a connection that has just begun eight calls asks to be looked at again in 5 ms.** However late that comes is how long its socket may have waited. A quiet connection pays nothing.
Writes that may have waited for a quarter of their timeout, and at least 25 ms, are refused unread. It was half, but the reply waits as long again.

| Other ways to know the wait | Verdict, on paper |
|---|---|
| Since the socket was last dry | Refuses a client that has merely been quiet |
| Since the thread last parked | Refuses callers who keep it busy with a short queue |
| The kernel's time of the last data | That is of the newest bytes, and not the oldest |

The first version had two holes. Any earlier wake-up cancelled the look, which its test showed. And a task that a reply woke late took the look as done, and found the socket dry, because Tokio had yet to poll it.
With one node on a shared core, under 115,000 raw calls a second, closing that second hole took late replies from 5,000-32,000 a second to under 1,000 after the first second, and timely ones from 15,000-36,000 to 33,000-50,000.
That was one run each on a busy machine, and no test covers it.

## The other changes

- Headers are decoded with no allocation.
- A connection whose calls are being refused rests for 10 ms whenever it has run dry (`b9b0803d`). It gained nothing, and was removed.
- A run of refusals puts the first in the client's table of headers, and repeats it in a few bytes.
- 64 writes in each 100 ms are examined for being retries, on the whole node. It was 32 for each connection, which here made 27,000 a second (`8b42deb9`). That did worse, and was removed.

## Results

As `benchmarks/storms/run.sh flotilla 25000 --unary --attempt-timeout 100ms --timeout 1s --threads 28`, but with two clusters side by side, each with 14 cores for its callers.
Three nodes share one core. The surge offers 50,000 writes/s, which become 350,000 attempts. Each row is one run, and adds to the row above. Builds are without LTO.

| | Thousands acknowledged in time in each second of the surge, after its first |
|---|---|
| Unary calls without tonic | 0 to 1 |
| Headers with no allocation | 0 to 1 |
| Resting | 0 to 2 |
| The stale rule, with both its holes | 1 to 3 |
| Forwarded writes set the pace | 0 to 6 |

Then with LTO, both holes closed, and each rule switched off in turn. That machine's host was contended.

| | The surge's first three seconds | The rest of it |
|---|---|---|
| All the rules, twice | 49, 32, 14; 30, 12, 3 | 0 to 3 |
| No resting | 46, 24, 8 | 1 to 4 |
| Refusals in full | 30, 8, 3 | 0 to 2 |
| As many examined as before | 25, 6, 3 | 0 to 14, and 5 on average |
| All the rules, with 80,000 offered | 14, 0, 0 | 0 to 2 |

**The target of 12,500 is still missed.** Service is normal in the first second after the surge, in every run. What is left now, with neither of the two removed rules, was not run as a whole.
The nodes can serve 49,000 a second, and then slide to 1,000 or 2,000, which is about what the wait limit's floor of eight writes allows. The likely cause is that refusing delays each hop on the shared core,
so a write takes over 25 ms however few are in flight, and the limit shrinks in vain. That was not confirmed. The next thing to try is a limit that stops falling once that no longer shortens the wait.

## A third of the writes

In a storm the nodes' logs show leaders moving, for the reason `hot_shard`. Plain stubs go on calling the preferred leader, which then forwards. Forwarded writes count as that node's queue, but gave it no sample of their wait.
So a node that leads little keeps the pace of its worst moment, which allows eight writes at a time. Its own refusals keep the rule on, until its leaders come back. That is one node of three refusing nearly everything.

Forwarded writes now set the pace too. `a_node_that_lost_its_leaders_in_an_overload_goes_by_the_writes_that_it_forwards` has the mechanism.
This was found by reading. It fits the symptom, but the symptom was not caught in the act.

## Twice the rate on the stream

`chat` on three nodes of two cores and 40,000 shards, with data in memory: 3 s at 0.6 of a rate, 8 s at twice it, and 6 s at 0.6 again. One run each, side by side.

| Build | Rate | Served in the surge: mean, and worst second | p99 in the two seconds after it, ms |
|---|---|---|---|
| Before [one parse](parsing-once.md) | 135,000 | 235,000; 196,000 | 30, 5 |
| After | 135,000 | 244,000; 211,000 | 68, 9 |
| After | 170,000 | 244,000; 208,000 | 24, 11 |

So patient callers get more in an overload than the rate that holds, and the queue is gone within a second.
