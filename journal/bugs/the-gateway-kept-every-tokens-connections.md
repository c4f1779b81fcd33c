# The gateway kept every token's connections, and filled the audit log

**Found by** an independent test.

**How it showed.** After 2,100 users had each made one request, an idle node of 512 MiB refused everybody at the limit `connections`. With 600, the audit log blamed 580 of them for refusals, and had no room for real ones.

**Cause.** A session ended only when its token was revoked. To find that out, it read the partition `""` every 2 s on a connection of its own, which is outside most users' prefixes.

**Fix.** A session that no request or live reader uses ends after 10 s, and the idlest ends at once when there are 1,024. Tokens are checked with an empty call of `Routes`, on the one connection that already screens new ones.

**Considered.** A minute of idleness alone. 3,000 users can call within that.

**Tests.** `gateway::protection::a_gateway_lets_go_of_idle_tokens_connections_and_earns_their_users_no_refusals`.

**Cost.** A token's first request after such a pause makes its handshakes again.
