# A feed that was cut from a leader asked that node to forward

**Found by** an independent test. Release 0.3.0 has it.

**How it showed.** The consumer's machine lost its way to one node, which the other nodes still reached. That node's rooms came 13 s late.

**Cause.** The feed took 2.5 s to give up the node and 3 s to rule out an election. It then went through the first of the user's addresses, which was the same node, and so spent both again. With that node as its only address it would never have got on.

**Fix.** It passes over the nodes that it has just lost, and turns to those that it has calls to if no address of the user's is left. The longest wait in the same test was then 4.7 s.

**Test.** `a_feed_that_is_cut_from_a_leader_does_not_ask_that_node_to_forward` in `crates/client`, which covers only the choice.
