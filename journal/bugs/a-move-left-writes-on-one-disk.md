# A move could leave acknowledged writes on one disk

**How it showed.** The model of log-only voters failed in its world with a change of members and two terms. `a44b95f` had cut that world to one
term, so no full search had a change of leader during a move. In the simulator the same steps, and then one lost disk, lost 24 acknowledged writes.

**Cause.** A rebased C, and only A doubted C. B was elected, and promoted a learner that had acknowledged one append and lacked what C had skipped.
B had no doubt to cover, so it left the joint step, and C committed that and A's removal. What C skipped was then on B alone.

**Fix.** A learner is promoted only once it holds an entry of the leader's term. Any base that the leader does not know of comes before that entry.
The model has the same rule, and every world and count of walks that was cut is back. The search now uses every core, and keeps only a hash of each state.

All of the long search then held, in about two hours of one core's time:

| World | States | With gaps |
|---|---|---|
| A change of members, 4 entries, 2 terms | 37,448,500 | 71,315,198 |
| The same with 5 entries | 255,459,504 | |
| No faults, 4 entries, 3 terms | 9,233,346 | 15,672,045 |
| The same with 5 entries and 4 terms | 287,701,926 | |
| A restored disk, 3 entries, 2 terms | 13,593,429 | 35,933,224 |
| Power loss, 3 entries, 2 terms | 21,261,518 | 36,617,087 |
| Walks with every fault at once | 5,000,000 walks | 1,000,000 walks |

**Tests.** `log_only_move` in the simulator; `a_move_under_a_later_leader_keeps_two_copies` and `every_rule_is_needed` in the model; the planted
`log-only-learner-lacks-earlier-terms`.

**Cost.** A learner that is behind when a leader is elected is promoted a little later. No format changed.
