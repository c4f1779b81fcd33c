# The long runs up to format 4

Each found no violation and left nothing undecided, unless it says so.

| Before and after [the fixes](../bugs/README.md) | Commit | Figures |
|---|---|---|
| An independent check of real processes, 24 scenarios | `9b97dd3` | 179 faults, 753,574 answers. Only a staged rollback lost writes. **Seven scenarios broke the 5 s**, one for all 30 s watched, and in one a starved node misled its followers |
| The same, 84 scenarios | `aff84d3` | 1,004 faults, 2,798,009 answers. Only a staged rollback of a whole machine, and lost nodes that were made to return, lost writes. **Nine of 85 runs failed on time:** seven stalled for 5.3 to 16.4 s, one was not whole after 90 s, and in one the judge called removed nodes. The eight were known then, and most are still [known issues](../../docs/known-issues/README.md) |
| The first 24 again | `86d9191` | 172 faults, 775,824 answers. **Five scenarios stalled** for 5.1 to 16.6 s, all as the README describes. No write was lost. The staged rollback was caught, which left its rooms unreadable. One failed guard there was flagged, since it named a version that nobody could read back; a write of unknown outcome accounts for it |
| 20,000 seeds from 520000000 | `c134a5d` | 17.8 million operations. **Seed 520007269 stalled** under a one-way cut. Fixed by `ce68c04` |
| 20,000 seeds from 610000000 | `ce68c04` | 17.8 million operations. **Seed 610004167 stalled** on a narrow link, which has since been mended |
| The 13 planted bugs that were new or moved | `ce68c04` | Twelve were caught. One had become harmless, and its story now catches it. The others were not run again |
| An independent check of real processes, 81 runs, with scenarios of its own for ages, `init`, roles and backups | `6e24730` | 1,134 faults, 2.85 million answers. No write was lost outside the staged rollback. **Three scenarios stalled** for 5.9 to 16.9 s, and two more for 5.0 and 5.6 s on crowded cores |
| Another, 70 runs | `4f0c660` | 856 faults, 2,346,000 answers. No lost write or wrong answer. **Three scenarios stalled** for 6.0 to 10.2 s, and one was not whole after 90 s, all as the README describes. In one run 14 Python calls took 13 s against a timeout of 10, probably for lack of CPU; two reruns held. The staged rollback was caught, and left its rooms unreadable |
| 10,000 seeds from 950000000 | `6a556ac` | 9.6 million operations. **Two failed:** a slow leader beside leaving followers, and an election that a woken node caused. Both have since been mended |
| 20,000 seeds from 960000000 | `4f0c660` | 18.9 million operations. **Three stalled.** In 960003327 a group had just grown, which has since been mended. In 960009095 the check was wrong. In 960014866 one replica was damaged, one log-only and the third out of space, so no current state was in reach |
| `make planted` | `4f0c660` | **It stopped at seed 1536, which stalled with no bug planted,** and [has since been mended](../bugs/ailing-leader-came-back.md). With `SEEDS=1500`, 132 were caught, **two escaped** (`checkpoint-ahead-of-the-wal` and `checkpoint-saves-between-paths`; [both are now caught](../bugs/two-planted-bugs-escaped.md)), and 45 were not run |
| All 179 planted bugs, in three copies side by side, with 1,500 seeds | `050b67a` | 178 were caught. **`snapshot-replaces-a-longer-log` escaped,** also with 3,000, and [a test now catches it](../bugs/two-planted-bugs-escaped.md). At `b50e546`, 3,000 seeds passed with no bug planted, and the 79 that seeds must catch were caught again, the rarest by seed 1127 |
| An independent check, 232 runs: every scenario, some under TLS, and new ones with clones of disks and power cuts in `recover`, refills and backups | `03b29f0` | 2,889 faults, 9.1 million answers. **A clone lost writes and left 8 shards down,** as the README now says. No other write was lost. **`recover` reported success with shards down,** which is mended. On idle cores, known issues stalled shards for 5.2 to 10.5 s, and a power loss with one node behind for 5.1 s. On overloaded cores **three shards stalled for up to 426 s** while a tail was passed on, 13 runs did not heal in time, of which 7 could not be judged, and in 11 runs Python calls outlived their timeout, [probably while they waited for the judge's own driver](../decisions/client-faults.md#python-calls-on-overloaded-cores) |
| Another, 120 runs, without those of 40,000 shards or lossy links | `034fd70` | 1,770 faults, 4,099,526 answers. No lost write or wrong answer outside the staged rollback. **Two stalled,** as the README describes: for 9.9 s behind a long tail, and for just over 5 s beside syncs of 1.2 s. Two more did not heal, since they had removed every seed that a new node was given |
| 20,000 seeds from 970000000 | `034fd70` | 19.2 million operations. **One stalled:** in 970014053 the leader's links were on the edge of too slow, which is a known issue |
| An independent check, 63 runs | `648c088` | 1,981 faults, 2.56 million answers. No lost write or wrong answer outside the staged cases. **Four stalled** for 5.5 to 10.4 s, and in two **the log passed its cap** after `recover`. All are known issues |
| `faults run` with fresh seeds: 46 runs at 2,000 operations/s, with every fault that is dealt only by name, and `faults cuts` | `648c088` | 510 faults, 4.9 million operations, 344 cuts. All passed. Two thirds of the rounds were on overloaded cores |
| The runs of `make test-faults` five times, and `make test-clients` ten times | `648c088`, `9a48c7a` | All passed. The scenarios nearest to the 5 s were then repeated: `flap` passed 126 times with at most 4.0 s, and **`slow-link-and-cut` stalled once in 43,** for 6.6 s, which is a known issue |
| 62,044 seeds from 1100000000. It was meant to be 100,000, but a run stops at its tenth failure | `9020e31d` | 59.6 million operations. No lost write or wrong answer. **Nine stalled,** and in a tenth the check was wrong. Four had no end while a node was down or hung or a link overloaded: two beside a damaged replica, one under large writes, and one where a log-only leader missed an acknowledgement. [Each is traced](../runs/stall-search.md#seeds-that-failed-in-the-last-runs). That last one has since been mended, and the other eight are known issues |
| An independent check, 215 runs: every scenario, and those of earlier checks with ages, roles, TLS, clones and the Rust client | `9020e31d` | 3,456 faults, 8.0 million answers. **A clone whose witness paused lost writes, gave wrong answers and left shards down,** which is the first known issue. No other write was lost outside the staged cases. **Nine stalled,** for up to 16.5 s, and in two the log passed its cap. **Refusals came back after a surge.** All are known issues |
| `faults run -seed 39842410`, for 11 minutes | `9020e31d` | 91 faults, 3.3 million operations. All four rounds passed |
| Two more, 71 runs, mostly of log-only voters and `recover`, after the last fixes | `d3ee0e24` | 1,029 faults, 2.6 million answers. No lost write or wrong answer. **Seven stalled** for 5.2 to 10.3 s, as the README describes. The staged rollback was caught, and left its rooms unreadable |
| 38,000 seeds from 1200000000 | `d3ee0e24` | 36.1 million operations. No lost write or wrong answer. **Two stalled,** as they do at `648c088`. In 1200012794 a disk hung, and a follower behind a link of 2 Mbit/s got no entry from the new leader in 4 s, probably for large writes. In 1200022906 a leader with slow checkpoints and a flapping link was replaced too late. Both are marked, and neither was traced further |

| With the engine of runs, `6df7f21` | Figures |
|---|---|
| 8,000 seeds from 81000000 | 6.2 million operations, 91 virtual hours |
| An independent check of real processes | 651 faults and 11.2 million operations, with compactions of up to 57 MB under way. No wrong answer, lost write or crash. The default catalogue passed 8 rounds of 8. **Ten of 24 harsher rounds failed on time:** refills by snapshot took over 60 s, and twice shards [stalled for 5 to 7 s](../../docs/operating/resilience.md) |
| `make planted` | All 123 caught, 71 of them by seeds. One patch first had to be given more context: it had planted another bug, which the seeds caught under that bug's verdict |

| With replication by node pair, `26f36a6` | Figures |
|---|---|
| 20,000 seeds from 63000000 | 15.7 million operations, 200 virtual hours |
| `make planted` | All 104 caught: 71 by seeds, the rarest by seed 650; 12 by stories; 21 by other tests |

| Before that, `c96c004` | Figures |
|---|---|
| `faults run -duration 8m`, with seeds 1000, 76585527 and 844909988 | 245 faults, 6,423,239 operations |
| The same with `-bulky`, crashes and sick disks \* | 200 faults, 1,341,682 operations |
| `faults observe` on nine machines for 5 minutes, beside 15,000 writes/s: 5 power losses on all, one of them during recovery; 2 on one; 3 partitions; 2 slow nodes; a slow disk | 1,513,446 operations, and merges of up to 430 MB |
| `make sim`, and 20,000 seeds from 881810318 | 120,000 seeds, 60 million operations, 880 virtual hours |
| `make planted` | All 8 of that time caught |
| `make fuzz`, 3 minutes each | Links 10.9 million runs, the host 29,000, recovery 945,000, snapshots 467,000, requests 2.9 million |

| Earlier | Commit | Figures |
|---|---|---|
| `faults run -duration 1h -seed 1000 -rooms 32` | `2df898f` | 615 faults, 18,003,895 operations |
| Eleven of 6 to 18 minutes, with seed 1000 and new ones | `8894b20` to `c9b2eb3` | 1,095 faults, 31,402,390 operations |
| Twelve of 8 minutes, three of them `-bulky` | `8193966`, `577109d`, `7796acf` | 1,238 faults, 25,623,162 operations |
| Three with `slow-node`, which struck 30 times | `8193966`, `7796acf` | 111 faults, 4,061,523 operations |
| `-bulky` \* | `8193966` | **Failed:** shards stalled for over 5 s while their last follower caught up slowly. Fixed by `577109d` |
| Seed 76585527, and two of three short runs of `slow-disk` | `577109d` | **Failed:** a node with a slow disk refused writes for 6 s and kept its leaders. Fixed by `7796acf`, on which those runs passed |
| `faults observe` on nine machines seven times, and once on five: 38 power losses on all; partitions; slow disks | `ae5bf22` to `7796acf` | 12,155,255 operations |
| `make sim`, and 20,000 new seeds | `8894b20` | **One failed**: a log of 256 KiB went over its cap. `814a9d7` passed |
| The same | `7796acf` | **Seed 38316 failed**: a snapshot was dropped as it began, and its shard stalled. Fixed by `c96c004` |
| `make fuzz`, 10 minutes each | `cd57ec8` and just before | Links 25 million runs, the host 93,000, recovery 2.9 million, snapshots 1.2 million, requests 9.5 million |

\* `-round 8m -seed 506958999 -bulky -rate 6000 -only kill,kill-all,terminate,power-loss,power-loss-all,power-loss-in-recovery,failing-disk,hung-disk`

None of those failures lost data or gave a wrong answer. But three broke the 5 s of promise 4 within one hour of checking, so expect
more such corners. [300 and 1,000 nodes on one machine](../../docs/operating/scale.md) were last judged on `8193966`.

Seed 1000 now needs `-except crowd` to deal the same faults, since that one was added later.

[journal/bugs/README.md](../bugs/README.md) lists every bug that these checks found, and its regression test.

## That the checks can fail

The fault runs were shown to fail in four ways of their own: with fsync made a no-op, with the
rollback that the store could not then see, on a build that turns no follower away, and with `yield_when_slow = false`.

`threads` was shown to fail when a compaction is published without the commit's lock, and `faults cuts` with fsync made a no-op.

Some variants were not worth keeping. Shards on the engine's own threads and real files are in `differential`, in `crates/shard`, which `SCALE` and `ROUNDS` make longer.
Killing an engine's process leaves it more than a power loss does, and the fault runs do both. Cuts during a join, a decommission, a restore and a refill
were tried once, over 500 in all, and found nothing.
