# Slow requests are explained afterwards, from a few notes

## The problem

Histograms showed that some requests were slow, and nothing showed which, whose, or why. The budget for mending that was next to nothing: a plain write costs its leader about 3 µs.

## Naming a request that has been given away

A request is moved into the host, and its reply carries only a tag. By the time that it is known to be slow, its partition and id are gone.

| Option, all on paper | Why not |
|---|---|
| Keep the submission's bytes until its last reply | It costs no copy. But one stuck request would pin up to 64 KiB of other callers' calls, and no budget counts that |
| Sample, as `top` does, only while somebody asks | The question is asked after the fact |
| A ring of recent calls for each worker | At the peak a megabyte lasts 150 ms, so it forgets exactly the slowest |
| A note for every call, kept with its part | A stuck shard leaves one call in each of thousands of long parts, and each keeps all its notes |
| **Notes for the first 16 calls of a part** | |

A lone call's note fits in the part's own entry, so it costs a copy of about 40 bytes and no allocation. In a long batch most calls cost one comparison. The price is that a slow call far back in a batch is shown without its partition.

## Stages without stamps

Stamping each request as it is proposed, synced and committed would touch every entry of every replica. The driver already knows when a part was submitted, when it went in and when it was answered, and the log's thread knows when each sync began and ended.
So a write's syncing is taken to last until the end of the first sync that began after it went in, and replicating is the rest.

That is exact for the usual causes: a queue, the leader's disk, and a slow follower. It is wrong for a write that waited inside the host before it was proposed, for a guard's read or for storage pressure. That time shows as replicating, and the manual says so.

## Under overload everything is slow

A single list would then hold only the flood's last few milliseconds. So each user has its own, filled at ten a second, and a loop that finds the lock taken goes on without it.

## The console's count of shards at risk

Its heading read "8 of 390", which meant that 8 were listed of 390 at risk, and was read as 8 at risk among 390 shards. The heading now gives the whole count, and says apart how many are listed.
