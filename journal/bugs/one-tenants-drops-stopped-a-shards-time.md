# One tenant's drops stopped a shard's time

**Found by** an independent test.

**How it showed.** A room had 12,000 streams with lifetimes and long names, and its tenant dropped its keys once a second. Another tenant's key with a TTL of 2 s was still there after 30 s. One drop alone made it last 15 s.

**Cause.** A drop of more streams' keys than one write can free the logs of stopped the shard's time until a review had found them. Each further drop began the review again.

**Fix.** From format 8 such a write is refused, with the advice to drop narrower prefixes or the whole partition. Writes of earlier formats keep their effect.

**Considered.** Letting a review run on in place of beginning again. It may have passed that room already, and one drop would still hold every tenant's keys for a whole review. Holding back only that partition needs a mark that every read of a log would have to look for.

**Tests.** `streams::in_format_8_a_drop_of_too_many_streams_keys_is_refused_and_the_shards_time_goes_on`.

**Cost.** Such a room's keys take several drops. One more kind of remembered outcome. Until the upgrade is finalized, the bug is there.
