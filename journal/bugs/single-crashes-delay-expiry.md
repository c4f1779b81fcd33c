# Crashes of single nodes add up in a TTL

**Found by** an independent test (W5) of [the fix for quiet shards](quiet-shards-lost-time.md).

**How it showed.** Keys had a TTL of 40 s, and nodes were killed and restarted ten times, one at a time. Reads never paused for over 0.2 s.
The keys went 5 to 7 s late, where 2.5 s is allowed. In 0.2.0 they went 33 s late.

**Cause.** Each change of leader lost time in three ways, and none was ever made up:

1. A follower began its measure when it *applied* a command. An idle shard tells the commit up to 1.1 s after the entry.
2. A node that had just restarted knew nothing of the time since the last command, and its return had that counted only if it was over 10 s.
3. Followers [took back](noticing-an-outage-aged-records.md) all the time since the dead leader's last echo, which is up to three heartbeats.

**Fix.** A follower begins its measure when the entry arrives. It keeps that entry's term and index, and an entry that came in any other way still begins the measure when it is applied.
A return has the time counted once that is a thirty-second of the usual interval. And a peer whose link broke while it was prompt was in reach until it was last heard.

| In the simulator, with 2 s between crashes of the leader, over 20 seeds | Latest, after kills | After power losses |
|---|---|---|
| With 2 and 3 mended | 6.0 s | 9.9 s |
| With all three | 0 | 2.2 s |

The time without an answer is excused in both. Neither 2 nor 3 was measured alone.

**Wrong guess.** Reading the code had blamed only 2 and 3. A trace showed the first.

**Tests.** The stories `crashes_of_one_node_at_a_time_do_not_add_up_in_a_ttl` and `power_losses_of_one_node_at_a_time_do_not_add_up_in_a_ttl`.

**Cost.** A replica is 16 bytes larger. When a node returns, more of its shards with short lifetimes log a tick.

**What is left.** A leader that falls silent may have been out of reach since its last echo, or only since just before its next heartbeat was due. Its followers see the same in both runs.
To count that time ages records in an outage in the first, and to leave it out makes them late in the second. Late is the safer mistake, and it passes a sixteenth only if leaders fall silent every two or three seconds.
It is now [a documented limit](../decisions/limits-that-lose-nothing.md), and the story is `power_losses_in_quick_succession_add_at_most_375_ms_each_to_a_ttl`.
