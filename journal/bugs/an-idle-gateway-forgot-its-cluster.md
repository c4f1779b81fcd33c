# An idle gateway forgot what it knew of its cluster

**Found by** an independent test of [the fix that ends idle sessions](the-gateway-kept-every-tokens-connections.md). Release 0.4 had neither symptom.

**How it showed.** A secured gateway with no name in its address had met the survivor of a recovery. After a pause of 14 s it served an old value from the nodes that had been given up, and had a write acknowledged there. In another test a cluster's nodes were replaced in a quiet spell, and the gateway never found the cluster again.

**Cause.** Each token's client kept the latest epoch that it had seen, and that ended with the session. Sessions also refreshed the gateway's spare addresses, which it cannot ask for without a token.

**Fix.** All of a gateway's clients share one latest epoch, which outlives them. The last session does not end for being idle.

**Tests.** In `gateway::protection`: `lost_nodes_that_return_serve_no_new_session_of_a_gateway_that_has_met_the_survivor` and `a_gateway_with_no_callers_goes_on_asking_for_the_clusters_nodes`.

**Cost.** An idle gateway keeps one token's connections. A gateway with no name that has met a node which was recovered by mistake now refuses the real cluster for every token until it is restarted, as one without tokens always did.
