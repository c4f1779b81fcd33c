# Cassandra and JetStream in the main job's shapes

**The problem.** The rivals had been measured only on plain writes from a few batching connections, where Kafka is the one to beat. A chat team would not keep rooms in Kafka.
Its other choice is Cassandra or ScyllaDB, and we had no figure for either. ScyllaDB is in no package registry that we use, and Cassandra's server is on Maven as `cassandra-all`.

## One generator for both

| Option | |
|---|---|
| Teach `flotilla bench` to speak CQL and NATS | The checks and the pacing would be the very same code. But the shipped binary would carry two more clients, and neither would be its makers' own |
| `cassandra-stress`, or a Java generator like Kafka's | Neither makes this mix with these checks, and JetStream would need a third |
| **One Go generator that reads Flotilla's workload files** | Chosen. Apache's driver and NATS's are both in Go, beside the other peers. The mix cannot drift from ours, since it is read from the same file |

It checks less than ours does: that a value belongs where it was found, that it is no older than an acknowledged write, and that a page of history is exact.
It does not follow rooms, trim or probe, and those omissions favour the peers.

## What JetStream cannot do

No call reads a subject backwards. The ways round that were to keep only ten messages of each room, which is not the job, or to read a room from its start, which would be absurdly slow.
So its "latest ten" and "latest fifty" read one message. Its figure is thus an upper bound for an easier job.
