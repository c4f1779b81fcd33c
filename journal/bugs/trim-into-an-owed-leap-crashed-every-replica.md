# One trim crashed every replica of its shard, at every start

It was seen by reading, and an independent test showed it on real processes. Release 0.4 has it.

**How it showed.** A shard had skipped at some time, and had since had a failover and no write. A trim to a position a little beyond its end then panicked each replica, and did so again when the log was replayed.

**Cause.** A write gathers its facts, then passes over the numbers that are owed, and then plans. The trim's position was beyond the counter when the facts were gathered, and in the leap's gap when it was planned. Planning then looked up the record before that position, which had been gathered only if a *skip* was owed.

**Fix.** That record is gathered whenever any gap is owed. The command had never had an outcome, so this holds for logs of format 7 too, and a node that it stopped starts again under this release.

**Test.** `a_trim_into_the_leap_that_it_makes_is_refused`, in both formats.

**Cost.** One lookup for a trim beyond the end that is the first write after a failover.
