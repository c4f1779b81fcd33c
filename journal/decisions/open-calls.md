# What an open call may do and hold

A review found two holes with one cause: a caller was judged once, when its call's headers arrived, and after that it set the pace.

- An admin opened a call, was revoked, sent the message 100 s later, and removed a node.
- A token meant for Prometheus sent 110 five-byte prefixes on 60 connections. Each reserved its declared length, so no put of 10 KB got
  in anywhere. Revoking the token freed nothing.

Looking for others of the kind gave four more. A whole message could be sent early, and only the end of the body held back. Calls with no
message could take all the room for calls. Refusals on a stream were never turned away, so a reader that did not read could overdraw the
budget. And a connection outlived its certificate. Each is now a test in `security/open_calls.rs`. The options below were weighed on paper.

## Rights

| Option | Against |
|---|---|
| Check again in each handler | Fails open for the next service, and frees nothing |
| Reset the streams of a revoked pass | HTTP/2 keeps an answer that it has queued until the client reads it |
| **Fail the request's body, and close the connection** | Other users on that connection must reconnect |

The body is checked whenever it is read, so nothing that arrives after a reload is acted on. Each connection looks at its passes and its
certificate once a second, which needs no list of connections, and follows the wall clock if that steps.

## Memory

| Option | Against |
|---|---|
| Charge bytes as they arrive | The decoder has already made room for them all. And 256 MiB, the default budget, is cheap to send |
| A deadline alone | The caller opens new calls as the old ones end |
| A share for each connection, as before | Connections cost nothing |
| **A share for each credential, and a deadline** | A cluster's only user can fill just half of the budget |

A credential may hold no more than the node still has free, and each of its connections no more than the credential has. The deadline
is a minute, which the largest batch meets at 0.6 Mbit/s. A caller that may not write has no outcomes to lose, so any of its replies may
be refused.

The room for connections, calls and followers is not shared out like that, since it would halve the followers of a cluster with one user.
Instead a credential that covers no data is treated as a stranger, whose room was already bounded. A user with rights to some data can
still fill a node. That needs quotas, and [the limits](../../docs/operating/security.md#limits) say so.
