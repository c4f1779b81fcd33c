# A worker deleted another team's group

**Found by** an independent test.

**How it showed.** The manual's prefix `flotilla/group/push` also covers a group `push-billing`. Its user could not read `billing/`, but deleted that group, whose worker then began from now and missed 50 records.

**Cause.** A reset needed the right to read the group's prefix, and a deletion did not.

**Fix.** A deletion needs it too, and the user can no longer drop the partition directly. The manual's prefix ends in `/`.

**Tests.** `security::groups::a_worker_can_neither_write_a_groups_state_nor_delete_a_group_that_it_may_not_read`.

**Cost.** A user who only deleted groups now needs their prefixes.
