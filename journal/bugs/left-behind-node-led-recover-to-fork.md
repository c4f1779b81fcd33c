# A node that outlived its neighbours reported an outage, and `recover` then forked the cluster

**How it showed.** Node 3 was down while nodes 1 and 2 were replaced. When it returned it stayed dead, and `status` through it showed every
shard leaderless. `recover --lost 1,2` made it lead them all from its stale copies, beside the real leaders.

**Cause.** A member asked only the nodes of its own map for a newer one, and nobody dialled a dead node that held nothing. `recover` went by
the first address that answered.

**Fix.** A member fetches the map from whoever invites it, and the directory's nodes invite dead seats, and now and then a removed one. It also
asks its seeds, at the start and when it has no neighbour. `recover --lost` gives that time to happen, and then takes the newest map of all its addresses.

**Test.** `one_cluster::a_node_that_outlived_its_neighbours_and_seeds_is_active_again`, and the one after it.

**Cost.** `recover --lost` takes 2.5 s longer. A seed that drops packets delays a start by up to half a second. A cluster that has removed nodes
dials one of their addresses every two seconds. A node that no member can reach still cannot know better, nor can a `recover` that is given only its address.
