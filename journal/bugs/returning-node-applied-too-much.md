# A returning node applied an entry of every shard in one turn, and ran out of memory

**How it showed.** A node with 512 MiB missed 400 batches of 20 kB, each of which stores 4 MB. It took over 800 MiB within a second of every start.

**Cause.** Full buffers are noticed between turns, and the limit within a turn was only for each shard.

**Fix.** Each lane stops applying once it has buffered a sixteenth of `checkpoint_bytes` in a turn. The rest waits for the next.

**Test.** The story `resources::a_returning_node_does_not_apply_an_entry_of_every_shard_at_once`. **Cost.** Such a backlog takes more turns.

**Under a real limit.** In a cgroup of 585 MiB, from which the default `memory` of 512 MiB follows, the returning node peaked at 404 MiB.
