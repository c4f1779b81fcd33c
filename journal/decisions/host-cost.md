# What the host's thread spends on a write

Superseded in part by [a loop for each core](loops.md): a turn is no longer forked.

After [multi-appends](multi-append.md) the host's thread was the limit: 15.5 µs for a `chat` write and its read on three replicas, where the
design study's prototype took 7. We had blamed the 904-byte replica, and meant to build a dense row next. **That guess was wrong.**

All figures are **measured** on a machine that was shared with compilers, where one binary varied by a third. So times are the least of
nine to eighteen runs side by side, and decisions were checked against instruction counts from `valgrind --tool=callgrind`.

```sh
cargo run --release -p flotilla-multiraft --example turns -- 40000 1 200    # three hosts, with no sockets or engine
```

## By cause

With 400 shards, which all stay in the cache, the example took 5.4 µs. With 40,000 it took 7.0. So no layout can save more than 1.6 µs,
and a dense row would save only the part of that which is Raft's. In a real node, fetching replicas' own fields was 0.5 µs of 16.
The rest was 23,800 instructions, spread over many small things.

| A real node at 130,000 writes/s, by `perf` | µs |
|---|---|
| Committing and applying, three times | 1.7 |
| Answering the read | 1.4 |
| Fetching memory for those two: mostly write buffers, ids and cached rows | 2.0 |
| Releasing each shard's buffers after a checkpoint, in a burst | 1.8 |
| Proposing, and followers' checks | 2.4 |
| Leaders' ticks, in a sample that caught them in step | 1.2 |
| Parsing, tickets and encoding replies | 1.7 |
| The kernel | 1.5 |
| Merging, dealing and the rest | 2.3 |

## What we tried

| | The example, µs | |
|---|---|---|
| Before | 6.5-7.0 | |
| The routine case first: three voters, three clocks, the last term, a lone put or append, keys sized once | 15% less, and 21,200 instructions | Kept |
| Buffers kept from one checkpoint to the next, and then fetching the lines that an append fills, only as far as the second cache | 5.5; 20% less in all | Kept |
| Followers apply sixteen entries at once, or when saved (`34c8862`) | 6.5; 15% **more** than the row above | Removed |
| Encoding several integers with one look for room | More instructions | Not kept |
| Fat link-time optimisation, or one code unit | No change | Not kept |
| Profile-guided optimisation of the example, trained on itself | 15-20% less | It needs a build in two stages, so it belongs to a release |

**A whole node showed little of this.** On a quiet machine at 140,000 writes/s it took 26 to 27 µs both before and after, though admission and
the front end changed in between too. Under overload it may even serve less than it did: see [the runs](../runs/performance-earlier.md).

Late applying was meant to spare a follower two thirds of its cache misses. But each waiting entry is then written to a cold buffer of the
replica's own, where before it borrowed a warm one, and is read back cold. It would also have made failover slower.

Confirming reads for a whole link, with no address for each, would save followers their glance and the leader its encoding. By the profile
that is 0.5 µs (*projected*), and it needs state that two nodes share. We did not build it.
