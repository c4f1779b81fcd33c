# A candidate never learned that it no longer needed the voter that refused it

**How it showed.** Seed 3318808448 of the simulator. A leader was cut off just after a move had committed, and two of the three new voters elected nobody for as long as that lasted.

**The cause.** The one that could win did not know that the end of the joint step was committed, so it needed the outgoing voter, whose log was longer. That one's refusals said what was committed.
But the candidate had once stood in vain and was a term ahead. A pre-vote raises nobody's term, and Raft ignores a message from an earlier one.

**The fix.** A refused pre-vote is heard in any earlier term, if it names as committed an entry that the candidate holds and has yet to commit. What is committed stays so in every term. It costs nothing.

**The test.** `replica::tests::a_refusal_from_an_earlier_term_still_says_what_is_committed`. The seed passes too.
