# The simulator took a late win for a deposed leader

**Found by** the simulator, in seed 4000034062440: "an election deposed a healthy leader".

**Cause.** The check was wrong. A node was given the deciding votes for two shards, and was paused 0.3 ms later, before its next turn. When it ran again after 5 s, it counted them and won term 3.
The others were in terms 4 and 5 by then, and kept their leaders. The check counted every win. No node can avoid that, since a pause may fall between any test of the time and the win.

**Fix.** The check leaves out a win only if, in that very turn, the node first speaks as the leader of a term that is below one with a known leader. Such a win deposes nobody. Every other win still fails it.

**Test.** `a_node_that_was_paused_just_as_it_had_won_two_elections_deposes_no_leader` runs that seed to its end, so its history is judged.
