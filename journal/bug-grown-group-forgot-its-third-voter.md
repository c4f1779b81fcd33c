# A group that has just grown can need its old voters after a crash

This is open, and no fix was tried.

In seed 960003327 the directory grew from two voters to three. All three applied the end of the joint step, and the map called the move settled.
Then all lost power, and one of the two old voters stayed down. The other two held no election.

A change takes effect when it is applied, and a replica logs how much is committed only along with entries. None had followed. So both came back with
the last entry in their logs, but in the joint step, which needs both old voters. Logging the commit index when a change is applied would shorten that
window to one sync. To close it, the move must also not count as done before then.

Test: `writes_resume_without_an_old_voter_though_the_power_failed_just_after_the_group_grew`.

Seed 2599 looks alike, but there the end of the joint step was never committed. The group still needed both old voters, and the check was wrong
to see a majority. It now excuses that case, going by what was committed and not by what the replicas remember.
