# A busy worker noticed a silent node only after a minute

**Found by** an independent test, with a worker at 4 s a batch and a frozen leader. Groups that ran 77 s late in earlier fault runs may have had the same cause.

**Cause.** A feed counted time in ticks, which pass only while its consumer waits. While other leaders have changes that is about two ticks a batch, and a node is given up after 25. Its searches for new leaders, and its connecting to them, also moved only while it was polled.

**Fix.** A node's silence is counted by the clock for as long as it owes a reply. Each interval counts one tick late, so a process that was itself frozen first reads what has come. Searches and connections have tasks of their own. The 3 s after which a leader counts as out of reach go by the clock too.

The feed's own timeout still counts only the time that its consumer waits, as does its word that a shard lacks a leader.

**What is left.** In one run the same worker waited 36 s when its node was cut from one leader, against 9 s for a frozen one. The member then has to end and join elsewhere, and each step of that takes a batch.

**Test.** `a_node_is_given_up_if_it_was_silent_while_the_consumer_worked_but_not_if_the_consumer_was_frozen`. The searches and the 3 s have no test of their own.

**Cost.** A task for each shard whose leader is being sought.
