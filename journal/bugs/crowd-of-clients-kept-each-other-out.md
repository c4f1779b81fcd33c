# A crowd of clients that connected at once kept each other out

**How it showed.** 2,000 clients connected to a secured node at once, and all timed out. On busy cores, with 128 MiB and a round trip of 100 ms, 150 were enough.

**Cause.** A client that is hung up on asks again, and each new connection pushed out the oldest provisional one, which was the nearest to done. The
[limit on handshakes](handshakes-took-a-whole-core.md) made that worse: one that was pushed out was never paid back, so the crowd spent the allowance, waited longer, and was pushed out more surely.

**Fix.** Some connections have right of way. They wait for no turn, and half of the pool shelters them for 3 s. Strangers get five a second, and each connection that shows credentials earns two more,
so an honest crowd soon has as many as the node can serve. Never pushing out young connections would have let idle ones keep everybody out.

Each client connects and writes once. One run each, with the node and all clients on eight cores, and a timeout of 20 s:

| Clients | Before the limit on handshakes | With it | With right of way too |
|---|---|---|---|
| 2,000, at 2 GiB | 456 got in | None got in | All, in 15 s |
| 150, at 128 MiB and 100 ms | 0.7 s | 4.0 s | 1.4 s |
| 500 that are connected to three nodes, which all restart | 3.9 s | 3.3 s | 2.7 s |
| 1,000 likewise, on four cores, within 25 s | 483 wrote | 17 wrote | All, in 16 s |

**Tests.** `strangers::a_crowd_of_clients_that_connect_at_once_all_get_in`, where 243 of 250 were kept out before, and those in `limits`.

**Cost.** A flood gets five more handshakes a second from each allowance, about a hundredth of a core.

**A way round the limit on CPU.** A handshake with right of way never waited, however much it took. A stranger who sent its first message a byte at a time took 0.57 of a core.
A right of way now covers 12.5 ms, and the excess of a single step is charged to later grants. The same stranger takes 0.20 over six seconds, with what was saved up.
So at worst, rights of way cost another sixteenth of a core for each allowance, and 25 ms for each connection that shows credentials. Each HTTP request with credentials earned two as well, and now only the first does.
Tests: `a_handshake_that_is_drawn_out_loses_its_right_of_way` and its neighbours in `limits::handshakes`.

**What is left.** A large crowd still takes over 5 s, which is a known issue. The 15 s are mostly arithmetic: the clients took 70 s of CPU and the node 35. Clients ask again every 100 or 200 ms however busy a node is, which wastes much of that.
A flood takes the rights of way of whoever looks like it, so it leaves them no better off than before.
