# `recover --lost` gave up nodes that were only frozen, and they answered when they thawed

Superseded in part by [A history has a name](../decisions/names-of-histories.md), which keeps two histories apart by one rule.

**How it showed.** Two nodes got SIGSTOP, were given up, and got SIGCONT. Most reads sent at that moment were stale, although the survivor was in reach.

**Cause.** `recover` took silence for death. A running node asked only every two seconds whether it had been removed.

**Fix.** `recover` refuses a node whose port accepts a connection and gives no answer, or that answers and is still starting. A suspended
machine shows neither sign, so a node whose host has not run for two seconds also asks its neighbours, as at a start, before it takes another turn.

**Test.** `one_cluster::recover_does_not_give_up_nodes_that_are_only_frozen` and `one_cluster::frozen_nodes_that_were_given_up_answer_nothing_when_they_thaw`.

**Cost.** After such a pause a node goes on a round trip later, or half a second later if a neighbour is silent. `recover` takes up to 2 s longer. A
proxy that holds connections open for a lost node must be stopped too. The pause is measured on the clock that counts a suspend, though no test suspends a machine. One whose
hypervisor hides the pause from every clock, or that no survivor answers in that half second, is [a lost node that returns](../../docs/known-issues/README.md).

## Once their queues were full

An independent test (OA11) froze two nodes while 100 clients kept retrying. In 90 s those had filled each listening queue, so the ports fell silent, `recover` went ahead, and 24 writes were lost.
If a lost node's port is silent, it now tries port 0 of that machine, and fails if that is refused. That takes 2 s more at each of its looks. The test is `recover::recover_does_not_give_up_a_node_whose_queue_of_connections_is_full`.
A firewall that drops other ports hides the machine again, as a cut does: see [what remains](lost-nodes-returned.md#what-remains). One that rejects them for a dead machine calls for `--disks-are-gone`.
