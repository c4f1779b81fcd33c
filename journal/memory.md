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
| At once while above three quarters, and for a second after (kept) | See [the table](../docs/configuration.md#measured-under-overload) | | 426 | 18,000 |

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

A node cannot tell a link from a client until it has read from it, and refused clients come straight back. A reserve for strangers
would fill with them, so the newest 128 are kept instead, and each pushes out the oldest.

## The default

It was a fixed 2 GiB. Once checkpoints had doubled, `chat` on 40,000 shards reached 1,576 MiB after 140 s (**measured**, once). That
is past the three quarters at which free pages go back at once. And in a container of 2 GB the default left nothing for the page cache.

The default is now 4 GiB, half the machine or three quarters of the cgroup, whichever is least. Checkpoints stay at 128 MiB at most,
since they set the time of a restart. We weighed this against a larger fixed figure on paper only, and never measured what
returning pages costs `chat`. Several nodes on one machine each take the same default, so together they may ask for more than it has.
