# What the fixes cost

Each [bug's entry](bugs.md) says what its own fix cost. This is the sum, for `034fd70` against `9b97dd3`.

## Speed

`chat` on 40,000 shards and three nodes of two cores, on an idle machine. The two builds took turns, three times each, for 20 s
after 8 s of warm-up. These are medians and ranges. No run had an error.

```sh
python3 benchmarks/compare/versus.py old/flotilla new/flotilla --cores 0-13 --rate 60000 --warmup 8 --duration 20
```

| Writes/s | Build | CPU for a write, us | p50, ms | p99, ms |
|---|---|---|---|---|
| 60,000 | Before | 48.4 (46.8-51.2) | 2.08 (1.98-2.22) | 6.3 (5.4-10.6) |
| | After | 56.5 (54.2-57.0) | 2.69 (2.37-2.77) | 8.0 (7.1-8.8) |
| 120,000 | Before | 28.9 (28.7-29.0) | 2.90 (2.77-2.93) | 10.0 (9.4-16.3) |
| | After | 31.6 (31.5-31.8) | 4.06 (4.05-4.25) | 19.3 (13.5-28.8) |

So a write takes 17% more CPU at the lower rate and 9% more at the higher, and p50 is 29% and 40% longer. One run at the higher rate missed the
bench's limit on latency. At `aff84d3` it was 3% and 1% more CPU, with p50 unchanged, and at `4f0c660` 8% and 4%. What was added since has not been traced. Of the cost until then:
the stamp outside the data directory takes 1 us at the lower rate. Most of the rest is on the host's thread, perhaps because nodes
[no longer keep huge pages](bug-surge-took-the-rows-memory.md). It has not been profiled. Each sync also writes 4 KiB of parity, which a disk with little bandwidth would feel more.

With `--fault pause --fault-at 5 --fault-for 2` at 60,000 writes/s, the longest stall was 1.06 s before (1.04-1.10) and 1.10 s after (1.06-1.22).

## Formats

Directories, backups and links are now of version 4, so that an id in one partition cannot stand for one in another. Version 3 is read,
with no way back. Nodes of the two versions do not link, so this one [upgrade](../docs/formats.md) stops every node at once.
