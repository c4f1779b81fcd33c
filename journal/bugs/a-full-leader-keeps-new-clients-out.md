# A leader that was full of connections kept new clients out

**How it showed.** 448 idle connections fill a node with 128 MiB, and about 7,100 one with the default memory. The node keeps its shards. A new client's put was refused as `OVERLOADED` for
all of the 20 s that it tried, though the other two replicas had room. A plain call through one of those was refused too. Clients that are already connected are served, which is all that the fault `crowd` demands.
No answer was wrong. But a client that a failure makes connect anew did not resume within 5 s. On a secured cluster only the credential that holds the room is refused.

**Cause.** A client that cannot reach a leader has another node forward its calls. But on an unsecured cluster that node's connection was refused like any client's.

**Fix.** A node marks each call that it forwards, with `flotilla-relayed-for`. Such calls and their connections may go on to 31 times the room that is free, where clients stop at 7 and 15.
The clients needed no change. Closing idle connections was rejected: the shipped clients dial again at once, so they would push each other out for ever.

**Tests.** `greedy::writes_resume_for_a_new_client_though_the_leader_is_full_of_idle_connections`, and the two after it.

**Cost.** Each forwarded call has one more header. A client needs the address of some node that has room, and a full leader still takes no more followers.
