# An HTTP/2 server of our own

Its task for each connection, and its future for each call, are superseded by [calls as rows](calls-as-rows.md).

With 1,000 separate clients each call has a frame, a read and a write to itself. The front end then cost 55 to 71 µs for a `chat` write
and its read, in a flat profile, and [tuning it](front-end.md) had gained nothing. In hyper a call is a task of its own. Its bytes pass
from the connection's task through `h2`'s queues to that task, and back the same way. With so many connections, nearly every object on
that way has left the CPU's cache since the last call.

## Options

| | |
|---|---|
| Drive the batched stream directly on `h2` | Not built. It would save a task, but keep `h2`'s queues and buffers, and help no other call |
| Pick that stream's frames out from beneath hyper | Not built. Two owners would share one connection's window |
| Batch the system calls with io_uring | Not built. Entering the kernel and finding the file are about 4% of the front end. The rest of its kernel time is TCP, which batching leaves |
| **Serve every call from the connection's own task** | `crates/http2`, about 1,400 lines |

The last has one path for all calls, so credentials, limits and TLS stay where they were, and tonic's services run on it unchanged. A
quiet connection holds no buffer, and a call's headers, answer and trailers leave in one write. Huffman codes were decoded by a library, until [that proved dear](retry-storms.md#refusing-by-the-headers).
The rest of HPACK is ours, as `h2` does not export its own.

## Figures

All are **measured**, on a machine with three to six times as many runnable threads as cores, where a cache miss is dear and the tail says
little. Three nodes of one core, 20,000 shards and 1,000 clients, with five cores for the generator. Runs of 5 + 8 s, with the log on
the disk or in memory. The last column counts the runs in which p99 was within 25 ms.

| | Writes/s | Front end, µs | All, µs | Write p50, p99 (ms) | Held |
|---|---|---|---|---|---|
| `d949b89` | 10,000 | 104 | 260 | 1.8, 6.6 | 1 of 1 |
| | 12,000 to 15,000 | 73 to 90 | 115 to 161 | 10 to 21, 38 to 358 | 0 of 3 |
| hyper, before this | 20,000 | 60 | 93 | 34, 387 | 0 of 1 |
| Ours | 20,000 to 24,000 | 33 to 39 | 59 to 81 | 10 to 12, 39 to 94 | 0 of 2 |
| | 30,000 | 39 to 44 | 64 to 77 | 5 to 8, 41 to 53 | 0 of 2 |
| | 36,000 to 42,000 | 36 to 39 | 62 to 64 | 8 to 11, 39 to 102 | 0 of 3 |
| Ours, with TLS and access rules | 30,000; 36,000 | 46; 48 | 79; 73 | 8, 28; 11, 62 | 0 of 2 |

So at a median of about 10 ms the cluster serves 42,000 writes/s, where `d949b89` serves 15,000. **No run of ours held**, and that it
would on a quiet machine is only *projected*. Five more runs are left out, in which the generator's threads were not pinned and seem to
have shared one core or the disk was busy. Their medians were 8 to 490 ms, for every build.

With two connections a node, at 120,000 writes/s on two cores each, the front end went from 5.3 to 4.2 µs, and TLS made no difference that
could be seen. **Its budget of 3.6 is missed.** Two fifths of what is left is sleeping and waking, 1,400 times a second.

## How it is checked

- Its tests drive it with `h2`'s client through small windows and sockets, and with frames that no library would send.
- The cluster's tests, and those of the Go and Python clients, passed on it unchanged. The `http2` fuzzer ran for ten minutes.
- h2spec 2.2.1 passes 137 of its 145 cases against `Store/Get`, and hyper 136. Four are skipped. Of those that fail, two expect a body that a gRPC error
  lacks, one takes 16 KiB for our largest frame, and one expects calls that are answered at once to stay open. Against `/` the answer races the
  test, and the counts were 135 to 137 and 134 to 136. Our first version passed 124.

## Known attacks

A client without credentials is read for only 16 KiB. For any other, the rule is that memory and the work of one turn are bounded. No connection is ended for
cancelling calls, since an honest client cancels thousands when a node falls silent.

| Attack | What bounds it |
|---|---|
| Rapid reset, and resets that the server is made to send | A call's future is dropped with its stream. **Added:** 128 header blocks a round, where one turn could begin 40,000 calls |
| Calls whose refusals are never read | **Added:** reading stops while 1,024 have yet to run |
| Endless `CONTINUATION` | 64 KiB a block. **Added:** empty frames count, and so does a block in one frame |
| `PING` and `SETTINGS` floods | Reading stops while 128 KiB is unsent |
| HPACK bombs and changes of table size | 16 KiB once decoded, a table of 4 KiB, and no copy of an indexed field beyond the limit |
| Closed windows, and slow readers | One piece of each answer, which is charged. A silent client goes after 100 s. **Added:** even while it is being shut down |

One thing is left: each `SETTINGS` that widens the windows costs a look at every open call, at most once a round.

## Wrong guesses

- **That calls could share their task's budget of work.** Tokio lets a task do 128 things before it must yield. When thousands of
  follows woke together, the rest were polled in vain again and again, and nothing was written meanwhile.
- **That the kernel would then be nearly all.** It is 44%. The rest is still some twenty cold cache lines for each call.
- The Rust client is unchanged. In the generator a write and its read cost 80 to 110 µs with 1,000 clients, and 11 with two.
