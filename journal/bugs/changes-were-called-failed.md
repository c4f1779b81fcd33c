# Resets, give-ups and vouches were called failed after they had taken effect

**Found by** an independent test.

**How it showed.** A group's reset whose reply was lost had `outcomeUnknown` false in Node and on the JVM, and was a plain error in Python after a `close`. `purge --give-up-damage` and `vouch` exited with 1. A listing of groups exited with 4, and a missing group with 1.

**Cause.** Each call had to ask for its doubt to be tracked, and the newer ones forgot. Python added the doubt on only one of the ways out of its loop.

**Fix.** Each language has one owner of the doubt for calls that are no writes, and a call has to say that it only reads: `Admin::change`, `at_any_node` in Rust, Go and Python, and `Task::only_reads` in the bindings. That also covers `purge`, `rebalance` and the proposal of maximum ages. `init` exits with 4 once it has told any node to found. A node that has deleted a group and cannot take it off the list answers unknown. Rust sends a change only to a node that has spoken, passes over one that stays silent for a quarter of the timeout, keeps to one timeout, and asks for routes when its name is refused. Python's `close` ends the connections of groups and feeds. All clients retry a reason that they do not know, since Rust used to take one for `INVALID`, which ended the doubt.

**Tests.** `lost_replies` in the cluster tests and in each client's suite. Each drops the reply to every change, and fails if a command or method is in none of its tables. `recover`, `promote`, `restore` and `settle-streams` take many steps and are listed apart. Rust, Go and Python each read `clients/reasons.json`, one table of what every reason means. The node's answer to a half-finished deletion has no test.

**Cost.** A later release's final refusal costs an older client its whole timeout.
