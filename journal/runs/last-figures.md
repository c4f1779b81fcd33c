# The last round of figures

Every run behind [the figures of release 0.2](performance-of-0.2.md), on 32-core AMD EPYC virtual machines with one disk, which ran nothing else.
"Waited" is how long the virtual cores waited for their host, summed over the cores.

## The final code

`9e768d46`, built by `scripts/build-release.sh`, whose generator also loaded the plain build of `5a2d934e`. The later sections are of older code, measured on other occasions.
First 80 GB of memory were touched. Each row is one run of `versus.py`, alone on the machine, on a new cluster, in the order run. None had an error or a wrong answer.
`chat` ran for a minute after 30 s of warm-up, or 10 s on eight cores. `puts` ran for 5 s after 1.

| Case | Writes/s | Write p50, p99 | Each window's p99, ms | CPU µs | Waited, s |
|---|---|---|---|---|---|
| `chat`, two cores | 200,000 | 6.6, 14 | 13, 15, 15, 14, 14, 14 | 21.0 | 0.2 |
| `5a2d934e` | 125,000 | 5.2, 15 | 13, 15, 18, 12, 16, 18 | 29.7 | 0.2 |
| `chat`, two cores | 210,000 | 7.8, 16 | 15, 13, 14, 17, 17, 16 | 20.8 | 0.2 |
| `5a2d934e` | 125,000 | 5.2, 14 | 13, 13, 15, 13, 16, 13 | 29.7 | 0.2 |
| `chat`, two cores | 220,000 | 8.3, 17 | 15, 17, 14, 15, 19, 16 | 20.2 | 0.2 |
| `5a2d934e` | 125,000 | 4.7, 14 | 13, 15, 14, 12, 14, 16 | 29.1 | 0.1 |
| `chat`, two cores | 220,000 | 8.7, 23 | 15, 16, 16, 15, **46, 32** | 20.2 | 0.2 |
| `puts`, 12 shards | 500,000 | 10, 25 | 25.0, which held | 8.8 | 0 |
| | 580,000 | 9.9, 27 | **26.8** | 7.5 | 0 |
| | 540,000 | 9.9, 25 | 24.6 | 8.0 | 0 |
| `puts`, 40,000 shards | 340,000 | 6.4, 15 | 15 | 11.9 | 0 |
| | 400,000 | 11, 20 | 20 | 11.5 | 0 |
| | 460,000 | 13, 47 | **47** | 10.6 | 0 |
| `chat`, eight cores, tmpfs | 700,000 | 7.5, 13 | 13, 13, 13, 13, 15, 14 | 23.7 | 1.1 |

- **We publish 210,000,** the highest rate with no miss, though it ran only once. The miss at 220,000 was not traced.
- That is 1.7 times the release's 125,000. But the release had room in all three runs, and was not tried higher here, so the ratio may flatter us.
- Of the 20.8 µs at 210,000, the loops take 13.3, checkpoints 2.4, the front end 1.9, the log 1.7, compaction 1.0 and reads 0.4.
- **These did not take turns with `ffd63f5b`,** which took 22.8 µs at 200,000, against 21.0 now. The release took 2% less than it did then.
  The older figures for `puts` are of searches that keep a cluster between steps, and on 40,000 shards two shared the disk. So not all of that difference is the code's.

`one-machine.py idle` ran once for each column, on 40,000 shards and a tmpfs.

| | 300 nodes | `5a2d934e` | 1,000 nodes | `5a2d934e` |
|---|---|---|---|---|
| Ready in, s | 4.1 | 4.7 | 11.5 | 20.5 |
| Cores in all | 1.37 | 1.41 | 5.17 | 4.91 |
| MB a node: resident, and with shared pages split | 43, 22 | 36, 20 | 41, 20 | 33, 17 |
| Threads a node | 16 | 24 | 16 | 24 |
| CPU to start, s: the median node, and the busiest | 0.17, 0.84 | 0.18, 0.85 | 0.24, 2.4 | 0.42, 3.1 |
| 1,000 new clients each write once, s. None failed | 3.8 | 4.5 | 4.2 | 3.9 |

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

## The guided build

`ffd63f5b`, built by `scripts/build-release.sh`, whose generator loaded both builds. First 80 GB of memory were touched, since the host supplies a page only on its first use.
No run gave a wrong answer. Each row is a minute of `chat` by `versus.py`, in the order run. The rate rose after a run that held, and fell after a miss. The first eight had 30 s of warm-up, and the rest 10.

| Case | Writes/s | Write p50, p99 | Each window's p99, ms | CPU µs | Waited, s |
|---|---|---|---|---|---|
| Two cores | 180,000 | 5.6, 14 | 14, 14, 15, 14, 15, 14 | 22.6 | 0.2 |
| Two cores | 200,000 | 9.1, 24 | **30**, 17, **31**, 20, 24, 23 | 22.8 | 0.1 |
| `5a2d934e` | 135,000 | 6.5, 29 | 14, 12, **37, 32, 31, 31** | 28.9 | 0.2 |
| Two cores | 190,000 | 5.6, 14 | 13, 14, 17, 14, 13, 15 | 21.5 | 0.1 |
| `5a2d934e` | 125,000 | 5.6, 15 | 14, 14, 16, 14, 16, 17 | 30.2 | 0.1 |
| Two cores | 190,000 | 7.0, 17 | 16, 17, 17, 17, 18, 17 | 22.8 | 0.2 |
| `5a2d934e` | 125,000 | 5.6, 18 | **28**, 17, 15, 15, 16, 17 | 30.1 | 0.2 |
| Two cores | 190,000 | 7.0, 17 | 17, 16, 16, 17, 19, 18 | 22.8 | 0.2 |
| Four cores | 342,000 | 6.9, 17 | 14, 14, 16, 19, 15, 20 | 23.8 | 0.6 for both |
| Four cores | 383,000 | 8.5, 29 | 18, 24, **55, 32**, 22, **28** | 22.4 | |
| Eight cores | 616,000 | 12, 383 | 25, 22, 19, **31, 266, failed** | 26.6 | 7.5 for both |
| Eight cores | 492,000 | 6.8, 27 | 13, 15, 12, 15, 14, **70** | 29.0 | |
| TLS, tmpfs, beside the drills | 162,000 | 5.8, 16 | 15, 15, 15, 14, 18, 19 | 25.7 | 23 in 232 s |
| Eight cores, tmpfs | 523,000 | 5.9, 13 | 10, 11, 10, 11, 14, 16 | 27.7 | 21 |
| One core † | 76,000 | 7.4, 13 | 13, 13, 14, 13, 13, 13 | 23.7 | 0.8 |
| One core † | 95,000 | 8.3, 16 | 14, 14, 15, 14, 18, 18 | 21.9 | |
| `followed = 100000`, tmpfs † | 162,000 | 5.2, 15 | 14, 15, 15, 14, 15, 15 | 24.7 | |
| A preloaded sleep of 2 ms before each sync, tmpfs † | 152,000 | 7.3, 15 | 15, 15, 16, 15, 15, 16 | 25.0 | |
| SIGSTOP to one node for 12.5 ms in 50, tmpfs † | 114,000 | 4.4, 20 | 21, 20, 21, 20, 21, 21 | 27.9 | |

† These five ran at once.

- **We wanted 2.2 times the release at 13 µs, and have 1.5 times at 22.** The loops take 14.5 µs, checkpoints 2.5, the front end 2.2, the log 1.9, compaction 1.0 and reads 0.45.
- **Eight cores fail late on the disk.** Both runs were good for 30 s or more, and a higher rate held in memory. That points to the one disk, but it was not traced.
  At 616,000 there were 185,760 errors. The commonest were refusals at the limit `storage`.
- **We had underrated Kafka.** Beside other lanes it held 431,000 with fsync on 12 partitions, level with us. Alone, with eight cores for its generator and 80 s of warm-up, it held 970,000, and took 1,519,000 at 33 ms.
  Our two searches ran just before and after it. The other rivals may be underrated too. On 400 partitions, alone, Kafka held 2,250 (19 ms) and missed 3,375 (40), 5,062 and 7,593, where we stopped it.
- With a node frozen, our silences were 785 and 807 ms, against 92 and 108 without the fault. A followed write took 241 µs.

`drills return-with-disk` and `return-emptied`, with `--holds 190000 --back 120`, ran at once on one disk, and waited 23 s. Their bad windows coincide, so they probably harmed each other.
Neither had an error or a shard called leaderless, and neither had balanced its leaders by the end.

| | Stall, ms | Each window's p99, ms. The node fails in the second, and returns in the eighth | Whole after |
|---|---|---|---|
| With its disk | 835 | 15, 426, 18, 18, 18, 18, 22, 47, 36, 38, 40, 32, 94, 62, 47, 109, 126, 28, 32 | Not in 118 s |
| Emptied | 889 | 15, 442, 20, 18, 18, 19, 22, 121, 33, 50, 41, 32, 90, 52, 40, 89, 220, 19, 20 | 99 s |

The drill `overload` was stopped unfinished after 150 s.

## Plain builds, beside the release

`ea23b7ea`, which is `ffd63f5b` with a new version number, beside `5a2d934e`. Each case ran three times for 8 s, after 2 of warm-up, on 40,000 shards, with both builds at once and changing cores.
Two cases shared the disk, paired in the order below. Unary calls and 1,000 clients each ran by themselves. YCSB preloaded 200 MiB. No step waited over 1.5 s, and no answer was wrong.
Under TLS the release had its own generator, since the new one's followers miss records there. "F" is a run in which over 1% failed.

| Case, writes/s | Now: CPU µs | p99, ms | Errors | Release: CPU µs | p99, ms | Errors |
|---|---|---|---|---|---|---|
| `ycsb-a`, 60,000 | 55.7, 59.0, 57.2 | 73, 53, 218 | 2,164 | 56.2, 55.5, 55.9 | 15, 17, 25 | 0 |
| `ycsb-e`, 1,000 | 2933, 3676, 3014 | F, 211, F | 65,655 | 3851, 2916, 3768 | 13, F, 21 | 33,517 |
| `ycsb-b`, 15,000 | 254, 199, 254 | F, F, F | 246,375 | 232, 245, 280 | 233, 512, F | 193,600 |
| `ycsb-f`, 40,000 | 175, 130, 121 | F, F, F | 547,148 | 102, 120, 113 | F, F, F | 399,910 |
| `guards-and-batches`, 40,000 | 57.5, 57.0, 56.5 | 8.5, 8.5, 7.7 | 0 | 60.7, 61.3, 56.7 | 8.3, 8.6, 6.7 | 0 |
| `chat-4k-records`, 10,000 | 326, 338, 324 | 7.7, 8.1, 8.5 | 0 | 340, 332, 333 | 9.2, 8.3, 6.5 | 0 |
| `large-values`, 100 | 18188, 19459, 18249 | 15, 19, 15 | 0 | 19463, 18816, 19801 | 16, 20, 15 | 0 |
| `hot-room`, 100,000 | 19.3, 19.8, 20.0 | 42, 232, 53 | 2,258 | 21.2, 21.1, 21.4 | 52, F, 55 | 11,135 |
| `chat`, 100,000 | 30.7, 28.7, 29.9 | 16, 12, 13 | 0 | 33.8, 32.7, 33.2 | 19, 14, 13 | 0 |
| With `--secure` | 32.7, 30.8, 31.9 | 17, 16, 14 | 0 | 36.3, 35.3, 35.6 | 16, 105, 15 | 0 |
| Unary, 30,000 | 99.5, 97.4, 98.1 | 4.7, 4.8, 5.1 | 0 | 120, 119, 120 | 5.3, 5.0, 4.7 | 0 |
| 1,000 clients, 40,000 | 96.4, 96.2, 97.1 | 7.7, 9.4, 8.1 | 0 | 100, 99.6, 101 | 9.3, 8.6, 7.9 | 0 |

- **YCSB is worse, and was not traced.** [Later runs](ycsb-beside-the-release.md) did not show it. A shows it in all three runs. Our rates for B, E and F were too high for both builds, so they mostly compare overloads.
  Of F, the worst runs served 20,700 writes/s now and 30,200 before. Run them again at lower rates, alone, and longer after the preload.
- The median write was up to 0.3 ms slower in `chat`, with 4 KiB and with guards, and 0.5 ms quicker with 256 KiB.
- A lone write, with the builds in turn on 400 shards, took 1.03, 0.99 and 1.22 ms, against 1.17, 1.04 and 1.12.
- **Overload, on a tmpfs, once.** All of 210,000, 240,000 and 280,000 writes/s were served for 8 s, at 46, 91 and 197 ms. So the capacity is higher, and the surge of 559,000 was under twice it.
  Its ten seconds served 333, 344, 318, 352, 353, 279, 342, 279, 349 and 270 thousand. At 112,000 the next second still failed, and the nine after it were within 14 ms.
- **300 idle nodes** took 1.67 cores against 1.29, and 31 threads each against 24. With shared pages split, each took 26 MB against 20. The median node took 0.56 s of CPU to start, against 0.19.
- `drills idle mass-failover --holds 100000 --runs 2` gave [the page's figures](performance-of-0.2.md#failures-and-overload), with no error. On 400 shards an idle node took 0.004 core and 38 MB, against 0.003 and 30.
- Beside those drills, `9c1ec62` held 61,875 writes/s of `chat`, missed 64,687, and peaked at 116,589. It did not take turns with the present build.

Time ran out before 17 nodes, 1,000 idle nodes, restarts and the aged store.
