# An independent check of format 7

A judge that shares only the stubs, the clients and the simulated drive with the project recorded what clients sent and got while real nodes failed. It then checked the record against a list of 203 promises from the README and the manual.

**It found no lost write and no wrong answer that the store caused.** Many runs failed a limit of time. Some of those are known issues, and some were not traced. **A crowd on 40,000 shards was not shown to resume within 5 s.**

| Build | Runs | Held | Faults | Answers judged | Deliveries judged |
|---|---|---|---|---|---|
| `c0d9640a`, without LTO | 42 | 27 | 494 | 2.95 million | 1.85 million |
| `12ceae63` | 97 | 61 | 1,531 | 5.40 million | 4.16 million |
| Release 0.3 (`8d480792`), to compare | 8 | 4 | 100 | 0.47 million | 0.17 million |

The controls are not in those counts. The fix of refused resets of groups, `374f1cb9`, came after all the runs.

Up to six runs shared nine cores with each other, and for most of the time with compilers and tests. The judge serves the simulated drives, and itself waited up to 3.5 s for a core. So every time here is an upper bound.

## What was recorded

Callers used plain calls, the stream, the Go and Python clients and the command. They made every kind of write and read, and held subscriptions and feeds. Most runs ended with a purge and a search of the files. These parts were new:

- Every caller had the cluster's name, and got the new one only from what `recover`, `promote` or `status` printed.
- The load had `WriteMany` and the guard `below`, and plain stubs took replies of at most 4 MiB.
- Three members of a consumer group left, dropped batches and outstayed their leases. Every record had to come, and in order.
- In the crowds, 1,000 clients with certificates made the judged plain calls. `flotilla bench --workload crowd` added 1,000 more, and checked its own answers. Both called by streams, by unary calls to leaders, or by unary calls to any node.
- A cluster changed regions twice under faults, and then promoted its standby. That held twice, on `12ceae63`.

## That it can fail

On both builds the judge rejected all 56 doctored records: 27 of the first load, 26 of the second and 3 of the group. It also caught both real controls, which are a machine that is reverted with its memory, and lost nodes that serve the old name.
The second control holds once every caller has the new name, which was run on `12ceae63`.

One more run of the first control, with `stamp_dir`, was undecided. The stamp showed the rollback, so the node went into quarantine, and that control never starts the third node again. Nothing could be read back, and nothing was answered wrongly.

## The upgrade from release 0.3

A loaded cluster of three was rolled forward, back and forward, and was then finalized. There were kills, pauses, cuts and power cuts between the steps, and beside the backups and the finalizing. Followers, subscribers and feeds kept their cursors throughout.
Both releases added increments to one backup. Release 0.3 restored the last increment from before the finalizing, and the new build the last of all. Each restored room had to show one moment of its backup.

| Callers | `12ceae63` | `c0d9640a` |
|---|---|---|
| The new clients. The commands changed with each roll, and the name came after the finalizing | Held: 56 faults | Held: 53 faults |
| The Go and Python clients and the commands of 0.3, on a secured cluster | Held: 56 faults | Held: 51 faults |

No kind of caller waited over 3.9 s for a shard that had to serve.

## Failures at `c0d9640a`

Of the 23 scenarios in the judge's quick set, 17 passed. Seven of them have drives that can lose power, and were run again with `stamp_dir`, where five held.

| Runs | What failed | Cause |
|---|---|---|
| 2 | After a power loss with one node away, shards waited for it | `reboot-waits`. Both held with `stamp_dir` |
| 2 | Syncs of 1.2 s beside a dead node: up to 6.3 s | `slow-disk-beside-dead` |
| 1 | A link of 460 ms beside a dead node: 6.0 s | `long-link-beside-dead`. Release 0.3 took 5.7 s |
| 3 | Nodes were away in turn under 6 MiB/s of writes. The cluster was not whole 90 s later, and once a shard took no write for 11.8 s | The drives took only about a third of that load. Release 0.3 failed in the same way beside the third run, and with disks in memory the scenario held. All were read back once the load had ended |
| 1 | A store larger than its memory: the Go client waited just over 5.0 s at one shard | Not traced. The judge waited 0.4 s for a core |
| 6 | Crowds on 40,000 shards, below | Not separated from the crowded cores |

### The crowds

The generator offered 3,000 writes a second to three nodes, which were killed, paused and cut off in turn, and twice restarted together. No answer was wrong in any run.

| Calls | Longest wait of any shard, for all callers together | For the worst kind of caller |
|---|---|---|
| Streams | 3.9 s | 5.3 s |
| Streams, with no feeds, subscribers or group | 4.3 s | 4.3 s |
| Unary | 4.8 and 6.7 s | 8.6 and 13.3 s |
| Unary, with no feeds, subscribers or group | 17.7 s | 26.3 s |
| Any node | 6.7 s | 9.5 s |
| Any node, with no feeds, subscribers or group | 12.6 s | 13.3 s |
| Unary, at 1,000 writes/s on 200 shards, with power cuts and `stamp_dir` | 3.3 s | 3.9 s |

The first guess was that the judge's feeds over 40,000 shards took the cores, but the runs without them were no better. They ran beside other work, and in the worst the generator fell 19 s behind its plan.
In the longest waits the calls were mostly refused as `OVERLOADED`. After a restart of all in three runs, the first node's links took 2.4 to 3.6 s to come up, which may be a mild case of `crowd-keeps-peers-out`. `restart-of-all` and `large-node-returns` also fit some waits, but they list only up to 7.9 s for a cluster of this size.
**These runs should be repeated on quiet cores.**

## Failures at `12ceae63`

| Runs | What failed | Cause |
|---|---|---|
| 8 | Various checks | The judge's mistakes, below. Two also had a wait of about 6 s on starved cores |
| 7 | Waits after a reboot, with a peer away or none left | `reboot-waits` excuses them |
| 5 | The same, and further waits of 5.8 to 7.6 s | Not traced, but for one in which nodes took up to 6.8 s to start on the simulated drives |
| 2 | A link of 460 ms beside a dead node | `long-link-beside-dead`: 5.7 s, and 18 s on starved cores |
| 5 | Waits of 6.5 to 57 s, and twice a cluster that was not whole after 90 s | Starved cores. Each was run again on quieter ones, four of them beside 0.3, and held. In one of those pairs 0.3 waited 8.9 s |
| 2 | Waits of 8.4 and 12.5 s during refills | Starved cores, and not repeated on that build |
| 2 | Crowds that were not served for 78 and 97 s | Very probably the judge. Its 3,000 connections gave up each handshake after 1 s, and kept it from serving the drives and its own calls. With patient dials the same scenarios waited 4.1 and 3.3 s |
| 3 | Crowds with waits of up to 7.1 s, and one late expiry in a feed | Starved cores. The judge had also left the generator's data out of the time allowed for a pass |
| 1 | **Undecided:** bursts of faults with values of 1 MiB | The drives were overloaded, and some writes could not be settled in time. For each of the seven doubtful answers there is such a write that explains it. A feed and the group were also minutes behind at the end, with no gap in what they had got |
| 1 | **Not finished** in 15 minutes: reading a store back on 128 MiB of memory, with a node away | The drives were overloaded. Release 0.3 had not finished after 8 minutes either, and was stopped. Neither record was judged |

### The judge's mistakes

Each scenario held once the judge was mended. These changes have had no second reading.

| It had assumed | It now |
|---|---|
| That a made-up position is never refused (two runs) | Allows a refusal with `resume_from`, only after a restart of all, and only of a position that the shard never gave out |
| That a write of unknown outcome lands before the final reading (two runs) | Lets the group get such a write after it. One landed 27 s after it was sent, across a cut that had healed |
| That callers with the old name were gone when lost nodes returned | Waits until their calls have timed out. Until then lost nodes served them, as the manual says |
| That a subscription's cursor survives the loss of other rooms' writes | Allows a refusal with `resume_from`, only across such a recovery |
| That lost nodes exit, so that a purge covers every running node | Stops them first |
| That `stamp_dir` may be on a tmpfs | Gives it a drive |

## Leads

- On the overloaded drives, a node's sorted runs grew from 33 to 347 under heavy reads, and writes nearly stopped. On 0.3 they grew from 15 to 105, with less data. Reads may be starving compaction.
- A consumer group got almost nothing from several shards for five minutes, while their nodes were overloaded with large values.

## Not judged

- **Rates and scale:** the peak, the README's figures, more than twelve nodes, and coalescing on idle shards.
- **Whole features:** the gateway, imports, S3, digests, encryption, sliced backups, `restore --partition`, `hold`, `--moved-from`, `disk_never_restored`, VMClock, weights, ranks, rebalancing and reserved stops.
- **Losses that an operator accepts.** Every `recover` and `promote` here was arranged so that no judged write could be lost.
- **Users:** the cluster's users, fair shares and the audit log. Rights were tried only with one guest's token.
- **Groups:** `missed`, resets, and the time of a handover. The step that a failed batch names was not checked either.
- **The rest:** the Node and JVM clients, metrics, alerts, packages, examples, and upgrades from releases before 0.3.
