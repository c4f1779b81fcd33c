# One search for every system

**Decision.** `benchmarks/compare` starts every system's nodes, and finds every system's rate with one function.
Each system keeps a load generator that uses its makers' own client. Kafka and JetStream join etcd and Dragonboat.

## The problem

The published comparison was with two systems that a chat team would not choose. In the design study, Kafka beat us on 12 partitions, by twice
with fsync and four times without, and nothing in this repository could show it.

There were also two searches, which differed in ways that moved the result:

| | `flotilla bench --find-rate` | `peers run --find-rate` |
|---|---|---|
| Bisections | 3, so to 6% | 2, so to 12%, and always rounded down |
| If the first rate missed | Tried lower ones | Reported nothing |
| Data | Kept from step to step | Emptied after an overload or 4 million writes |
| p99 | Of the worst 10 s window | Of the whole step |

## The options

| | For | Against |
|---|---|---|
| One generator, in Go, for all | Pacing and timing are written once | Kafka's figures and tuning are for its Java client, and ours for the Rust one. A miss could be blamed on a third party's client |
| Add the rivals to `flotilla bench` | One search, which exists | Four foreign clients in the product's binary |
| **A search in Python, and three generators with one report** | Each system has its best client | Pacing and timing are written three times |

The first two were weighed on paper. `--find-rate` stays for users, and the comparison no longer calls it.

## What the checks taught us

We expected a system without fsync to make no syncs. These are counts by `strace`, on three nodes, for each write:

| | With fsync | Without |
|---|---|---|
| Flotilla, 12 shards, 20 writes/s | 3.07 | |
| JetStream, 12 streams, 20 writes/s | 3.0 | 0 |
| JetStream, 4,000 streams, 20 writes/s | | **4.1** |
| Kafka, 12 partitions, 20 writes/s | 11.1 | **1.3** |
| Kafka, 12 partitions, 50 writes/s | | 0.7 to 0.9 |

The bar is 1.5, so the first form of the check could not have failed on 4,000 streams, and nearly passed Kafka on its controllers' syncs alone.
It now runs on 12 shards at 50 writes/s, and fails Kafka when `flush.messages` is raised.

Kafka 4.4.0 syncs three files for each batch: the log and both its indexes. That is part of why it needs large batches, and so few partitions.

`make bench` could no longer build the baseline on a fresh machine. That commit has RocksDB, which needs libclang, and we had stopped installing it.
The baseline's own installer now runs first.

## What went

`peers run` went, with `--kill-at`, which probed the shards of a killed node, and `--read-fraction`, which had only had a smoke test.
They are in `cb09596f`. Failover now freezes the node, which is the harder case, since no connection closes.
