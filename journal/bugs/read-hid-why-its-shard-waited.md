# A read timed out, and did not say that its shard waited for `vouch`

**Found by** an independent test (J27), which did not trace it. It then failed one of `reboots` by chance, on busy cores.

**Cause.** A node forwards a plain call from replica to replica until its deadline. If the deadline cut the last attempt short, that counted as an unknown outcome, which outranks the answers so far. For a read it then became "the deadline passed".

**Fix.** A read that has been told whom the shard waits for reports that, unless a later attempt says more. A write's outcome really is unknown then, and it still says so.

**Test.** The end of `a_node_that_a_shard_waits_for_is_asked_only_on_a_hint_and_is_named_in_the_end`.
