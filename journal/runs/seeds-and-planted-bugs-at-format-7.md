# Seeds and planted bugs at format 7

## Planted bugs

All 378 patches ran on `12ceae63`, each in a build of its own, and all are now caught. They ran in several copies of the tree, through the functions of `faults/planted/run.sh`. **`make planted` itself was not run from end to end.**
With no bug planted, seeds 0 to 2,999 pass, and so does each named test. The script's control leaves out the seeds that a patch names with `From`, so we ran the nine of those that caught a bug, and they pass too.

To save time, most of the cluster tests' bugs were built only into the node, and the tests' own program was built once with no bug. Those in the client, the protocol or the shared types were built into both.

| What went wrong at first | Why | What changed |
|---|---|---|
| The shard's tests did not build, with or without a bug. So `make planted` could not have passed its control | One of them reads `CONTRIBUTING.md`, which the copy lacked | The script copies it |
| `named-client-counts-any-epoch` and `client-believes-the-first-renaming` did not build | Their tests are in a shared module, which the script took for a program | The script builds all of the package's tests then |
| `outage-ages-records` did not build | Its clock has another type now | The patch |
| `resync-reaches-one-worker` escaped | The resync has moved out of the review. The patch still applied, but no longer planted that bug | It is planted where the resync is now |
| `store-forgets-standing` escaped | Most seeds fail, but at a replica's invariant, before the verdict that the patch named | It names the invariant |
| `store-forgets-follower-commit` escaped, and all 3,000 seeds passed | From reading, an idle leader now takes a pong without Raft, so the cluster falls quiet all the same | A unit test, which fails with the bug |

`make test` checks only that a patch applies, so it saw none of these.

On `c0d9640a`, the frozen code, we ran the one new patch, `reads-keep-writes-out`, and the eight whose files had changed. Eight of the nine were caught. The other 370 were not run again, and none ran on `374f1cb9`, a later fix to consumer groups.

`forwarded-write-gets-a-new-id` escaped there. Its test kills the leader at a chance moment, and in ten more runs it caught the bug six times.
A new test freezes both followers before the writes, so that the leader logs them and cannot answer. Our first version then killed the leader and woke the followers, and passed 12 times of 12 with the bug, presumably because they never took those entries.
It now restarts the leader beside one follower, so the longer log must win. That fails 10 times of 10 with the bug, and passes 30 of 30 without it, three at a time on two cores.
Every other patch was caught once, so other tests may also catch theirs only by chance.

## Fresh seeds

The eight families begin at 7300000000, 1007300000000, 4000016000000, 4000034000000, 4000050000000, 4000080000000, 4000062000000 and 4000170000000.

| Commit | Seeds, counted from each family's beginning | Passed | Failed |
|---|---|---:|---:|
| `12ceae63` | 375 from 640,000 | 3,000 | 0 |
| `c0d9640a` | 375 from 650,000, and 750 in the first family. 2,550 from 660,000, and 2,500 in the last | 23,717 | 8 |

**That is 23,725 on the frozen code, short of the 30,000 that we wanted,** since the machine was busy. None showed a lost write or a wrong answer.
All eight failures are stalls. Seven pass every other check when they are run to their end. The check that stops 1007300661276 takes no excuse, so **its history was not judged.**
We classified them from the faults in force, the changes of leader and the replicas' last reports. None has a marked test of its own.

| Seeds | What we saw | Known issue |
|---|---|---|
| 7300650669, 4000034660118, 4000050660089, 4000062660733 | One voter is cut off or has no power. The second is damaged, and its WAL no longer has what the third lacks | `damage-beside-dead` |
| 4000080650038 | The leader's reads take up to 480 ms. It is kept, with 19 entries to apply | `slow-leader-kept` |
| 4000050662252 | The leader's links carry 2 KiB/s. One follower gives up on it, and the other does not | Looks like `slow-leader-kept` |
| 4000080650238 | Compaction debt makes the leader refuse writes. Its link to its successor comes and goes, so the first handover fails | Looks like `slow-checkpoints` |
| 1007300661276 | The leader is cut off. A log-only voter wins, and must pass its tail to the third, which is 17 entries behind. The seed delays that voter's bulk frames by up to 600 s | Looks like `catch-up-first` |

Seed 880362 is not one of these, but also stalls on `c0d9640a`. It is `damage-beside-dead`, beside a hung disk.

### On the final code

`c4008e07` then ran 30,000 more, which were 3,750 from 700,000 in each family. 29,994 passed, and none reported a lost write or a wrong answer. **The six that failed were not traced, or run on to their end.**
Five took no write within 5 s: 7300703499, 4000034702028, 4000050700287, 4000050701517 and, in the directory, 4000080703102. Seed 1007300702828 was not back on the fast path.

## The open stalls

Seven seeds had been left untraced. Each was replayed on `12ceae63`, where three still fail. All three pass every other check when they are run to their end.
The other four pass there: 4000016007455, 4000050007846, 4000050007867 and 4000034772138. Any change of timing gives a seed another course, so that does not show that their causes are gone. We did not replay them on older code.

In each of the three, the leader's links carry 2 KiB/s. The check sends its probe 3 s after the last fault, and allows it 2 s.

| Seed | Cause | Resumes after | The probe waits | Known issue |
|---|---|---|---|---|
| 4000050007674 | The leader is prompt enough to be kept, and commits small writes. Then an entry of 2 KB goes out in pieces, and the probe waits behind it. The leader is replaced | 5.3 s | 2.3 s | `large-write-blocks` |
| 4000050931365 | The same, with an entry of 4.8 KB, whose first piece arrives 2.7 s after the last fault | 6.0 s | 3.0 s | `large-write-blocks` |
| 4000170931286 | See below | 9.9 s | 6.9 s | `slow-leader-kept` |

We had guessed that 4000050931365 was `slow-leader-kept`. Its trace is also full of refusals by admission, which misled us next, but probes skip admission.
In the first two the trouble begins with the large entry, seconds after the fault, and the probe waits under 5 s. The check is unchanged.

In 4000170931286 a move is in its joint step, from nodes 1, 2 and 3 to nodes 1, 2 and 9. Node 2 wins an election 0.6 s after its links narrow, since it has the longest log.
Its link to node 3 has little else to carry, so node 3 hears it promptly and acknowledges every entry. But a commit also needs node 1 or node 9. Node 1 gives up on the leader, and node 9 gets the term's first entry 3.6 s late, behind the traffic of other shards.
Node 1 asks for pre-votes, and gets none: its log is shorter than node 3's, and node 3 has no complaint. So nothing commits, and the only voter that could win does not stand.

Followers judge a leader by their own link, and a leader judges itself by its median link. Neither asks whether this shard commits. A rule that did would change when every shard holds elections, and [the last change of that kind](../decisions/one-measure-of-slowness.md) failed stories in all four variants. So no fix was tried.
The three seeds are marked tests in `stories/seeds.rs`.
