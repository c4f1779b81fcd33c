# YCSB beside the release, again

[The last round](last-figures.md) had YCSB's A at a p99 of 53 to 218 ms with errors, against 15 to 25 for `5a2d934e`. **We could not reproduce that difference.**
There, A shared its disk with two overloaded clusters. With four clusters of A on one disk, the release collapsed just as the new build did, serving 26,000 writes/s of 60,000 against 31,000.
In memory their p99s were 7 and 8 ms. So the tail follows the shared disk. Why the earlier runs favoured the release three times is not known.

Each run had plain builds, 40,000 shards, three nodes of two cores and 200 MiB preloaded.

## The suspects

A at 60,000 writes/s, once each. Each cell is CPU µs for a write, and p99 in ms.

| Suspect | With it | Without | Verdict |
|---|---|---|---|
| The read pool's rest, in memory | 57; 8 | 61; 10 | It gains: the pool takes 3.7 µs, against 6.3 |
| Each loop keeps to its core, in memory | 57; 8 | 60; 10 | No loss |
| Touching the arena of huge pages, each beside the release | 63; 16, against 58; 16 | 66; 22, against 60; 23 | No loss |
| The second loop | 64; 18 | 54; 23 | **It is the extra CPU,** and [that is the cost of its turns](../decisions/flat-profile.md#what-a-second-loop-costs) |

The second loop stays, for the tail. Two clusters of the release on the disk had p99s of 108 and 109 ms, and two of the new build 27 and 28.

## Both builds at once

`c6bdda6d`, for 6 s after 4, changing cores between runs. Only these two clusters used the disk. No call failed.

| Case, writes/s | Now: CPU µs | Write p99, ms | Release: CPU µs | Write p99, ms |
|---|---|---|---|---|
| A, 70,000 | 57.2, 51.5, 56.2 | 19, 13, 15 | 52.6, 51.2, 52.5 | 19, 18, 20 |
| B, 14,000 | 245, 258, 253 | 22, 13, 14 | 246, 250, 245 | 24, 14, 14 |
| F, 30,000 | 127, 122, 126 | 14, 31, 17 | 118, 124, 117 | 18, 30, 20 |
| E, 600, in memory | 7,281 | 8 | 6,420 | 21 |
| One hot room, 80,000, in memory | 28.9 | 8 | 29.3 | 11 |

The median write was 0.2 to 0.9 ms slower than the release's in every pair.
