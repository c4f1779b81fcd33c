# A restart with one hot shard passed `memory`

**Found by** an independent test (C2).

**How it showed.** With 96 MiB to replay in one shard, a node of 512 MiB took up to 630 to restart.

**Cause.** A checkpoint is due at once. It saved the replica's whole unapplied tail as one record, which the engine copies several times.

**Fix.** A checkpoint puts off a replica that has over 16 MiB unapplied and is applying it, for a second at most. The same restart peaks at 256 MiB.

**Tests.** `resources::the_first_checkpoint_after_a_restart_does_not_save_a_hot_shards_whole_replay_unapplied`.

**Cost.** That checkpoint may be up to a second later. A replay that needs many slow reads can outlast the second, and what is left is then saved as before. That was not run.

**Other ways, and wrong guesses.** Waiting without a limit would keep a congested node from taking any shard's entries meanwhile. Saving a long tail in segments would bound every case, but changes the format, and was not built.

## A slow restart

The case that was not run is real, and is **open**. On crowded cores the same script once took 627 MiB to restart, on `c0d9640a`.
With the node paused for 300 ms in every 330 as it restarts, it took 530 and 616 MiB, and release 0.3 took 620 twice. With no pauses, five runs took 248 to 270 MiB.
So a node that is short of CPU can pass `memory` at a restart, if one shard has most of its replay. It was found too late for a fix or a marked test, and is only noted under the known issue `small-node-passes-memory`.
