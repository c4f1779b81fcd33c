# Failures at the peak again: twelve nodes, `fleet`, a flood, and 1,000 nodes

This follows [the drills on four small nodes](the-peak-on-one-machine.md). *Before* is `bc812bbd`, and *after* adds [convoys](../decisions/convoys.md) and the changes below.

All figures are **measured, and nearly all once,** so they fall short of the three runs that the targets ask for. Nodes had one core each and data in memory, and builds had no LTO across crates. No answer was wrong.
The *idle machine* had 32 virtual cores and ran two to five clusters side by side, and its host took up to 5% of its time. The *shared* one gave ten cores beside many builds, and ran an earlier state of the same changes on `09a65b19`.

On the idle machine four nodes held 82,500 writes/s of `chat` and twelve held 225,000, in steps of 3 s. Three of the four held 90,000 and served 179,000, so that search is rough.

| Case | Nodes | Before | After | Target | |
|---|---|---|---|---|---|
| Frozen for 20 s at 85%: stall, and whole after | 4 | | 1.01 s, 8.5 s | 1 s, 12 s | The stall is missed by 7 ms |
| | 12, a rack | 0.95 s, 15.8 s | 0.97 s, 8.5 s | | Met |
| | 4, `fleet` † | | 0.66 s, 8.5 s | | Met |
| Killed for 20 s at 85% | 4 | 0.37 s, 13.5 s | 0.96 s, 9.8 s | | Met |
| | 12, a rack | | 0.36 s, 8.8 s | | Met |
| Failed calls in all of those | | None | None | None | Met |
| Destroyed at 60%: worst later window, and whole after | 4 | 334 ms, over 64 s | 328 ms, over 64 s | 50 ms, 90 s | Missed |
| | 4, shared | 85 ms | 61 ms | | Missed |
| | 12 | | 59 ms, 10 s | | Missed by 9 ms |
| Failed calls in those | | None | None | None | Met |
| Frozen in a flood: longest wait, and served of what the survivors hold | 4 | | 8.7 s, 162% | 2 s, 90% | The wait is missed |
| All restarted at 85%: stall | 4 | 4.4 s | 4.6 s | 2.5 s | Missed |
| 1,000 nodes restart, three times | | 27, 30, 30 s | 26, 30, 30 s | 5 s | Missed |

† On the shared machine, at 18,700 writes/s from 200 TLS clients, with a store of 500 MB. That is 85% of a rate that was chosen, and not searched for.

**Two runs of `fleet` were spoiled.** A search had found 60,750 writes/s with six cores for the generator. The freeze at 85% of that and the loss at 60% then had four, and their p99 was 800 and 130 ms before any fault.
They failed 1.5 million and 137,000 calls. They show that the rate was wrong, and leave `fleet`'s rebuild unmeasured.

## A rebuild

A profile of a survivor showed that the repair itself took a tenth of its core. As much again went on work that follows the number of shards, in bursts that clients wait behind.

| Cost, of each second | Change |
|---|---|
| 12 ms on the front end's thread, to find the node's neighbours in each new map | It walks only the node's own shards, with no set operation for each |
| The loop's own search for neighbours, at every heartbeat | The same |
| 10 ms to decode each new map, before it is saved | A plain loop |
| Each new map made admission forget every shard's copyset | Only a map that moves a shard does |
| A checkpoint held back 3 s of snapshots, which were then installed within 0.4 s | They are 2 ms apart on each core, and wait at most 3 s |

They were measured only together, on the shared machine at 64,000 writes/s. The windows after the failover went from 83, 85, 55 and 52 ms to 61, 49, 41 and 42, and the median p99 of a second from 54 to 44.
**The idle machine showed no gain,** with five clusters on it. Its worst window has one second of over 400 ms in both builds, 7 s after the loss. That is about when the new map and its review arrive, but it was not traced.

What is left: the review that follows the new map visits every replica while the first moves begin. Reports walk every replica, at 39 ms a second with one scrape. And three nodes end up with a third more replicas each, on cores that are 97% full during every checkpoint.

## A flood

`peak-flood` offers 120% of the most that the survivors can serve. Once the failover was over, the longest wait in a second was mostly 0.9 to 1.6 s, on the shared machine. But some writes were acknowledged after 4.5 to 10 s, before the fault too.
From reading the client, there are two ways to that, and neither was confirmed by a trace. A [line](../decisions/lines-by-age.md) turns away only young calls, so one that is late is never given up, and once it has spent half of its timeout it goes last. And a call that is refused again pauses for up to 500 ms each time.
Failing such calls at 2 s would meet the target by turning slow successes into errors, so it was not done. The generator was itself over a second late there.

## A restart of all

The earlier 1.9 to 2.2 s did not come again, with or without these changes. On the shared machine it was 5.4 s: about 2 s before the first visit, 2 s of elections, and then a backlog, with 500,000 refusals at `requests`.
The nodes' cores were over 90% full throughout, so doing the phases at the same time would gain nothing on one core. With more cores, replay and applying already run on every worker.
Whether the difference from the earlier figure is the code or the crowded machine is **not known**. Run it alone first, and bisect if it stays.

No bound on a turn was tried again. A freeze's stall is 0.5 s of detection and 0.45 s of elections, and it is within 6% of its target either way.

## 1,000 nodes

`one-machine.py restart` now times this from the first start until every node says that all its replicas know a leader. The earlier 17 s was from the last start until `status` found a leader for every shard, so the two do not compare.

A profile of 100 nodes on four cores showed where a start's CPU goes, apart from elections:

| For each node | Change |
|---|---|
| 17 ms to decode the map four times | Three times, and quicker |
| 8 ms to see whether it is linked to the directory, and 3 to find its neighbours | Plain loops |
| 4 ms to build the service for reflection | At its first call |
| About 140 connections, most of them invitations to neighbours that were not up yet | None to a peer that has a link. That left 90 |

Together they took a node from 261 to 174 ms, and the restart from 8.7 to 4.5 s. **At 1,000 nodes they gained nothing.** There a node used about 850 ms, and the machine was full for the whole half minute.

**My wrong guess** was that a start has a fixed cost. It grows with how long the restart takes. With 400 nodes on ten cores, a node used 258 ms, of which 70% was in the loop, with 45 visits for each replica, where an election needs about 12 on all three.
Probably each change in any of 16 starved neighbours has the node review all its replicas, which sends frames, which starves the neighbours further. Each review and report also walks a table with a place for all 40,000 shards, however few the node has.
In the first 3 s at 1,000 nodes, the front end's connections took 57% of the machine. The other 25 s were not profiled.

Next: profile the whole of it. Then have a change in one peer visit only the replicas that share it, and let walks skip empty places.

## The questions for separate machines

One machine has too few cores for the first, and too little disk for the second.

1. **Do twelve machines of eight cores serve 1.5 million writes/s of `chat` with no failed call, and within the 5 s, while a rack is cut off and returns, and while one is destroyed and rebuilt? What do they hold with `fleet`'s callers?**
   One machine says yes for twelve nodes of one core, at 191,000 writes/s for the rack and 135,000 for the loss. That is as much for each core as 1.5 million and 1.1 million would be. It cannot show several loops, a real network, or a disk for each node.
2. **Does the customer's own node work at its real size?** That is 400 replicas, 16 neighbours, 40 GB of messages and two cores, with 5,000 writes/s and three reads each from hundreds of TLS clients. How long is its rebuild, and does a power cut lose anything?
   One machine ran `benchmarks/scale/machine.sh` with `customer.toml` on four nodes of 0.75 GB, at 2,000 writes/s on four shared cores. A lost node was rebuilt in 26 s with no failed call, and killing all lost none of 10,000 sampled writes.
   The fill took 31 s of a node's CPU for each GB. On starved cores, 2.5 GB of messages took 2.2 GB of disk, since nothing had been sealed yet. So 40 GB fit on a disk of 32 GiB only if sealing keeps up.
