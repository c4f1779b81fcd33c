# `recover` reported success with shards still down

**How it showed.** In the independent check at `03b29f0`, two of five nodes were lost, and a third was paused while `recover --lost` made its plan. It printed `Done.` and exited with 0.
Three shards whose only survivor was that node stayed down after it woke, until `recover` was run again.

**Cause.** A shard is rightly left alone while a node that may hold it is silent. But only one line in the middle of the report said so.

**Fix.** It still rescues the others and prints its report, as text or JSON, since that says what was lost. It then exits with 1, names the silent nodes, and says to run it again. A dry run exits with 0 as before.

**Test.** `recover::recover_fails_if_it_leaves_a_shard_down_for_a_survivor_that_is_silent`.

**Cost.** A script that runs `recover` while another node is down may now see it fail. That includes shards that would resume by themselves when the node returns.
