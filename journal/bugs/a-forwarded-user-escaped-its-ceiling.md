# A forwarded user escaped its ceiling

**Found by** an independent test.

**How it showed.** A user with `max_rate = 50` called while `access.toml` was being copied from node to node. Long after every node had the file, its leader ran over 1,000 of its writes a second.

**Cause.** A leader charged a user that it did not know to the forwarding node, and kept those terms under the user's name for as long as the stream lasted.

**Fix.** A leader [refuses a user that it does not know](../decisions/leaders-judge-forwarded-calls.md), so there are no such terms to keep.

**Tests.** `security::forwarded::a_leader_runs_a_forwarded_call_only_under_what_it_knows_of_that_credential`.

**Cost.** Those first calls wait until the leader has the file.
