# A rule that was saved was reported as failed

**How it showed.** `flotilla max-age --prefix` timed out and exited with 1, "failed". The rule then trimmed the records.

**Cause.** Only the data client's errors could give status 4, "outcome unknown".

**Fix.** A timeout gives 4 once the change has been sent, and says that it may still be made. So does one of `drain`, `resume` or
`decommission`, until the change is known to be made. If no node was reached, or such a change is made but does not finish, the status is still 1.

**Test.** `max_ages::a_change_that_may_yet_be_made_is_not_said_to_have_failed`. **Cost.** None.
