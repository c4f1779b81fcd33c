# A read after the upgrade revived a stream of 0.2, and later records expired with it

**Found by** an independent test (GC4), which followed the remedy of `streams-of-format-5`.

**How it showed.** The stream had expired, and gRPC had appended 20 records to its log. One TTL after the read, all 20 were gone.

**Cause.** A stream of 0.2 has no record of its last use, so the gateway cannot tell whether those appends came in time. It left the stream alive, as it should in doubt. But a renewal then made the whole log the stream's.

**Fix.** Nothing renews a stream in that doubt. It ends once appends stop, as a log with no type, and all its records stay.

**Cost.** Such a stream's records never expire by its TTL. Until it ends, a read still gives the records from before it expired.

**Test.** `a_read_after_the_upgrade_does_not_let_later_records_expire_with_a_stream_of_format_5`.
