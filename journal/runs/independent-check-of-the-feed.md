# An independent check of the feed, the gateway, upgrades and the new copies

Nodes failed under load, and the [judge](../../faults/README.md) checked what clients sent and got against [the promises](../../faults/PROMISES.md). Whoever ran it had written none of the store,
and read its source only to trace a failure. **No acknowledged write was lost or applied twice, and no read was wrong. The feed, the gateway and `upgrade` each gave one wrong report, and all three are fixed.**

The runs shared 20 cores with builds and the simulator, mostly at a load average of 60 to 200. So they say little about time. Seeds were fresh, but for seed 1 in lines of the suite, and repeats after a fix.
Each start of a node drew its number of loops.

## The fault runs

| Build | New in it | Runs | Faults | Answers checked | Rounds that failed |
|---|---|---|---|---|---|
| `5f78add4` | | 4 | 120 | 953,414 | 1 |
| `c8ab8876` | Exact reads from a time | 2 | 10 | 776,164 | 0 |
| Unmerged builds | The feed, the gateway, or copies into segments | 5 | 97 | 632,782 | 4 |
| `a445ca46` | The feed | 2 | 54 | 365,662 | 1 |
| `b7ebe61b` | Encoding once; the gateway | 3 | 98 | 712,822 | 0 |
| `7613d836` | Upgrades; parsing once | 8 | 54 | 616,115 | 6 |
| `a153d21e`, `39a2b6ff` | Quicker failover; the fixes below | 5 | 71 | 729,529 | 1 |
| `8944d379` | Snapshots and restores go straight to segments | 1 | 10 | 144,548 | 0 |
| `82c083f0` | Pinned loops | 2 | 44 | 405,754 | 0 |
| `ade8ed8e` | Cheaper returns. The last code that was checked | 5 | 73 | 740,771 | 0 |
| In all | | 37 | 631 | 6,077,561 | 13 of 59 |

They also checked 5.3 million changes of the feed, 122,000 posts to gateways, and 1.5 million deliveries.

## What failed

| Rounds | What the record showed | Cause | Since |
|---|---|---|---|
| 1 | The feed said that no shard was behind, while the copy held an overwritten value | The newer value had expired, and catching up passed over it | Fixed by `b011e562` |
| 4 | Valid posts got 400 while the nodes' clocks were behind | The gateway blamed its caller for its own request id | Fixed by `c56576c4`, and the seed passes |
| 3 | `upgrade --finalize` exited with 0, and finalized nothing | The only upgraded node was silent, so there seemed to be nothing to do | Fixed by `0d5c96e7`, and the seed passes |
| 1 | Seed 740633611, `rolled-back-majority` with `-large`: a shard took no write for 8.4 s, at a load of 120 | One replica's disk was lost, and another needed snapshots, which took 11 s | It fits the known issue `catch-up-first` |
| 1 | Seed 835467426, `stutter-beside-dead`: three subscriptions were served after 5.02 to 5.27 s, at a load of 140 | Their node ran for 10 ms in every 510, and its only peer had just rebooted. They were served in the first waking after the 5 s, and should have been ended in the one before | [Partly fixed, and marked](independent-check-of-0.2.md#before-the-hour) |
| 1 | Seed 545826083, `crowd`: a minute did not fill the node, at a load of 150 | The load: see below | The fault is unchanged |
| 3 | Two of `upgrade`, and a search that ran out of time | The new checks themselves. They demanded a refusal where no node was upgraded, and gave the search each restored read six times | Mended before they were merged |

One more run gave no verdict. On `5f78add4`, a restore into slow disks with one node absent gave up after a minute, since one shard was refused all that time. The new path passed that fault each time.

## Two old puzzles

**`crowd`** adds about 1,750 followers one after another, and each waits for a confirmed read. So it fails once that takes 34 ms, which no promise forbids.
At a load of 100, a follower took 17 to 18 ms, and the same run's plain gets 19. At 150 they took 48 and 31 ms.
The release, run beside the first, took 8 and 11 ms. So on crowded cores reads were slower than the release's. That is one pair of runs, and was not followed up.

**"Outcome unknown" after a power loss** was the client's doing. While a shard waited for `vouch`, it went on sending the write itself as its scout, so one late refusal left the outcome in doubt, and hid the reason.
That befell 2 puts of 20 with no further fault, and all 20 with the nodes paused for 0.2 s at the deadline. Since `69ceae50` it befell none of 200.

## Whether the new checks can fail

Each check of the feed and the gateway rejects a doctored record, 38 in all. With real processes:

| Bug | Caught |
|---|---|
| `5f78add4`'s reads from a time | By `clock-saw`, in 9 rooms |
| `gateway-trusts-its-hints` | 671 times as `at-most-once`, and by four other checks |
| `feed-forgets-a-delete` | 18 times |
| `feed-skips-a-trim-at-its-cursor` | Not at first. With a consumer that leaves several times a second, in both of two runs |
| `feed-record-overtakes-its-walk` | 45 times with `-large -bulky -shards 4`. Not in two runs with small values, where a shard catches up in one reply |

Going back a few cursors at first left a consumer with none four times in five, so it seldom resumed. That is mended.

`restore-and-power-loss` and `purge-then-copy` were not shown to catch a planted bug. In the second, no snapshot was ever seen to bring a secret back, so it may prove little.

## The outside checks

The second judge played 22 scenarios at `8944d379`, at a load of 130 to 240, with 176 faults and 764,521 answers. None was wrong. Six scenarios stalled for over 5 s.

| Scenario | Longest stall | Reading |
|---|---|---|
| Nodes go away in turn, and need snapshots | **23.4 s** | Up to 17 replicas were log-only, the leader's disk stalled, and the next node went before the last had caught up. Drawn again, with none log-only, it took 1.5 s, and the release 1.8. The aim of 5 s is not shown |
| Neither live replica has the current state; the dead one was log-only | 8.5 s; 6.1 s | As before: `catch-up-first` |
| Syncs of 1.2 s, or a delay of 460 ms, beside a dead node | 7.3 s from Python; 5.3 s | As before |
| Power loss on all during moves | 5.9 s from Python, and 4.6 s for the quickest client | Seven disk stalls were logged, so probably the load |

Seven scenarios were played twice. In one of those, a failover under bulky values took Python 5.4 s, against 2.0 s the other time.

Of 46 scripts that reproduce old bugs, 45 hold. The other is the known issue `all-addresses-change`. Those about answers ran at `39a2b6ff`, and the rest at `8944d379` or later.
Two of them looked for the file `seal`, which is gone. Their hand-made gRPC client sent no content type, and now gets 415. That failed one script, and **let others hold without making a call**.
All eight hold once that is mended.
