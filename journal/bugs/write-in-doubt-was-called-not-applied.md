# A write that was in doubt was called not applied

**Found by** an independent test of the users' rules. It is new with [calls as rows](../decisions/calls-as-rows.md), so release 0.3 does not have it.

**How it showed.** A node had relayed a unary write, and the leader died before it answered. The user's rights had just changed, if only by a further prefix. The caller was told `NOT_APPLIED`, and the record was there. A stub that believed that would send it again under a new id.

**Cause.** A row hands such a call to the search for the leader, which remembers that an attempt is in doubt. But the rights are checked once more before the search begins, and that refusal went straight to the caller. The check of the caller's name had the same way out.

**Fix.** The row applies the search's rule to whatever comes back: after an attempt in doubt, a write is refused only with an outcome that its shard has recorded. Mending each early return would have left the next one to be forgotten.
By reading, a row makes a second attempt of its own only after a refusal that names a leader, so this is its only way out after a doubt.

**Test.** `a_forwarded_write_stays_in_doubt_if_its_users_rights_change_as_its_leader_dies`.
