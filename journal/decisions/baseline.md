# The baseline

Commit `9c1ec62` is the first that does the main job from start to finish: real processes, fsync,
request ids, and a load generator that checks the answers. Every later measurement is held against it.

All figures are **measured**, on one 32-core virtual machine (AMD EPYC) with nothing else running:
3 nodes of 4 cores each, the load generator on 4 others, loopback, one shared disk whose fsync took
about 0.5 ms under load. The peers and Flotilla took turns, three times each. The steps of each search
were only 3 s long, which flatters every system; [performance-earlier.md](../runs/performance-earlier.md) has
a later comparison.

| System, workload, shards | Writes/s at p99 ≤ 25 ms | Peak writes/s | CPU µs per write at peak |
|---|---|---|---|
| Flotilla `9c1ec62`, `puts`, 400 | 338k, 300k, 225k | 494k, 577k, 549k | 20.9, 18.2, 18.8 |
| Flotilla `9c1ec62`, `chat` (a read with each write), 40,000 | 135k, 128k, 135k | 234k, 207k, 213k | 45.6, 49.2, 49.2 |
| Dragonboat v4.0.0-20221229, `puts`, 400 | 31k, 31k, 31k | 274k, 258k, 253k | 40.2, 41.8, 42.3 |
| etcd v3.7.4, `puts`, one group | 12.5k, 12.5k, 12.5k | 40k, 44k, 47k | 155, 149, 141 |

```
flotilla local --shards 400 --dir d --cpus 0-11 &
taskset -c 12-15 flotilla bench --cluster d/cluster.json --workload puts --rate 200000 --find-rate --duration 3s
peers run --server-cpus 0-11 --client-cpus 12-15 --find-rate --duration 3s --system dragonboat --shards 400 --rate 25000
```

Two things stood out. `chat` costs more than twice what `puts` does, and well over the 7-10 µs floor
of the design study plus a read. And steps below the peak sometimes failed with refusals rather than
with latency: admission control mistook a short stall for overload.
