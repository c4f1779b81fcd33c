# A first round beside Kafka and JetStream

Superseded by [the last round](last-figures.md#the-rivals).

**Kafka wins on 12 partitions: its peak is four times ours with fsync, and without fsync it holds six times our rate. On 400, we hold
far more than it does, though without fsync its peak is still six times ours.** This round shows that [the harness](../decisions/one-search.md) works.
It is one noisy run of each case, and not fit to publish.

Commit `ab0daf43`, without a profile-guided build, on a 32-core AMD EPYC virtual machine:

```sh
python3 benchmarks/compare CASE --rounds 1 --step 3 --cores-per-node 2 --jvm-warmup 40
```

To fit ten minutes, two cases ran at once on separate cores, one on the disk and one on a tmpfs (marked †). The first two minutes also had a compiler beside them.
The virtual cores waited 563 s for their host in the 581 s, against 13 to 30 s in the published rounds.

## Searches

| System, shards | Holds, writes/s | CPU µs there | Peak | CPU µs there | Syncs for a lone write |
|---|---|---|---|---|---|
| Flotilla, 12 | 300,585 | 14.1 | 380,507 | 12.2 | 3.18 |
| Kafka, 12 | 191,666 | 17.9 | 1,508,533 | 2.2 | 9.64 |
| Kafka without fsync, 12 † | 1,940,625 | 2.04 | 3,262,455 | 1.35 | 0.58 |
| JetStream, 12 | 16,875 | 253 | 57,740 | 77.4 | 3.0 |
| JetStream without fsync, 12 † | 75,937 | 57.2 | 113,701 | 45.1 | 0 |
| Flotilla, 400 | 221,484 | 18.7 | 356,659 | 14.0 | 3.34 |
| Kafka, 400 | 2,250 | 1,672 | 258,435 | 15.6 | 9.64 |
| Kafka without fsync, 400 † | 53,437 | 101 | 2,125,868 | 2.35 | 0.52 |
| Flotilla, 4,000 | 253,125 | 17.3 | 322,619 | 14.1 | 3.26 |

- **Do not read the first two rows as a win.** Kafka held 500,000 in the design study. Here its p99 was 42 to 59 ms all the way from 200,000 to a million,
  and then 14 ms at 192,000 a minute later. Its warm-up had not levelled off either: 122, 96, 70 and 69 ms. We did not separate the noise from too short a warm-up.
- Without fsync on 400, Kafka stayed between 26 and 37 ms from 67,500 to 513,000 writes/s. With a bar of 40 ms, it would beat us there.
- Kafka's generator used over 7.3 of its 8 cores at both peaks without fsync, so they are lower bounds.
- Time ran out during JetStream's two searches on 400 streams. With fsync it had held 3,000 and missed 4,500. Without, it had missed 15,000, at 30 ms.
  No rival was measured on 4,000, and nor were the rates of etcd and Dragonboat.

## One node frozen

| | Longest silence, ms | Without the fault | An earlier trial, on an overloaded machine |
|---|---|---|---|
| Flotilla | 847 | 109 | 858 |
| etcd †, one core a node | 1,157 | 14 | 1,039 |
| Dragonboat †, one core a node | 1,578 | 163 | 1,775 |
| Kafka, with a session of 1 s | The run failed | | 2,174 |
| JetStream †, one core a node | 6,713 | 160 | 6,520 |

**Kafka's run failed its check: 203 of 204 sampled writes read back.** The check was wrong, and Kafka lost nothing. The frozen broker wakes just before the read-back, and still thinks that it leads,
with three replicas in sync. A new consumer that asks it is told that later offsets are out of range. Freezing each broker in turn showed that in 2 rounds of 15, each time from the woken broker.
The check now reads again until the log reaches the write, and then compares it. It passed 21 rounds of 21, in which it met that answer twice.

Beside Flotilla's run, the floor's p99 was 1.4 ms.

## Following

10,000 writes/s for 10 s, each delivered to one follower. All ran on the tmpfs, so their syncs were free. No record was missed.

| | Write p99, ms | From acknowledgement to delivery, p99 ms | CPU µs a write |
|---|---|---|---|
| Flotilla | 1.7 | 0.04 | 287 |
| JetStream | 3.69 | 3.6 | 375 |
| Kafka | 26.4 | 16.6 | 536 |
| etcd | 46.4 | 415 | 314 |

Kafka's consumer is not tuned. etcd's lag was 0.6 ms in a trial at 2,000 writes/s, so this rate may be near its limit on two cores.
