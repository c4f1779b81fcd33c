# An independent check of loops, purges and incremental backups

Nodes failed under load, and the [judge](../../faults/README.md) checked what clients sent and got against [the promises](../../faults/PROMISES.md). Whoever ran it had written none of the store.
**No acknowledged write was lost, and no answer was wrong. Two runs had late subscriptions, and one ran out of time.**

The machine's 32 cores were shared with builds and the simulator, at a load average of 13 to 150. Seeds were fresh, but for seed 1 in five runs that are lines of the suite, and one repeat after a fix.

## The fault runs

| Build | New in it | Runs | Faults | Answers checked | Runs that failed |
|---|---|---|---|---|---|
| `1159ce7d` | | 4 | 101 | 1,566,484 | 0 |
| `1f294745`, `6c19c2d0` | An emptied peer confirms nobody; parallel checkpoints | 13 | 83 | 1,804,260 | 1 |
| `6db0e7b7`, `02fb91f1` | Records' times; workers; backups | 7 | 102 | 1,387,404 | 0 |
| Unmerged builds | Threads, or purges | 8 | 164 | 2,397,230 | 0 |
| `d1d5aaa4` | 1 to 16 loops, drawn at each start; merges that lookups pay for | 8 | 133 | 2,282,809 | 1 |
| `fe902409` | Purges | 2 | 42 | 605,170 | 1 |
| `34ab2a6c` | Each loop sends its own frames | 4 | 65 | 942,196 | 0 |
| `ab0daf43` | One constant in the engine. The final code | 4 | 57 | 842,560 | 0 |
| In all | | 50 | 747 | 11,828,113 | 3 |

They also checked 2.8 million deliveries. One more run gave no verdict, since it asked for an incremental backup of a build that had none.

| Build, load | Seed and fault | What the record showed | Since |
|---|---|---|---|
| `6c19c2d0`, 19 | 600778946, `behind-and-lost-disk` | A forwarded watch got only a `reset`, and was ended 5.14 s after its adding | Fixed by `663814b6` |
| `d1d5aaa4`, 110 | 568505124, `erratic-pair` | A node that ran for 10 ms in every 2 s sent a heartbeat at each waking. One watch was ended after 5.12 s, and one was reassured while over 5 s stale | Fixed by `9b371fba`. The seed passed once on the final code |
| `fe902409`, 140 | 381383652, `crowd` | Followers were added one by one, and a minute did not fill the node | Taken for the load, as [once before](independent-check-of-format-5.md), and not proved. It took 37 s at a load of 116, against 18 s at 100 then. So adding a follower may have become slower |

The clients' scenarios, at `1159ce7d` only: 37 of 38 passed. `narrow-link` showed the known issue `large-write-restarts`, in Go.

## New faults, and whether they can fail

| Fault | Shown to fail by |
|---|---|
| `old-image-after-move` | `1159ce7d`, from before the rule. **Its shards forked with real processes:** 111 violations of `durable`, and 269 of `one-leader` |
| `backup-chain` | Restoring an earlier increment than the last: 28 of `durable`, 18 of `stays-erased` |
| `purge` | Only its own first step, which must find the secrets before they are removed |
| `reboot-beside-emptied`, `stuck-thread` | Nothing. They use the existing checks |

## The checks themselves

A second reading found six doctored records that passed. An erasure or drop excused a gap even if it was sent later (three). An unanswered write could expire a key at any time.
An unanswered batch could leave its key and not its record. A watch that began again for ever counted as served. All six now fail, and every run above had the stricter checks.

One check was too strict. A write reached a paused follower's socket, the link was cut one way, and the follower woke and acknowledged it the other way. That is a true majority. `d7f7d551` allows for just that round trip.

Of 243 planted bugs, 219 were run, on three builds of the day, and all are now caught. At first one escaped, since it had been planted again too weakly. One did not build.
Two were reported as escaped because the runner did not match their test's name. Most of the 24 that were not run are the newest.

## By hand

- **Imports.** Fifteen sequences of edited, joined and repeated files did as their page says. So did 300,000 records, with three importers racing, each killed 14 times, while nodes crashed.
  A copy whose times are all later *and* whose first text differs is taken for another file, as documented.
- **One partition** of 120,000 records was restored exactly from increments 0, 4 and 10, with two commands racing and being killed. All 33 damaged chains were refused. S3 and slices were not tried.
- **Times** stayed within 2 s and in order under one wrong clock, even with the check's excuse for wrong clocks taken out of the record.
- **Purges.** No secret was found after `purge --wait` or a claim of `status`: in a cold store, after a TTL or a maximum age, or with clocks a day ahead.
  With `erase_within = "15s"`, an early build kept the bytes for 17 to 19 s. At `fe902409` they were gone by 15 s, but `status` still trailed by 19 s. The page now says that such short limits can be overdue.

## A second judge

Another program, with its own checks, played 22 scenarios at `fe902409`, with up to four fixed loops. It found no wrong answer. Four stalled for over 5 s, as they do on the release, for reasons that the documents admit.

| Beside a dead node | Now | `5a2d934e`, twice, on another day |
|---|---|---|
| Neither live replica has the current state | 8.3 s | 7.3, 1.9 |
| The dead replica was log-only, and another is behind | 9.4 s | 6.5, 10.3 |
| Syncs of 1.2 s | 6.0 s, and 8.5 from Python | 6.0, 5.0 |
| A delay of 460 ms | 5.7 s from Go | 5.8, 4.5 |

It first needed three edits, for things that no document of the release showed. Go's `Guard` has a private field, Python's `Batch.guards` holds another type, and records have times.

Never send that program SIGKILL. It serves its own drives, and then waits for itself while they are unmounted. Every `mount -o loop` on the machine hung for eleven minutes, until those drives' FUSE connections were aborted.
