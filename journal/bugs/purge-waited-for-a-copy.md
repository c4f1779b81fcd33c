# A purge waited for a copy until it was late

**Who found it.** Reviews, J33 and H17. The rest was the known issue `purge-beside-a-copy`, and is now [a documented limit](../decisions/limits-that-lose-nothing.md).

**How it showed.** In the engine's test, a removed value stayed on the disk for as long as a scrub, snapshot or backup read its shard.

**The cause.** A copy shows one moment, so it keeps the old segments, and nothing made it give way.

**The fix.** A purge that has rewritten everything, and has used seven eighths of its time, withdraws the readers that it waits for. They begin again, as on a full disk, from files that are clean. It waits 1 s in any case. That was 30 s at first, which a review found to make every `erase_within` under two minutes late beside a copy.
A reader of the same keys that begins within ten minutes is a second try, which no purge withdraws. Otherwise a refill that takes longer than `erase_within` would never end.

**Not chosen.** `purge --wait` withdraws nothing, and nor does a purge that was late before it began. There is no deadline left to meet, and a refill matters more.

**The tests.** `a_purge_ends_in_time_beside_a_slow_reader` has lost its mark, and its purge of 16 s failed with the wait of 30 s. Three more follow it.

**The cost.** With the default of a day, a copy that is still running three and a half hours into a purge begins again, once. Such a scrub is skipped.

**What stays open.** A second try that outlasts the next purge. If it lasts longer than `erase_within` it must keep a value that was removed just after it began, or never end.
