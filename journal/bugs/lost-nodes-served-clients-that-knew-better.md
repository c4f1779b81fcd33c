# Lost nodes that returned served clients that had met the survivor

**How it showed.** `recover` gave up on two nodes of three, and a client wrote to the survivor. The two returned while the survivor was away.
They answered that client with the old value, and acknowledged its writes.

**Cause.** To those two it is a power loss after which the third stays off, so they must resume. Only the client knew better, and it kept nothing.

**Fix.** `RoutesReply` and every `StreamReply` carry the node's epoch. All three clients keep the latest, and hang up on a stream that shows an earlier one,
without taking its replies. No call is sent before a ping is answered, so a new connection to such a node is sent none. Other calls carry the epoch
in a header that the node checks, and a node that forwards a call adds its own.

**Tests.** `epochs::lost_nodes_that_return_cannot_serve_a_client_that_has_met_the_survivor`, and in each client the test that a node in an earlier
epoch is not believed.

**Cost.** Two new fields and a header, which older programs ignore. For the second or so that a new epoch takes to spread, clients avoid the nodes
that lack it. If all nodes are restored from copies older than a recovery, running clients refuse them until `recover --epoch` has been run.

**What is left.** A client that has not met the survivor is not protected, and every command is a new client. One that has had only a unary reply
from the new epoch learns of it with its next ping, within a second.
