# The figures of format 7

Every run behind [the performance page](../../docs/performance.md), in turn with release 0.3 (`8d480792`). Each set had a fresh 32-core AMD EPYC virtual machine with one ext4 disk.
A small script called the classes of `benchmarks/compare/shapes.py`, with the newer build's generator for both builds. It raised a shape's rate after a run that held, and lowered it after one that missed. No answer was wrong.

In the tables, a cell has the rate in thousands of writes/s, the worst window in ms, and the nodes' CPU in µs for a write and its reads. Runs that missed are in bold. Runs in one cell shared a cluster.

## The targets

The figures are of the guided build unless they say otherwise. Only `fleet` at 56,000 held in three whole runs, so the targets that were met lack the three rounds that they ask for.

| Target, on three nodes of two cores | Release 0.3 | Measured | |
|---|---|---|---|
| `fleet`: 72,000 writes/s | Missed 25,000 to 35,000 for three minutes. Plain: held 25,000 for 30 s, four times of four | Alone, held 56,000 for five minutes three times, and 64,000 for 50 s. Beside another cluster, missed both. 72,000 was not tried | **Missed,** by 22% in whole runs |
| `crowd` on streams: 50,000 | 30,000, in one whole run of two | 50,000 in the one undisturbed whole run, at 24.1 ms, and in one short run of two | Met once, at the edge |
| By unary calls: 45,000 | 18,000 twice. Missed 21,000 | 45,000 in the one undisturbed whole run. A short run missed at 26 ms | Met once, at the edge |
| To any node: 35,000 | 7,500 for 20 s | Held 30,000. Missed 35,000 in one window of six. Plain: held 35,000 for 20 s, twice in three | **Missed** for a whole run |
| `chat`, guided: 300,000 | 250,000 twice. Missed 275,000 | Alone, held 250,000 in two whole runs of three. Beside another cluster, missed 250,000 and 275,000. For 30 s alone, held 275,000 and missed 300,000 | **Missed,** by 8% even in a short run |
| `chat`, plain: 250,000 | 190,000 for 20 s, twice in three | For 20 s, held 230,000 twice and missed 250,000 twice | **Missed,** by 8% in short runs |
| `chat` gets no worse | 18.3 to 18.7 µs at 230,000; 18.2 and 18.8 at 250,000; 18.3 at 275,000 | 19.1; 19.4; 18.9. Plain builds were level: 23.9 against 23.2 to 26.2, and 23.1 against 22.7 and 23.4 | **Missed,** by 2 to 7% of the CPU |
| `chat` at 100,000: a p99 of 6 ms | Not run | 6.0 ms, once, for 20 s | Met, barely |
| Three nodes of seven cores, plain: 850,000 | Not run | The guided build served 704,000, with errors | **Missed** |
| `puts` on 12 shards: 7.5 µs | Not run | 8.6 at 500,000, with 28% of the cores idle | **Missed,** by 15% |
| The lone write gets no slower | Not run | 1.4 ms. Release 0.2 took 1.0 to 1.2 on another day | Not shown |
| Five times the best peer: 9,750 and 12,200 | | `crowd` is 18 times Cassandra's best short step, and `fleet` 29 times | Met |

`chat` holds over five times [the baseline's](../decisions/baseline.md) 50,000 for 30 s, at 17 µs against 66. That compares a guided build with a plain one.

**Not run:** the peers again, `fleet` for an hour, whole runs of plain builds, and whole runs of `crowd` or of release 0.3 alone on the disk.

## Short searches on plain builds

`12ceae63`. `fleet` ran steps of 30 s after 5, on its whole store. Beside it, on the same disk, the other shapes ran one after another, for 20 s after 2. Release 0.3's steps of `crowd` lasted 10 s.
The host was quiet: the cores waited 1 to 4 s in a round.

| Shape | Build | Round 1 | Round 2 | Round 3 |
|---|---|---|---|---|
| `fleet` | 0.3 | 25: 22, 177; **30: 30, 149**; 25: 13, 164; **30: 33, 156** | 25: 16, 175; 30: 18, 145; **35: 31, 133**; **30: 32, 158** | 25: 22, 176; 30: 18, 153; **35: 43, 139**; **30: 40, 160** |
| | Now | **50: 31, 109**; 45: 20, 112; 50: 23, 98; 57: 20, 88 | **64: 387, 86**; **57: 25.1, 92**; 50: 21, 96; 57: 18, 88 | **64: 10,027, 89**; **57: 26, 88**; **50: 32, 96**; 45: 16, 107 |
| `crowd`, spoiled | 0.3 | **17.5: 154, 211**; **15: 57, 227** | **12.5: 180, 194**; **10.5: 131, 251** | **9: 77, 289**; 7.5: 24, 485 |
| | Now | **35: 137, 126**; **30: 154, 135** | **26: 212, 138**; **23: 130, 135** | **20: 111, 153**; **17.5: 65, 161** |
| Unary | 0.3 | 15: 14, 252; **17.5: 82, 234** | **15: 31, 254**; 12.5: 11, 297 | 15: 12, 251; **17.5: 65, 230** |
| | Now, partly spoiled | **40: 40, 123**; **35: 28, 134** | **30: 90, 140**; 26: 12, 157 | **30: 43, 146**; 26: 14, 161 |
| To any node | 0.3 | 6.25: 9, 679; **7.5: 92, 546** | 6.25: 14, 674; **7.5: 52, 553** | **6.25: 29, 679**; 5: 13, 874 |
| | Now | 30: 19, 152; **35: 34, 133** | 30: 13, 144; 35: 18, 127 | **40: 27, 113**; 35: 19, 127 |
| `chat` | 0.3 | 190: 22, 24.3; **210: 26, 23.4** | 190: 16, 23.2; **210: 37, 22.7** | **190: 33, 26.2**; **170: 41, 26.5** |
| | Now | 190: 13, 23.9; 210: 15, 23.1 | 230: 17, 21.2; **250: 40, 19.2** | 230: 20, 21.6; **250: 63, 19.3** |

**My mistake spoiled `crowd`.** It ran while `fleet` loaded its store, and a sync's p99 was then 18 to 96 ms in its misses, against the usual 2 or 3. The newer build's unary steps came next, and saw 4 to 12 ms.
So those rows measure the disk, and a node that shares its disk with a bulk load misses 25 ms at almost any rate.

Only `fleet` at 64,000 had errors: 2 calls refused at the limit `cold_reads` in round 2, and 38,912 refused in round 3, of which the first kind listed was `client`.

## Short runs on guided builds

`e8ad8f27`, whose product code is that of `12ceae63`. Each build was made by its own `scripts/build-release.sh`, on 16 cores, and trained on its own loads. So release 0.3's profile has no `crowd` or `fleet` in it.
Runs lasted 30 s after 2, and 20 s for release 0.3. The kinds of `crowd` ran two at once, and release 0.3's `chat` partly beside one. The newer build's `chat` and `fleet` ran alone, the latter for 50 s after 10.
The host took up to 1% of the nodes' cores in the newer build's third round, whose cores waited 28 s. They waited 9 s in its second, and under 2 s in the other four.

| Shape | Build | Round 1 | Round 2 | Round 3 |
|---|---|---|---|---|
| `fleet` | Now | | | 56: 18, 87; 64: 14, 75 |
| `crowd` | 0.3 | 21: 9, 165 | 25: 11, 150 | 30: 11, 130 |
| | Now | 40: 15, 107; 45: 15, 99 | 50: 24, 95; **56: 61, 90** | **50: 26, 97**; **45: 26, 103** |
| Unary | 0.3 | 18: 15, 194 | 21: 19, 170 | **25: 70, 158** |
| | Now | 40: 19, 111 | **45: 26, 106** | 40: 18, 116 |
| To any node | 0.3 | 7.5: 10, 551 | **9: 28, 449** | 7.5: 9, 549 |
| | Now | 40: 18, 110 | **45: 56, 103** | **40: 35, 116** |
| `chat` | 0.3 | 230: 16, 18.7 | 230: 16, 18.7 | 230: 15, 18.3 |
| | Now | 230: 11, 19.1 | 275: 15, 17.2 | **300: 66, 17.6** |
| `chat`, alone for 30 s after 5 | [The baseline](../decisions/baseline.md), `9c1ec62`, plain, with its own generator | **60: 59, 61.5** | 50: 20, 65.8 | **60: 44, 66.1** |

None of those had an error. The smaller targets ran once each, on the newer guided build:

| Case | Length, s | A write's p50 and p99, ms | Worst window | µs |
|---|---|---|---|---|
| `chat` at 100,000 | 20 | 3.7, 6.0 | 6.5 | 29.2 |
| A lone write: `puts` at 50 a second on 400 shards, beside that `chat` | 10 | 1.4, 5.2 | 5.2 | |
| `puts` at 500,000 on 12 shards | 10 | 5.6, 12 | 12 | 8.6 |
| `chat` at 850,000 on three nodes of seven cores | 20 | 23, 10,027 | **36, then 10,027** | 23.8 |

**The large nodes collapsed in the second window.** They served 704,000 writes/s over the run, and 2.9 million calls failed, the first kind listed being refusals at the limit `client`. The cores were 21% idle.
In the slowest seconds a write to the disk took 53 ms on average, against 0.2 in the runs on two cores. So the one disk under three nodes is the likely limit, but it was not traced.

## Whole runs on guided builds

`892d35e5` with the change to admission that became `74349085`, and a small change to how a slow node yields its leaders, which was then not kept. The later fixes, to consumer groups and the command's printing, are not in it.

There was not time to run everything alone. So `fleet` had 16 cores, and the other shapes ran one after another on the other 16 and the same disk, from 35 s after `fleet`'s store was loaded. Each of those had a new cluster, which was deleted afterwards.
They lasted a minute after 10 s. `fleet` lasted five minutes after two, but only three after two for release 0.3, which was not run to any node.

**The host spoiled the newer build's third round.** Its cores waited 3,754 s, against 2 s in release 0.3's rounds and 15 or 16 s in its own others. 25 to 38% of the nodes' cores were stolen, against at most 0.2%.

| Shape | Build | Round 1 | Round 2 | Round 3 |
|---|---|---|---|---|
| `fleet` | 0.3 | **35: 52, 124** | **30: 89, 136** | **25: 53, 159** |
| | Now | **64: 98, 79** | **56: 167, 87** | **48: 10,027, 92** |
| `crowd` | 0.3 | 30: 14, 132 | **35: 36, 119** | **30: 37, 139** |
| | Now | 45: 19, 101 | 50: 24, 95 | **50: 10,027, 87** |
| Unary | 0.3 | **21: 27, 170** | 18: 11, 196 | 18: 16, 193 |
| | Now | 40: 15, 110 | 45: 22, 105 | **45: 10,027, 107** |
| To any node | Now | **35: 39, 119** | 30: 9, 136 | **30: 387, 138** |
| `chat` | 0.3 | **275: 109, 18.3** | 250: 20, 18.2 | 250: 21, 18.8 |
| | Now | **275: 232, 18.9** | **250: 287, 19.4** | **220: 10,027, 26.6** |

Only the spoiled round had errors: 66,642 in `fleet`, 648,258 on streams, 897,487 by unary calls and 7.5 million in `chat`. The first kind listed was a refusal for overload in each. The last client of `crowd` connected after 0.5 to 1.0 s, against 13 to 15 s in release 0.3.

| Run | Each window's p99, ms |
|---|---|
| `fleet` at 64,000 | 19, 19, **61**, **25**, 19, **98**, **80**, 18, 18, 19, 18, 20, 18, **28**, **29**, 16, 18, 17, 16, 19, 18, 16, **43**, 16, 17, 17, 18, 17, 18, 18 |
| `fleet` at 56,000 | 15, 18, 16, 13, **37**, **167**, 15, 15, 15, 18, 16, 15, 17, **30**, 13, 17, 16, 15, 16, 17, 16, **36**, **26**, 14, 14, 15, 13, 14, 14, 18 |
| Release 0.3's `fleet` at 25,000 | 10, 12, 9, 10, 11, **53**, 8, 9, 11, 11, 10, 10, 10, 9, 10, 11, 7, 9 |
| `chat` at 275,000 | 16, 21, **121**, 22, **35**, **232** |
| `chat` at 250,000 | 15, 15, 19, 15, 14, **287** |
| To any node at 35,000 | 12, 11, 11, 13, 11, **39** |

**Running two clusters at once probably cost `fleet` its result.** I had judged from the first set that a neighbour was harmless once the store was loaded. But ten of the newer build's twelve misses fall in three groups 80 s apart, which is how often the other cluster was deleted and a new one started.
None came after the last of those, and release 0.3 missed the sixth window at every rate. In the newer build's slowest seconds a write to the disk took 1.9 and 3.5 ms, against 0.2 and 0.3 in its runs alone. That is an inference, since the times of the deletions were not recorded.

`chat`'s slowest seconds also had slow writes to the disk, of 2.5 and 3.3 ms. It ran beside `fleet`'s warm-up, which was at about twice the rate for the newer build, so the two builds did not have equal neighbours.
Whether its own merges or its neighbour's stalled the disk is not known, and so neither is whether its tail is worse than release 0.3's.

| Of the nodes' cores, % | `fleet`, 64,000 | Streams, 50,000 | Unary, 45,000 | Any node, 35,000 | `chat`, 250,000 | Release 0.3's `chat`, 250,000 |
|---|---|---|---|---|---|---|
| Front end, loop, log, engine | 36, 27, 4, 18 | 49, 23, 5, 3 | 50, 21, 5, 2 | 42, 20, 5, 2 | 7, 52, 6, 16 | 6, 50, 5, 15 |
| Computing, sending, in the kernel for the disk | 45, 30, 9 | 33, 42, 5 | 35, 39, 5 | 33, 32, 5 | 64, 9, 7 | 62, 7, 7 |
| Idle | 16 | 21 | 21 | 31 | 19 | 24 |

## Whole runs alone on the disk

`c4008e07`, which has the final product code, in a guided build that was trained on all 32 cores. `fleet` and `chat` took turns at fixed rates, each on a new cluster. **Release 0.3 did not run beside them,** and no higher rate was tried. The host was quiet: the cores waited 2 to 3 s in a round. No call failed.

| Shape | Round 1 | Round 2 | Round 3 | A write's p50; p99, ms | Idle, % |
|---|---|---|---|---|---|
| `fleet` | 56: 18, 85 | 56: 14, 84 | 56: 14, 83 | 6.8; 14, and 6.5; 13, and 6.0; 12 | 21 to 22 |
| `chat` | **250: 86, 19** | 250: 17, 19 | 250: 18, 19 | 7.7; 40, and 7.6; 15, and 7.4; 15 | 19 to 20 |

That supports the inference that the second cluster had cost `fleet` its result. `chat` missed two windows of six in its first round with no neighbour and no slow disk. In its slowest seconds the engine took 23% of the cores against 16, and other threads queued for 38% against 27. That was not traced further.
