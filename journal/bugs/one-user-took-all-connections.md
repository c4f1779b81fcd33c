# One user could take all the room for connections

**How it showed.** A reader opened idle connections until the node was full, and a writer was then refused as `OVERLOADED`. Open calls did the same,
and under a low limit on open files so did connections, which also kept other nodes from linking.

**Cause.** The room was first come, first served. The share that buffers have would have halved it for a cluster with one user.

**Fix.** Each class's threshold now applies to the credential: it may hold 3, 7 or 15 times what is still free, for followers, connections and calls. For a lone user the first two are
the old thresholds. A credential's connections also stop at three eighths of the open-file limit.

**Tests.** `open_calls::one_users_connections_leave_room_for_others`, and the two after it.

**Cost.** A lone user gets a sixteenth fewer calls, and on a secured node needs a file limit twice as high for as many connections. Nothing is taken back, so a user who
holds over a sixth of the room can be refused more followers once another has filled its own share.

## Relayed follows

A leader charged all that other nodes relayed to their one credential, so a user who filled that share shut out everyone else's relayed follows. A relay now names the user in the header
`flotilla-relayed-for`, which is believed only from a node, and decides only whose room is taken. It is the room of that user's certificate, so a user with a token has a second share at a leader.
A leader that is older, or does not know the name, charges the nodes as before. Test: `open_calls::one_users_relayed_follows_leave_room_at_the_leader_for_anothers`.

## Forwarded calls

All that one node forwarded to a leader shared one connection's room for requests and buffers, and the nodes' room for calls. While a reader asked for 200 large values at once through a node,
12 of a writer's 20 reads through it were refused. Forwarded calls now name their user too, and the leader charges calls, requests and buffers as if that user had a connection of its own. So it does
the buffers of a relayed follow. Test: `open_calls::one_users_forwarded_calls_leave_room_at_the_leader_for_anothers`.

**Cost.** A user whose own share of calls or buffers is full at a leader is now refused through other nodes too. The leader keeps a few counters for each user on each node's connection, which nothing is charged for.

## Open files

Two credentials with three eighths each reached the three quarters at which a node hangs up on everyone, admins and peers too. On an unsecured node, clients alone did. Files are now shared out
as memory is, from 3/7 of the limit, or 4/7 if unsecured. Tests: `open_calls::two_users_connections_leave_files_for_an_admin`, `greedy::clients_are_refused_while_there_are_still_files_for_a_node_that_forwards`.

That was not enough: clients that were refused stayed as provisional connections, in another quarter. With a limit of 1,024, an unsecured node had 511 and 214 of them, and hung up on the rest.
Provisional connections now stop when both kinds have 3/5. Test: `greedy::clients_that_are_refused_and_stay_do_not_take_the_last_files`.
At that limit, 128 idle connections to the `--http` port still took the rest. That port now keeps at most a sixteenth of the limit, 64 there, and the same test shows it. Below about 900 files the two can still add up to three quarters.

**Cost.** Where files run out before memory, users together get 3/7 of the limit and an unsecured node's clients half, where both got nearly three quarters. With a hard limit of 1,024 that is 436 and 511 connections, where it was 725.

## Under a lower limit

One of three unsecured nodes, with about 47 files of its own, was given eleven limits from 64 to 1,024, and idle connections on both ports. At 900 and at each limit below, they reached three quarters,
and a health probe was hung up on. At 1,024 they stopped 20 short. Storage was never starved: at every limit the cluster then took 30 MB with checkpoints of 256 KiB, and the node opened at most 9 more files and stayed up.

Refusing to start under a low limit would not mend it. A node keeps a file for each link and each 256 MiB of data, so a larger one meets the same at a higher limit.
The shares would have to be of what its own files leave, and nothing counts those.

**Partly fixed.** Where a node would have hung up, it now evicts half of the main port's provisional connections, if there are 16 or more. It waits up to a second for one to close, and moves the newcomer to that file's number. So it still keeps no connection
in the last quarter, and nothing changes below it. Test: `greedy::refused_clients_do_not_take_the_last_files_under_a_low_limit`.

A node with 43 files of its own was given idle clients to four fifths of its limit, and then 150 health probes that stayed open. So many probes were hung up on:

| Limit | 900 | 700 | 500 | 400 | 350 | 300 | 256 | 128 |
|---|---|---|---|---|---|---|---|---|
| Before | 94 | 146 | 150 | 150 | 150 | 150 | 150 | 150 |
| After | 0 | 0 | 0 | 0 | 0 | 0 | 136 | 150 |

**Cost.** At that point provisional connections, which include monitors' and those still in a handshake, are evicted sooner than they were.

**What stays open.** Admitted clients may have half of the limit, and the `--http` port a sixteenth. If the node's own files take most of the other three sixteenths, nothing is left to shed.
A flood can also empty the pool before the evicted have closed. With 2,500 new connections a second on busy cores, and a limit of 500, 2% of health probes were hung up on, where 96% had been. At 340 it was 6%. No admitted client was closed.
The marked test is `greedy::refused_clients_do_not_take_the_last_files_when_the_nodes_own_are_a_quarter_of_the_limit`.
