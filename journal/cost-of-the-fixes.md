# What the fixes cost

Each [bug's entry](bugs.md) says what its own fix cost. This is the sum, for `4f0c660` against `9b97dd3`.

## Speed

`chat` on 40,000 shards and three nodes of two cores, on an idle machine. The two builds took turns, three times each, for 20 s
after 8 s of warm-up. These are medians and ranges. No run had an error.

```sh
python3 benchmarks/compare/versus.py old/flotilla new/flotilla --cores 0-13 --rate 60000 --warmup 8 --duration 20
```

| Writes/s | Build | CPU for a write, us | p50, ms | p99, ms |
|---|---|---|---|---|
| 60,000 | Before | 49.5 (49.1-51.1) | 2.10 (2.06-2.30) | 6.1 (5.8-12.1) |
| | After | 53.5 (51.5-55.1) | 2.33 (2.19-2.58) | 6.3 (6.3-8.3) |
| 120,000 | Before | 29.5 (28.1-29.7) | 3.02 (2.65-3.13) | 10.0 (7.9-18.0) |
| | After | 30.8 (30.2-31.0) | 3.49 (3.34-3.77) | 14.7 (13.5-15.6) |

So a write takes 8% more CPU at the lower rate and 4% more at the higher, where p50 is 16% longer. At `aff84d3` it was 3% and 1%, with p50 unchanged.
The stamp outside the data directory takes 1 us of that at the lower rate. Most of the rest is on the host's thread, perhaps because nodes
[no longer keep huge pages](bug-surge-took-the-rows-memory.md). It has not been profiled. Each sync also writes 4 KiB of parity, which a disk with little bandwidth would feel more.

With `--fault pause --fault-at 5 --fault-for 2` at 60,000 writes/s, the longest stall was 1.06 s before (1.04-1.12) and 1.09 s after (1.07-1.25).

## Formats

Directories, backups and links are now of version 4, so that an id in one partition cannot stand for one in another. Version 3 is read,
with no way back. Nodes of the two versions do not link, so this one [upgrade](../docs/formats.md) stops every node at once.
