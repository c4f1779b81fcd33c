# Keeping within `memory`

Every queue had a share of `memory`, and we believed that this bounded the node. Nobody had measured it under overload, and
connections had no share at all. All figures here were **measured**, once or twice each, on three nodes of three cores on a busy machine.

## The allocator

With `memory` at 512 MiB, overload took nodes to between 490 and 850 MiB, and at 2 GiB one reached 2,164 MiB. We expected to shrink the
shares. But most of the excess was free: `mimalloc` keeps pages for seconds, and large values churn through hundreds of megabytes
in that time. These are 4 KiB inserts at 512 MiB, with 400 shards:

| Free pages go back | Peak on a tmpfs, MiB | Writes/s | Peak on a disk, MiB | Writes/s |
|---|---|---|---|---|
| After the default delay | 864 | 72,000 | | |
| After a fortieth of it | 797 | 58,000 | | |
| Always at once | 333 | 40,000 | 361 | 29,000 |
| Every 5 ms while above three quarters | 465 | 45,000 | 634 | 39,000 |
| At once while above three quarters, and for a second after (kept) | See [the table](../runs/memory-under-overload.md) | | 426 | 18,000 |

Always returning them would tax the usual case, in which there is room. Sweeping looked sufficient until we tried a real disk. We
blamed the copies of the log that wait for a slow sync, and bounded those, but the peak did not fall. That bound stayed, since
nothing else kept them under nine sixteenths of `memory`. The kept design's low figure on the disk was not looked into.

40,000 replicas were a real excess, at 620 MiB under `chat`. The shares now make way for them, by the count at the node's start.

## Connections

Each connection, call and follower is charged a fixed price. 20,000 followers of as many logs took about 7.5 KiB each, and are charged
10. The other prices are estimates from the libraries' buffer sizes.

A fixed price is true only if a quiet call holds nothing, and tonic's buffers stay as large as the largest message. We weighed charging
for that, but idle followers of one large record would then have kept everyone else out. So `Stream` and `Follow` frame their own
messages. Under `chat` at 150,000 writes/s the front end's threads took 4.2 to 4.8 s of CPU with it, and 4.6 to 5.0 s before.

A node cannot tell a link or a client from a stranger until it has read from it. At first any connection took a place if there was one, so
idle strangers could hold them all. A reserve would only have filled too, and a time limit only makes them reconnect. Now every
connection is a guest until it shows credentials, and a newcomer pushes out the oldest guest. Guests use the room that is free, since a
fixed 128 would be too few when a large cluster's clients all connect at once.

## What HTTP/2 holds

We attacked one node from 100 raw connections, and divided the rise in its peak resident memory by 100:

| Each connection | KiB |
|---|---|
| Does nothing | 42 to 54 |
| Stops one byte short of the largest frame | 300 |
| Sends 1,000 malformed calls, and that frame | 979 |
| Sends 8,000 calls at once, which are refused | 6,427. Now 529, as it is hung up on |
| Fills its windows on two batched streams whose replies it does not read | 5,185 |

Only the last needs credentials. We had expected the windows to be the worst, but the table of calls is larger, and never shrinks. So a
guest is charged 1 MiB, and may make only 128 calls without credentials. After 64 it is asked to reconnect, which a prober does unharmed.

That table missed the worst. HTTP/2 decodes all that has arrived before it shows us a call to count, and one byte can stand for a header
that takes a hundred. So now only 16 KiB is read until credentials are shown, and a health check's headers are dropped. This is the rise
in peak resident memory, in MiB, from 100 connections that made only health checks, opened four at a time (**measured**, once each):

| Each connection | Before | After |
|---|---|---|
| Sends 8,000 calls at once, each with 470 headers of one byte | 1,190 | 6 |
| Keeps 60 such calls open | 271 | 8 |
| Never ends one header, over seven frames | 204 | 4 |
| Sends 8,000 frames of one byte | 165 | 5 |

With credentials the first still takes 1,625 MiB. Reading everyone in small pieces might stop that, at a cost to every batch. It is not built.

The windows stay outside the bound. These were weighed on paper only. `hyper` fixes a window when the connection opens, so it cannot
be lent as needed. Charging all 4 MiB would leave room for under 100 connections at 2 GiB. The smallest window, of 64 KiB, would hold a client
2 ms away to 32 MB/s. Reading ahead and ending a stream that does not fit would break the streams of honest clients under overload, which
the window now merely slows.

## The default

It was a fixed 2 GiB. Once checkpoints had doubled, `chat` on 40,000 shards reached 1,576 MiB after 140 s (**measured**, once). That
is past the three quarters at which free pages go back at once. And in a container of 2 GB the default left nothing for the page cache.

The default is now 4 GiB, half the machine or three quarters of the cgroup, whichever is least. Checkpoints stay at 128 MiB at most,
since they set the time of a restart. We weighed this against a larger fixed figure on paper only, and never measured what
returning pages costs `chat`. Several nodes on one machine each take the same default, so together they may ask for more than it has.
