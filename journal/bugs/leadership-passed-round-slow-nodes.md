# Leadership was passed round among equally slow nodes

**How it showed.** With syncs of 150 ms on two nodes and no other fault, a shard went from term 3 to 6, and its writes waited 6.9 s.

**Cause.** A leader that was still reading for an inherited entry after 250 ms handed over to any willing voter. That one had the same entries to apply, and did the same.

**Fix.** A leader that was itself handed the shard gives it away for this reason only to a voter that waits an eighth as long. The old rule holds if it is catching up, or held up for seconds.

**What failed.** Letting such a leader always keep the shard. A log-only voter hands over to whoever is complete, and a seed showed that one keeping the shard from two quick nodes.

**Tests.** `a_shard_is_not_passed_round_among_nodes_whose_reads_are_equally_slow`, and the table in `balance/tests.rs`.

**Cost.** A slow successor whose other shards make it seem quick keeps the shard for up to 2 s.

**What was left.** With real processes the same case still stalled one shard for 6.5 s, in one run of three, and three shards had no leader for seconds.
Checkpoints and new segments made the log's syncs three or four times the flush, so both nodes stalled in turn and leaders moved. A successor could then be so long about its own vote
that the leader carried on. Its request, when it came, deposed the leader and was refused by both voters, and all three waited seconds for that election to end.

Now a voter that refuses a slow candidate for its shorter log does not wait, and a slow disk [puts the log first](slow-disk-stopped-writes-when-needed.md) while a neighbour is slow too.
Test: `slow_disks::two_slow_disks_and_no_other_fault_stall_no_shard`. Over 200 seeds its longest stall fell from 6.9 to 3.8 s.
The cost is a second election if the third voter did vote for that candidate, and has not yet heard that it won.

**Three slow disks.** With syncs of up to 700 ms on all three, a leader that stalled handed over to whichever seemed prompt between two syncs, and that did the same: an election every 4 s in each shard.
Such a successor must now have been prompt for 2 s, or wait an eighth as long. Test: `slow_disks::three_disks_that_stall_in_turn_do_not_pass_leadership_round`. One telling of 30 still stalls for 5.2 s.

## What remains

Each row is 40 tellings of 30 s. The cut is between the leader and the third.

| Longest syncs: leader, follower, third | Cut | Over 5 s | Worst |
|---|---|---|---|
| 1 s each | Either way | 0 | |
| 1.5 s each | No | 22 | 7.6 s |
| 2 s each | No | 21 | 9.8 s |
| 2 s, 1 s, 0.3 s | Yes | 4 | 5.7 s |
| 2 s, 2 s, quick | Yes | 39 | 8.8 s |

The stricter rules for replacing a slow leader mended the first row, and left the others about as they were.
[Nodes that ail](ailing-leader-came-back.md) have since mended the next three, nearly: `slow_disks::three_slow_disks_stall_no_shard`.
The test of the last is marked as expected to fail: `slow_disks::two_slow_disks_beside_a_cut_stall_no_shard`.
