# Balancing leaders by count and by load

These rules are now part of [leader capacity](leader-capacity.md), and the files named here are gone.

The map deals each shard a home, evenly, and leadership goes home when it can. That balances the count with no coordination. A
node with over 5,000 requests/s also sheds one hot shard every three seconds to a much lighter follower.

The two can disagree. A test that shrinks a cluster to six nodes waits until each leads within 10% of its share, and once waited
in vain. It had always passed on our busy machine. With the data in memory, so that its closed loop ran faster, eight of nine runs
ended at the very edge of the 10%, against two of twelve on disk, and a story in the simulator then went past it and stayed there. We never saw the failure
itself again, so this is its likely cause and not a proven one.

| Option | |
|---|---|
| A higher threshold for shedding | Only moves the problem to a faster machine |
| The shedding node limits itself | Several can still pick the same receiver, which would send the shards back, for ever |
| **Each beat says whether its sender may lead more, or leads too few** | Chosen. Load moves leaders only while both nodes stay within 10% of a share, or one |

The first two were weighed on paper. The price is that while a node is down, survivors that lead more than that shed nothing to
each other.
