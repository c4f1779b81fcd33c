# No member could join while the list of groups had no majority

**Found by** an independent test. No release has it.

**How it showed.** With two nodes down, a group whose own shard and rooms were sound got 61 of 500 records, since no worker could join again.

**Cause.** Each join wrote the group's name to the list, which lies in another shard, and failed with that write.

**Fix.** A join waits a second for the list at most. The member's node tries on for as long as the member lasts.

**Test.** `groups::a_member_joins_while_the_list_of_groups_has_no_majority_and_is_listed_once_it_has`.
