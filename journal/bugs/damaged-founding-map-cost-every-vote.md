# One flipped bit in `founding` cost a node all its votes

**How it showed.** With another node down, no write was taken, although both logs were whole. And a cluster of one whose `membership` was
damaged began a new life, removed its log and waited for `init`.

**Cause.** `founding` is read at every start, and damage to it counted as damage to the node's votes. The guard for small clusters read the
cluster's size from `membership`, and let the node go on if it could not.

**Fix.** A `founding` that cannot be read is passed over: it only creates voters, which leaders replace if they are missing. If `membership` cannot
be read, the node first fetches the map, and so learns the size. In a cluster of two it then carries on, and in a larger one it begins a new life.

**What failed.** Taking the size from `founding`. The founder of a cluster that had grown then exited where it used to heal, and the second
node of two, which has no `founding`, gave up a vote that its cluster could not do without.

**Test.** `mishaps::a_damaged_founding_map_costs_no_vote`, and the three after it.

**Cost.** A node that founded its cluster alone exits if its `membership` is damaged and no other node answers within 10 s. Its files are untouched.
