# A slow disk beside a dead node delays writes (narrowed)

**How it showed.** With syncs of up to 1 s on both disks that were left, the simulator's writes waited up to 9.6 s.

**Causes, and their fixes.**

- Voters waited for an election whose candidate had died. They now stand as soon as it is down.
- A candidate counted the voters' time from before its own sync, and began again just after its request had left. It now counts from when that leaves.
- A request for pre-votes waited for the sync of the candidate's log. It promises nothing, and now goes at once.
- A follower with a shorter log refuses the new leader's first append. The second then had to be synced before any write was sent. It now says at once how far the logs agree.
- [Other syncs held up the log's](slow-disk-stopped-writes-when-needed.md).

**Tests.** In `slow_disks`: `a_busy_disk_whose_syncs_take_up_to_a_second_resumes_in_time` and `two_busy_slow_disks_resume_within_six_syncs`.
Over 200 seeds with syncs of up to 1 s, the longest stall is 3.9 s with one slow disk and 5.4 s with two. With up to 2 s it is 7.5 and 11.4 s.

With real processes, flushes of 0.8 s cost 2.0 to 3.2 s (once 7.5 s, after 80 s at 8,000 large writes a second on busy cores), and flushes of 1.2 s cost 3.7 to 12.1 s at 2,000 writes/s (over 5 s in seven runs of nine), and 4.7 to 7.2 s under a light load. Every 5 s ext4 commits its journal, which makes one of the log's syncs three flushes.
The fault `slow-voter` had called both nodes doubtful, and passed with a stall of 29 s. It now demands the 5 s, and is marked as sometimes failing.

**What failed.** In most of the long runs, the slow node's reads waited behind its flushes, so it handed its shards to the other survivor for `reads_stalled`, which cost four more syncs.
Blaming its reads only once they had waited for three syncs kept the shards there, but they still stalled for up to 7.8 s, so that was not kept.

**Cost.** A voter that alone cannot reach a candidate may spoil that one's election.

**What no fix can do.** With one replica dead, both others must take part in everything. A voter must sync its vote before it gives it, or it could vote twice after a crash.
It must sync a write before it acknowledges it, and it is sent that only by a leader, which needs the vote. Those two syncs come one after the other, and each may
find another under way. Noticing a silent death takes 0.75 s more. So even on an idle disk no Raft group keeps the 5 s once a sync takes over 2.1 s, and on a busy one it can miss them from 1.1 s.
`beside_dead::two_replicas_whose_syncs_take_up_to_two_seconds_resume` is expected to fail.

**What was left alone.** A candidate syncs its own vote before it asks for others, which with two slow disks makes three steps and up to six syncs. Asking meanwhile would save two.
But it would name a log that a crash can still shorten, and a vote given for that log could then be counted for the shorter one.
