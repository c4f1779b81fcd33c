# A half-restored stream appended a producer's retry twice

An independent test found it.

**How it showed.** A partition's restore was interrupted among the keys of a stream with 1,200 producers. A repeated post got 200, and the log had it twice.

**Cause.** Keys were restored in the order of their names, so `config` came before the producers. A gateway asks whether a restore is running only if there is no `config`, or the stream has a TTL.

**Fix.** Every stream's `config` is restored after all other keys. That covers the key of `Stream-Seq` too. Having the gateway always ask would have cost a read for every request.

**Test.** `a_stream_is_not_served_until_a_restore_has_brought_all_its_producers`. The fix costs nothing.
