# Floods take a small node past its `memory`

**Found by** a review (J40), and reproduced by a run. It is open, as `small-node-passes-memory`.

**How it shows.** 96 connections send appends of 1 MB, batches of 2,000 puts and large reads to one of three nodes, beside 150 streams that nobody reads.
These are the peaks in MiB, of that node and the others. Each row is one run of 8 s, on three cores of a busy machine.

| `memory` | Load or change | Peaks | Entries applied |
|---|---|---|---|
| 128 | All kinds | 174, 120, 140 | 1,289 |
| 128 | The same, twice more | 190, 137, 165 and 185, 146, 151 | 1,532 and 1,006 |
| 128 | Only the puts | 150, 135, 142 | 2,257 |
| 128 | Only the appends, or only the reads | At most 109 | |
| 256 | All kinds, twice | 254, 193, 217 and 214, 197, 203 | 1,435 and 1,133 |
| 512 | All kinds | 368, 303, 312 | 1,378 |
| 2,048 | All kinds, with 1,200 unread streams, for 20 s | 485, 229, 321 | 93 |

The last row's few entries were not traced. At 2 GiB the scripts of X1, X2, X3, X5 and X11 took a node to at most 147 MiB, in one run each.

**Cause.** No one budget. About 23 MiB are the program's own pages. Followers with no client pass 128 too: one had 88 MiB live in its heap, of which 34 were a few blocks of over 2 MiB.
Some thirty buffers have a fixed size or floor of 1 to 32 MiB, in the WAL, the links, the engine and the front end, so that the largest message fits. The shares leave them nothing.

**Test.** `surge::floods_of_every_kind_at_once_take_no_small_node_past_its_memory`, marked.

**Tried, and failed,** at 128 MiB:

| Attempt | Peaks | Entries applied |
|---|---|---|
| The allocator tidies a thousand times as often, by its environment. The node may have overridden that | 178, 142, 138 | 1,315 |
| Checkpoints of 2 MiB | 148, 113, 135 | 1,290 |
| The budgets for requests and buffers shrink to a quarter while the process is within 32 MiB of `memory` | 125, 105, 121 and 139, 104, 107 | 142 and 69 |
| Both of those | 126, 90, 119 and 128, 86, 131 | 69 and 65 |

So shrinking the budgets starves writes, since such a node is always within 32 MiB, and still does not hold the limit. What is left to try is to size each of those buffers by `memory`.
