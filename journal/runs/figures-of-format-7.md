# The figures of format 7

Every run behind [the performance page](../../docs/performance.md), in turn with release 0.3 (`8d480792`). Each set had a fresh 32-core AMD EPYC virtual machine with one ext4 disk.
A small script called the classes of `benchmarks/compare/shapes.py`, with the newer build's generator for both builds. It raised a shape's rate after a run that held, and lowered it after one that missed. No answer was wrong.

In the tables, a cell has the rate in thousands of writes/s, the worst window in ms, and the nodes' CPU in µs for a write and its reads. Runs that missed are in bold. Runs in one cell shared a cluster.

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
