# Copies that were moved shut the real cluster to callers with no name

**Found by** an independent test of [the guards for nodes that were given up](given-up-nodes-served-nameless-callers.md), which made it. Release 0.4 does not have it.

**How it showed.** Copies of a cluster's disks were moved to other addresses, and stopped again. From then on the real cluster refused callers with no name, even after a restart of all. It took only that a machine had once been replaced at its address, or that a node was dead when the copies were made.

**Cause.** A move leaves dead and removed seats at their old addresses, and the directory's nodes go on inviting those. The real node there asked its inviter for the map, met a name that it had never had, and told its neighbours. The inviter's address had no seat in the real map, so no decommission could end the doubt.

**Fix.** A node's answer says whether its history has moved since it had the caller's name, without removing the caller. Such an answer raises no doubt if it comes from an address that is neither a seat nor a seed of the caller's.

**Not chosen.** Ignoring every inviter with no seat would blind lost nodes whose survivor has since been replaced. Not inviting the seats that a move left behind would take a record of them in the map.

**Test.** `copies_that_are_moved_leave_the_real_cluster_serving_callers_with_no_name`.

**Cost.** One more field in an answer, which release 0.4 neither sets nor reads. So copies that run 0.4 still raise the doubt, and so do copies that decommission a dead seat whose node runs in the real cluster. Deleting the file `doubts` on the node that met them ends it.
