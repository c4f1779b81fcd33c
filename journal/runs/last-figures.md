# The last round of figures

Every run behind [the performance page](../../docs/performance.md), on 32-core AMD EPYC virtual machines with one disk, which ran nothing else.
"Waited" is how long the virtual cores waited for their host, summed over the cores.

## The rivals

```sh
taskset -c LANE python3 benchmarks/compare CASE --rounds 1 --step 5 --cores-per-node 2 --jvm-warmup 60
```

Three lanes ran at once, for 755 s, and waited 9 s. Two shared the disk, and had four cores each for the generator. The third ran the cases without fsync,
with six such cores and 40 s of warm-up. Its data was on a tmpfs, so that its writeback would not slow the others' syncs. That favours those cases.
[`results.jsonl`](../../benchmarks/compare/results.jsonl) has every step.

- **The bar of 25 ms decides much.** Kafka with fsync on 12 partitions took 675,000 writes/s at 29 ms. Without fsync on 400 it took 342,000 at 32 ms.
- JetStream's search on 4,000 streams with fsync ran out of time, one bisection short. So its syncs were not counted.
- Dragonboat on 4,000 shards and Kafka without fsync on 4,000 held no rate down to 263 writes/s. Their best p99s were 60 and 73 ms. Idle, each took about three of its six cores.

Failover and following ran in three lanes on the disk, for 109 s, and waited 1 s. Kafka had 30 s of warm-up before following.

| | Longest silence, ms | Without the fault | Writes that failed | Followed: write p99, ms | Lag p99, ms | CPU µs |
|---|---|---|---|---|---|---|
| Kafka | 2,141; 1,250 | 28; 29 | 0 | 36.1 | 5.5 | 438 |
| JetStream | 7,202 | 163 | 1,700 | 40.2 | 70 | 418 |
| etcd | 1,270 | 7 | 1,267 | 107 | 575 | 290 |
| Dragonboat | 1,486 | 162 | 397 | | | |
