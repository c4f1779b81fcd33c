# Restoring in slices

**The problem.** One process restored a whole backup, so 4 TB took over three hours at the best recorded rate, however many nodes there were.

A slice reads only its share of the backup's shards, so each file is read by one machine. Three things were shared by the whole restore.

| What | Choice |
|---|---|
| The claim, from which a shard refuses calls | Every slice claims every shard. The first design claimed only its own, and a slice that was forgotten would then have left a healthy cluster with a quarter of its rooms empty |
| The id by which shards know the backup | It included a hash of every merged chunk, since a rerun carries on from a chunk's number. A slice cannot know the other shards' hashes, so it uses the program's build in their place. Slices of a backup with increments must therefore be of one build |
| The epoch | Each run raises it, as a rerun always has, since leaders tell by the epoch whether their map has the backup's rules. A shard cannot say whether it is claimed or merely blank, so a later slice cannot skip that. N slices use up to N epochs |

A slice verifies only its own files before it claims. So damage in another slice's files is found after the cluster has been changed, unless `--verify-only` was run first.
