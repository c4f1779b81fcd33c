# Naming the hot room

The console named the busiest shard, and the runbook then said to guess partitions and `locate` each one. A shard has hundreds of rooms.

| Option | Cost to the main job | Verdict |
|---|---|---|
| A counter in each room's cached row | A miss for each blind write, which reads no row today | No |
| A sketch of heavy hitters in each worker, always on | A hash and a table's update for every request | No: it is paid all day, for a question that is asked in an incident |
| One request in 256, always on | Small, but a room at 50 a second gets one sample in five seconds, and names stay in memory after their room is dropped | No |
| Sampling for one second when somebody asks, thinned as it fills | One read of a word that nobody writes | Chosen |

The price is that an answer takes a second or two, and says nothing about a burst that is over. The first three were weighed on paper only.

Requests are sampled as they are handed to a worker, where every way in has met, and deliveries as a worker's news leaves it. So the pure host gained one lookup, and no state.
A node reports only the shards that it leads, since a request that it turns away is counted again at the leader.

## Whose names

The console's survey is shared among its viewers, and showed no user's data. The first plan was to add each node's busiest rooms to it, and filter them for each viewer.
But then one tenant's busy rooms push all of another's off the list, and an empty list tells the second about the first. So each viewer's prefixes go to the nodes,
which filter before they rank. The window is shared, and the calls are not. They are paced like surveys, at 250 a second from each node.

## What it costs

These are shares of a profile of three nodes under `chat` on 400 shards, in a build without LTO on a busy machine. Nothing was timed.

| | Writes/s | Samples in the sampler's functions, its random numbers and its ranking |
|---|---|---|
| Nobody asks | 40,000 | 2 of 29,000. The test of the word is inlined, and is not counted |
| A console asks every second | 60,000 | About 215 of 76,000, or 0.3%. Copying and hashing the names is not counted |
