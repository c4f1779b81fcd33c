# One user could take all the room for connections

**How it showed.** A reader opened idle connections until the node was full, and a writer was then refused as `OVERLOADED`. Open calls did the same,
and under a low limit on open files so did connections, which also kept other nodes from linking.

**Cause.** The room was first come, first served. The share that buffers have would have halved it for a cluster with one user.

**Fix.** Each class's threshold now applies to the credential: it may hold 3, 7 or 15 times what is still free, for followers, connections and calls. For a lone user the first two are
the old thresholds. A credential's connections also stop at three eighths of the open-file limit.

**Tests.** `open_calls::one_users_connections_leave_room_for_others`, and the two after it.

**Cost.** A lone user gets a sixteenth fewer calls, and on a secured node needs a file limit twice as high for as many connections. Nothing is taken back, so a user who
holds over a sixth of the room can be refused more followers once another has filled its own share.

## Relayed follows

A leader charged all that other nodes relayed to their one credential, so a user who filled that share shut out everyone else's relayed follows. A relay now names the user in the header
`flotilla-relayed-for`, which is believed only from a node, and decides only whose room is taken. It is the room of that user's certificate, so a user with a token has a second share at a leader.
A leader that is older, or does not know the name, charges the nodes as before. Test: `open_calls::one_users_relayed_follows_leave_room_at_the_leader_for_anothers`.
