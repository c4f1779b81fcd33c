# A stranger's compressed headers stalled a secured node

**How it showed.** 16 KiB of plaintext, with no credentials, cost a node 20 to 40 ms. At 400 such connections a second, a user who was already
connected waited up to 20 s for a put.

**Cause.** A 13-byte frame can name a 4,000-byte entry of HPACK's table four times, so 16 KiB decoded to 15 MB. Only bytes read and calls were limited.
A malformed request never became a call, and a connection with too many calls was evicted only once its task yielded, by when all was decoded.

**Fix.** HTTP/2 tells its service the decoded size of every block, whatever becomes of it. A connection with no credentials is asked to reconnect at
64 KiB in all, and closed there and then at 128 KiB. For every connection, a large block also counts as many towards the end of its turn.
Counting malformed requests was tried first, and left well-formed ones costing 9 ms a connection.

**Tests.** `strangers::a_stranger_whose_few_bytes_stand_for_megabytes_of_headers_is_hung_up_on`, and
`calls_whose_few_bytes_stand_for_large_headers_let_other_tasks_run` in `crates/http2`.

**Cost.** A prober with over 1 KiB of headers reconnects sooner than every 64 calls.
