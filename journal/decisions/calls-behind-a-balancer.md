# Calls behind a balancer

## The problem

Behind HAProxy in HTTP/2 mode, with one node frozen and dropped within 3 s, writes of 200 KB waited out their 10 s. A large call stays where it is while its
connection answers pings and a probe finds the leader sound, because on a slow link sending it again only makes things worse. But such a balancer answers the pings itself and
gives the probe to another node. Reading the code showed that forwarded reads stay for the same reason, which the report had not met.

## Options

| Option | Verdict |
|---|---|
| Send every call at such an address again after 2 s | A port-forward over a slow link could then never carry a large value |
| The same, doubling each time | A write that needs 5 s on the link gets its first long enough attempt after 8 s, and fails where it now succeeds |
| A connection for each large call | Exact, and what Python has. In Rust and Go it needs a pool |
| **Count only the bytes that the call itself causes** | Chosen |

While a call trickles in, the node or the balancer keeps sending bytes. So without pings, 1.5 s of silence means that it has arrived and is not being answered. Other large calls on the
connection would hide that, so later ones move to a new connection once one has waited 500 ms.

A read's limit is on the start of its reply, which leaves a long reply all the time that it needs. That limit grows with the call's age, since a slow read, unlike a slow write, gains nothing from an earlier attempt.

The cost: at such an address, a large write whose commit takes over 1.5 s is sent twice. Calls to advertised addresses are as they were.

## Measured

Three nodes behind HAProxy in HTTP/2 mode, one frozen, on a machine with a load of 50 to 65 on 32 cores. Each run had eight clients of one language, making small writes, reads and
writes of 200 KB, and gives their longest wait. No call failed in any. HAProxy dropped the node after 3.1 to 4.0 s, and until then any attempt may be lost.

| Large call's silence | Stream's silence | Runs | Longest wait of a small write | Of a large one |
|---|---|---|---|---|
| 2 s, in steps of 500 ms | 2 s | 2 | 4.1 s | 5.0 to 5.1 s |
| 1.5 s, in steps of 250 ms | 2 s | 18 | 2.9 to 5.2 s | 3.6 to 6.1 s |
| 1.5 s | 1 s (chosen) | 12 | 2.8 to 5.2 s | 3.9 to 5.0 s |

So a wait is the balancer's own time and at most about 2 s more, and a balancer that needs over 3 s can take it past 5 s. The 6.1 s was beside a drop after 4.0 s.

Hanging up on the stream sooner gained nothing here, because a forwarded call has 2 s anyway, and I took it out. That was wrong. Behind the suite's balancer, which works by
connection, `balancer-and-pause` then failed at a load of 160, with Python waiting 5.0 and 5.2 s and Rust and Go 3.2 s. With the 1 s back, at a like load, the libraries waited 1.5 to 2.0 s.

In that same failed suite, the blocking Python client timed out once in `large-batch`, at an advertised address. It looks like
[`large-write-restarts`](../bugs/large-write-went-from-node-to-node.md#what-stays-open), but was not traced. Six more runs, with the old and the new client side by side, took 0.5 to 0.8 s for both.
