# A replica that fetched entries led by voters that were two changes old

**How it showed.** Seed 7731902388 of the simulator: "node 6 committed an entry that no majority had synced". That can lose an acknowledged write.

**The cause.** A replica beside a newcomer [fetches a later log's entries](last-moment-image-outvoted-a-write.md#the-voter-asks-too-and-both-fetch-the-write), and took them without a commit index.
A change of membership takes effect when it is applied. That is safe only because whoever holds one change knows that the one before it is committed, and so is never two behind.
Node 6 fetched both steps of the move that replaced it, and obeyed neither. It won and committed with a majority of the old voters, which need not overlap one of the new.

**The fix.** The entries come with the lender's commit index, as they do in an append and in a rescue's loan. It was in the message already, so no format changed, and it costs nothing.

**The test.** `replica::tests::a_replica_that_fetches_two_changes_of_membership_learns_that_the_first_is_committed`. The seed passes too.
