# Subscriptions: rows in the lanes, and no state for those that are behind

## The problem

Each followed log was a gRPC stream with a task, a mailbox, a timer and a shared tail. A review measured 6 KiB for each on the node and 22 KiB in the Go client,
and with 140,000 rooms one node's death left 22,000 unserved. Keys could not be watched. The tail also kept bytes that an erasure had removed from the shard.

The aim is a million rooms on three nodes, at 175 bytes each. That leaves room for one small record for each subscription, in one place. Most choices follow from that.
All rivals below were weighed on paper. The measurements are in [the run](../runs/subscriptions.md).

## Where the record lives

| Option | For | Against |
|---|---|---|
| In the front end, behind one watch for each log, as before | Fan-out leaves the host's thread | Two records for each subscription, and the simulator cannot run it |
| In each leader's `Leadership` | It ends with the leadership by itself | A heartbeat must visit every replica for every stream: 13,000 cold visits a second for each client at 40,000 shards |
| **In the lane** | One probe serves all streams. A loop that owns the lane needs no lock | The leadership must end its rows by hand. A planted bug guards that line |

A row is found through a B-tree of token, topic and row number, and not a hash table. The one index then serves an append, a drop of a partition, and the end of a shard.

## Slow subscribers

The first design had the host keep a cursor and a credit for each stream, mark a subscription as behind, and read for it later. That needs a way for the host to hear that a client has
drained, a second read path beside the admitted one, and a way to scrub queued bytes when a record is erased. It still leaks after a failover, since the old leader never hears of the erasure.

Instead the session discards, and ends the subscription. The client must be able to add it again from its cursor anyway, and it learns of the end only by reading, so it paces itself.
The host never knows that anyone is slow. A record is discarded by age, too, since no bound on bytes keeps a stalled client from being sent an erased record an hour later.

We first discarded watches' events by age as well. Then a large prefix can never finish on a slow link, since each discard begins its state again. The same trap was in the forwarding node
and in the client's own queue. Only records are now discarded by age, and the clients take a prefix's state whole.

A backlog was at first allowed all the room that its connection had. An existing test of six stalled relayed followers then failed: they filled the share of the relaying node's connection, and the one
follower that was reading was refused. A stream whose client has yet to take its last message now gets an eighth of the room, and discarded events are freed at once.

## Catching up

Registering first and reading afterwards is the usual order, but a log that is a gigabyte behind would have its live records queued and discarded all the while. So a log is registered last, when
memory has the rest. A prefix cannot be: the buffers have no order, so they cannot say cheaply what changed under it, and on a busy shard it would never get in. So watches register first.

## Quiet rooms

| Option | Cost |
|---|---|
| Read every room after a failover | 333,000 cold reads at the worst moment |
| Note each write's token as it is applied | A cache miss for each write on all three replicas |
| Keep each buffer's 128-bit filter | Full at a few hundred writes |
| A list for each shard and checkpoint | An allocation for each, and no bound for the node as a whole |
| **One list for each checkpoint, made while it is written** | Four bytes for each changed room, on keys that are already sorted and in the cache |

A snapshot has no trace of deleted keys, so it leaves no list. We first distrusted every slot's first list instead, and on a young cluster the first failover read all 333,000 rooms. A jump of the counter may hide a lost history, so no cursor from before one counts as quiet.

## A wrong guess about heartbeats

The first rule ended a shard's subscriptions when its last confirmation was 3.5 s old. But only polls send probes, and a stream that is not read does not poll. So a client that paused for
four seconds would have lost all its subscriptions on a healthy leader. Now only a probe that goes unanswered ends them, and an old confirmation merely withholds the heartbeat.

## Through any node

A node that forwards must keep names and cursors, find leaders and resume: it is a client. So it uses the Rust client, also for the shards that it leads itself. It passes on no progress,
since progress from one leader says nothing of a subscription that is still at another.

Streams that are not read leave their adds in the shared connection's window. Each is limited to 256 KiB, so sixteen stalled ones could fill it. That has not been seen.

## Two ways to be stuck without failing

The fault runs showed logs that were served by reads for over a second before they caught up. We did not find the cause of those, and suspect checkpoints that kept overtaking the cursor. Looking for it turned up two others.
After a restore the buffers cannot be searched until the next checkpoint, so even a follower that had everything read in a loop. And a read that waits for a hung disk has no deadline, so its
subscription was neither served nor ended while the heartbeats went on. A cursor at the shard's counter now joins at once, and the session gives up a read after 3 s.
