# What a surge had freed was taken from the row cache for good

When a node takes huge pages is superseded by [the cheap gains](../decisions/cheap-gains.md).

**How it showed.** An hour of `chat-steady` began to refuse requests after 18 minutes, as its row cache shrank. At a third of the size, a load that had been
served was still refused in part five minutes after a surge. At rest, a node with `memory = "700 MiB"` kept 443 MiB beside its caches, where one without huge pages kept 266.

**The cause.** No leak. From 16,000 replicas a node uses huge pages, and returned only those that were wholly free. What stayed resident was charged to the rows.
Fewer rows meant more lookups, those filled the core, and buffers grew again.

**The fix.** Free ranges of 64 KiB go back to the kernel, on every node. The same run now keeps 291 and 332 MiB at rest, against 246 without huge pages.

That alone did not last. By default the kernel makes a split huge page whole again, eight every 10 s, and the allocator does not return twice what
it believes is gone. A process that had returned half of each of 128 huge pages had all 128 MiB back after three and a half minutes. So a node now takes huge pages only while it starts.

**The test.** `what_a_surge_has_freed_goes_back_to_the_rows_with_huge_pages_too`, in `crates/node`. It asks the kernel to make the pages whole at once.

**The cost.** Huge pages are split. Keeping them whole had [saved 1.2 µs a write](../decisions/multi-append.md) on such nodes. What is allocated after the start lies in small pages.
On a newly founded node with 40,000 replicas that left 42 MiB in huge ones, where there had been 350. All together had [saved about 5% of the CPU](../runs/scale.md#stalls-at-checkpoints-were-huge-pages).
At 20,000 writes/s, in two short runs each, the CPU was the same. The peak was not measured.

**On full cores.** That run, at 40,000 writes/s on one core a node, still refused 14,000 requests between 40 and 130 s after its surge, on a machine that was otherwise busy.
An hour at 34,000 was stopped after 17 minutes, before its surge: other work shared its cores, refusals began after five minutes, and one node's rows fell to 48 MiB.
So full cores still shrink the row cache.

## An hour with a surge

At `03b29f0`: `chat-steady` with 3.5 million rooms and 16,000 shards, at 25,000 writes/s and as many reads. Each of three nodes had an idle core, `memory = "700 MiB"`, and its disk in memory. There was no cgroup.
After 20 minutes a second client offered 80,000 more writes/s for 50 s. These are the first node's figures, in MiB, and all three's refusals.

| Seconds | Share of its core | Rows | Engine's caches | All else | Refused |
|---|---|---|---|---|---|
| 1,200 | 0.61 | 217 | 52 | 351 | None until then |
| 1,230 and 1,260 | 0.98, 0.93 | 135, 127 | 55, 57 | 446, 445 | 2.8 million |
| 1,290 | 0.60 | 133 | 58 | 415 | None |
| 3,600 | 0.62 | 133 | 96 | 415 | None since 1,260 |
| 90 s after the load | 0.07 | 128 | 94 | 322 | |

So refusals had ended 10 s after the surge did, and did not return. No node took over 660 MiB. No answer was wrong, and none of 5,000 writes that were read back was lost.
It was the only full run. One at 18,000 was stopped after three minutes, since it took only 0.4 of each core.

The rows did not get back what the surge took: all else stayed about 60 MiB higher while the load ran. The engine's caches grew with the data, but only after the rows had shrunk.
The first client was refused 52,553 times. Its p99 was 56 ms over the hour and 10 s in its worst ten seconds, and its longest stall was 2.4 s. Its report does not say when, and it shared a core with the second client.

## The same hour in a cgroup

At `648c088`, with the same load and surge. Each node had a cgroup of 800 MiB, from which it derived its `memory`, and ext4 on a drive in memory, whose page cache counted towards that limit.
No node was killed or took over 662 MiB. No answer was wrong, none of 5,000 writes that were read back was lost, and the longest stall was 2.5 s. The rows went from 236 MiB to about 130, as before.

The surge cost 2.5 million refusals, which had ended 10 s after it did. **But 85,621 more came between 2,850 and 2,880 s,** and none before or after.
The nodes had their cores to themselves, but the rest of the machine was overloaded throughout, and the kernel's threads for those drives were not pinned. The cause was not traced, and the run was not repeated.

## Three surges

The same nodes and load, for six minutes, with 80,000 more writes/s for 25 s at 110, 190 and 270 s. These are the ranges over the three nodes, in MiB.

| Seconds | Rows | Engine's caches | All else |
|---|---|---|---|
| 110, before any surge | 98 to 99, and still filling | 13 | 271 to 279 |
| 190 | 179 to 187 | 25 | 428 to 442 |
| 270 | 134 to 135 | 31 | 471 to 477 |
| 350 | 133 to 134 | 35 to 37 | 460 to 475 |
| 30 s after the load | 127 to 133 | 34 to 37 | 338 to 366 |

So it is not the data's growth that takes the rows' memory. Both runs end with 133 MiB of rows, which is about what they are left when the rest peaks at three quarters of `memory`,
the point from which freed pages go back at once. Over half of what the surges added went back at rest, and the third added nothing. That points to pages that the allocator keeps
while the load goes on, and not to a leak. It was one run with no heap profile, so a small leak is not ruled out.

## What stays open

At `9020e31d` the short run, at 52,000 writes/s on one idle core a node, refused nothing before its surge and 13,196 requests between 40 and 130 s after it. The rows had gone from 210 MiB to about 150,
and no node took over 658 MiB. That the smaller cache caused those refusals is inferred, and no further fix was tried.
`surge::a_load_that_was_served_before_a_surge_is_served_after_it` is that run, and is marked. Its rate suits the cores on which it was made. It has been run once, on a machine that had other work, and failed as expected.

## It is fragmentation

`75d7784c` prints how full the allocator's pages are. Three nodes of one shared core, with 16,000 shards and `memory = "700 MiB"`, served 16,000 writes/s, and were offered 100,000 more for 35 s.
These are one node's MiB two minutes later, from one run each.

| | All but the rows | The allocator's pages | Live in them |
|---|---|---|---|
| No surge | 311 | 229 | 185 |
| A surge | 410 | 321 | 212 |
| Threads tidy their pages a hundred times as often | 406 | 313 | |
| The same, and shards keep no spare buffers | 352 | 249 | |
| A thread does not take back a page when it frees into it | 390 | 311 | 229 |
| The same, and no spare buffers | 368 | 278 | 198 |

What is live swings by 35 MiB with each checkpoint, so little or nothing has leaked. The surge spreads the shards' buffers over half as many pages again, and a steady load then uses all of those and empties none.
Giving up the spare buffers wins back about half, but they are there to save CPU on every write.

A fixed share for the rows would have to be what a surge leaves them, 235 MiB here against 333. Every node would then always be as it now is after a surge, so that was not built.

With [smoother checkpoints](../decisions/background-bursts.md), such nodes served 20,000 writes/s for 15 minutes, and were offered 250,000 more for 20 s in the seventh.
Calls failed in four windows, a fifth took 260 ms, and none failed afterwards. Of the 49 windows after those, one passed 25 ms, where two of the 36 before had. No answer was wrong.
But the surge left its trace: the rows fell from 181 MiB to 107 and came back to about 170, all else stayed 105 MiB higher, and a node's lookups had gone from 40 a second to 250.
The marked test's load, run once by a script on idle cores, refused nothing at all up to 70 s after its surge. The rows went from 217 MiB to 152. The mark stays.
