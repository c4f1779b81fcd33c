# `changes --once` hung beside a dead shard, and succeeded into a closed pipe

**Found by** an independent test (CD4 and CD5). Release 0.2.0 has both.

**How it showed.** With two of five nodes dead and one live room written each second, `--once --timeout 5s` still ran after 45 s (CD4). With 1 of 40 changes read, a closed pipe gave the status 0 (CD5).

**Cause.** Any shard's change counted as service. And every command takes a closed pipe for a reader that has had enough.

**Fix.** A change does not count while the feed has had some shard refused, again and again, for over 3 s. With `--once`, a failed write says that the command stopped early.

**Tests.** `honest_commands::changes_once_fails_beside_a_shard_with_no_majority_while_another_is_written` and `changes_once_fails_if_its_reader_has_gone`.

**Cost.** A long first copy now ends after its timeout beside a dead shard, with its cursor saved. `changes --once | head` exits with 1.

**A regression on the way.** The first fix counted from a shard's first loss until a reply named it. In a long copy a shard waits its turn at its new leader, so a rolling restart ended the command (an independent test, SE3). Now only refusals under 1.5 s apart count. `a_shard_that_waits_its_turn_between_restarts_is_not_missing_but_one_that_is_always_refused_is` tests that.

**What it left** was `once-waits-beside-writes`. When a node forwarded for the command, its replies did not say that a shard had no leader, so other shards' changes kept the command waiting. They now say so, in `lacks_a_leader`, and `..._while_a_node_forwards_for_it` tests that beside dead and frozen nodes. A node of an older release does not.

The marked test, of frozen nodes with no balancer, had failed only sometimes. It passed in 20 traced runs, none of which had a node forward. There the command needed 9 of the test's 15 s: 2.5 to give up a silent node, 3 to seek a leader, and its timeout. So those failures were probably a slow machine's, or runs in which a node did forward. We did not see one, and the test now waits longer.
