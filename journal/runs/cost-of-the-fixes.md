# What the fixes cost

Each [bug's entry](../bugs/README.md) says what its own fix cost. This is the sum, for `9020e31d` against `9b97dd3`.

## Speed

`chat` on 40,000 shards and three nodes of two cores, on an idle machine. The two builds took turns, three times each, for 20 s
after 8 s of warm-up. These are medians and ranges. No run had an error.

```sh
python3 benchmarks/compare/versus.py old/flotilla new/flotilla --cores 0-13 --rate 60000 --warmup 8 --duration 20
```

| Writes/s | Build | CPU for a write, us | p50, ms | p99, ms |
|---|---|---|---|---|
| 60,000 | Before | 48.0 (46.7-51.3) | 2.04 (1.98-2.61) | 5.6 (5.2-14.7) |
| | After | 54.4 (52.8-55.6) | 2.46 (2.30-2.64) | 8.3 (6.7-11.2) |
| 120,000 | Before | 28.6 (28.4-29.5) | 2.78 (2.75-5.47) | 9.2 (8.8-102) |
| | After | 30.6 (30.4-31.4) | 3.34 (3.28-3.76) | 11.8 (11.6-13.4) |

So a write takes 13% more CPU at the lower rate and 7% more at the higher, and p50 is a fifth longer. In its first turn the old build waited for the machine's cores, and missed the
bench's limit on latency. At `034fd70` it was 17% and 9% more CPU, with p50 29% and 40% longer. Nothing was made faster since, so that shows how far such runs differ.
At `aff84d3` it was 3% and 1% more CPU, with p50 unchanged, and at `4f0c660` 8% and 4%. What was added after that has not been traced. Of the cost until then:
the stamp outside the data directory takes 1 us at the lower rate. Most of the rest is on the host's thread, perhaps because nodes
[no longer keep huge pages](../bugs/surge-took-the-rows-memory.md). It has not been profiled. Each sync also writes 4 KiB of parity, which a disk with little bandwidth would feel more.

With `--fault pause --fault-at 5 --fault-for 2` at 60,000 writes/s, the longest stall was 1.04 s before (0.93-1.10) and 1.13 s after (1.08-1.18).

## Formats

Directories, backups and links are now of version 4, so that an id in one partition cannot stand for one in another. Version 3 is read,
with no way back. Nodes of the two versions do not link, so this one [upgrade](../../docs/internals/formats.md) stops every node at once.
