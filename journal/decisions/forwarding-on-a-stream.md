# Forwarding on one stream to each leader

## The problem

A plain stub behind a balancer has two calls in three forwarded on three nodes, and nearly all on a large cluster. Each was first offered to the node's own replica, refused, and then made again as a unary call through tonic and hyper.
Release 0.3 held [6,250 writes/s](../runs/baseline-of-the-shapes.md) that way, at 680 µs for a write and its three reads, with its one front thread full.

## Options

| Option | Verdict |
|---|---|
| `Store.Stream` as it is, one for each leader | A design study's prototype, which took a forwarded write from 226-245 µs to 111-122. But a stream has one user, one share of the buffers and one timeout for a message, so one user could fill it for all |
| One such stream for each leader and user | No new bytes. With a credential for each client it is a thousand streams for each thread and peer, and their calls share no message. Not built |
| On the links between nodes | They carry Raft, and are read by a loop. A flood of clients would delay heartbeats. Not built |
| An HTTP/2 client of our own, in the thread's table of connections | It would save hyper's cost, which is paid once a round and not for each call. Not built |
| **A method of its own, with one message for each call** | Chosen. The leader treats each as the unary call that it was, with its user's room and its own deadline, so the limits did not have to be proved again |

Each thread has its own connection to each leader. A shared one would run on one thread's runtime, and the others' calls would wait for that thread's pause.

## Whom to ask first

Asking the node's own replica costs a turn of its loop for each call, only to hear who leads. So a thread remembers who last served each shard.

**That alone would have broken the promise of 5 s.** A leader whose loop is stuck still answers pings from its front end. The replica here knows of the new leader within a second, but a remembered leader would be sent calls until their deadlines.
So the memory is used only while the host does not suspect that node, and while the node has served a call or given a hint within 200 ms of being asked. Otherwise the replica is asked, as before.
Having the workers publish each shard's leader would be exact, but adds a shared write to every election and does nothing for shards with no replica here.

The preferred leader in the map is not used as a first guess. After a failover, a client that routes correctly would have its calls forwarded away from the true leader.

## What had to be kept

- **One id for all attempts.** A plain request is parsed by the worker, which makes an id if it has none. A row that was then interrupted and sent again would have written twice. So the row appends an id to the request's bytes first.
- **Writes that rot in memory.** The search compares a fingerprint of the command. A row never makes the command, so it takes a CRC-32 of the request on arrival, and that is checked before each further attempt, and by the leader.
- **Rights.** The first node checks the role and the partition. The leader runs the call as a writer and not as a node, so a plain request can never do what needs an admin, whatever later becomes plain.
- **Names and epochs** are judged when the stream opens, and a node closes its streams when its own change.

**One thing was given up.** A cancellation is not passed on. The call keeps its room on both nodes until the leader answers, so cancelling cannot be used to exceed a share, and its deadline still ends it.

## A wrong guess: that a short request has a short answer

Only long *requests* were kept off the stream at first. An independent test then limited the leaders' links to 100 Mbit/s, and had 200 gets of 1 MiB in flight through one node. Another connection's small put waited 4.7 s behind their answers and failed,
where it had waited at most 1.05 s before. Calls of their own take turns on a connection, and a stream's replies do not.

Taking turns within the stream would be HTTP/2 written again. So the leader drops an answer of over 32 KiB, and the first node asks again by a call of its own. That reads it twice, so the connection's next 32 reads skip the stream.
The limit is not the tray's 8 KiB, since a page of fifty messages is over that.

The figures are in [calls as rows](calls-as-rows.md#figures).
