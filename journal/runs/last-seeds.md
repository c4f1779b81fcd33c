# The last seeds, and what each failure was

## Four that had been left unmarked

None lost a write or gave a wrong answer.

| Seed | Cause | Known issue |
|---|---|---|
| 4000013010573 | All three disks take 250 to 370 ms for a read. The leader applies about ten entries a second, and stays 20 or more behind its commit index. It hands over after 5 s, to a follower that is further behind | `slow-reads-on-all`, which is new |
| 4000013011351 | It passes now, by timing alone, and was not replayed on the older code. [Then](../decisions/straight-to-segments.md) it looked like the one above | None |
| 4000014003210 | The leader's frames take up to 500 ms. One follower grants the other's pre-vote, hears the leader 0.2 ms later, and so ignores the real vote. The higher term deposes the leader, which wins again over its slow links | `borderline-leader`, step for step |
| 4000021006880 | A checkpoint of up to 16 s outlives the fault that slowed it. Its node's buffers fill 2.9 s after the last fault has healed, and it refuses writes. It hands over 2 s later, as it should. The check counts from the last fault, so its probe had only those 2 s | `slow-checkpoints` |

In the last one no write waited 5 s, so the check asks for more than the promise does. We did not loosen it.

## Fresh seeds

Of 30,000 from 4000030000000, just after the last sound learner was mended, 29,994 pass. Of the first 37,500 from 4000030100000, at `ffd63f5b`, 37,495 pass. That is far short of the 200,000 that we wanted, since the machine was busy. Seeds from 4000031000000 on are of shorter runs beside these.
No failure was a lost write or a wrong answer. A stall ends its seed before the history is judged, so each that stalls at `ffd63f5b` was also run on to its end, and broke no other promise.

| Seeds | Cause | Known issue |
|---|---|---|
| 4000030001286, 4000030003245, 4000032000877, 4000030116021, 4000030120507, 4000030133150 | One replica is away, with a sound copy. The next is damaged, and its WAL no longer has what the third lacks | `damage-beside-dead` |
| 4000030023613, 4000031002326, 4000030122326 | The leader's link carries 32 to 256 KiB/s, and values have up to 1 MiB | `large-write-blocks` |
| 4000030016389 | The leader's reads take up to 465 ms. It is kept, with 16 committed entries to apply | `slow-leader-kept` |
| 4000030120254 | As a cut heals, a voter at 512 bytes a second wins the pre-vote. The other two elect a leader 4.9 s later | `crawling-candidate` |
| 4000030138046 | A shard grows from two voters to three. The leader commits the end of the joint step, and is cut off before it can say so. The others hold that entry, but members change only at a commit, so they still need both old voters | `growth-cut-short`, which is new |
| 4000032002195 | A node is vouched for while its disk hangs, is killed, and rightly starts unproved. The check took any turn to save a vouch, and has been mended | None |
| 4000030013496 | The last check writes to 21 shards at once, and wants all on the fast path. With checkpoints of 32 KiB that take 350 ms, those writes are themselves an overload, and some are refused | None. The check is unchanged |
| 4000030029786 | The last check wants two quiet seconds within a minute. Of 400 idle shards, 267 log a tick in that minute, each at its own time and nearly all only once | None. The check is unchanged |

In 4000030116021 the leader's report said that its WAL began at entry 84, and the follower lacked 86. That looked like a new bug. But a replica learns that the WAL has dropped entries only from a scan, and this one's scan found them gone.

## Planted bugs

The 42 that are new or rewritten since `9c574035`, or lie in a file that has changed since, were all caught at `ffd63f5b`.

## The model, through four voters

[A stopped leader now promotes a learner](../bugs/the-last-sound-copy-was-a-learner.md), so the model of log-only voters gained a second change of members: from three voters to four, and on to either three.
At first only 4 walks in 6,000 ended that change with a replica still log-only. We guessed that writes used up the short log, and kept entries free for the changes, which made no difference.
Walks now shun refills, and changes while all are complete, and 215 in 6,000 get there. The test fails if none does.

1,800,000 such walks pass, and so do three full searches of 21 to 43 million states: both changes in one term, and the first in two. The other larger searches pass too. The three largest, which take over an hour, were not run.

## The fuzzers

Feed cursors, imported files, replies and maps had no fuzzer, and now have. Each target then ran for two minutes at `ffd63f5b`, on one core of an overloaded machine.

| Target | Executions | Edges | Target | Executions | Edges |
|---|---:|---:|---|---:|---:|
| `backup` | 3,794,233 | 5,101 | `import` | 4,636,496 | 2,358 |
| `commands` | 42,520 | 6,753 | `link` | 2,013,427 | 2,255 |
| `engine` | 2,496 | 9,849 | `maps` | 2,954,073 | 1,579 |
| `feed` | 2,785,981 | 2,260 | `recovery`, again | 429,022 | 7,698 |
| `gateway` | 1,473,621 | 3,960 | `replies` | 6,261,317 | 1,923 |
| `host` | 4,657 | 18,031 | `requests` | 1,960,795 | 7,790 |
| `http2` | 311,507 | 1,601 | `snapshot` | 91,941 | 6,535 |

`recovery` failed at first by its own fault. A replica refused a logged command whose seal was broken, and the fuzzer took that for bad state in the engine.

**`blocks` failed,** which was the known issue `forged-blocks`. The engine believed a block that passes its checksum. Each time we mended one place, the fuzzer found the next within two minutes:

1. A key outside its partition trips an assertion when a compaction ends.
2. A key beyond its run's last segment makes a purge index out of bounds.
3. A run that is dated after its manifest overflows a subtraction, where overflow is checked.
4. A root may give a record any length up to 4 GiB, and the process then passes the fuzzer's 2 GiB.

All four are now errors. We did not check every block's keys against its index, which would cost each read something. A compaction checks its output's bounds once, and a purge the keys that it removes.
A manifest's dates are checked when it is opened, and a read of over 4 MiB first asks how long its file is.
The fuzzer then found two more. A root's generation could overflow. And freeing an extent that lay far beyond its file made the file that long. We first blamed a filter's length for that memory, but the filters' budget already bounds it.
With all six mended, `blocks` ran for 20 minutes without a failure: 1,586,900 executions, and 7,652 edges.

In format 2 the six targets of that time each ran for ten minutes without a failure, `host` making 93,008 executions and `link` 25 million. With the check on membership entries taken out of `format/run.rs`, `host` failed within a minute.

## The rest of the run

It went on to 102,500 seeds, of which seven more were seen to fail. The other seeds below are from shorter runs. Those from 4000050000000 replay on the code that brought [pieces](../decisions/pieces.md), and the rest on `21f8c48c`.
None lost a write or gave a wrong answer.

| Seed | Cause | Known issue |
|---|---|---|
| 4000030140990 | One node is out of space. The next is damaged, and its WAL begins at entry 26. The third is log-only, with its state at entry 3 | `damage-beside-dead` |
| 4000030174411 | The leader retires, and its successor proves damaged. That one's WAL begins at 7, and the third's log ends at 4 | `damage-beside-dead` |
| 4000035002925 | One node is cut off. The leader is damaged, its WAL begins at 115, and the third's log ends at 107 | `damage-beside-dead` |
| 4000030169055, 4000030202205 | The leader's reads take up to 1.1 s, or 0.6 s, and keep ending. It answers most writes after 0.5 to 1.7 s, and would hand over only for a backlog that is 2 s old | `slow-leader-kept` |
| 4000030145087 | A node restarts 0.1 s before its slow checkpoints heal, and ends no checkpoint in the next 5 s. It is handed eight shards, refuses writes 20 ms after the last, and hands that one on 1.9 s later | `slow-checkpoints` |
| 4000030188855 | The leader ends no checkpoint for 9 s, of which 5 are after the last fault. It refuses the probe for 2 s, and its successor is elected 24 ms before the check gives up | `slow-checkpoints` |
| 4000030199993 | One replica is in quarantine. The other follower lacks an entry of 1.4 MB, and its link carries 256 KiB/s. Heartbeats wait behind the catch-up, so the leader steps down too | `large-write-blocks` |
| 4000050003384 | Values have up to 1 MiB, the leader's link carries 256 KiB/s, and one follower's 512 bytes a second. 18 entries wait to cross | `large-write-blocks` |
| 4000050006017 | A voter at 2 KiB/s has the longest complete log, and wins as a cut heals. It takes 1.9 s to send a follower 17 entries, and is still sending the next, of 3.6 kB | `crawling-candidate` |
| 4000036400663 | As 4000030029786: after the last check's own writes, each of 201 shards logs a tick or two, spread over the minute in which the check wants two quiet seconds. From reading, each forgets that write's id by its own confirmed clock, which faults have set back by different amounts | None. The check is unchanged |
| 4000036400351 | The simulator destroyed two of three copies: see below | None. The check has been mended |

### A stall that never ended

4000036400351 failed even with stalls excused. Every fault had healed, and the directory had one voter and two replicas in quarantine.
One node had lost its engine, and a second lost its own 0.12 s later. A seed may do that only once every shard is whole again.
But the directory was idle, so its quarantined replica had the leader's term and last entry, and passed for refilled. The shard was right to wait for `recover`.

The same test says whether a cluster has settled, so it could also have missed an idle replica that stayed in quarantine for good. It now counts no such replica.
In that seed the directory is then refilled in 0.5 s.

## Fresh seeds after 0.2.0

These ran at the lowest priority on a busy machine, and again fall far short of 200,000. Each chunk begins at a multiple of 2,000. The first had 2,000 seeds, and the others 500.
A seed costs 0.33 core-seconds with thin LTO, and 0.53 in an incremental build without it.

| Commit | First seeds of the chunks | Passed | Failed |
|---|---|---:|---:|
| `b26ddcd3` | 4000040000000 | 2,000 | 0 |
| `c2f40139` | 4000040002000 | 500 | 0 |
| `deb8527b` | 4000040004000, 4000040006000, 4000016502000, 4000034500000 | 2,000 | 0 |
| `ab46f832` | 4000040008000 to 4000040040000 | 8,497 | 3 |
| `ab46f832` | 4000016504000 to 4000016512000, with feeds | 2,499 | 1 |
| `ab46f832` | 4000034502000 to 4000034512000, with crowds | 2,999 | 1 |
| `40681863` | 4000040042000 to 4000040048000, 4000016514000, 4000034514000 | 2,998 | 2 |

Six of the 21,500 stalled, and pass with stalls excused. All seven failures but 4000040044451 come at the same instant on `21f8c48c`.
The 2,500 seeds on `c2f40139` and `deb8527b` passed although that code had the bug that `ab46f832` mended, which needs very many request ids of one millisecond.

| Seed | Cause | Known issue |
|---|---|---|
| 4000040018232, 4000040040042 | One node is paused, or has no power. The leader is damaged, and its WAL begins at entry 11, or 62. The third is log-only, with its state at 8, or 28 | `damage-beside-dead` |
| 4000016504487 | A voter with a link of 2 KiB/s and a hung disk asks for pre-votes as another restarts. The other two make way, and elect a leader after 4.9 s | `crawling-candidate` |
| 4000040044451 | The leader's reads take up to 653 ms. It is kept, with 13 entries to apply | `slow-leader-kept` |
| 4000040046263 | The leader's reads take up to 2 s. It finishes a move, and hands over 4.9 s after the last fault, with 9 entries to apply | `slow-leader-kept` |
| 4000040026135 | See below | `deaf-candidate`, which is new |
| 4000034506463 | Every node's clock is eight years behind, so a leader begins a turn in which it rightly refuses an id as from the future. It is paused in that turn for 24 s. The clocks are mended meanwhile, and the check excuses its peers' clocks for only 5 s | None. The check is unchanged |

### A deaf candidate

In 4000040026135 a cut of 3 s heals, and 45 ms later node 1 stops receiving, though it still sends. It has the longest log, and asks for pre-votes about once a second.
Node 2 grants each and makes way, and never asks for itself. Node 3 asks, but its log is too short. Writes resume after between 5 and 6 s.

A deaf node should fall silent after 750 ms, and a voter makes way for only 300 to 600 ms. But both waits grow by twice the peer's lag.
From reading, the frames that the cut had held back made that lag look like seconds, and no later round trip corrected it. No fix was tried.

## On the final code

Of 30,000 fresh seeds at `e283c9b6`, 29,988 pass. Of 8,000 more at `40681863`, just before it, 7,998 pass. That is still far short of 200,000.
All fourteen failures are stalls, and each passes every other check when it is run to its end. We read only the faults in force, so **none is traced or marked.**

| Seeds | In force | Looks like |
|---|---|---|
| 4000040058096, 4000040062056 | The leader's reads take up to 440 and 490 ms | `slow-leader-kept` |
| 4000034516634 | One replica is paused, one is damaged and one is log-only | `damage-beside-dead` |
| 4000016518718 | One node is cut off, and the other two have no leader | |
| 4000040051047 | The leader has a narrow link, and a disk that hangs by turns | |
| 4000051000686, 4000051000902, 4000051001263, 4000051002062, 4000051002445, 4000051002945, 4000051003270, 4000051004031, 4000051004508 | Links of 2 KiB/s to 1 MiB/s | `large-write-blocks`, `crawling-candidate` |

The last row is of 6,000 seeds with many pieces, which draw narrow links far more often. Of the other five, all but 4000040051047 fail on the code from before pieces too.
