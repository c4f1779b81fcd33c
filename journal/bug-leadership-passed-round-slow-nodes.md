# Leadership was passed round among equally slow nodes

**How it showed.** With syncs of 150 ms on two nodes and no other fault, a shard went from term 3 to 6, and its writes waited 6.9 s.

**Cause.** A leader that was still reading for an inherited entry after 250 ms handed over to any willing voter. That one had the same entries to apply, and did the same.

**Fix.** A leader that was itself handed the shard gives it away for this reason only to a voter that waits an eighth as long. The old rule holds if it is catching up, or held up for seconds.

**What failed.** Letting such a leader always keep the shard. A log-only voter hands over to whoever is complete, and a seed showed that one keeping the shard from two quick nodes.

**Tests.** `a_shard_is_not_passed_round_among_nodes_whose_reads_are_equally_slow`, and the table in `balance/tests.rs`.

**Cost.** A slow successor whose other shards make it seem quick keeps the shard for up to 2 s.

**What is left.** With real processes the same case still stalled one shard for 6.5 s, in one run of three. Both slow nodes gave their shards away for stalled reads, and three shards
had no leader for seconds. Why is not known. Two stories with slow syncs and reads on two nodes did not show it.
