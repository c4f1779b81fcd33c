# A log-only leader never learnt that its follower had caught up

**How it showed.** In seed 1100007866 a leader's disk hung, and a log-only voter won with the longest log. It sent entries 645 to 650 from its WAL to the third, whose acknowledgement was lost as their link was reset.
The shard was still stalled a minute later.

**Cause.** The leader began again from 645, but its WAL had let go of the batch where that scan must start. So it turned to its tail, which `send_tail` reads from after the follower's commit index. That was 645, where the tail ended.
It found nothing and sent nothing, at every try, and so never learnt that the follower had its whole log and could take over.

**Fix.** If the follower has committed more than it has acknowledged, `send_tail` also sends an empty append after that entry, which the follower answers as any other. The shard then had a new leader within 0.3 s.

A review found that a follower whose replica is absent would answer each such append, and be sent another at once, without end. So none goes to a follower that is paused
(`a_log_only_leader_does_not_keep_asking_a_follower_that_is_absent`).

**Test.** `seeds::a_log_only_leader_hands_over_though_its_followers_acknowledgement_was_lost`, which is that seed.

**Cost.** One small message in that case. No format changed.
