# What the fixes cost

Each [bug's entry](bugs.md) says what its own fix cost. This is the sum, for `aff84d3` against `9b97dd3`.

## Speed

`chat` on 40,000 shards and three nodes of two cores, on an idle machine. The two builds took turns, three times each, for 20 s
after 8 s of warm-up. These are medians and ranges. No run had an error.

```sh
python3 benchmarks/compare/versus.py old/flotilla new/flotilla --cores 0-13 --rate 60000 --warmup 8 --duration 20
```

| Writes/s | Build | CPU for a write, us | p50, ms | p99, ms |
|---|---|---|---|---|
| 60,000 | Before | 50.9 (49.8-51.5) | 2.17 (2.06-2.30) | 6.1 (5.9-12.4) |
| | After | 52.5 (52.2-52.7) | 2.21 (2.19-2.25) | 6.2 (6.1-6.3) |
| 120,000 | Before | 29.1 (28.8-29.6) | 2.94 (2.83-3.04) | 9.0 (9.0-26.8) |
| | After | 29.4 (29.3-30.1) | 2.93 (2.88-3.25) | 9.5 (9.4-10.5) |

So a write takes 3% more CPU at the lower rate. Two thirds of that is the thread that keeps the stamp outside the data directory.
The other differences are within the ranges. Each sync also writes 4 KiB of parity, which a disk with little bandwidth would feel more.
The stall after a node is paused has not been compared.

## Formats

Directories, backups and links are now of version 4, so that an id in one partition cannot stand for one in another. Version 3 is read,
with no way back. Nodes of the two versions do not link, so this one [upgrade](../docs/formats.md) stops every node at once.
