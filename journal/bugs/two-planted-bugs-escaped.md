# Two planted bugs escaped

**`checkpoint-saves-between-paths`** no longer compiled, since the function that it calls had come to take another argument. `run.sh` reported that as an
escape, and now says that the patch does not build. With the argument put right it fails seed 0, and its patch allows no later one.

**`checkpoint-ahead-of-the-wal`** does harm only if the checkpoint ends before the last sync, the power fails between the two, and the batch is then lost.
A simulated checkpoint mostly takes longer than a sync, and a slow disk slows both. So few seeds have all three, and any change of timing moves them: the first is now 2144.
`a_checkpoint_that_is_quicker_than_a_sync_waits_for_the_log` has syncs of up to 80 ms and checkpoints of 1 ms, and cuts the power just after 60 of them.

**A third, `snapshot-replaces-a-longer-log`,** escaped all 3,000 seeds in the next full run. It does harm only if a replica's log runs past a snapshot
that it then installs, and no seed has that now. `a_snapshot_that_the_log_has_overtaken_does_not_shorten_it` hands a replica such a snapshot.
