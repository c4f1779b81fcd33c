# A node that was marked dead decided which region is home

**Found by** two independent tests of release 0.4.

**How it showed.** The last node at home had been marked dead, and `recover` gave up the other two. The standby region became the cluster without a word. And when the only far node was still marked dead, `promote` said that there was no standby region. A hold had put off its return.

**Cause.** Both asked whether a region had a node that is meant to hold replicas. But a recovery hears from every node that it does not remove, so the mark is out of date by then.

**Fix.** Every node that is not removed counts. If no other is left with voters, the recovery itself takes the dead ones back, since none could dial them for that. `recover` says when the region becomes the cluster, and `--json` has `promoted_racks`. A hold lets a far node return if some standby has nowhere else to be.

**Tests.** In `standby.rs`: `recover_keeps_the_standby_region_while_a_node_is_left_at_home_and_says_when_none_is` and `a_far_node_that_is_still_marked_dead_is_promoted`. Also `a_hold_puts_off_a_far_nodes_return_only_if_its_standbys_have_gone_elsewhere`.

**Cost.** None.
