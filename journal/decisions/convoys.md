# Peers that return together share one reading of the WAL

It supersedes the scan's floor of [resync by lists](resync-by-lists.md), and the last of what remained there.

## The problem

Each peer that is behind has a scan, which reads and decodes the sender's whole WAL and keeps what that peer lacks. When a rack of four returned to twelve nodes, each survivor did that four times over.
In a profile the scans took 0.15 core of a survivor whose loop took 0.38, and nearly all of that was reading and decoding. The cluster was whole after 16 s, where the target is 12.
A higher floor would end it sooner, but would cost that much more, just when the survivors are fullest.

## Options

| Option | Verdict |
|---|---|
| One scan for the node, with a member for each shard and peer | On paper. One peer with a slow disk would hold all the others back, or else need a second cursor after all |
| Skip the sections that the node logged as a follower | On paper: under a third of the cost, since every page must still be read for its checksum. It needs to know where each leadership began |
| **A scan for each peer, which may ride with another** | Chosen. Pace, credit and urgency stay as they were, and a scan that cannot keep up simply goes on alone |

A scan waits for one that is behind it by less than it has left, so sharing at most doubles its time. A shard that is down never waits. The floor rose from three times the WAL's rate to four.

**Wrong guesses.** At first a scan waited only within a quarter of what it had left, and had no cursor until its first step had ended. In the simulator three peers then read 11.0 MB where one read 4.0, and three without convoys 13.4.

## Measured

`chat` on 40,000 shards, with nodes of one core and data in memory, on an otherwise idle machine of 32 cores. There was one run of each. A rack of the twelve was frozen for 20 s at 191,000 writes/s.

| | Whole after | p99 of each second of the catch-up, after the first two |
|---|---|---|
| Before: a floor of three, and no convoys | 15.8 s | 39 to 75 ms |
| A floor of four, and no convoys | 10.2 s | 68 to 126 ms |
| **A floor of four, and convoys** | **8.5 s** | **38 to 68 ms,** and 92 as leaders returned |

On four nodes, where only one peer returns, the floor is the whole change. A killed node was whole after 9.8 s, against 13.5, at 70,000 writes/s, with about the same p99.
**It has a price on fuller cores.** At 91,000 writes/s on a shared machine it was 12 s against 14, and the median p99 meanwhile was 67 ms against 42.

## Tests

`returns::the_nodes_of_a_rack_that_return_together_share_one_reading_of_the_wal`, the unit tests of `catch_up/scan.rs`, and the drills `peak-freeze` and `peak-kill` with `--peak-nodes 12`.
