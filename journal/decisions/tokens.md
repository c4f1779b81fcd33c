# A shard owns a range of tokens

## The problem

A partition lived in shard `XXH3_64 % count`. That fixes the count for ever: with one more shard nearly every partition moves. Shards
need not split yet, but the formats may break only until the first release, so whatever a split needs of them had to go in now.

## The decision

A partition's **token** is the top 32 bits of the same hash. `init` cuts the tokens into equal ranges. A later shard is known by its
first token, and owns everything up to the next shard's. So ranges always tile, and a split adds one number and changes none.

Three ways to say where the ranges begin were weighed on paper. Sizes are for 40,000 shards, whose routes already take 120 to 240 KB.

| The map and the routes hold | More bytes | Finding a shard | |
|---|---|---|---|
| A first token for every shard | 160 KB | A search, or a check that the ranges are equal | The plainest to describe |
| Each one's distance from an equal cut | 40 KB, and 160 KB after one split | The same | One more shard shifts the whole cut |
| **The number of equal ranges, and the first tokens of later shards** | 4 B, and 4 B for each split | One multiplication until there is a split | Chosen |

After a split the Rust code finds a range through an index of as many equal buckets as there are shards, so it reads two small pieces
of memory unless the splits crowd one bucket (`types/token_map.rs`). The Go client makes a binary search. Neither has been timed.

Calls name no shard. A node looks the shard up in its own map, for each message of a stream, and the replica checks the token against
the range in its header when it applies or reads. A stale map or stale routes therefore cost a retry. The range is also in a replica's
first record in the WAL: otherwise one that crashed before its first checkpoint would have come back owning every token.

A client that is given routes without ranges says so and stops. Guessing would still have worked, by redirects, and would have made a
comparison with an older server look fair when it was not.

## What a split still needs

In place and tested: `Delta::splits` and its part in the routes; clients whose shards change under their calls; the check in the
replica; data that is ordered by token within a slot. Nothing makes a split yet. That would take:

- **The command,** which narrows the parent and makes the child in the same slot, and the rules that the design study gives for it: both
  saved by one checkpoint, a child named in its parent's snapshot, reads held above the cut, and `recover` finishing pending splits.
- **Two replicas in one slot.** Recovery finds a replica's state by its slot alone, and a removed replica drops its whole slot.
- **A child in its parent's lane.** Ids are dense and a shard's lane follows from its id, so the child would have to be handed to another lane.
- **A controller** that asks for splits, and keeps the count within `MAX_SHARDS`.
- **Backups that carry on.** One that overlaps a split fails cleanly today, as its manifest does not tile. It should copy the gap.
- **The fault runs' probes and the load generator's,** which cover only the shards that there were when they started.

A backup restores into any multiple of its shards, since each new range then lies within one old one. Any other number would need
the sources' times rebased and their request ids united. The formats allow it.
