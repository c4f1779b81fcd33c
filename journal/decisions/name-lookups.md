# Name lookups

## The problem

With one node dead and lookups of its name hanging, a cut of 4 s between the other two left no leaders for 35 s or more, `/metrics` took 13 s, and a
revoked token still worked after 22 s. Tokio runs `getaddrinfo` on its blocking pool, which the front end limits to four threads and shares with `/metrics` and
the reloading of users. A caller that gives up leaves its lookup queued, and the links, surveys and invitations each gave up and asked again.

Clients had the same kind of fault in other shapes. Each dial had 2 or 3 s, lookup included, so a name server that takes 5 s (one lost UDP packet) was never
heard. The command could not exit until its lookups had. Python used asyncio's shared executor. And a name with several addresses was dialled at its first
only, since a frozen process still accepts connections.

## Options

| Option | Verdict |
|---|---|
| A larger blocking pool | Any size fills, since abandoned lookups arrive faster than they end |
| An asynchronous resolver, such as `hickory` | It can be cancelled, but answers differently from the system's (`nsswitch.conf`, mDNS, LDAP), and does nothing for Go and Python |
| A cache with a lifetime | `getaddrinfo` gives no lifetime, and any that we chose would slow a node's move to a new address |
| **One thread for each name that is being looked up; wait 50 ms for it, or else use the last answer** | Chosen. With a healthy name server nothing changes: every dial gets a fresh answer |

"No such name" does not erase the last answer either. Rust's resolver does not tell it from a failure, and a broken name server says it too. A stale address
is safe for the reason that a reused IP address is: links check the node's id, surveys check each report's, and calls are pinned to the cluster.

That had one cost, found by reading. A link used to fail at once on "no such name", and so found a pod's new address within 250 ms. With a kept address that
drops packets it would have waited out its 4 s. So each overlapping attempt of a link now looks the name up again.

## Several addresses

Racing TCP connections gets past a dead machine, but not a frozen process. Only turning the list for each dial would do that, at 1 to 3 s for each frozen
address, and never for `status`, which dials once. So the race is won by the first byte from the server. A name with one address skips that round trip.
The list is turned as well, for the address that speaks but is cut off from its cluster. I first meant to stick to the address that last answered, which would have
led straight back to that node.

Go gets the race from gRPC's own `pick_first`, which also waits for the server's first frame. It only needed to be given all the addresses.
