# A leader with slow reads kept leading if both its followers were leaving

**How it showed.** In two of about 10,000 simulator seeds. Two of a shard's nodes were being decommissioned, the third led with reads of up to 2 s, and no write was taken within 5 s.

**The cause.** A leader that is held up by its reads handed over only to a voter that was willing, and one that is drained or leaving is not. In an election all three
count as unfit, so the map's order decides, and it names only the slow one.

**The fix.** Accepting an unwilling voter is not enough, since that one would hand the shard straight back. So the slow node now [says that it ails](ailing-leader-came-back.md).

**The tests.** `progress::a_leader_with_slow_reads_hands_over_though_both_followers_are_drained` and `progress::a_leader_with_slow_reads_hands_over_though_both_followers_are_being_decommissioned`.
