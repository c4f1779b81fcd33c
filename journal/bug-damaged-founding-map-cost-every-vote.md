# One flipped bit in `founding` cost a node all its votes

**How it showed.** With another node down, no write was taken, although both logs were whole. And a cluster of one whose `membership` was
damaged began a new life, removed its log and waited for `init`.

**Cause.** `founding` is read at every start, and damage to it counted as damage to the node's votes. The guard for small clusters read the
cluster's size from `membership`, and let the node go on if it could not.

**Fix.** A `founding` that cannot be read is passed over: it only creates voters, which leaders replace if they are missing. If `membership` cannot
be read, the guard takes the size from `founding`.

**Test.** `mishaps::a_damaged_founding_map_costs_no_vote` and `mishaps::a_lone_node_with_a_damaged_membership_leaves_its_files_alone`.

**Cost.** In a cluster that began with one or two nodes and has grown, a founder with a damaged `membership` now exits, and says which
file to move away. It keeps its votes that way. A node that joined a cluster of one has no `founding`, and still goes into quarantine.
