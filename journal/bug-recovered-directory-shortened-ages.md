# A recovered directory put shorter ages back on every shard

**How it showed.** A rule was raised while one node was down. The directory was then recovered from that node, while two others were switched off.
When they returned, their shards had lost nothing, and yet expired their records under the old rule.

**Cause.** The recovery gave the old list a new version, so that every shard would agree with the map.

**Fix.** The list keeps its version, so a shard that has a later one keeps that. A node that finds such a list in a replica has the directory give each log
the longer of its two ages. Taking the list as it is could shorten an age, on a rescued shard that has lost the log's own age which was to spare it.

**Test.** `max_ages::a_recovered_directory_learns_of_a_raised_rule_from_the_shards`.

**Cost.** A rule that was added or shortened in the lost versions must be set again, as before. From a recovery of the directory until the next change of a rule,
each node looks through its replicas once a second. No format changed.

## What stays open

Any new version of the list replaces the later one in shards that are still away. So the raise is lost if a rule is changed before one of them is back. The same goes for a second
lost change, if a shard that knows only the first returns sooner. Test: `max_ages::it_does_so_even_if_another_rule_is_set_first`.

A shard cannot tell such a list from one that was shortened on purpose, unless the map records which versions were lost, and that is a new format. Refusing changes
while a shard is away would keep users from saving their records by a raise. Dropping every rule at a recovery would fill disks. These were weighed only on paper.
