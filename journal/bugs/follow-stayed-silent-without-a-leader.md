# A plain follow stayed silent while its node found no leader

**How it showed.** A plain `Follow` stream said nothing for 6 s while its shard had no majority. `store.proto` allowed 10 s, but a follow must deliver or tell its
caller, and a node that finds no leader cannot know that the others have none, and that no record is owed.

**Cause.** Each search for the leader had 10 s of its own.

**Fix.** The searches between two replies, or before the first, have 4 s together.

**Test.** `follow::a_plain_follow_on_a_node_that_finds_no_leader_does_not_stay_silent`.

**Cost.** A plain stub must follow again after an outage of 3 to 10 s, which it used to sit out. The shipped clients do so by themselves.
A leader's own read of a page still has 10 s, since a slow disk would otherwise never deliver it.
