# An independent check, once rebooted disks had to be proved

Nodes failed under load, and the [judge](../../faults/README.md) checked what clients sent and got against [the promises](../../faults/PROMISES.md). Whoever ran it had read none of the store's code.
**No acknowledged write was lost. One answer was wrong: a record's time.** Four fault runs stalled for over 5 s, and two of those causes are open.

The machine's 32 cores were shared with builds and the simulator, at a load average of 60 to 175, so a stall here may be the machine's. Every run is counted.

## The fault runs

The `run` lines of `faults/runs.txt` were made with three fresh seeds each, a third of them on four or five nodes, and all but the first two with seed 1. The rest are mixtures of faults, and repeats.
Subscriptions were not yet served at the first commit.

| Commit | Runs | Faults | Answers checked | Deliveries | Runs that failed |
|---|---|---|---|---|---|
| `63bc7ce1` | 27 | 68 | 1,194,699 | 0 | 1 |
| `efeb60e6` | 28 | 228 | 2,069,456 | 530,525 | 1 |
| `0f647483` | 10 | 79 | 989,776 | 245,071 | 2 |
| `724a7a43` | 29 | 145 | 1,671,361 | 418,662 | 2 |
| `c2bb2514` | 19 | 83 | 942,947 | 232,517 | 0 |
| `2de9c69e` | 5 | 49 | 659,364 | 160,713 | 1 |
| `078b544d` | 5 | 24 | 446,665 | 96,075 | 0 |
| In all | 123 | 676 | 7,974,268 | 1,683,563 | 7 |

| Commit, load | Seed and fault | What the record showed | Since |
|---|---|---|---|
| `0f647483`, 106 | 990011, `paused-clone` | **A wrong time.** A late retry's marker was dated by its request id, 5 s before the record that it followed, with every clock right | Fixed by `9965cd13`. Two small scripts with late ids and paused or killed leaders had not brought it back |
| `724a7a43`, 69 and 123 | 880118, `slow-disk-beside-dead`; 660103, `long-slow-disk-beside-dead` | **Stalls of up to 7.1 and 7.6 s.** The two live nodes refused nearly every probe as overloaded, under a light load. The first passed three repeats, and three on `5a2d934e` | Fixed by `79b886ca`. In four runs since, no probe was refused, against 1,440 and 3,718 |
| `63bc7ce1`, 175 | 1, `erratic-under-ballast` and then `erratic-node` | **Every shard stalled for 8.8 s.** A connection that had been held to 100 kbit/s seems to have stayed stuck for 21 s after that was lifted. The third node was then cut off, and writes resumed when the link was dialled again | Open. Three repeats passed, as did three on `5a2d934e` |
| `2de9c69e`, 72 | 992101, `crawling-link` | **A forwarded subscription got a record after 5.4 s,** while its stream gave signs of life. Its leader could send 500 kbit/s. Nothing was missed | Open |
| `efeb60e6`, 137 | 880102, `crowd` | Followers were added one by one, and a minute did not fill the node. Shards served throughout. At a load of 100 that took 18 s, and 14 s on `5a2d934e` | Taken for the load, and not repeated |
| `0f647483`, 87 | 990001, power cuts | Three subscriptions had not caught up after 5 s | [The check was wrong](../decisions/judging-reboots-and-edits.md#where-the-new-checks-were-wrong) |

Before those, a draft of the rule for reboots gave a plain stub an error that did not name the absent node, which has been fixed.
`slow-voter` showed its known issue in three runs of four, within its limit.

## Other checks

| What | Commit | Result |
|---|---|---|
| A second judge, with the Go and Python clients: 22 scenarios, with `stamp_dir` wherever power is cut | `0f647483` | 170 faults, 739,944 answers, none wrong. **Two stalled,** as known: 10.4 s for `catch-up-first`, and 6.0 s for `slow-disk-beside-dead`, where Go's calls took 11 s. It judged 28 of 28 doctored records rightly |
| Eight of its scenarios with power cuts, rollbacks and clones, with no such `stamp_dir` | `724a7a43` | 224 faults, 254,446 answers, none wrong. Two waited for an absent node, as is now documented. One of those is the staged rollback, which used to lose writes. Its third node never returns, so its rooms could not be read back |
| 17 scripts of old wrong answers | `63bc7ce1`, `2de9c69e` | All hold |
| `faults cuts -stride 6` | `c2bb2514` | 66 cuts in `init` and 4 in `recover` were survived |
| The clients' `rolling-reboot` | `0f647483` | No call failed, and none waited over 0.3 s |

The second judge had to be adapted: each node got a tmpfs that power cuts empty, records have a time, Go's `Guard` has more fields, and it had set an undocumented field of Python's `Batch`. Two runs failed on the times and on `Batch` before that, and are not counted.
Two of the scripts read files that no longer exist, and now reboot the machine instead.

**Not run:** the other scenarios of the shipped clients but `narrow-link`, `make known-stalls`, TLS, and anything longer than seven minutes or larger than five nodes in the fault runs.
