# What a small node spends on starting and idling

**The problem.** Among 300 nodes on one machine, each took 0.56 s of CPU to start, against 0.19 for `5a2d934e`, and 30% more when idle.
We counted each thread's CPU and wake-ups on 18 nodes, from the scheduler's figures.

| Found | Now |
|---|---|
| One turn that waited for a core looked like a full loop, and started sixteen. They took 547 ms of a start's 863 | A node has about one loop at most for each quarter of a core that it gets |
| Fifteen threads waited to help with checkpoints | They start with the first that is divided |
| The front end woke 30 times a second, against 20. Each routine had a phase of its own | The control plane's routines sleep to one grid of 250 ms |
| Four threads each looked for compactions twice a second | They take turns |

These are of 300 nodes on a quiet machine, once each. The changes were timed only together.

| | [Before](../runs/last-figures.md) | Now | `5a2d934e`, just after it |
|---|---|---|---|
| CPU to start, s | 0.56 | 0.18 | 0.19 |
| All ready after, s | 7.1 | 4.0 | 4.6 |
| Idle, cores | 0.0056 | 0.0048 | 0.0044 |
| Threads | 31 | 16 | 24 |
| MB, with shared pages split | 26 | 22 | 20 |

**Idling still costs 8% more.** A trace of system calls shows what the release did not do: a second turn after each heartbeat, for the other workers,
and the purge's look at the data directory and the host each second. Their shares were not measured.
