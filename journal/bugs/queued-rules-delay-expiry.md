# One user's changes of rules make others' data expire late

**Found by** a review of the journal (J38). It has not been shown on real processes.

**How it shows.** In a test of one leader, a key with a TTL of 30 s outlives 60 s, of which a list of rules was queued for 55.

**Cause.** The time for which a shard [queues for a long list](changing-rules-stalled-every-shard.md#on-overloaded-cores) is left out of its own, since the list may raise an age. TTLs go by the same time.

**Fix.** In format 6, a leader that must stamp anything while it queues first logs a command of a few bytes, which stops the shard's *rules* at the time when the wait began. The shard's time then goes on.
TTLs and logs' own ages run as usual. The next list starts the rules again, and a rule that it keeps catches up at once, so waits no longer add up. The command names the list's version, and does nothing in a shard that has that already.

**Cost.** One small entry for each shard that has queued. Records under a rule are still late until the list comes, since the shard cannot know which rules it raises.

**Not taken.**

| Option | Why not |
|---|---|
| Count the wait | An age that is being raised would delete records for as long as the node is overloaded |
| Leave it out only if the list raises an age | That user can raise one each time. A shard does not know which prefixes it holds |
| Count it once the list is in | Whatever was written during the wait would expire early |
| A second time, for TTLs | A new format of the header and of every key with a TTL, and records would still be late |

**Tests.** `a_key_expires_on_time_while_a_list_of_ages_is_queued` and `a_write_in_the_queue_is_answered_and_an_age_that_is_being_raised_expires_nothing`, in `multiraft`.
The shard's model draws the new command, among its restarts, snapshots and feeds.

**What is left.** Format 5 has no such command, so the first test has a marked twin.
In format 6, records under rules are late by one wait, which `a_record_under_an_unchanged_rule_is_late_only_until_a_queued_list_of_ages_is_taken` shows. That is now [a documented limit](../decisions/limits-that-lose-nothing.md).
The command could name just the rules that the list raises. The header, the cache, compaction and the feed would then need a time for each rule, and that was not built.
