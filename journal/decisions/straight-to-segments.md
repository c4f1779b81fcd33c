# Snapshots are written straight to segments

A node was rebuilt at 171 MB/s, and at 92 under load, on a disk that writes 2,100. We wanted 1,000 and 500.

## What held it back

[A profile](bulk-reads.md) was flat, so the limit was in how the work was divided among threads.

- The receiver's first loop checked every entry and copied it to a buffer, under the supervisor's lock: about 2 CPU s for a GB. Live traffic waited behind that.
- One commit at a time then sorted what had arrived in order, and wrote it. It could not run beside a checkpoint, and memory limited it to a quarter of `checkpoint_bytes`.
  So a refill added tens of runs a second, [more than compaction may keep up with](../bugs/refill-outran-compaction.md).
- A sender read one large shard at a time, on one thread.

## Options

Only the last was built. The others were turned down on paper, and the first was [tried later](raw-blocks.md).

| Option | Verdict |
|---|---|
| Send the segments as they lie | Keys and filters' hashes hold the slot, and each value's checksum must be checked on arrival, so every entry is decoded anyway. A shard lies in 30 to 60 runs, which the receiver would have to merge: one node would take over the work of all its senders. With 40,000 shards, a shard's part of a run is less than a block. Erased bytes would travel, and take the receiver's horizon back to the sender's last purge |
| The sender merges, and builds the receiver's segments | The receiver must still decode each entry to check it. It would save a copy and a CRC, and cost a second format with its parser, and a round trip to learn the slot |
| Keep chunks in memory, and have a commit's writers check and write them | Frees the loop, but commits stay small and wait for checkpoints |
| A writer for each lane, kept from job to job | One thread for a large shard, megabytes of buffers for each sender, and a run for each shard or lane |
| **Jobs with no state write segments, and a commit chains them into runs** | Chosen. Chunks and their parser stay as they are, and backups need them anyway |

## What went wrong on the way

- **Bytes now reach the disk before any commit,** so a crash could leave them on a node whose saved horizon said that it had purged. A commit now saves the horizon first.
  At first that was done whenever the horizon fell, and two stories with commits of 5 s ran out of time. A node that claims nothing need not wait.
- **A sender spent a sixth of its time** asking whether each stored request id was also among those in memory. It now compares dates first.
- **A node with a slow disk refused two writes** in a story. Snapshots' commits took turns with its checkpoints, and each takes a slow sync however little it holds. Checkpoints now adopt segments too.
  It then refused four, after two slow syncs in a row: the story had passed by luck. A leader that is behind as a follower, and still refuses, now hands over at once.
- **The shard's model needed a second fetch for one command.** We guessed that pieces gave a period too many packs of ids, and limited that, to no effect.
  The cause was older: reading ahead could use up the budget while the command's own blocks were awaited.

## Measured

The steps of `compare copies`, on a store that was filled once and kept: 2.1 to 2.3 GB of chunks in 400 shards. Each node had four cores and 2.5 GiB, and all three shared one disk.
Three runs each, alternately, on a quiet host, without LTO. "Whole" is from the node's start until no shard lacks a replica. "Middle" is from a tenth of the bytes to nine tenths.

| | Idle, whole and middle, MB/s | At 15,000 writes/s | Its p99, ms | CPU s/GB to send and to receive |
|---|---|---|---|---|
| Before (`91b608d3`) | 295-304, 326-343 | 134-144, 151-161 | 9-17 | 4.3-4.5, 3.5-3.6 |
| Segments, lanes and the higher `catch_up_rate` | 547-565, 629-646 | 179-193, 232-261 | 14-16 | 3.8-4.0, 2.9-3.1 |

Every loaded rebuild outlasted its load of 13 s. The node's return strained its neighbours for a moment, and the rate then took ten seconds to climb to 400 MB/s.
So a snapshot's rate now forgets strain after a second. An idle sender used only 1.2 cores, since three lanes' reads took all 3 MiB of its credit. So quick snapshots get up to 8.
These are three runs of `82c083f0` on another quiet host, with no older build beside them:

| | Idle, whole and middle, MB/s | At 15,000 writes/s | Its p99, ms | CPU s/GB to send and to receive |
|---|---|---|---|---|
| 400 shards | 536-550, 599-658 | 199-234, 274-322 | 9-20 | 3.6-3.9, 3.1-3.2 |
| 6 shards, 1.7 GB | 501-615, 791-848 | | | 3.6-3.9, 3.4-3.8 |
| 40,000 shards, 1.7 GB | 320-365, 375-446 | | | 9.9-11.9, 4.2-4.7 |

**Both targets are missed.** No request failed in any run.

- **The larger credit gained nothing** with 400 shards, so that guess was wrong. Neither end's cores are full. What is left to suspect is the shared disk, whose own limit was not measured there, and each lane's reads, which wait one after another.
- **Under load the senders' I/O scheduler is now the limit.** The rate reached 400 MB/s within 4 s. Syncs then slowed, and a sender's budget fell to between 60 and 300 MB/s.

## What is open

- **Nodes that go away in turn, with a log of 32 MiB and simulated drives, still stall shards for over 5 s.** At a load average of 280, two runs stalled for 7.4 and 8.4 s, beside two of the old code with 9.5 and 14.4 s.
  None of the four was whole after 90 s. Single runs at a load of 80 to 150 had 13.6 s with the new code, and 8.9 s with the old. No run on a quiet machine came to a verdict.
- Of 9,000 fresh seeds on three stages of this work, two of the last 3,000 stall: 4000013010573 and 4000013011351. In both, a leader with slow reads kept its shard for about 5 s. They are not traced further.
