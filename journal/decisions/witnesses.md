# Witnesses for reboots: designed, and not built

## The problem

Two known issues have one root: a rebooted node cannot show that its disk is current, and [must hear from both peers](unproved-disks-wait.md).

- **`reboot-waits`.** After a power loss, each machine that stays off stops about 1% of the shards in a cluster of 300. On real processes, one machine of 18 left 16 of 96 shards down, and 12 nodes needed a vouch.
- **`stamp-on-another-machine`.** The way out of that wait is a vouch, which reaches no absent peer. If the volume has moved, an old copy on its first machine still has a stamp that proves it. With the absent peer it then served 24 stale reads of 24.

No design keeps both "two of three suffice" and "a reboot waits for nobody" to the letter. If A and B take writes while they reach nobody else, and then A dies and B goes back, every other node sees what it would see after a plain reboot.
So somebody else must hear of a write that only two replicas have, before it is acknowledged.

## The design

Each node has five *witnesses* in its own rack. They hold no data, only stamps.

1. A write, a vote or a read counts once all three replicas have answered. A healthy shard asks no witness.
2. Two replicas are enough once each one's stamp, sent after its sync, has been saved by three of the other's witnesses. A read only asks them.
3. A rebooted node may rejoin with one peer, once four witnesses of each of its two peers have saved its fence. Any four of five overlap any three in two, so one witness may forget.

A vouch would then be needed only in rare faults. The old copy of a moved volume could commit nothing with its one peer, since that peer's witnesses have saved the newer fence.

## What it would gain and cost

These are estimates from a model of 300 nodes in ten racks, and not measurements. First, the shards that have a connected majority and still wait:

| Fault | Today | Witnesses in the rack | Witnesses from all racks | Five replicas |
|---|---|---|---|---|
| Power loss, and one machine stays off | 1.0% | 0 | 0 | 0.02% |
| Ten stay off | 9.2% | 0.3% | 0.01% | 1.0% |
| A whole rack stays off | 30% | 30% | 0 | 0 |
| Three racks are cut off | 0 | 0 | 17% | 0 |
| A tenth of the machines are cut off at random | 0 | 3.1% | 2.8% | 0 |

Then the time to commit, in ms at p50 and p99, with syncs of 0.5 ms:

| Load | Today | With witnesses |
|---|---|---|
| Light | 0.6, 1.6 | 1.0, 3.5 |
| Full cores | 4.6, 8.7 | 7.1, 10.8 |
| The same, and 1% of syncs stall | 4.7, 8.9 | 7.1, 20.6 |
| Full cores, beside a dead node | 5.8, 10.5 | 13.0, 17.9 |

A separate model of the rule, with rollbacks, clones, votes and reads, held in all 24.6 million states of two terms, and caught 13 planted bugs of 13. It left out changes of members or witnesses, and log-only voters.
Two earlier designs failed. Witnesses from all racks stall shards in partitions, as the table shows. Asking only the absent peer's witnesses lost a write that two followers had committed without their leader.

## Why it is not built

- **Every write would pay for a rare fault.** Waiting for the slowest of three replicas and not the second more than doubles the tail when syncs stall, and our target is a p99.
- **It brings stalls of its own,** in cuts that are harmless today, and it does nothing for a rack that stays off.
- **It helps only racks of six nodes or more,** so small clusters would keep today's rule, and there would be two rules to prove.
- **`stamp_dir` already ends the wait** for whoever has a second disk. Its second sync took p50 from 1.8, 1.8 and 2.2 ms to 2.7, 5.1 and 5.1 in three runs on a busy disk.
- It needs a new format and about 1,000 lines, and followers could no longer commit by themselves.

It is worth another look if operators of large clusters cannot have a second disk, and the peak holds its p99 with several ms to spare.

## Another rule for the moved volume

We looked for a rule that closes `stamp-on-another-machine` alone. The old copy and the absent peer have heard nothing since the move, so they hold and hear what they would after a plain restart of the process, when they must count at once. Only the vouch, or time, can make the two runs differ.

| Rule | Why not |
|---|---|
| Record the boot's id with each stamp, and refuse a vouch if it has changed | It changes at every reboot, which is the one case that a vouch is for |
| A stamp in memory lapses after some time, and a vouch waits that long | It would close the issue. But a process that was down for longer, beside a dead peer, would stop its shards, and a vouch must act within 5 s. Safety would also rest on a clock that a suspended machine stops |
| The vouch leaves word with the nodes that are up, and a restarted node asks them | In a cluster of three those are down or cut off in the failing run. To wait for them is the rule of witnesses again |
| Use the hardware's id, from DMI | Only root can read it, and containers on one host share it |
| **Count the host name as part of a machine's identity** | [Built](../bugs/machine-id-leaked.md). It closes the usual case of machines made from one image |

What is left takes two machines with the same id and the same host name, such as one pod on two hosts. It stays a known loss, and `reboot-waits` a known wait.
