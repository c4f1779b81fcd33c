# A node that was starting served a revoked user

**Found by** an attack on the users' rules, with an old copy of a disk. A node that was merely down during the revocation did the same.

**How it showed.** For 0.2 to 0.4 s after it began to listen, the node took a revoked token, and forwarded its calls under its own certificate.

**Cause.** It went by the users on its disk until a neighbour's heartbeat told of a newer map. We had thought that refusing calls until then would make a restart need another node. But a node that starts already asks its neighbours whether it has been removed, and waits only briefly for them.

**Fix.** Their answers now carry the version of their users. The node fetches the map from the one with the latest, if that is ahead. Until then it tells every user `UNAVAILABLE`, so clients go elsewhere. Other nodes are let in, since they may be starting too.
It waits for all neighbours for half a second, and for the first for up to 2 s. Its host starts after half a second, as before. The directory is not asked.

**The limit.** A node that reaches no neighbour in that time, or only ones that lack the revocation too, goes by its disk until it hears more. Otherwise a lone survivor could not be recovered by its admins. The same is so for a node that was paused or cut off, and did not restart. `flotilla user revoke` names all those nodes.

**Test.** `a_node_that_missed_a_revocation_never_serves_that_user_when_it_starts`.
