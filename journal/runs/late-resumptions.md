# Writes that resumed late, run again

The runs that first showed each were repeated. No code was changed for them.

| First seen | Run again | What it shows |
|---|---|---|
| 10.1 s with a busy leader at 1 Mbit/s | The whole drill `link-1-mbit` on idle cores, at `6e24730`: 1.9, 1.9 and 2.1 s at 200, 2,000 and 40,000 writes/s | [Its cause](../decisions/leader-capacity.md#results) had been mended, and only this run was missing |
| 7 and 11 s in a rolling restart on busy cores | The drill at 400 shards and 12,000 writes/s, twice, beside builds: 0.27 and 1.3 s, with no errors | Not repeated. The cause is still not known |
| 5.4 s after a power loss on all, with a voter log-only | One round of `while-log-only` with 4,000 shards, on cores that builds kept overloaded: 6.1 s | One node took 3.3 s to recover, and had its peer after 4.7 s. That is the machine, and may not be the first cause |
| Up to 7.1 s with 40,000 shards, when a node falls silent as another returns | Two cores a node at 50,000 writes/s, at `6e24730`: 4.3 s twice. Plain calls that were not retried waited up to 5.7 s | See below |

In the last, silence took 0.8 s to notice, and the survivor then needed 2.6 s for 20,000 elections. A shard whose follower is behind also waits up to 2 s for its rebase.
Together those can pass 5 s. Counting that wait from the silence would bound it, but would rebase more shards at the worst moment, and was not tried.

## A power loss on all, with one behind

In the independent check, one of three nodes missed 120 MiB in 400 shards. Then the others lost power, and one of them stayed away. On idle cores that once cost 5.1 s.
That run's record was not kept, and it did not come again: the worst of three such faults was 3.0 s in one run on idle cores, and 3.1 s in another. On busy cores it was 3.6, 4.5 and 6.5 s.

No single wait is to blame. These come one after another:

| Wait | On idle cores |
|---|---|
| The nodes recover their logs | 0.2 to 0.6 s. It was 4.4 s in the run that took 6.5 |
| [The gate](../../docs/operating/disks.md) waits for the absent node | 1 s |
| The new leader waits for the catch-up, before a rebase | 0.5 s |
| The election, the rebase and the write, beside a catch-up that is already running | About 1 s |

Without the 120 MiB, writes resumed about 1.3 s after the recovery, on busy cores too. The two fixed waits were left alone: the gate lets a witness expose an old disk, and the other spares snapshots.
In the simulator, where a start takes no time, writes resume after 1.6 s. With syncs of up to 300 ms it is up to 3.6 s, and with 600 ms over 5 s in 3 runs of 60.
`late_resumptions::writes_resume_on_slower_disks_after_a_power_loss_on_all_with_one_behind_and_one_away` allows a second for the start, and is expected to fail.

## In the simulator

The simulator charges no time for work, so these faults alone do not make it late. We left a node behind, then paused a second or cut its power, then cut the power of all
and kept one away, and then restarted each in turn. With 30, 1,000 and 4,000 shards, and catch-ups quick, slow or stuck, no shard waited over 2.4 s, in about 330 runs.

`late_resumptions::a_survivor_that_is_both_patient_and_busy_stands_in_when_a_second_node_loses_power` is therefore a scale model. It has few shards, the 2 s that a node with many waits before a rebase, and a survivor that
stands still for the 2.6 s that its elections were measured to take. Writes resume after between 5.5 and 5.9 s, and in time if either delay is left out.
Counting the wait from the silence should make it pass. Quicker elections or a shorter wait would not, until their figures in the story are changed.
It shows that the delays add up, not that they were the cause: the 2.6 s comes from runs that resumed in 4.3 s.

No such model can be made of the late power loss and rolling restart, since it is not known where their time went.
