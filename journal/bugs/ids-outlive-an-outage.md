# An id that had expired during an outage still ran

**Found by** an independent test (M7).

**How it showed.** With a window of 5 s, all nodes were off for 20 s. A write whose id was 21 s old then took effect, and overwrote a later one. Nothing ran twice.

**Cause.** Ids expire by the [confirmed time](../decisions/clocks.md), which rises only with the shard's own. Time that the shard has lost passes for a step of the clocks, until the probation is over.

**Tried.** A leader also refused an id that was past its window by the slowest voter's clock. The marked story then passed. But its twin, `a_fresh_id_is_taken_after_every_node_has_restarted_with_its_clock_ahead`,
had an id of 39 ms called expired, and so did an older story. The API promises that no clock does that, so the change was not kept. These were considered too:

| Option | Why not |
|---|---|
| Believe the clock that a process starts with, and doubt only the steps that it sees | The twin fails just the same |
| Believe the clocks once a client's id agrees with them | A node dates the ids of writes that bring none, and some clients share the servers' time source |
| Credit the outage by the time since boot | It helps only if some replica's machine did not reboot, and needs a new field in the stamp. Machines that boot with wrong clocks look just like those that were off |

**Test.** The story `an_id_whose_window_has_passed_while_every_machine_was_off_runs_at_most_once_and_within_two_hours`. What is left is now [a documented limit](../decisions/limits-that-lose-nothing.md).

**No whole fix exists.** In one run every machine is off for 20 s, and then an id of 21 s ago arrives. In another they reboot at once with clocks 20 s ahead, and a fresh id arrives from a right client.
The disks, the clocks, the times since boot and the request are the same. The first must be refused and the second taken.
The two stories tell just that pair. To take the old id is the lesser harm: its caller was told that the outcome is unknown, and it runs at most once.

## Where the machines stayed up

**Fix.** A node takes the latest date that any of its shards has confirmed, and carries it forward on the steady clock, which runs from the machine's boot. It keeps that one number beside its memory stamp.
When a write's id has expired by that date but not by the shard's, the leader first logs a command that confirms the date, as far as every voter's clock bears it out. The shard then refuses the write as usual. It takes format 6.

| Option | Why not |
|---|---|
| The leader refuses the id by itself | An earlier attempt might commit after the refusal. One through the log comes after them all |
| Log the date whenever a shard lags | After a restart every idle shard lags, and each would write as it fails over |
| The node keeps a probation of its own | It would have to believe its first reading after a boot, or nothing for an hour |

**Tests.** `an_id_whose_window_has_passed_in_an_outage_is_refused`, which has lost its mark, and `an_id_whose_window_has_passed_while_the_process_was_down_is_refused` on a real node. The twin now runs with both kinds of crash.

**Cost.** A write and an applied batch each read one shared number. A step forward that one shard has come to believe is believed by the others on its nodes, if all their voters' clocks agree.

**Not built.** Nodes do not tell each other the date. So it does not help if the leader's machine was rebooted and only a follower's stayed up.
