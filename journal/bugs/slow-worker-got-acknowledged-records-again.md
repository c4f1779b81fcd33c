# A slow worker got acknowledged records again

**Found by** an independent test, with one worker at 0.6 s a batch and no fault.

**How it showed.** Of 3,150 records, up to 203 came again, as late as 11 s after their acknowledgement had been confirmed.

**Cause.** Each reply that waits half a second is thrown away, and its shard's walk begins again from the start. That leaves one more part in the position, each with its own counter. A position keeps three, and then joins two under the older counter, so the records between the two counters came again.

| Option | Verdict |
|---|---|
| Keep the reply, and ask its leader whether it has been edited | Our first plan. It needs a new request, and is not enough: a worker that is slower than the writes also loses its queue every 10 s, and a handover cuts a walk short too |
| Keep more parts | It changes the cursor's format, and only makes repeats rarer |
| **A group finishes the walk that was cut short before it goes on with the next** | Chosen. That walk takes only records up to the newer counter, so the two parts become one. The marks are still read first, since they say what has been missed, and only parts among the marks are ever joined |

**What is left.** A key's `put`, a `trimmed` or a `missed` can still come twice while a group catches up. Leaving out keys that are newer than the counter would starve a key that is overwritten all the time.

**Test.** `a_group_whose_walks_are_cut_short_gets_each_record_once_or_is_told_that_it_has_gone`.

**Cost.** While a group finishes a walk, new records of that shard wait behind the older ones.
