# Snapshots read the disk many times over, so a catch-up lasted as long as the load

**How it showed.** With `memory = "128 MiB"` and a busy disk, snapshots went at 1 to 3 MB/s, and 12 shards were [not whole after 90 s](a-replay-never-ended.md#beside-a-busy-disk).
With 256 MiB and 400 shards they went at under 0.5 MB/s, and most shards were still a replica short after a minute.

**Cause.** Every job was timed, with the reads that it made. The receivers had room, and their credit lay unused. To send 1 MiB, the sender read 10 to 40 MB.
With small shards, to send half of that, it read 4 to 99 MB in up to 978 reads, one after another.

A snapshot opens a scan for each chunk and each shard. Each scan read ahead 192 KiB in every run, into a cache from which the next was meant to take it.
That cache had room for 12 of those at 128 MiB, and a partition has up to a hundred runs. So all was gone by the next scan. Scrubs, and replays of short tails, did the same, and filled the disk's time.

**Fix.** A scan shares half of that cache out among its runs, half evenly and half by their sizes. A short range takes a quarter as much, since a small shard has one in each of four families.
Below 430 MiB of `memory` the cache is larger, at the expense of indexes: twice as large up to 210 MiB.

**Test.** `scans_that_follow_on_from_each_other_read_little_twice_though_there_are_many_runs`, in the engine. Without the fix it reads 669 MB for 16.

**Runs.** "Busy" is 20 cores with 160 to 400 threads waiting for them, where the simulated drives are starved too.

| | Before | After |
|---|---|---|
| 12 shards, on four idle cores | Not whole after 90 s, in one run | Whole after 32 and 22 s. The clients had written 210 MiB, and 318 in the run before |
| 12 shards, busy | Not whole after 90 s, in two runs | The same, in two runs. The checks then stopped a node, and shards that needed it waited 9 and 14 s |
| 400 shards (`-heals-late`), busy | Not whole after 60 s, in three runs | Passed twice |

An earlier form, with a third as much for each scan and no larger cache, failed the second, and the third in one run of two.

**Cost.** Reads ahead are shorter where there are many runs. With 1.7 GiB or more that begins at about 85 runs, or 20 for a short range, and at half that for small runs beside large ones. No format changed.

A node that had missed more than the log holds was refilled with about 420 MiB, with no load, on four idle cores and a disk that other work shared. These are three runs each, from the same directories, of `03b29f0` and `71e474b`.
Times are from the start of all three nodes.

| `memory`, shards | Seconds before | After | MiB that the senders read before | After |
|---|---|---|---|---|
| 128 MiB, 12 | 6.6 to 9.3 | 2.4 to 3.4 | 7,100 | 530 |
| 512 MiB, 400 | 1.8 to 2.6 | 1.6 to 2.3 | 1,720 | 990, in a third more reads |
| 2 GiB, 12 | 1.6 to 2.3 | 1.7 to 2.6 | 450 | 505, in a sixth more reads |

## What remains

**Starved drives.** In one run, with an earlier form of the fix, shards took no writes for 97 s, as had been seen once before. All three drives then took 0.3 to 1 s for a read and 3 to 7 s for a checkpoint of 1 MiB.
Each served a few reads a second, shared by 400 shards with cold caches, by snapshots and by scrubs that came round every 20 s. Leadership went round all three nodes. No promise of seconds can be kept on such disks.

**Scrubs do not give way.** With that interval they made over half of a sender's reads. Skipping them during a refill would leave shards unchecked for another day, so they were left alone.

**A replay that is slower than its shard's writes never ends.** The test is `a_voter_that_reads_its_tail_more_slowly_than_it_is_written_becomes_complete`. Slowing the writers was not built.
A leader is not told how far a replay has got, so that needs a change of protocol. It would also let one disk set the pace of a shard that has a sound majority, down to nothing if its reads hang.
