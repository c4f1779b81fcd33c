# Large values on a slow disk starved every shard

**Found by** [an independent test](../runs/independent-check-of-0.2.md#what-failed). It was the unbounded part of `slow-disk-beside-dead`.

**How it showed.** One node was dead, another's flushes took 400 ms, and one room was sent values of up to 1 MiB. All shards took no write for 40 s, until the fault ended.

**Causes.**

1. A large write is paid for with half a second at most. So two a second passed the throttle however high the pressure, and took the slow node past the stop for writes to that for entries.
2. At either stop everything was refused until a checkpoint ended, which on that disk took tens of seconds.
3. The throttle is one queue, so small writes timed out behind large ones.
4. It goes by the median node. In a large cluster a shard's only follower was not considered at all.

**Fix.** A leader judges each write by the nodes that its shard cannot commit without.

- Beside a slow disk that has fallen behind, it refuses a write that could, with the shard's backlog, go a quarter of a checkpoint beyond the stop.
- At the stop, and past the throttle, each shard takes a kilobyte or more of small writes a second, and each partition one. A node's leaders take a 64th of a checkpoint a second that way.

**Test.** `slow_disks::large_values_on_a_slow_disk_that_is_needed_starve_no_shard`.

**A wrong guess.** The first version weighed each write alone. Four of 400 kB then passed on one stale heartbeat, in one run of 24.

**Not chosen.** Charging a large write its full price would also keep it from ever filling a disk, so its caller would get `OVERLOADED` where `DISK_FULL` is due.

**Cost.** Each write looks up its followers' heartbeats once more. A node at its stop goes on towards congestion, though slowly. A write that needs a congested follower is refused, where it used to wait.

**What remains.** The room is half a checkpoint. By arithmetic it lasts 32 s at the full trickle of one leader, and far less if checkpoints are so small that each sync's page counts. A node that is three checkpoints behind still takes no entries.

**Measured,** with that test's seed, whose checkpoints are no larger than its values. Three runs of the old code failed, and in the two that were read the longest stalls were 42 and 37 s. With checkpoints eight times as large, the old code passed.
The first version gave each shard one write a second. In its one run the slow node was never congested,
and the shards that were looked at took a write about every second. But busy rooms won those, so the probes of nine shards waited 5 to 13.5 s. Hence the limit for each partition.
With that, the one run that was made passed, with a longest stall of 4.1 s.

An independent test (SB1) then showed that only tiny writes pass. Those of 1,500 and 4,000 bytes still waited 7 to 12 s, since they exceed a shard's share of the trickle, which is not saved up.

**The second fix.** What small writes leave of the trickle goes, a second later, to writes of up to a 64th of a checkpoint. The shard that has waited longest goes first.
The throttle and the leader share one trickle, and a large write may use a quarter more than is left before the stop, where it could always go a quarter of a checkpoint beyond it.
The test is `large_values_on_a_slow_disk_that_is_needed_starve_no_write_of_a_few_kilobytes`, in which three shards' writes of 16 kB ask for ten times the trickle. It waited 28.5 s.
In one run of SB1's own case, no write of any of its sizes waited over 1.8 s.

**Its wrong guesses.** Plain rounds gave 5.7 s. Taking the longest waiter gave 6.9 s, since the throttle and the leader each had a queue, and a turn at one was wasted at the other.
With one queue it was 5.7 s again: the large writes had taken half of the room, and the node became congested after 13 s.

**Its cost.** Beside a slow disk, large writes are refused somewhat sooner. The whole trickle is now likelier to be used, so the room lasts nearer its 32 s.
