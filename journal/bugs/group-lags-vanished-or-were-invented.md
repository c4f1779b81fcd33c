# A group's lag vanished or was invented, and one group hid the others

**Found by** three independent tests.

| How it showed | Cause | Fix |
|---|---|---|
| After a rolling restart no node had `flotilla_group_lag_seconds`, so a firing alert was resolved | A node first looked two minutes after its start | It looks at once, and every 5 s until it has read the list. So does a node that is given the list's shard later |
| A node that was cut off showed a growing lag for groups that kept up | It added the time since its last reading | A lag grows unread only if the list can be read and the group cannot. Without the list a node tries each group that it knows, and drops those that it cannot read |
| With one group's shard down, `flotilla groups OTHER` failed | A listing ended at the first error, and the command chose from it afterwards | Such a group is listed with no definition. `groups NAME` sends the name, and needs only that group's shard |

An unreadable group's lag counts from 1970. A new flag would have been ignored by older clients, which would then have shown a lag of 0. We did not freeze a cut-off node's last value either, since that is too low when it is the cluster that is down.

**What is left.** While neither the list nor a group can be read, no node has its lag. The alerts for shards with no leader fire then. A node that has read an empty list still looks again only after two minutes, unless it serves a call of `Groups`.

**Tests.** `cli/tests/cluster/group_lags.rs`.

**Cost.** One read of the list when a node that holds it starts.
