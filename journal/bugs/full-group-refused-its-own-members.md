# After a node died, a large group refused its own members

**Found by** an independent test, with 480 members and one of three nodes killed.

**How it showed.** About 135 of that node's 170 members got `INVALID: a group can have at most 512 members`, which is final.

**Cause.** Their old leases counted for 4 s more.

**Fix.** A join to a full group waits for 10 s before it is refused. By then every member that has lost its worker or its node has gone. `OVERLOADED` would have been retried too, but a 513th member would then never learn the reason.

**Test.** `a_full_group_takes_a_member_in_place_of_one_whose_node_has_died_and_otherwise_refuses_it`.

**Cost.** The refusal takes 10 s.
