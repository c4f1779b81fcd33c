# A leader that is full of connections keeps new clients out

**Open.**

**How it shows.** 448 idle connections fill a node with 128 MiB, and about 7,100 one with the default memory. The node keeps its shards. A new client's put was refused as `OVERLOADED` for
all of the 20 s that it tried, though the other two replicas had room. A plain call through one of those was refused too. Clients that are already connected are served, which is all that the fault `crowd` demands.
No answer is wrong. But a client that a failure makes connect anew does not resume within 5 s. On a secured cluster only the credential that holds the room is refused.

**Cause.** Leadership does not move for want of room for connections, and an idle connection is never asked to make way.

**Test.** The marked `greedy::writes_resume_for_a_new_client_though_the_leader_is_full_of_idle_connections`.

**No fix has been tried.** Handing leadership over would help only until the same clients had filled the next node. Closing the connection that has been idle longest, or keeping room for
forwarded calls and having clients use it, looks more promising.
