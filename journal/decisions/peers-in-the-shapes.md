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

A fresh read must ask the stream's leader, through the JSON API. NATS's own key-value store uses direct gets, which any replica answers and which may be stale. Both are measured.

## Tuning Cassandra

This was done on a machine with a load of 30 to 60, on nodes of **one** core, with one run each. It shows only large differences, and a Cassandra expert might well do better.
Each run had 90 s of load first, and then `crowd` for 15 s at each rate, with a heap of 1.5 GB.

| Collector | Commit log | Threads: requests, reads, writes | Worst window at 500 writes/s, ms | At 900 | Served of 2,500 |
|---|---|---|---|---|---|
| Parallel | `batch` | 32, 4, 16 | 87 | 308 | 1,855 |
| G1, aiming at 20 ms | `batch` | 32, 4, 16 | 49 | 109 | 1,460 |
| Shenandoah | `batch` | 32, 4, 16 | 828 | Fell behind | 808 |
| Parallel | `batch` | 8, 2, 8 | 151 | 97 | 1,732 |
| **Parallel** | **`group`, 2 ms** | 32, 4, 16 | 40 | 141 | 2,040 |

The last was chosen, with 32 writers, since each now waits for the group's sync. In a small `fleet` at 500 writes/s, Shenandoah and G1 with pools of 128, 8 and 32 had worst windows of 53 and 47 ms,
and the parallel collector with pools of 32, 2 and 16 had 22.

**Wrong guesses.** We began with Shenandoah, since the target is a p99. With so few cores its concurrent work takes what the requests need.
We also meant to rank settings by CPU for a write. At 500 writes/s every variant took 5,300 to 6,100 µs, which is all three cores, and yet it then served four times as much. So its CPU means something only at capacity.

JetStream was tried with 3 shards and with 12. At 1,500 writes/s of a small `fleet` the worst windows were 209 and 35 ms, once each, so it has 12.

[The baseline](../runs/baseline-of-the-shapes.md) has the results.
