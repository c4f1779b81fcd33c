# Placement follows size, load and weight

It supersedes part of [the limits on placement](placement-limits.md#what-is-left).

## The problem

The planner dealt out replicas by number, and looked at disks only when a node came or went.

- Six nodes were founded empty, two of them with small disks. When those filled, 10 of 40 rooms refused writes while the cluster was 3% used, and the map stayed at version 1.
- With the rooms of `chat` on 300 nodes and 40,000 shards, the busiest node stored 1.5 to 1.6 times the mean, and served 1.8 to 2.8 times. Every disk had to be bought for that node.
- A node with four times the disk and cores got the same share as any other.

## The options

| Option | Why not, or why |
|---|---|
| Make the planner's unit bytes in place of replicas | Every join and death would need a measurement of every shard, and a repair must not wait for one. Numbers matter too, since memory and failover go by replica |
| Only replan when a disk passes a mark | It mends the full disk. But it sheds shards in order of id, so it may move hundreds of small ones and leave the one that fills the disk, and it does nothing for the skew |
| Only exchange a heavy shard for a light one, between two copysets | Numbers and neighbours stay as they are. But it cannot empty a disk when all shards are alike, and it always copies six replicas |
| Split large shards | The skew is from single rooms, which no split divides |
| **A second planner, which moves or exchanges within the first one's tolerances** | Chosen |

## One rule for skew and for full disks

A node's share of the bytes goes by its weight, as far as racks allow, and is capped at three quarters of what its disk can take above the reserve. The planner acts on a node above 1.1 of that share, and stops at 1.05.
So a disk that fills needs no rule of its own: it is a node whose share has shrunk. The reserve now counts with its sign, since a disk that was far below it used to be given three quarters of what it held.

Each step takes the worst node, and tries its heaviest shards against every existing copyset, and against every single move that keeps to the limit on neighbours. The lightest possible shard goes back only if the numbers of replicas would leave their 8% band.
The step that lowers the sum of squared excesses most for each byte copied wins. No node may end within 0.1 of where the worst one was, unless it is at the goal. So the plan ends, and noise of less than that moves nothing back.

Load is evened out by exchanging the leadership of two shards between two nodes, which copies nothing and keeps the numbers. Its limits are wider, 1.25 and 1.1, and the first look goes by a minute's average.

## Figures

From `crates/placement/tests/rebalance.rs`: 300 nodes in three racks, 40,000 shards, and two million rooms of `chat` under three namings. They are of the map, and no data was moved.

| Rooms are named | Worst node's bytes, of its share | Worst node's load | Replicas copied, of 120,000 | Bytes copied | Most neighbours |
|---|---|---|---|---|---|
| `bench-` | 1.48 to 1.09 | 2.24 to 1.25 | 536 | 4.9% | 16 |
| `chat/` | 1.49 to 1.10 | 1.76 to 1.25 | 480 | 4.2% | 16 |
| `room/` | 1.63 to 1.08 | 2.77 to 1.24 | 478 | 4.7% | 16 |

A second plan is empty, and so is a plan of the first planner.

## What it costs when nothing is wrong

A survey walks every replica, and a shard's size may take reads of the engine's indexes. So the minute's look asks only for three totals that each node has at hand. Shards are measured only if those show a node above a limit, and after a measurement that led to nothing, only every tenth look.

A shard's size is the median of its three replicas' estimates, garbage included. Only a full read could leave garbage out. Compaction keeps it in proportion, and the median ignores one replica that is fresh or behind.

## Wrong guesses

- **That the first planner could refill a node whose disk has room again.** It takes all shards to be of one size, so it may hand back the very shard that the node was relieved of. Its moves are now taken only where they fit by measured size, and a node is never thought to have room for more than fits beside what it holds. A property test runs the two together on random sizes and disks until they rest.
- **That a move of under a quarter of the mean size is never worth making.** A test on real processes then left the empty shards on a disk with no room, where they would refuse writes as soon as they had any.
- **That the engine's estimates of shards add up to its files.** With six real nodes the two small disks stayed full, though the plan had them at 103% of their room. Their replicas came to 289 MiB, and their files to 374. Every node's files were 1.25 to 1.35 times its replicas, so sizes are now scaled by the median node's ratio.
- **That the directory could stay, since it is small and takes writes below the reserve.** A disk that is quite full takes no entries, so the cluster stayed under-replicated with every other shard gone from it.
- **That a dozen rounds always reach rest.** One random cluster in 500, with sizes that differ ten-thousandfold and most disks too small, needs more. None of 5,000 needed 40.

## What is left

- Followers' load is not measured. It follows bytes closely in `chat`, but need not.
- A join or a repair still goes by the typical size, and is put right by the next round.

## Weights on real nodes, and full disks

Nine nodes in three racks with 700 shards were restarted one by one with weights 1, 2 and 4, in one run of `49e1cbe3` with data in memory. They ended with 100, 200 and 400 replicas, and stored 97 to 106% of their shares. `chat` at 10,000 writes/s held before, straight after the last restart, and at the end. No load ran during the restarts themselves.

An attack found that an exchange could send its light shard to a disk that was past its reserve, where the move stuck for 74 s. Such a disk now takes nothing back. My first fix also let takers pass their number of replicas instead, and the property test then found plans that never came to rest.
