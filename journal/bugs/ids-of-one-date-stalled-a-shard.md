# Request ids that shared a date stalled a shard

**How it showed.** One client gave 4,000 batches of 16 KB one date, and then sent 1,000 empty puts with it. A put to another room of
that shard waited for minutes. Once ids were hashed, the batches themselves took 672 s.

**Cause.** Ids are stored in packs, keyed by the newest. Those of different checkpoints overlap, so a search read every pack to the end
of the id's two-second period, with the outcomes in it: 80 MB for each put.

**Fix.** A period gets packs only from the checkpoints within about 4 s of it, and at most 32 KiB from each. Any other id is stored under
a key of its own, which one read finds. A search reads that key and the packs.

The format is the same. Such a key is that of a pack of one, with a byte that puts it at the end of its period. An earlier build reads
the whole period, so it finds the id too, and snapshots and digests never showed how ids were packed. A period that an earlier build has
crowded is searched as before, until it expires.

**Tests.** `an_id_is_looked_for_in_one_fetch_however_many_share_its_date` and `a_date_that_is_used_for_many_checkpoints_makes_no_search_long`, in `shard`.

The case that showed it now takes 16 to 21 s for the batches, on busy cores, and 0.4 to 1.2 s for the other put.

**Cost.** A search makes two reads, usually of the same blocks. An id takes a key in the engine if its client's clock is some seconds off,
or if its shard took over 1,500 writes in one period and one checkpoint. That is about twice the bytes, before compression.

**Rejected on paper.** The checkpoint's number in the key would still have left a read for each of hundreds of checkpoints. Refusing a
crowded date would have let one client shut out everybody's retries, and their fresh writes a minute later.
