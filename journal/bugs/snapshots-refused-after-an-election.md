# A whole set of snapshots was refused if the far nodes started late

**Found by** an independent test.

**How it showed.** Home's disks were copied at one moment, and the standby region's later. At the restore the far nodes started 8 s after home's. `recover --snapshots` refused every shard as `unproved`, though all data was there.

**Cause.** Home elected leaders before the far nodes proved its disks old, so its logs ended in a new term. The far copy was chosen, since it had committed more. But no voter would have elected it, and that was the only proof that we took.

**Fix.** A voter also counts if its log ends below what the chosen copy has committed, and it is in no later epoch. Every write that was committed before the snapshots has one index in all copies, so the chosen copy has all such writes that this voter held. A copy with a lower term is chosen only if it has committed past the others' ends, so this covers every such choice.

We did not pass over trailing entries that hold no write, since a replica's report does not say which those are.

**Test.** `a_later_snapshot_is_whole_though_the_earlier_ones_have_held_an_election_since_the_restore`. The model of snapshots still refuses every set that lacks a write.

**Cost.** Writes that clients make on the restored disks before `recover` has run no longer cause a refusal in this case. They were never promised, and the manual says to keep clients away.
