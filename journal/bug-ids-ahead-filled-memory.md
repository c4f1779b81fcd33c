# A client whose clock was fast ran every replica out of memory

**How it showed.** One client, 55 s fast, sent batches of 4,096 increments. Within a minute all three nodes of 256 MiB were killed.

**Cause.** An id that is ahead stays in memory after its checkpoint, so that fresh ids need no read. Its outcome stayed too, at 60 kB.

**Fix.** Such an id keeps only an outcome of up to 32 bytes. For a larger one it keeps a note that the engine has it. The same load now
stays near 120 MiB. The ids themselves are still not counted, at 32 to 64 bytes each.

**Test.** `the_large_outcome_of_an_id_that_is_ahead_is_left_to_the_engine`, in `shard`. **Cost.** A retry of such a batch reads the engine.
