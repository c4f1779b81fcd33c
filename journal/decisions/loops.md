# A loop for each core

One thread did a third of the host's work, and lanes forked only once a turn was already long. A node stopped at about three cores, while five of eight stood idle.
[The design](../../docs/internals/loops.md) came from five choices. Options with no figure were judged on paper.

## Where the supervisor runs

| Option | Verdict |
|---|---|
| A barrier in every period, with the supervisor between two parallel phases | Every turn is as slow as the core that was just taken away. That is the lanes' fault again |
| A thread of its own, and messages both ways | Two more wake-ups on each leg of a write, at 20 µs each, also on an idle node. About 40 methods would become protocols |
| A lock, taken at both ends of a turn | Chosen. A lone write crosses no thread that it did not cross before. Rare work that needs replicas is done when their worker comes by. The simulator has only two points to interleave |

The lock's risk is a holder that loses its core. So nothing under it may grow with the writes: sections are dealt by their first bytes, and buffers from 2 KiB are handed over whole.

## When a batch gets its number

A replica notes its batch as it writes: to wait for the sync, to find its entries again, and to tell a replay what to skip.

| Option | Verdict |
|---|---|
| When the turn begins | The WAL is written in order, so a quick turn's batch waits for a slow one's. Turns that log nothing leave gaps |
| A sequence for each worker | Marks and saved replicas would hold numbers that mean nothing once the number of workers changes |
| When the turn ends, with the lowest possible number as its name until then | Chosen. A lower bound is all that a mark needs, and the sync is translated once for each turn |

Only the replay needs the exact number. So replicas are now saved at the start of a turn, as of the last batch that was numbered, and not at its end.

## How one node's workers meet another's

| Option | Verdict |
|---|---|
| Fixed channels, one for each of 16 lanes | A node of one core would send 16 thin lists and get 16 replies |
| Every worker reads every list, and picks its own items | The sender need know nothing, but replies are partial, and a follower could not log a list as it came |
| The sender splits by the receiver's workers | Chosen. Adjacent stripes keep that to one list between equal nodes. A list still has one writer and one reader, so it can later be encoded once |

Ordinary messages do take the second way, since they are made before the peer's size is known, and are rare.
With 16 stripes, seven workers would differ by a half. With 64 they differ by a ninth. Stripes are dealt with their bits reversed, so that 12 shards give each of 8 workers one or two.

## What a lightly loaded node does

Splitting and merging workers at run time would move timers, subscriptions and open lists, and peers would have to follow. Instead workers are fixed, and a turn takes any set of them.

## A worker that is stuck

Its node's heartbeats would go on, and its shards would never fail over. Health for each worker would have reached into every rule of elections.
Instead the node drops its own frames, which is a one-way partition, and those are well tested. Its other shards fail over too, as they did when one thread ran them all.

## Wrong guesses

- The log was at first released only once every worker had heard of the checkpoint's end, while the node already counted that room as free. With a stuck loop the log passed its cap (seed 4000002000783).
  The checkpoint has waited for every worker, so the release need not.
- Several limits were for each lane, and hid both a bound on the node and one on a single shard. Giving a worker all 16 shares let one replica keep a whole checkpoint of its tail in memory.
- The batching timer at first counted requests in flight before the turn's mail was read, and so waited longer for a small crowd. The simulator's trace, beside the old one, showed it after 49 writes.
- The throttle's least rate was divided among all workers, so one hot shard got an eighth of it. It is now divided among those that have requests.
- A turn of an idle worker counted as a firing of the timer, which would have sent the others' confirmations early. Links now go by the node's timer.

## What it costs

`examples/turns.rs` runs three hosts on one thread, with no sockets or engine. Each row is one run of three rounds, with the three builds side by side on a busy machine. So only large differences count.

| µs for a write and its read | 16 lanes | One worker | Eight workers, all in every turn |
|---|---|---|---|
| 40,000 shards, 300 writes a turn | 9.2-13.8 | 10.3-13.6 | 10.8-15.6 |
| 400 shards, 10 writes a turn | 10.1-11.7 | 9.9-10.8 | 13.0-16.1 |

So a light load does cost more with eight workers: about 12 µs for each turn, spread over thinner lists and their allocations. Loops have since left idle workers out of a turn, which this does not measure.
A story holds frames and syncs to within 5% of one worker's.

In a profile of a node with four loops, neither the lock nor any function of the supervisor reached 0.25%. In the example, a third of the time is in the three passes that reach replicas,
and the rest is spread thinly: copies 6%, the allocator 8%, hashes 5%. Nothing there is serial, and nothing is cheap to remove. The next gain is in reaching each replica less often.

## How it was checked

| Fresh seeds with loops | Failed |
|---|---|
| 3,300, of the first version | One: the log's cap, above |
| 3,000 | Two where the check of refused ids read the clock at the wrong end of a turn. One stall, with 1 MiB values on the only useful link, which was narrow (4000002004183). It looks like `large-write-blocks`, and was not traced |
| 7,000, of the last two versions | None |

Seed 4000000000169 meets `slow-leader-kept`, with 29 slow reads in a row. It runs under that mark, which is looser than the check of its 199 neighbours.

Two later seeds fail. 4000005010366 stalls beside a crawling link and a dead node, and was not traced. In 4000005010498 a node is vouched for while one of its loops is stuck,
exits 0.3 s later before it has rejoined, and starts unproved again. That is the safe side, but the check takes a vouch to hold at once.

At `ab0daf43`, 9,998 of 10,000 fresh seeds pass. 4000009001887 is again a vouch for a node with a stuck loop. In 4000009002129 a shard takes no write while one replica's loop is stuck
and another replica is damaged, so it may have had no majority. Neither that nor the stall of 4000003001123, which still fails, was traced then. [All have been since](../runs/seeds-with-loops.md).

Seven bugs were planted against the new rules. Random seeds missed the one in which a turn answers in the next session, so that has a story.

With `FLOTILLA_SIM_LOOPS=1`, 21 of 588 stories failed at first, which found the throttle's floor and a lender's cap that was lifted for one turn too long. 17 of 591 still fail, and which they are shifts with any change of timing.
None loses a write or answers wrongly. Most miss a count, a precondition or a time that was fitted to one worker, and only a few of those were traced. Three deserve a closer look:

- In a retry storm of guarded writes on nodes of different sizes, useful work falls to 70% of the capacity, where the story wants 80%. An earlier run, of appends, had two seconds with none.
- Vouching on slow disks, with one node behind and one away, does not resume every shard in time.
- A node whose checkpoints crawl still leads two shards after 8 s.

## The stories that failed with several workers

A review (J17) asked for each to be traced. Fourteen failed at `a3e3e539`. To tell a cause in the loops from a lucky seed, each was told again from 20 other first seeds, with one worker and with several.

| Story | Failed of 20, with one and with several | Cause |
|---|---|---|
| A damaged replica is repaired without the third | 0, 16 | The harness waited one turn for a replica to stop, and a worker's turn takes time too. Mended |
| An unreadable old state asks for no gap | 0, 17 | The same |
| A successor takes over at once after a change of membership | 0, 17 | The order to stand came while its link was new, and was ignored as possibly stale, by design. The handover is tried again, well within the 5 s. It showed in about one moment of 17 |
| One bad block costs only its shards | 0, 6 | A compaction and a read reported neighbouring ranges of one block, so the metric counted two. The repair was the same |
| The retry of a finished write is not logged | 0, 5 | A checkpoint had taken the outcome out of memory. The retry was logged and had no effect. The manual had promised more, and was wrong |
| A snapshot does not queue behind a large one | 5, 19 | Its set-up did not hold: the replica had caught up too soon |
| A scrub without room accuses nobody | 18, 18 | It compares two counts of two or three scrubs, and passes by its seeds |
| A dead node's shards elect first | 6, 4 | A count of visits, near its limit |
| A leader seldom spoils its handover | 3, 5 | A fourth term: `slow-disk-elections` |
| Followers on lossy links | 9, 5 | A marked story whose stall depends on the seed |
| Two storms of retries | 6 and 3, 13 and 9 | **A weakness of the product,** and worse with loops: a shard was silent for 3 s, or useful work fell to a quarter. It is `unary-storm` |
| Followers do not split the vote; leaders stay put while reads queue | 0, 0 | One extra term, and one round of handovers, in that seed alone. Not traced further |

None lost a write or answered wrongly. Every story that `tell` or `each_seed` tells now has a sixth telling with several workers, so `make test` covers them.
That added one failure, the vouch on slow disks, which already has a marked story with several loops. Its unmarked story keeps its workers on one loop.
