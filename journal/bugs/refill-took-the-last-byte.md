# A refill overshot the stop for a full disk, and could take the last byte

**How it showed.** A node that should have stopped with 132 MiB free was left with none, and once exited with `no space for another segment`.

**Cause.** Snapshots bypass the log, whose thread measures an idle node's disk only once a second. Grants went on for that second.

**Fix.** What has arrived since the last measurement is counted against the free space before more is granted.

**Test.** The story `resources::a_refill_takes_no_more_than_the_room_that_was_last_measured`.

**Cost.** The last few hundred megabytes before the stop arrive more slowly.
