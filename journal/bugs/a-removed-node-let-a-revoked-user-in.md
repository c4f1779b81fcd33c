# A removed node let a revoked user in

**Found by** an independent test.

**How it showed.** A node was decommissioned during an upgrade from 0.3, a user was revoked, and the machine came back. Through it she read and overwrote every room, for good. A node that thawed after its removal did the same for up to 0.9 s.

**Cause.** A forwarded call ran with a node's rights. The user's name in it decided only whose memory paid. The first node had no name for its history, so it took no map, and never learnt of its removal or of any revocation.

**Fix.** [The leader judges the user](../decisions/leaders-judge-forwarded-calls.md), and refuses a node that it knows to be removed.

**Tests.** `security::forwarded`, which makes each call both by itself and on a stream.

**Cost.** Two more headers on a call that is forwarded by itself, and a credential in place of a name on a stream. A user who is in only some nodes' files is no longer served by the other nodes' shards.
