# A group's keys killed every node

**Found by** an independent test.

**How it showed.** A worker's user put 300 values of 1 MB into its group's partition. Every node passed twice its `memory`, and again after each restart. 1,500 listings of 2,000 groups did the same.

**Cause.** A member needs the `write` role for that partition, which also allowed direct writes. Nodes read whole prefixes of it, for members, listings and metrics, and charged nobody.

**Fix.** Only admins and nodes can write there. What was written before, or on a cluster that is not secured, is read only up to what a group can have, and beyond that the group counts as damaged and can be deleted. A listing is charged to its caller's buffers as it grows, and a user has four under way at a node. The metrics keep three fields for each of at most 50,000 groups.

**Tests.** `security::groups`: `a_worker_can_neither_write_a_groups_state_nor_delete_a_group_that_it_may_not_read`, `a_group_with_more_state_than_any_can_have_is_read_only_in_part_and_can_be_deleted` and `a_listing_of_groups_is_charged_to_its_caller_as_it_grows`.

**Cost.** One comparison of a prefix for each write on a secured node. A listing that does not fit in its caller's buffers is refused.
