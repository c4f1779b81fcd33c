# Damage to a shard's data

## The problem

Any failed checksum in the engine made a node set all its data aside. A design study flipped one bit on B and then gave C a new disk.
C's refill read the bad block, and B gave up too. In two runs of four, 85 and 366 of 400 shards were still down 30 s later (measured,
at `d949b89`), although A was healthy and B lacked one block. A refill reads everything, so it is when old damage is found.

The missing principle: answer a doubt with no more than it calls for. A bad block in a shard's data says nothing about any vote.

## What a replica that cannot apply does with new entries

| Option | For | Against |
|---|---|---|
| Keep them all | Simple | Memory grows, and every checkpoint rewrites them |
| Acknowledge and drop them | Never holds the group up | An acknowledged write is on one disk. Needs a durable mark, and is fatal if the cause is a bug |
| Keep 8 MiB a node, then refuse | Bounded, and loses nothing | A group that needs a full replica can no longer commit, not even its change of membership |
| **That, and repair the replica by snapshot** | Ends that stall | The replica takes no entries while its snapshot is on the way |

The repair was meant for later. It turned out to be needed for another reason too: if B is damaged in one shard and C in another,
neither is ever stoppable, and they wait for each other for ever. The other way out, letting one go while a shard has a single
good copy, is what we set out to stop. The repair is small, since a snapshot already goes to a fresh slot and keeps the vote. It now
keeps the later entries too.

A stopped replica still obeys changes of membership. Raft will not campaign with one unapplied, and after its leader has lost power a
stopped replica may have the only log that can win.

## Knowing that a node can be spared

| Option | Against |
|---|---|
| The leaders' counts of under-replicated shards | They are up to 750 ms behind a frozen peer, and a shard without a leader says nothing |
| The control plane surveys the neighbours | The simulator has no control plane, so it would test a copy of the rule |
| **Each replica asks its peers, in the host** | Two messages for each peer of each replica, so rounds pause for 100 µs a replica |

A lock in the directory would keep two neighbours from going at once, but the directory may be the shard in trouble. Instead a node
marks itself as retiring, and then asks again. Whichever of two asks last sees the other's mark. If both do, each waits a random time.

## RocksDB

After a compaction meets damage, RocksDB refuses all writes. Checkpoints would stop, the node would refuse entries within three
checkpoints' worth of log, and the refill that it waits for could never commit. A listener clears that error, and merging stops instead.

## Wrong guesses

- That a leader's snapshot is always as new as its follower's state. A new leader's was one entry older, so the follower ignored it and
  the repair waited 10 s. A stopped replica now says how far it has applied.
- That a snapshot reads only its own shard. It read trim marks ahead into the next slots, and one seed in 8,000 stopped both
  remaining replicas of an undamaged shard.

## Results

All measured, on a busy machine.

- The study's script, with 400 shards and 300 MB: B met the bad bit in 6 runs of 15, and was refilled each time. No run left a shard down.
- 12,000 simulator seeds in which a third or more of the faults were this damage passed. A read failed during a neighbour's refill in 2,404.
- With 40,000 replicas on each of three nodes, `/stoppable` said yes in 0.5 s. A no that followed other checks took 4.8 s.

## What is left

- Since [the log-only voter](log-only-voter.md), a bad block refills only its own shards, and they take entries meanwhile.
- Damage that keeps the engine from opening or loading still ends the node's life at once.
- Blocks hold the rows of adjacent shards, so one bad block can stop more than one replica.
