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
