# A group that had just grown needed its old voters after a crash

In seed 960003327 the directory grew from two voters to three. All three applied the end of the joint step, and the map called the move settled.
Then all lost power, and one of the two old voters stayed down. The other two held no election.

A change takes effect when it is applied, and a replica logs how much is committed only along with entries. None had followed. So both came back with
the last entry in their logs, but in the joint step, which needs both old voters. Every other joint step is followed by the removal of a learner.

Now the leader proposes an empty entry once the group has grown, and reports the shard as moving and under-replicated until that is committed. A majority has then logged
that the joint step is over, so any two voters include one that knows. That costs one entry and one commit for each growth, and changes no format.
A crash within that one commit still leaves the group in its joint step, as a crash a moment sooner would.

Tests: `writes_resume_without_an_old_voter_though_the_power_failed_just_after_the_group_grew` and
`a_group_is_said_to_have_grown_only_once_a_power_loss_cannot_undo_that`. The seed passes too.

Seed 2599 looks alike, but there the end of the joint step was never committed. The group still needed both old voters, and the check was wrong
to see a majority. It now excuses that case, going by what was committed and not by what the replicas remember.
