# An independent check of format 6

An independent test recorded clients' requests at `a5445271`, and judged the record against the promises: 39 runs, 646 faults, 1.7 million answers and 710,000 deliveries.
It found no lost write, wrong answer or crash, and no run was undecided. Five runs were founded by 0.2.0, mixed the two builds, and were finalized beside a fault.

Five runs failed:

| Runs | What failed | Verdict |
|---|---|---|
| One, with backups | The order of `append_at` | The checker had the rule of format 5 |
| One with bursts and churn, and one with a needless `recover` | The cluster was not whole 90 s after the last fault. In the first, writes stalled for 9 s | Not traced. Catch-up ran at 40 to 350 KiB/s on crowded cores and FUSE disks. Four simpler scenes healed in 1 to 41 s, so the harness is not ruled out |
| Two | A plain call waited 5.0 and 5.5 s | Doubtful: the judge itself waited half a second for a core |

## Leads

The first has not been repeated or traced. Those of `status`, restores and imports [are fixed](../bugs/leads-of-restores-and-imports.md).

- At `780e030e`, one run with snapshots in turn was not whole after 90 s either, and stalled for 10.7 s. It shared three cores with another run.
- Purges took 56 and 85 s after a needless `recover`, and 31 s after a restart. They usually take 4 to 10 s. [Those times fit a slow catch-up](leads-on-disks.md#slow-purges).
- Once, `recover` failed beside frozen nodes, and nothing was served afterwards. In 24 more runs, one to three of five nodes were frozen before or during it, in half of them just after reboots. Every shard served after each thaw.
  By reading it takes a freeze between a fence and its rescue, after which the manual says to run it again.
- `status` showed no shard as leaderless during an interrupted restore.
- Twice, a decommissioned node was still running at the end of a run. One that was frozen, cut off or killed meanwhile exited within half a second of its return. One that was emptied waits, and logs why, as it is meant to.
- By reading, a running `restore --partition` undoes a drop, and an import's ledger outgrows its key at about 9,000 parts.
- A backup of format 6 that is restored into a cluster of format 5 is refused only once the shards have been claimed. They then serve nothing until the upgrade is finalized and the restore is run again.

## A second check

An independent test recorded 21 runs at `a3e3e539`: 584 faults and 1.77 million answers. It found no stale read and no lost write, but for RB1. Seven runs failed, on a machine whose load was 160 to 240.

| Runs | What failed | Verdict |
|---|---|---|
| Two, with needless `recover`s | Feeds stalled, and a replica stayed log-only for over 90 s | Slow disks. Very probably RC1, and a replay that never ended. Both have fixes |
| One, with bursts and backups | Stalls of 20 to 28 s, and ten rooms were not read back in time | **Undecided,** and its disks are gone. Three repeats read every room back. One of them had a late feed, which was not traced |
| One, with bursts and churn | A shard was `OVERLOADED` for 5.6 s | Not traced |
| Three | Dated streams, and an error's text | The judge's mistakes, as far as they were examined |
