# Wrong tokens kept a new caller waiting at a gateway

**Found by** a review of [the gateway's design](../decisions/gateway.md). It was the known issue `wrong-tokens-delay-right-ones`.

**How it showed.** Behind 200 wrong tokens, the first request with a right one waited for over 5 s.

**Cause.** Each new token costs a handshake with each node, so 16 were tried in a second, in order.

**Fix.** When no trial is free, a token is first shown to one node on a shared connection, which takes 64 for one handshake. One that the node knows goes ahead. Only 64 that it does not know may wait for a trial, and more get 429.

**Test.** `gateway::protection::wrong_tokens_do_not_keep_a_new_caller_out`, which lost its mark.

**Cost.** Up to 16 more handshakes a second in a flood. A token that only some nodes know yet may get 429 during one. An independent test (KB2) found a crowd of 500 right tokens slower at a new gateway: about 300 were served within 5 s, against all before. Its control was as slow, so the cause is not confirmed. Those that pass the screen may crowd the nodes' handshakes.

**What is left.** The screen takes up to 1,000 wrong tokens a second, by its pacing. That was not measured. Beyond it this is `handshake-flood`: nothing tells a right token from a wrong one before a node has seen it.

**Other ways, not built.** Taking the newest first passes the test, and fails under a steady flood. Turns by address do nothing behind a proxy.
