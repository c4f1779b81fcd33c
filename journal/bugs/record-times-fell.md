# A record's time fell though every clock was right

What it says of reads from a time is superseded by [reading by reported times](read-since-skipped-records.md).

**Symptom.** Behind links that take up to a second, and with one node dead, a record was dated 1,041 ms before the one ahead of it. The documents allowed it
"if the leader hears the clocks over half a second late", which was a wrong answer with a note beside it.

**Cause.** A stamp had one wall time: the median of the clocks as last heard. That is a lower bound, which is what request ids need, since they must never expire early.
A shard took any step back of over half a second for a clock that had been put right. It could not tell that from an old reading.

| Option | Verdict |
|---|---|
| Dates never fall | A clock that was a year ahead spoils a year's records |
| Dates fall only if the leader's own clock is back there too | A leader whose clock stays ahead holds every date in the future, though two clocks are right |
| Stamp the leader's clock in place of the median | Ids would expire early by as much as the leader can be wrong unnoticed |
| Only a flag, "this reading may be old" | Nothing falls, but dates stay seconds early, and a read from a time judges earlier eras by them |
| **The reading's lag, or "unknown"** | Chosen |

**Fix.** A heartbeat echoes one of the leader's frames, so it was sent between that frame and its own arrival. That bounds the peer's clock from both sides, across pauses too.
If most clocks may agree with the leader's own, that one dates the record. If not, the median does, and it may take dates back only if a majority's upper bounds are within half a second of it.
The lag takes the top 16 bits of the wall time, which were always 0. So commands are no longer, which had been the reason not to build this, and old logs replay as they did.

**A wrong guess.** The first story slowed all links and paused the leader, and passed without the fix: one peer's heartbeats come in order, so their times never fall.
A fall needs a fresh reading and then an old one. With two clocks in reach the id picks between them, so a prompt write and then a late one do it.

**A second wrong answer, found by reading.** Once a shard's clocks had ever been set back, a read from a time judged every earlier record by the newest date, less the shard's time between them.
With today's clock 200 ms behind, a read from a record's own time skipped it and 99 more. A date is now believed unless it is ahead by over half a second.

**What remains.** Clocks that all fall behind cannot be told from clocks that were put right, so reads from a time go by them until the log's next right append.

**Tests.** `edits::records_times_do_not_fall_when_the_clocks_are_heard_late_even_if_the_leaders_is_behind`, `edits::clocks_that_were_put_right_date_records_rightly_though_they_are_heard_late`,
and `dates::a_clock_that_is_slightly_behind_hides_no_record_of_an_earlier_era_from_a_read_by_time`. All three failed first.
