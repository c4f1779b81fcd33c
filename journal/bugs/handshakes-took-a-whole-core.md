# A stranger's handshakes took a whole thread

**How it showed.** Replaying the first message of TLS on eight connections kept a secured node's front thread busy.

**Cause.** Each handshake ran as it came, and costs the node far more than whoever replays it.

**Fix.** Each step is charged its CPU time, out of a sixteenth of a core, and gets it back if credentials follow. So honest clients hardly draw on it. When it is spent, addresses take turns,
and those that have shown credentials have a second allowance. No handshake begins behind 96 that wait, or a crowd of honest ones would all time out half done, and never be paid back.
Provisional connections now give way by address too, since those that wait would have pushed out everyone else's.

One run of 4 s each, on a node of two cores, before and after:

| Flood | The node's cores | Longest write of a connected client | Longest for a new client |
|---|---|---|---|
| 8 connections, from another address | 1.01, 0.16 | 29 ms, 15 ms | 53 ms, 18 ms |
| 1,000, from another address | 1.00, 0.95 | 0.9 s, 0.2 s | 4.3 s, 0.5 s |
| 1,000, from 1,000 addresses | 1.00, 0.95 | 0.7 s, 0.2 s | 8.4 s, 0.6 s |
| 8, from the client's own address | 1.02, 0.14 | 22 ms, 5 ms | 49 ms, 0.8 s |
| 1,000, from the client's own address | 1.00, 0.96 | 0.9 s, 0.2 s | 8.7 s, over 10 s |

**Tests.** `strangers::a_strangers_handshakes_take_a_small_share_of_a_core`, `a_flood_of_handshakes_from_another_address_does_not_keep_a_client_out`, and those in `limits`.

**Cost.** A new client that shares a flood's address waits longer than before.

**Peers.** A node that had just started knew no address, so a flood from a hundred kept its peers' links out, and two nodes that were both flooded got none. An address at which it dials a neighbour now counts as known.
Test: `a_flood_from_many_addresses_does_not_keep_out_the_peers_of_a_node_that_has_restarted`.

**What is left.** A client that looks like the flood is a known issue: before its handshake, nothing but the address tells a client from the flood. And a thread can still be kept busy with accepting and hanging up, 17,000 times
a second, though connected clients get their turns between those.

## Health probes

The `--http` port keeps 128 connections, and the address that has the most loses its oldest. So a probe from a flood's own address is pushed out if 128 more arrive before it is answered, with or without TLS.
Beside 300 silent connections that came again whenever they were hung up on, 15 to 20 probes of 50 failed in each of four runs on busy cores. From another address none did.

Until its request has come, nothing tells a probe from such a flood, and more room would only need a larger one. So it stays open.
The tests are `strangers::a_flood_on_the_http_port_from_another_address_fails_no_health_probe`, and the one after it, which is expected to fail.

## Why `handshake-flood` has no fix

Take two runs in which the same connections come from one address, faster than the node can shake hands. They differ only in which one is the client's. A flood can replay a client's first message,
and credentials come only after the node has signed its answer. So the node chooses the same connections in both runs, and in one of them leaves the client out. More CPU raises the rate that this takes, and no more.
On the `--http` port the same holds for which silent connection to close. A secret in the first message would tell them apart, but plain gRPC libraries and probes send none.
