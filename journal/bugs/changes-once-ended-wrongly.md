# `changes --once` hung beside a dead shard, and succeeded into a closed pipe

**Found by** an independent test (CD4 and CD5). Release 0.2.0 has both.

**How it showed.** With two of five nodes dead and one live room written each second, `--once --timeout 5s` still ran after 45 s (CD4). With 1 of 40 changes read, a closed pipe gave the status 0 (CD5).

**Cause.** Any shard's change counted as service. And every command takes a closed pipe for a reader that has had enough.

**Fix.** A change does not count while the feed has had some shard refused, again and again, for over 3 s. With `--once`, a failed write says that the command stopped early.

**Tests.** `honest_commands::changes_once_fails_beside_a_shard_with_no_majority_while_another_is_written` and `changes_once_fails_if_its_reader_has_gone`.

**Cost.** A long first copy now ends after its timeout beside a dead shard, with its cursor saved. `changes --once | head` exits with 1.

**A regression on the way.** The first fix counted from a shard's first loss until a reply named it. In a long copy a shard waits its turn at its new leader, so a rolling restart ended the command (an independent test, SE3). Now only refusals under 1.5 s apart count. `a_shard_that_waits_its_turn_between_restarts_is_not_missing_but_one_that_is_always_refused_is` tests that.

**What it leaves.** When the command cannot reach the leaders and a node forwards for it, the replies do not say which shards are behind. Other shards' changes then still keep it waiting, and so they do beside nodes that are silent rather than gone. That is open, as `once-waits-beside-writes`.
