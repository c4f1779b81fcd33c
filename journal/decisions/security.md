# Security without slowing the hot path

The aim was TLS, and roles on every path, at no cost to a cluster that does not use them. The choices below were made by
reasoning: no rival was built, and this page holds no measurements.
[A run](../runs/cost-of-tls.md) has the command that measures TLS.

## One check in front of everything

A check in each handler fails open: whoever adds a service must remember it. So the listener checks every request
against one table of methods, before any service sees it, and what the table lacks is for nodes only. A test takes the
methods from the protobuf descriptors and calls each as a stranger, a reader, a writer and an admin, so a new method is
tested without anyone naming it.

Only the partition must wait until the request is decoded, and that check has three callers: unary calls, the stream and
follow. A stream is authenticated once, so a call on it costs a comparison of prefixes, and without `--certs` one branch.

A forwarded call is checked where it arrives, and goes on under the node's own certificate. Passing the caller's token
along would not work for client certificates, and would protect nothing: a node can already forge Raft messages.

## Users in a file

The file is no longer the only place: see [users in the map](users-in-the-map.md).

Users could live in the directory shard, as etcd keeps them in its store. Then `init` and `recover`, which run when there
is no directory, would need a second mechanism, and a revocation would need a quorum. A file works in all those cases,
and travels with the certificates. The price is that the operator must copy it to every node.

`prefixes` has no default. With "everything" as the default, a file read halfway through being copied could have widened
a user's rights for a second. TOML errors are replaced by a line number, because the parser quotes the line, and the
likeliest mistake in that file is a pasted token.

## Revoking an open stream

Clients keep a stream for days, so checking only at its start would make revocation a fiction. Closing every connection
at each reload would work, but would disturb everyone whenever a user is added. Instead each credential has a pass with
a flag, which a reload sets only if that credential's rights changed. The response body looks at the flag whenever it is
polled. That needs no timer or waker, since a stream takes calls and sends records only when its body is polled.

That was not enough: it left out the request's body, and what a connection holds. See [open calls](open-calls.md).

## TLS on sockets that the host owns

The host thread reads and writes its links itself. Ending TLS in async tasks would have put a thread hop back into every
frame. So the handshake runs on the async runtime, and the host gets the socket together with the rustls session. It
still makes one read and one write for each link in a turn, unless there is more than a buffer holds.

Links have a low-water mark, so that a beat wakes nobody, and an urgent frame is followed by enough padding to pass it.
TLS could break that quietly: a record cannot be read until its last byte is in, so if TCP held back a short tail of a
record that had both frame and padding, nothing would announce it. The padding therefore starts a record of its own.

## One name for all nodes

Checking a node's host name would tie certificates to addresses, and buy nothing while any node may speak for any shard.
All nodes share one name instead. Two authorities, one for nodes and one for clients, would separate them just as well,
but double what must be rotated. Sessions are never resumed, so that no ticket outlives a change of authority.
