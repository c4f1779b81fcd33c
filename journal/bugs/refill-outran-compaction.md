# A fast refill could outrun compaction

**The suspicion** was that two large compactions take both threads during a refill, so that small ones wait until writes are refused. That is not the cause, but trying it showed another.

**The trial.** The real engine took a refill of 48 GiB on a simulated disk, with every size divided by 64, and with a node's fan-ins. A tenth was keys and the rest records, in the order of their shards. There were no other writes.
Time was virtual: checkpoints came at a fixed rate, and each thread compacted at a fixed speed. The last two columns are the seconds spent at a debt of 1.

| Checkpoint, MiB | Refill, MiB/s | A thread, MiB/s | It took, s | Two threads | Three |
|---|---|---|---|---|---|
| 128 | 512 | 100 | 96 | 0 | 0 |
| 32 | 250 | 100 | 197 | 0 | 0 |
| 32 | 512 | 200 | 96 | 0 | 0 |
| 32 | 512 | 100 | 96 | 19 | 14 |
| 8 | 250 | 200 | 197 | 73 | 71 |
| 8 | 250 | 100 | 197 | 101 | 102 |

With two threads, the debt did not reach 1 in the last two rows' cases if the store was 12 GiB, or the refill 100 MiB/s. Two compactions did keep all others waiting, for up to 6.7 s, but a third thread hardly helped.

**Cause.** A refill adds its runs to one partition at a time, and only one job can work on a partition. Compaction debt slows writers, but holds a catch-up back only on a node whose syncs are slow.
At a debt of 1 a node takes no entries. In the three rows that reached it, that lasted up to 6, 11 and 24 s on end. A shard that needs the node, because another replica is down, would wait as long.

**No real node has shown it.** One with checkpoints of 8 MiB, its data in memory, and partitions forced to 1 GiB was refilled with 2 GB at 145 MB/s. It had at most 57 runs in a partition, and a debt of 0.02. No store of the model's size was tried.

**A first fix was not kept.** A catch-up that no shard waits for was held back above a debt of a half, on any disk. In the model the debt then stayed at 0.54, and the refill took up to twice as long.
But the simulator's `catch_up::a_voter_that_drops_entries_now_and_then_during_its_refill_is_refilled` failed, since its catch-up no longer ended, and a node that stays in debt would never be refilled.

**That was a wrong guess.** The story failed for [another bug](a-copy-began-again-and-again.md), which the change of timing had only uncovered.

**Fix.** It was `refill-outruns-compaction`. Above a debt of 0.85, a node grants no catch-up that no shard waits for. Writers are slowed from 0.75, so a cluster at its limit stays below that. The model was not run again.

**Test.** `resources::a_refill_on_a_quick_disk_waits_while_compaction_is_far_behind`.

**Cost.** A refill goes no faster than compaction. A node that live writes alone keep above 0.85 is not refilled until they ease.
