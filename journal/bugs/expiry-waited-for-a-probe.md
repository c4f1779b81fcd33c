# A watch heard of an expiry only after a probe

**Found by** the project's fault runs, in one `paused-clone` run of three.

**How it showed.** A key expired at 28.9 s. A forwarded watch had not heard of it when its node was cut off, at 30.1 s, and got heartbeats until it was ended, at 34.1 s.

**Cause.** Two delays added up. A stream learnt a shard's time from a probe, sent at every second poll, and was told at the poll after that: 1 to 3 s late. A node that forwards then takes up to 4.25 s to give up a leader.

**Fix.** The leader notes the time of each command that it applies, which is committed and so needs no probe. A stream that has shown a key with a TTL polls twice a second. The sum is now at most 4.75 s.

**Test.** `subscribe::a_watch_can_hear_of_an_expiry_within_three_quarters_of_a_second`. Without the fix its eight delays were 1.09 to 2.09 s.

**Cost.** A leader looks up one table each time that it applies a shard's commands. Such streams get two heartbeats a second, and their shards are probed every 1.5 s where it was nearer 2. A `progress` that repeated the last one is no longer sent.

**Not taken.** An alarm in the leader for each stream's next expiry would be exact, but is more state to lose at a change of leader. Telling every stream of each command's time would wake them for every write to their shards.

**Wrong guess.** It looked like `subscriber-told-late`, which needs full cores. The history showed a healthy leader that delivered a later write at 29.6 s, and no `absent`.
