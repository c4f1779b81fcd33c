# A shard that was down expired records under a rule that had been raised

**How it showed.** A shard lost its majority when its records were 1 s old, under a rule of 20 s. The rule was raised to 30 days at once.
The shard came back after 25 s, and the records were gone.

**Cause.** A replica measured the time since the last command whether or not the shard had a leader. The survivor's first stamp counted
the whole outage, before the new rule could be applied. A leader that was paused did the same on waking.

**Fix.** That measure stands still while the replica knows no leader, and leaves out every pause of the process that is longer than
`suspect_after`. Only the stamps change, so old logs replay as before. Starting afresh when a new leader finds newer rules was not enough:
it may win before the map reaches it, and a paused leader holds no election.

Nor was the leader enough to go by. One keeps its place while a disk that every majority needs has hung, and that time still counted. So the
measure also stands still unless a majority of the voters are in reach, with disks that are not stalled.

**Tests.** The stories `time_without_a_majority_does_not_age_records`, `time_in_which_every_replica_is_paused_does_not_age_records` and
`time_in_which_a_leader_waits_for_a_hung_disk_does_not_age_records`.

**Cost.** Records and request ids expire later, by the length of each election, pause and stall of a majority's disks. The time that it
takes to notice an outage still counts, and a hung disk is noticed only once something is written to it.
