# Why a steady load missed: bursts of background work

**The problem.** [Two hours of `chat-steady`](../runs/first-hour.md) had missed 25 ms in most windows, with a quarter of the nodes' cores idle.
All runs here are single, on three nodes of two cores with 40,000 shards. Other work used the machine's other cores and its disk.

## What we found

Each second's p99 was set beside the threads' CPU and waits, the disk's counters and the cgroups'. A cap of 1,600 MiB, with checkpoints of 128 MiB, brings the lookups of the hour's second half within five minutes.
These are means over the seconds of such a run of `9fe974ab`, at 120,000 writes/s and without LTO. CPU is in percent of a core, on the node that had the most.

| The second's p99, ms | Seconds | Checkpoint | Compaction | The loops' wait for a core | Taken by the host, of six cores | A disk write, ms |
|---|---|---|---|---|---|---|
| Under 10 | 26 | 0 | 1 | 18 | 0.8 | 0.1 |
| 13-16 | 56 | 5 | 12 | 21 | 1.6 | 0.1 |
| 20-25 | 106 | 21 | 23 | 31 | 3.0 | 0.2 |
| Over 35 | 69 | 35 | 24 | 50 | 2.1 | 0.2 |

A profile in steps of 200 ms then showed three things.

1. **Each checkpoint ended in a burst.** Its timetable counted bytes. Writing took 20% of a core for 2 s, and updating the rows then took 70% for 0.7 s, at the usual priority. The loops fell from 45% each to 30%, and requests queued.
2. **Compaction took the idle time that was meant for the checkpoint.** A niced thread outweighs one of the idle policy 36 times. With half a core of compaction, the checkpoint ran only when it was behind.
3. **The rows were lent memory that they gave back seconds later.** Their share followed each sweep of free pages, and evicting took up to 17% of a core in bursts.

Now a row counts for what it costs in the timetable, whose pace is a fifth higher to make up for that. Compaction all but stops during a checkpoint, unless either is urgent.
The rows' share follows the peak of the last 35 to 70 s.

| Cap of 1,600 MiB | Build | Writes/s | Windows missed | Median window, ms | Worst |
|---|---|---|---|---|---|
| Before | Without LTO | 120,000 | 30 of 48 | 26.9 | 54.5 |
| All three, `fe1f2228` | Guided | 130,000 | 0 of 30 | 12.3 | 19.5 |

**That pair also differs in its build, which takes a fifth off the CPU, and in its length.** So it does not say what the changes gain.
Only the second was timed by itself, by turning it on in every other 25 s of one run (`c8d1bf54`). Writes over 25 ms went from 4.0% to 2.5%.

## What it was not

- **The WAL's page cache.** It is 310 to 380 MiB, and a full cgroup hit its limit 1,400 times a second. But reclaim was 0.26% of all samples, nearly all on the log's thread. So the WAL [stays in the page cache](full-cores.md#what-was-not).
- **A lock or a long turn.** In 30 s of the scheduler's trace, no loop was off its core for 12 ms.
- **Elections.** These runs had none, so the second hour's 50 remain untraced. Its floor stalled for 2.4 s, which is longer than `disk_stall_after`.

## Where the bytes go

At 110,000 writes/s the WAL writes 2.0 bytes for a byte of value, of which 0.36 is parity and padding, and checkpoints write 1.5. That leaves compaction 0.5 of a target of 4.
These are one node's compactions during 50 checkpoints at 120,000 writes/s, from about the 150th second.

| | Read, MB | Written, MB | CPU, s |
|---|---|---|---|
| Expired records | 4,417 | 1,219 | 10.4 |
| Records, for lookups and tiers | 433 | 309 | 3.6 |
| Request ids, once each | 984 | 911 | 2.7 |
| Items | 1,130 | 814 | 6.2 |
| Headers and the host's records | 463 | 95 | 0.9 |

A wholly expired run leaves a sixteenth of itself, and these left over a quarter. We tried two cures, and kept neither.

| | Result |
|---|---|
| Leave the youngest run that has any garbage, `c8d1bf54` | 25% was written again, against 28% |
| Judge each stretch as if one more sample had found no garbage, `fe1f2228` | 7% fewer bytes for 10% more space, in a model where a third dies early. No change that we could see on real nodes |

Beside `5a2d934e`, a lone node of an eighth of the size ran for 20 minutes at 15,000 writes/s. For a byte of value, its WAL wrote 2.4 against the release's 3.2, and its compaction 0.71 against 0.82.
Only the release's checkpoints were counted, at 1.5. `state/` ended at 955 MiB against 809.
**On three nodes the release wrote less:** 4.7 bytes in the first four minutes at 110,000 writes/s, with its data in memory, against 5.2 for `9fe974ab` on the disk. The difference was not traced.
