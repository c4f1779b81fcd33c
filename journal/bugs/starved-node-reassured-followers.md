# A starved node told followers that they had everything

**How it showed.** A node was starved of CPU, and another took over its shards and acknowledged appends. A plain `Follow` on the first
still got an empty reply about every second, for 14 s.

**Cause.** The sign of life came from a timer in the front end. It relied on the host to end the watch once it was deposed, and the host
had not yet noticed.

**Fix.** A sign of life needs a linearizable read of the shard that was asked for in the last 1.5 s. The shard's followers share it. If it fails,
or takes over 2 s, the stream ends with its error. Asking when the host last heard its peers would be cheaper, but a starved host hears old frames.
At first a refusal of that read ended the streams too, so a flood of reads on one shard ended all of its 300 follows as `OVERLOADED`, and kept them from
beginning again. The read is now repeated until its 2 s are up, and the same flood ended none in three runs.

**Tests.** `follow::a_leader_that_no_majority_confirms_stops_telling_followers_that_they_have_everything`, and
`follow::a_shard_that_has_no_room_for_another_read_does_not_end_its_follows_for_that`.

**Cost.** One empty read every 2 s or so for each shard that has a quiet follower. A follow ends, and must be begun again, whenever its leader
cannot answer a read in 2 s. The shipped clients do that by themselves.
