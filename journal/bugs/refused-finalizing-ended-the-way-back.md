# `upgrade --finalize` said "refused" after it had ended the way back

**Found by** an independent test (GC8).

**How it showed.** A node died just after the command had marked the directories. The command printed the refusal that changes nothing, and 0.2 then exited on every node.

**Cause.** The first attempt was put off, and the retry's refusal was reported. That refusal did not look at the marks.

**Fix.** Once any node is marked, a silent one only puts the call off. The command waits for it until its timeout, and says that finalizing has begun. So does `status`.

**Cost.** None.

**Test.** `a_silent_node_refuses_finalizing_only_while_the_way_back_is_open`.
