# Storms of retries

Its allowance, and its tokens for refused calls, are superseded by [lines](lines-by-age.md).

What it says of unary calls is superseded by [a storm of unary calls](unary-storms.md).

## The problem

Three nodes share one core, and no node fails. Go callers send batches of an append and 100 increments, give each attempt 200 ms, and retry with
the same id for 8 s. They offer 0.4 of the capacity for 5 s, twice the capacity for 15 s, and 0.4 again for 30 s. At `5a2d934e` all 96 shards
acknowledged nothing for 45 s.

## The causes, as measured

These were found on a busy machine, so only their order of size counts.

1. **The limit on requests had a floor of 4,096, whatever they cost.** A node held 3,400 to 4,000 while it finished 300 to 1,000 a second, and refused
   6 requests in the first 20 s of the storm. Writes took 0.3 to 0.9 s on average, so nearly all were finished after their callers had left.
2. **A large call was decoded before it was refused or dropped.** The front end took 38% of a node's time, and its largest item was prost's `merge`.
   So it fell behind its sockets. A timeout counts from when the node reads the call, so the node could not see that wait.
3. **Each retry went through the log again,** on three nodes, only to find its first outcome there.
4. **The storm's capacity is not a constant.** With 200 patient callers and no storm, 3,213 writes/s in the first 5 s were followed by 2,264, 1,731, 1,154,
   1,386, 1,762 and 1,428 (idle machine). A million counters outgrow the processor's caches, and then checkpoints and cold reads begin. So the surge is four to six times the real
   capacity, and the "0.4" afterwards is about all of it. No admission rule can acknowledge half of the first figure throughout.

## The design

- **The wait limit** (`admission/wait_limit.rs`). Each write reports how many were ahead of it and how long it took. A new one is taken if, at the
  median pace, it needs at most a quarter of its own timeout. Patient callers are as they were, and an ordinary write pays one load.
- **Shedding** reads only a call's tag, kind and id. A unary write is refused before it is routed. A connection that has not run dry for half of a
  timeout has all such writes refused.
- **Expired calls are dropped** before they are parsed, and refusals are held back for half of the timeout.
- **Retries** are answered from memory, or joined to their entry. Three for each write may pass the wait limit. Otherwise, with twenty attempts for each
  free place, a finished write would seldom be acknowledged.
- **The clients' allowance.** They already had a budget for their own retries, but for writes in doubt. A caller's retries look like new writes, though.
  So while a node refuses, it is sent three writes for each that it answers, with those in doubt first.

## Results

**At `66bcc073`,** in acknowledged writes/s for each 5 s, on a machine that ran only these cases, three or four side by side. Its host was contended.
Each row is one run. Rules were switched off in a build that had a switch for each.

| Go callers | First capacity | The surge | 15 to 30 s after it, of what was offered | Shards silent for over 5 s; the longest |
|---|---|---|---|---|
| 200 ms | 3,446 | 1,114, 218, 574 | 977, 854, 854 of 1,378 | 0; 3.9 s |
| The same again | 3,320 | 1,363, 935, 1,069 | 1,403, 1,101, 1,339 of 1,328 | 0; 2.3 s |
| 2 s | 3,402 | 1,066, 1,046, 1,078 | 1,480, 1,260, 1,029 of 1,361 | 0; 5.0 s |
| The same again | 3,505 | 1,571, 1,104, 1,418 | 1,671, 1,302, 1,644 of 1,402 | 0; 2.2 s |
| 100 ms | 2,805 | 825, 499, 583 | 1,151, 750, 758 of 1,122 | 0; 3.6 s |
| 200 ms, with no wait limit | 3,234 | 222, 239, 42 | 64, 79, 41 | 96; 23.0 s |
| 200 ms, with no allowance | 3,218 | 949, 66, 6 | 1,016, 1,148, 1,355 | 95; 12.9 s |
| 200 ms, with every retry in the log and none let past | 3,163 | 940, 756, 1,019 | 1,254, 1,203, 1,173 | 0; 2.2 s |

So the wait limit and the allowance are each needed. What the handling of retries adds here is within the noise.

`flotilla bench` with `workloads/retry-storm.toml`, attempts of 100 ms and 3 s in all, got no wrong answer. The capacity is the best second of a ramp.

| Writes | Capacity | The surge | 15 to 30 s after it, of what was offered | Longest silence |
|---|---|---|---|---|
| Appends. The generator ran up to 2 s late | 97,816 | 29,795, 28,435, 25,180 | 38,945, 38,799, 39,645 of 39,126 | 6.2 s |
| Guarded | 44,624 | 3,848, 3,752, 2,045 | 16,175, 9,848, 8,177 of 17,850 | 3.0 s |
| Unary appends | 36,052 | 588, 0, 0 | 0, 0, 58 of 14,421 | 45 s |

**Unary calls still collapse.** In a profile of that case the front end had 88% of the core, mostly for HTTP/2's headers and for allocation. A refusal would have to be made
before a call's headers become a map. The guarded writes' reads are not limited by their wait, which may be why they do badly.

**Earlier,** on an idle machine, one run each, in acknowledged writes/s for each 5 s. The build was a little before the last: it lacked the cap on the
time with no queue, and a lock that keeps Go's new writes from delaying its replies. The last four rows also still aimed at half of the timeout.

| Callers | First capacity | The surge | 15 to 30 s after it, and what was offered | Shards silent for 5 s |
|---|---|---|---|---|
| `5a2d934e`, 200 ms (busy machine) | 2,995 | 42, 68, 26 | 0, 0, 0 of 1,198 | 96 |
| 200 ms | 3,582 | 1,009, 1,255, 951 | 1,258, 1,410, 1,310 of 1,433 | 0; longest 2.4 s |
| 2 s | 3,557 | 1,585, 1,022, 1,056 | 1,772, 1,561, 1,321 of 1,423 | 0; longest 3.9 s |
| 100 ms | 3,540 | 918, 265, 154 | 1,263, 1,183, 1,303 of 1,416 | 10; 5.4 s |
| 100 ms, batches of 11 | 17,465 | 9,508, 60, 12 | 4,523, 4,216, 4,176 of 6,986 | 92 |
| grpc-go stubs, 2 s | 3,312 | 1,858, 869, 661 | 1,126, 1,554, 1,338 of 1,325 | 34; 8.0 s |
| grpc-go stubs, 100 ms | 3,135 | 853, 16, 0 | 591, 298, 338 of 1,254 | 96 |

So the stream no longer stops at 200 ms and 2 s, but **half of the first capacity was not reached.** In the surge the callers' own process ran up to 0.5 s late.

**What each rule gains, in the simulator.** Applying takes 2.5 ms, so the capacity is 400 writes/s. Twice that is offered for 10 s, by callers with no allowance.
The figures are the means of the surge's last 4 s, and of the last 3 s of the run, when 160 are offered.

| | 100 ms | 200 ms, guarded | 1 s |
|---|---|---|---|
| Neither rule | 0, 0 | 0, 0 | 0, 0 |
| Retries from memory, and joined | 73, 316 | 208, 284 | 181, 0 |
| The wait limit too | Over 320, 160 | Over 320, 160 | Over 320, 160 |

Dropping, shedding and holding refusals back were not measured by themselves, nor was the cost to an ordinary write.

## What failed, and wrong guesses

All but one were mended before they were committed. The figures are acknowledged writes/s in the surge's three periods of 5 s, from single runs on an idle machine unless they say otherwise.

| Tried | What happened |
|---|---|
| The nodes' rules alone, at half of the timeout | 1,568, 787, 90. The callers' 140,000 attempts a second starved their own process, and replies were read late |
| Go's client refuses at once, after measuring the request | 1,037, 61, 57. Quick refusals made the callers spin faster, at up to 270,000 a second. It now holds its refusal back, and refuses before it measures |
| Half of the timeout as the target | 1,398, 238, 575, against 1,009, 1,255, 951 for a quarter. With 2 s, 1,653, 1,181, 1,037 against 1,585, 1,022, 1,056 |
| Any number of retries may pass | Unary callers who heard nothing in time were all let past in the end: a node answered 9,000 from memory in 10 s, and none was in time (busy machine) |
| Joined retries count as queue, and as samples | In the simulator they made the pace look twenty times better than it was, and useful work went to zero. The host now marks their tickets |
| The time with no queue is learnt whenever few are in flight | A node at its floor waits behind the other nodes' queues, takes that for slowness, and outbids them: zero again, after 6 simulated seconds. It is now capped by the timeout |
| A quarter of the timeout on any node (this one was committed, as `1513466a`) | The fault runs caught it. Beside a dead node, flushes of 400 ms made writes take 1.6 s, and 95% of those with 3 s were refused: 16 shards stalled for up to 7.1 s. Patient writes kept the queue long, so the time with no queue was never learnt. The quarter now holds only for a host that is in turns for 60% of its time. In the storm that was 70 to 87% |
| Joining, and nothing more | A write whose append was lost stalled for over 5 s beside a lossy voter. Its retries' new entries had been what showed the loss. A join now brings the leader's tick forward |

Little's law on the whole node was rejected on paper: one stuck shard with 4,096 patient requests would have had every impatient write refused. So was
a fixed target of 50 ms for all, which refuses patient callers of a slow disk.

## Refusing by the headers

In the unary storm, megabytes lay unread in the nodes' sockets. Each refusal made a map of headers, a request, a future and a timer, and kept them for 50 ms.
Now HTTP/2 asks the service as soon as a block's fields are decoded. A refused call is a few words in a list, with one timer for the connection.
Each connection still has 32 such writes read in each 100 ms, so that a few callers' retries pass as before. The library's Huffman decoder took 5 to 8% of the node, and ours takes 4%.

The two changes were measured only together, in turn with `02fb91f1`, three times each, without LTO:

```sh
benchmarks/storms/run.sh flotilla 25000 --unary --attempt-timeout 100ms --timeout 1s --threads 28 --duration 50s
```

| | Before | After |
|---|---|---|
| Acknowledged in the surge, of 355,000 attempts a second on one core | Under 500 a second | Under 500 a second |
| Seconds after it until all 10,000 a second are served again | 9, 21, and not in 30 (that run's host was short of CPU) | 2, 3, and not in 30 |
| Longest silence of a shard, s | 24, 35, 45 | 17, 22, 32 |
| The front end's share of a node in the surge | 99% | 95% |
| The kernel's share | 21 to 24% | 41 to 46% |

**So recovery is quicker, and the surge is still lost.** We had guessed that a refusal would fall to 0.5 µs. The core has 2.8 µs for each attempt, and the front end still takes nearly all of it.
What we saved went to the kernel, where the largest item is a lock's release, probably in waking the callers. It seems that a node which keeps up reads and writes its 28 sockets in smaller pieces, and so never has time to spare.
The next thing to try is to read a connection that is being refused only once in each period, and to give the host its share of the core first.

Lowering HTTP/2's limit on streams was rejected on paper. The queue would move into the callers' libraries, where each call would reach the front just as its time ran out.

**One state is not explained.** In three of the six runs, with both builds, about 7,000 of 10,000 writes a second were served for 4 to 27 s on end, once before the surge. That is what one node refusing nearly everything would give.

## What stays open

- **Plain stubs with no budget can bury their own process.** With grpc-go at 45,000 to 80,000 attempts a second, megabytes of replies lay unread in its sockets while the nodes' were empty.
- **Narrow links.** With 80 kB/s between simulated nodes, attempts of 1 s kept 75 to 100% of the capacity after the first 2 s. Attempts of 100 and 200 ms got 6 to 110% from second to second,
  and leaders moved. That was before the last changes to the limit, and has no test. A commit needs only one follower, so the limit cannot see the other's queue.
- Patient callers can keep a queue that shuts out impatient ones. Ordering unproposed writes by deadline would mend that.

Retries that stay out of the log change every story's timing. One story then showed that a disk with syncs of up to 300 ms was noticed as slow only by luck, while its refill
outran compaction. A quarter of the usual threshold now counts when compaction is behind.
