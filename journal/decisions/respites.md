# Respites: a storm's callers keep their own calls

This goes on from [a trace of the unary storm](../bugs/storm-waits-for-the-front-end.md). Three nodes share one core, and should acknowledge 12,500 writes a second in time, with no shard silent for 5 s.

```sh
benchmarks/storms/run.sh flotilla 25000 --unary --attempt-timeout 100ms --timeout 1s --threads 28
```

Each row below is one run of a plain build, with three storms side by side on a 32-core machine that ran nothing else.

## No order of work could win

We guessed that the wait limit only had to see the whole wait. So we timed each unary write from its headers to its answer, and let a busy front end count as a busy host (`729463f7`).

| | Thousands acknowledged in time, in each second of the surge |
|---|---|
| As it was | 42, 38, 5, 2, 1, 0, 0, 2 |
| Timed from end to end | 38, 22, 10, 4, 4, 1, 2, 2 |
| A busy front end counts | 34, 14, 6, 2, 1, 4, 1, 2 |
| Both | 30, 14, 2, 1, 1, 1, 3, 4 |
| Both, with each of six other settings | At most 7, from the fourth second on |
| Neither, but a turn ends after 32 new calls, much as in `03e0d20f` | 34, 25, 14, 12, 11, 12, 13, 5, and a shard was silent for 7.3 s of the 8 |

A profile on a busy machine then showed why. With the limit near its floor, the front end still took 69% of a node. That is **about 2 µs for each of 320,000 refusals a second.**
Two fifths of the node's time was the kernel's, since nearly every call arrives in a packet of its own. Short turns probably helped only by starving some connections.
And prompter refusals bring more attempts, since callers retry sooner. So the calls must not arrive at all.

## Options

| | Verdict |
|---|---|
| Cheaper refusals | On paper. Three rounds had gone into that, and a larger storm would undo any gain |
| Leave the socket unread | On paper. Every call must still be parsed later, and the connection's open streams stop too |
| A small limit on streams | On paper. The callers' queue is in order, so each call would arrive just as its time ran out |
| **A limit of zero for a while, and then the usual one** | Chosen. Most calls expire in the callers' libraries. The rest arrive together and are refused as stale, and then fresh ones follow |

A connection gets such a *respite* if most of its calls are refused while the front end is awake half the time. It lasts 250 to 750 ms, at random.
**The price** is that the same connection's new reads and patient writes wait too, and that a call which expires in its library ends as a timeout, and not as a refusal.
`h2` and grpc-go both wait out a respite and go on. No other library was tried.

## Settings

A connection is judged some time after its first refusal, which is its *turn*. For some time after a respite, its calls are taken to have been kept, which is the *drain*.
The first three rows had 8 s of surge (`de9c235f`), and the rest all 15 (`498f3ac7`).

| Turn, drain (ms) | Also | Thousands a second: mean, least | Longest silence, s |
|---|---|---|---|
| 100, 20 | Timed from end to end | 14, 8 | 3.8 |
| 100, 20 | | 18, 11 | 3.5 |
| 100, 20 | The wait limit ignores the front end | 15, 7 | 7.1 |
| 30, 20 | | 15, 10 | 6.4 |
| 9, 20 | | 18, 7 | 5.1 |
| 30, 20 | Busy from 30% | 18, 10 | 4.8 |
| 30, 20 | The wait limit ignores the front end | 20, 12 | 3.9 |
| 30, 30 | Respites of 400 to 1,200 ms | 20, 15 | 4.6 |
| **30, 40** | | **20, 13** | **3.8** |

Timing from end to end gained nothing, and was dropped. The evidence for counting the front end is mixed. **The last row was picked from single runs,** and its neighbours miss narrowly.
The generator counts silence by its threads, and each has one connection to a node. So a silence is probably one connection's bad luck in several turns.

**Three more runs of that setting missed narrowly,** on a later build without LTO, so `unary-storm` stays. Their means were 21,000, 17,000 and 21,000, their worst seconds 15,000, 10,000 and 12,000,
and their silences 4.3, 5.1 and 6.0 s. The next thing to try is a turn that does not end before some of its writes have been taken.

## The other storms

These use the stream, so no respite touches them. Each ran once at `498f3ac7`, four at a time, and `flotilla bench` saw no wrong answer.
The capacity is what patient callers got. It falls as the store grows, so half of its first figure is not always reached.

| Writes, and attempts | Capacity a second | Acknowledged in time in the surge | Longest silence, s | After the surge |
|---|---|---|---|---|
| Go batches of 101, 200 ms | 3,527, 2,716, 2,122, 2,146, 2,301 and 1,898, for 5 s each | 1,684, 1,222, 1,401 | 1.4 | 974 to 1,317, of 1,285 offered |
| The same, 2 s | The same | 2,248, 1,563, 1,738 | 1.3 | 1,232 to 1,551, of 1,344 |
| Appends, 100 ms | 92,000 | 81,000; the worst second 65,000 | 0.4 | Normal in 2 s |
| Guarded, 100 ms | 48,000 over 7 s, and 39,000 in the last 3 | 28,000; **three seconds of 12,000 to 18,000** | 0.5 | Normal in 2 s |

The guarded writes' reads are never refused, so a node serves twice its capacity of those first. That may be why they do worst, but it was not traced.
