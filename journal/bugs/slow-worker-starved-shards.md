# A slow worker's shards waited for half a minute

**Found by** an independent test. No release has it.

**How it showed.** A worker took 0.7 s for each batch, at 40 records a second in 256 shards. Its batches had 1 to 5 changes, and some shards waited 27 to 44 s. At 0.3 s the longest wait was 0.7 s.

**Cause.** A reply that waits half a second at the member's node is thrown away, in case its bytes have been erased, and its shards are read again. The first page to come back was the next batch, and the others then waited and were thrown away in their turn.

**Options.** Taking back the leaders' credits while a worker is busy would throw nothing away, but needs a further round trip for each batch and a new request. Sending the old reply would break the promise about erased bytes.

**Fix.** After a slow batch, the member gathers the next for an eighth as long, up to 250 ms, or until it is full.

**Test.** `a_slow_workers_batch_has_every_shard_that_is_being_read_for_it` in `crates/node`.
