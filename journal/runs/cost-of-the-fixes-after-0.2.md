# What the fixes after 0.2 cost the write path

`e78b3116` and `828a7a04` ran in turn, four times each, on an otherwise idle AMD EPYC machine. Both were built by `make build`. Each run had a new `flotilla local --shards 4000 --cpus 0-5`, and the load ran on other cores.
The fixes were timed together, and not one by one.

| Load | Figure | `e78b3116` | `828a7a04` |
|---|---|---|---|
| `--workload chat --rate 100000`, 20 s | CPU for each write, µs | 30.0, 34.8, 37.5, 36.8 | 32.1, 35.4, 28.6, 33.5 |
| | p99, ms | 10.9, 11.7, 12.9, 12.0 | 12.0, 12.6, 10.5, 11.1 |
| `--workload puts --unary --rate 15000`, 10 s | CPU for each write, µs | 252, 263, 262, 260 | 265, 267, 236, 247 |
| | p99, ms | 2.8, 3.2, 3.1, 3.0 | 3.1, 3.6, 2.9, 2.9 |

Every run held its rate, with no error or wrong answer. The runs of one build differ by a fifth, so a cost of a few percent would not show.
These runs are too short to have a scrub. In one run of an independent test, a scrub of 2,000 small shards made 29 times the reads and took 2.2 times the CPU, since it no longer uses the cache.

## With longer ids and the rules of streams

The same runs were made again at `04d4545e`. They have no streams, so they do not show what an append costs in a shard that has some.

| Load | Figure | `e78b3116` | `04d4545e` |
|---|---|---|---|
| `chat` | CPU for each write, µs | 34.0, 39.2, 34.1, 38.1 | 31.7, 38.0, 36.4, 31.3 |
| | p99, ms | 11.7, 13.4, 11.3, 13.0 | 10.8, 12.9, 12.3, 10.8 |
| Unary `puts` | CPU for each write, µs | 254, 266, 258, 266 | 269, 269, 270, 240 |
| | p99, ms | 3.1, 3.3, 3.0, 3.2 | 3.5, 3.3, 3.6, 2.7 |

Every run held its rate, with no error or wrong answer. Three of the four unary runs took 1 to 6% more CPU than the run before each, and the fourth a tenth less.

## With checked keys, and the trickle

The same runs compared `a3e3e539` with `4d2cd505`.

| Load | Figure | `a3e3e539` | `4d2cd505` |
|---|---|---|---|
| `chat` | CPU for each write, µs | 27.8, 36.1, 38.5, 28.6 | 33.8, 35.7, 32.8, 37.8 |
| | p99, ms | 10.0, 12.5, 13.3, 11.1 | 11.1, 12.2, 12.2, 12.4 |
| Unary `puts` | CPU for each write, µs | 222, 264, 266, 230 | 259, 263, 264, 262 |
| | p99, ms | 2.4, 3.1, 3.9, 2.6 | 2.9, 3.2, 3.1, 3.0 |

Every run held its rate, with no error or wrong answer. The medians are 6 to 7% higher, but within the older build's range. That build had two fast runs, and the newer had none.

## With checked compactions, and expiries that wait for no probe

The same runs compared `99909a99` with `8a8491b7`.

| Load | Figure | `99909a99` | `8a8491b7` |
|---|---|---|---|
| `chat` | CPU for each write, µs | 28.3, 37.1, 36.9, 36.2 | 32.0, 36.8, 33.5, 36.8 |
| | p99, ms | 10.2, 12.1, 12.4, 10.9 | 10.4, 12.4, 11.9, 11.5 |
| Unary `puts` | CPU for each write, µs | 231, 252, 239, 251 | 230, 260, 250, 245 |
| | p99, ms | 2.5, 3.1, 2.8, 3.1 | 2.6, 3.3, 2.9, 3.0 |

Every run held its rate, with no error or wrong answer, and the medians lie within the older build's range. The runs are probably too short to show what checking keys costs a compaction.
