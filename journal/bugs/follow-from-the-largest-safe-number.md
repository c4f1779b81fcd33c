# A follow from 2^53 - 1 gave nothing

**Found by** an independent test.

**How it showed.** The changelog offers that number for the end of a log. A follow from it gave only heartbeats.

**Cause.** Reads and trims need only a number beyond the last position. A follow must be told to begin now, and only 2^62 and above were taken so.

**Fix.** The node and each client take exactly that number for `from_now` as well. A node refuses it as a cursor, which is what a client of 0.4 sends, since that client would keep it through a failover and miss records.

**Other ways, and wrong guesses.** The first plan was to have the shard refuse whatever it takes for the end. But a shard that has never been recovered accepts every large number, and so cannot tell.

**Tests.** One test each in Rust (`a_follow_from_javascripts_largest_number_begins_with_the_next_record`), Go and Python.

**Cost.** A shard whose counter stood at just that number could not be followed from there. That needs the last number of epoch 511.
