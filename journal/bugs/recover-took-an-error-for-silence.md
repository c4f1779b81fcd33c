# `recover` gave up running nodes that answered it with an error

**Found by** an independent test.

**How it showed.** Two nodes of a secured cluster were cut off from the third, and their certificates had expired. `recover --lost 1,2` succeeded, and 47 of 48 acknowledged writes were gone, while the two went on acknowledging more. An admin whom only the survivor knew had the same effect, and so did `promote`.

**Cause.** Only a map or a timeout counted as a sign of life. An error on an accepted connection fell through to the case of a dead machine. [An earlier fix](lost-nodes-returned.md) had covered this, and was deleted with the other guards when histories got names.

**Fix.** An accepted connection now stops the run, and the error is shown. The only exception is a node that says that it is in another cluster, or is in none and holds no data. A quick error beside a connection that hangs counts as a frozen node if the machine answers on another port.

**Test.** `recover_does_not_give_up_running_nodes_that_answer_it_with_an_error`.

**Cost.** Another program at a lost node's address, such as a proxy or a node with another authority's certificate, must be stopped first. Nothing tells it from the node itself.
