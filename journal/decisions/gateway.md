# An HTTP gateway that keeps no state and holds no credential

Programs in Node or Java had to write their own routing and retries, and a browser could not call at all. Durable Streams is an open protocol for just an
appendable, followable log, with clients in several languages and a suite to check a server. So [the gateway](../../docs/using/gateway.md) speaks that.
The options below that lost were weighed on paper, unless a failure is named.

## Whose rights

| Option | Verdict |
|---|---|
| Give it a node's directory, and check `access.toml` itself | The least code, but the process that faces the world would hold the key to the whole cluster |
| A credential of its own, and a copy of `access.toml` | One more copy to forget at a revocation, and any slip in its checks is a leak |
| **Pass each token on, with one client for each** | Chosen. Users are few, since they are lines in a file |

Its cost is that a new token must be put to the nodes, so those trials are paced. A flood of wrong tokens delays only the first use of a right one. And a revoked client sees only
unreachable nodes, so each session reads a key every 2 s, and asks afresh if that fails.

## Producers

Deriving a request id from the producer's three headers would need no key, but an id carries a time and is forgotten, and it fences no epoch. So a producer's last number is a key,
put in the batch that appends, under a guard on its version. Reading first would take three or four more round trips. A gateway therefore remembers what it last saw, and uses that only
to guess the guards. It never refuses on it: a remembered duplicate may be new data in a stream that another gateway has since deleted and made again.

## Offsets

A bare position is checked by the shard only after a recovery or a restore, and says nothing of another cluster or of a stream that was made again. So an offset also has the cluster's id and
the stream's. It does not have the start of the epoch, as a cursor does: one place in a log would then have two offsets, which the protocol forbids. Two recoveries are told apart by the shard, at the
odds for [a bare position](../../docs/internals/numbers.md#two-histories-in-one-epoch).

Positions are sparse, so a trim up to the very next record gives 410 to a reader who had missed nothing. That errs on the safe side.

## Live reads

| Option | Verdict |
|---|---|
| A subscription for each reader | Each that is not read keeps 4 MiB in the client, and a room's record is copied for each |
| A subscription only to wake the readers | Two reads for each reader and message |
| **One tail for each stream, which keeps half a second** | Chosen. A reader that is further behind reads from the cluster |

Nothing orders a log's subscription against the watch on its `config`. So the tail reads that key once for each batch, whatever the number of readers. Otherwise the first records of a new stream
could reach the readers of a deleted one.

The protocol suggests closing an event stream every minute, and caching pages, both for CDNs. Neither is done, since a record can be erased.

## What went wrong

- **The tails' records were charged to the same memory as requests.** 40 MB appended to one room filled a gateway of 32 MiB, and ended the stream of a reader who was keeping up. They now have an eighth.
- **An event stream changed its encoding halfway.** A log that was given a type, then dropped and written again, kept its id of 0, and base64 followed JSON. The reply now ends when the type changes.
- **`Stream-Expires-At` was only a key's TTL,** which may run out a second or a sixteenth late. The suite passed at first, and then timed out under load. A longer timeout would have hidden that a date a month away could be two days late.
  The gateway's clock now hides the stream, and only the shard's time lets it be dropped.
- **A valid append got 400 while the nodes' clocks were behind,** for a request id that was the gateway's own. The fault runs found it. It is now 503, which clients retry.

## Figures

`benchmarks/gateway`, three runs at `5b93331c`, built without LTO. The gateway had one core, before three nodes of two cores and 64 shards, over loopback without TLS. 512 connections each sent
one record of 200 bytes at a time for 5 s, to 10,000 rooms of uneven popularity, and every room was read back. The machine's host was contended in the first two runs.

| | Run 1 | Run 2 | Run 3, quiet |
|---|---:|---:|---:|
| Appends/s for each core | 26,283 | 15,083 | 23,257 |
| With producers' headers | 19,320 | 13,480 | 24,909 |
| 50,000 idle event streams, each of its own room, on 250 HTTP/2 connections | 277 MiB | 276 MiB | 280 MiB |
| Their CPU, in cores, between heartbeats | 0.008 | 0.008 | 0.006 |
| To append to each and deliver it | 6.7 s | 6.2 s | 4.1 s |
| 15,000 on a connection each, by HTTP/1.1 | 411 MiB | 415 MiB | 411 MiB |

The core was saturated, with a p99 of 64-102 ms. Nothing was profiled or tuned. A JSON list appends many records in one request.

The machine allows a process 20,000 open files, so 50,000 by HTTP/1.1 were not tried. At 28 KiB each they would take 1.4 GiB. One room with many readers was not measured.

The fuzzer ran 3.3 million inputs in three minutes, and found nothing.
