# A large store on a real node

The targets for [sealed history](../decisions/sealed-history.md) and [landmarks](../decisions/landmarks.md) are for 200 million messages in 100,000 rooms, with `memory` of 800 MiB. Until now they had been measured only in process, at a fortieth of that.
**This is two fifths of it, which is what the disk allowed:** 80 million messages in 40,000 rooms, on 160 shards, with `memory` of 320 MiB. Each write was a JSON message of 201 bytes and a cursor, and request ids lasted a minute.

It was one node, in one run, on two cores that it shared with its load and at times with compilers. So trust the counts, and not the times. The build had the first of [the changes to the engine's policy](../decisions/what-the-engine-costs.md). Release 0.3 was not run on this store:
its figures are of 205 million messages in ten million rooms.

| | Release 0.3 | Straight after the fill | After a purge | Target |
|---|---|---|---|---|
| Reads for a cold room's latest 50 | 11 | **17** | 2.4 | 4 |
| For an old page | 29 | **7.7** | 2.4 | 3 |
| For a page by date | Far more | **11** | 3.8 | 10 |
| `state/` for each message, bytes | 137, of records alone | 155 | 97 | Under 103 |
| The most runs in a partition | | 140 to 113 | 3 | |
| A purge after 12,000 erasures: GB read, written | 59, 28 for 28,644 | Not measured | 1.3, 0.78 | Under 0.8 written, at this size |
| A whole backup reads, as a multiple of the store | 7 to 10 | | 1.08 | 1.2 |
| An empty increment reads | All | | 0.5% | Under 2% |
| Listing 11 rooms reads | All | | 0.4% | |

**The targets are for a store that has had no purge, and that was not shown.** The two columns are its worst and its best.

- The fill ran at 98,000 writes/s and kept both cores full, so compaction, which is niced, got a quarter of one. It ended with 3.9 GB due, 192 runs in a partition and only 3.2 GB sealed. No write was refused.
- A mistake in the script then began a purge before compaction had caught up, so the settled store was never seen. In process, at a fortieth of the size, that took 6.4 reads for the latest 50, and 2.9 once lookups had paid for merges.
- That first purge had to merge every partition. It had not ended after 14 minutes beside compilers that left it next to no CPU, though the store was merged by then. The one in the table is the second, and took 21 s of CPU.
- The second purge meets its target by 3%. The erased records' chunks are about 0.1 GB of what it wrote, by estimate. The rest is the 0.7 GB that stays inline, since nearly every segment of that has an erased record. That part grows with the rooms and not with their history.
- A backup's CPU is 90 s in the node and 180 s in the command, which compresses again what the node has just expanded. An increment's command still reads the earlier backup whole.

## Sealing's planted bugs

All seven had only been seen to apply. They were run in one build, each behind a switch. Five were caught by their tests, and `purge-trusts-a-chunks-outline` by the fourth seed.
**`sealer-joins-installed-packs` escaped.** Its test gave the log a head of one record, which no chunk could share. The test now also has a head of small records that arrives before format 7 is in force, and catches it.

## What stands in the way

A writer that fills every core starves compaction for a long time before anything slows it, since debt counts only from 40 runs and one and a half times overdue. Reads are then four times their target. Slowing writers sooner would trade a bulk load's time for its readers', and was not tried.
