# Changes of rules and of groups passed every limit

**Found by** an independent test.

**How it showed.** A writer with a ceiling of 10 kept 6,000 calls of `SetMaxAges` in flight. Other users, `status` and `user revoke` were shut out, and with a short `dead_after` sound nodes were declared dead. The same user could reset a group 235 times a second.

**Cause.** Ceilings and shares were applied only to calls that reach a loop. For these the node works in its own name, and each change of rules makes a TLS handshake with every node of the directory.

**Fix.** One table in front of the services admits them (`server/limits/errands.rs`). Each counts toward its user's ceiling, and a user has four of a method under way at a node. A caller who hangs up frees its turn, so changes of rules by users who are not admins are also paced, at 40 a second on each node.

**Considered.** Refusing the fifth call at once. A script that sets many rules side by side would then have failed for no good reason.

**Tests.** `security::groups::calls_of_groups_and_changes_of_rules_count_toward_their_users_ceiling`, and `a_user_waits_only_for_its_own_calls_of_the_same_method`.

**Cost.** A user's fifth such call waits. The writes that keep a member's lease still count toward no ceiling.
