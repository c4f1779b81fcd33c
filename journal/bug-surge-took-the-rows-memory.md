# What a surge had freed was taken from the row cache for good

**How it showed.** An hour of `chat-steady` began to refuse requests after 18 minutes, as its row cache shrank. At a third of the size, a load that had been
served was still refused in part five minutes after a surge. At rest, a node with `memory = "700 MiB"` kept 443 MiB beside its caches, where one without huge pages kept 266.

**The cause.** No leak. From 16,000 replicas a node uses huge pages, and returned only those that were wholly free. What stayed resident was charged to the rows.
Fewer rows meant more lookups, those filled the core, and buffers grew again.

**The fix.** Free ranges of 64 KiB go back to the kernel, on every node. The same run now keeps 291 and 332 MiB at rest, against 246 without huge pages.

**The test.** `what_a_surge_has_freed_goes_back_to_the_rows_with_huge_pages_too`, in `crates/node`.

**The cost.** Huge pages are split. Keeping them whole had [saved 1.2 µs a write](multi-append.md) on such nodes.

**What is not shown.** That run, at 40,000 writes/s on one core a node, still refused 14,000 requests between 40 and 130 s after its surge, on a machine that was otherwise busy.
An hour at 34,000 was stopped after 17 minutes, before its surge: other work shared its cores, refusals began after five minutes, and one node's rows fell to 48 MiB.
So full cores still shrink the row cache. No hour with a surge has been run on idle cores.
