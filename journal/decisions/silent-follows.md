# A follow delivers, or says why not

Superseded in part by [subscriptions](subscriptions.md), which share one stream. The rule still holds.

A review had one client follow 20,000 rooms on three nodes, and killed one. Afterwards 16,384 rooms heard their posts in Rust, and
16,412 in Go. No follower saw an error. A follow has no answer to wait for, so nothing told a quiet room from a starved one.

The rule is now that **only a reply on the stream shows that a log is being followed**. A node sends an empty reply only while the
follower has every record, and a client that gets no reply for its timeout tells its caller. That covers causes that we have not met.

| Cause | Now |
|---|---|
| HTTP/2 allowed 8,192 streams on a connection, and libraries queue the rest in silence | The limit is above what the node has room for |
| A full node refused, and the Rust and Go clients tried again for ever | They report the last error after their timeout. `flotilla_follows_refused_total` counts |
| A node answered an overloaded read of the past with an empty reply | It tries for a second, and then ends the stream as overloaded |
| The Rust client watched the node for silence, but not the stream | It leaves a stream after 5 s of silence |
| A restore adds records without appending them, so watches missed them | A shard ends its watches when a restore claims it |

The review found the first two and the last. The other two came from asking where else a follower could wait without a limit.

## The limit on streams

| Option | For | Against |
|---|---|---|
| A pool of connections, with a few thousand follows on each | Keeps the bound on what one connection costs | Needed four times: in three clients and the node's relay. Plain stubs stay silent |
| Refuse a connection's 8,000th follow | Nobody waits in silence | 20,000 rooms are still not delivered without a pool |
| **Set the limit above what the node has room for** | One place, for every client. The node's own budget refuses first, and says so | HTTP/2's uncounted memory for one connection grows with the limit |

At 4 GiB the limit is 78,643. A connection that has had 8,000 calls open keeps 6 MiB (measured earlier), so one at the limit would keep
59 MiB (projected). A hostile client could already have that by opening ten connections, with the same traffic, so the old limit
protected little. The pool and the refusal were not built.

One stream for many logs would remove the limit's cause, and the heartbeat for each room with it. That is still to do.

## Ending a follow at a restore

The follower could have been made to wait, and then read the restored records. But an interrupted restore lasts until an operator
acts, and reads and writes already fail meanwhile. So a follow gets the same error, and following again misses nothing.
