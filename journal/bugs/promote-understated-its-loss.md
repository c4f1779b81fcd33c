# `promote` understated its loss after a suspension, or on a deposed leader's word

**Found by** an independent test of release 0.4. The deposed leader was a limit that [the design](../decisions/standby-region.md) had noted and nobody had tried.

**How it showed.** A far machine was suspended for 40 s while home went on. `promote` printed 6 s. And a leader's machine was suspended and cut off, together with the far node, while its successor took writes. On waking it said that the far copy was current, and `promote` printed 10 s for a loss of 21. My first two tries with a plain `SIGSTOP` showed nothing, since a leader that notices its pause steps down.

**Cause.** Ages were kept on the monotonic clock, which a suspension stops. And a leader vouched by its own commit index, as a read without confirmation would.

**Fix.** `in_touch.rs` keeps each moment by both clocks, and takes the greater age. Whoever asks adds the time by which the far node's clock is behind its own, which covers a virtual machine whose clocks both stood still, and the seconds that the plan takes. A leader's word, on ages and on copies that have caught up, counts only once a majority of its voters has answered in its term.

`recover` printed no time when it went on from standbys. It now prints the same one.

**Not chosen.** Using the heartbeats between nodes would cost nothing, but they say nothing of one shard's term.

**Tests.** `a_copy_grows_older_while_either_clock_runs`, and `a_leader_vouches_only_if_a_majority_of_trusted_voters_is_still_in_its_term`. The suspended leader needs a firewall, so it was run by hand: twice on 0.4, which failed, and once on the fix, which printed 25 s. `promote_counts_from_when_a_copy_was_current_though_its_node_stays_up_and_hears_home` replaces a test that was deleted because its far node caught up at once. It found no bug, and checks that the copy really lacked the write.

**Cost.** With a standby region, each node at home asks its neighbours every two seconds for a report on the shards that it leads. That was not measured at 40,000 shards. A clock that is wrong makes the printed time longer.

**What is left.** If `promote` is run on a machine whose clocks stood still together with those of the far nodes, nothing can show the pause.
