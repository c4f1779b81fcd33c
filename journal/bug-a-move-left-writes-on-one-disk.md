# A move could leave acknowledged writes on one disk

**How it showed.** The model of log-only voters failed in its world with a change of members and two terms. `a44b95f` had cut that world to one
term, so no full search had a change of leader during a move. In the simulator the same steps, and then one lost disk, lost 24 acknowledged writes.

**Cause.** A rebased C, and only A doubted C. B was elected, and promoted a learner that had acknowledged one append and lacked what C had skipped.
B had no doubt to cover, so it left the joint step, and C committed that and A's removal. What C skipped was then on B alone.

**Fix.** A learner is promoted only once it holds an entry of the leader's term. Any base that the leader does not know of comes before that entry.
The model has the same rule, and every world and count of walks that was cut is back. The search now uses every core, and keeps only a hash of each state.

**Tests.** `log_only_move` in the simulator; `a_move_under_a_later_leader_keeps_two_copies` and `every_rule_is_needed` in the model; the planted
`log-only-learner-lacks-earlier-terms`.

**Cost.** A learner that is behind when a leader is elected is promoted a little later. No format changed.
