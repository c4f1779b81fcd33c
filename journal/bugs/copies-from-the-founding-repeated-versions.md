# Copies from just after `init` gave a version out twice

**Who found it.** An independent test. [The costs of skips](../decisions/leaps-and-skips.md#costs) had mentioned it.

**How it showed.** All disks were copied, with their `stamp_dir`, once `init` had given out its map and before any node had logged its replicas. The cluster took a write, went back to the copies, and took another. Both got version 1.

**The cause.** A replica counted as continuous if it was founded on a proved disk. But the stamps had been copied too, and each start from those copies founded the groups again.

**The fix.** A founder is continuous only if its process started with no map and no promise to found one. That is known only in memory, like the rest of continuity.

**What it does not do.** A node whose copy is from before `init` asked it anything is blank too. Beside copies of its peers from just after `init`, it may be handed the founding map and count as continuous. I only read that.

**The test.** `a_shard_skips_if_its_founders_restart_before_they_have_logged_anything`.

**The cost.** If nodes restart in the middle of `init`, the first versions of some shards may be above 2^32.
