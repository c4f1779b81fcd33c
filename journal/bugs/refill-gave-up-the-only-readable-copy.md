# The refill of a node gave up the only readable copy of a shard

**How it showed.** A node had too many bad blocks, none of them in one shard. Its peers each had a bad block in that shard, which nobody had
read. The node was stoppable, so it set its engine aside. Its refill then met both blocks, and the shard was down for good.

**Cause.** "Stoppable" asks whether the other replicas are complete, and took copies that nobody had read to be sound.

**Fix.** Between its two checks the node has another voter of each shard read all of its copy, 64 shards at a time. A peer that meets damage
stops, and is refilled from the node that asked, like any other. Only then does the node give up its own.

**Not chosen.** Keeping the engine, in quarantine. The copy would be safe, but the shard would wait for `recover`, and lose what its two
damaged replicas had acknowledged meanwhile.

**Test.** `a_refill_does_not_give_up_the_only_copy_that_can_be_read`, in `crates/sim/tests/repair.rs`. It needs no `recover`.

**Cost.** Before a node is refilled, its neighbours read what they share with it, at the scrub's priority. It keeps its votes meanwhile.
Two new messages, `AskIfReadable` and `Readable`: a damaged node is not refilled until its neighbours run a version that knows them.
