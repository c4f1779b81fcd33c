# A recovered directory put shorter ages back on every shard

**How it showed.** A rule was raised while one node was down. The directory was then recovered from that node, while two others were switched off.
When they returned, their shards had lost nothing, and yet expired their records under the old rule.

**Cause.** The recovery gave the old list a new version, so that every shard would agree with the map.

**Fix.** The list keeps its version, so a shard that has a later one keeps that. A node that finds such a list in a replica has the directory give each log
the longer of its two ages. Taking the list as it is could shorten an age, on a rescued shard that has lost the log's own age which was to spare it.

**Test.** `max_ages::a_recovered_directory_learns_of_a_raised_rule_from_the_shards`.

**Cost.** A rule that was added or shortened in the lost versions must be set again, as before. From a recovery of the directory until the next change of a rule,
each node looks through its replicas once a second. No format changed.

## A rule that was changed before the shards were back

**How it showed.** Any new version of the list replaced the later one in shards that were still away. So the raise was lost if a rule was changed before one of them was back. By reading, so was a second
lost change, if a shard that knew only the first returned sooner.

**Fix.** A recovery moves the map's version on by a million, so two lists' versions show whether one lies between them. A leader holds back a list from after a recovery that would shorten an age
in its shard's own list from before. It first applies what earlier leaders have left in the log, since the raise may be there. Its node confirms the shard's list by a read, and has the directory give each log the longer of its two ages.

A shard cannot tell such a list from one that was shortened on purpose. So the directory puts off a shortening until every shard has a leader and a list from after the recovery. The first request gives the unchanged list
a new version for that.

**Tests.** `max_ages::it_does_so_even_if_another_rule_is_set_first`, `a_leader_holds_back_a_list_from_after_a_recovery_until_it_shortens_no_age` and
`after_a_recovery_an_age_is_shortened_only_once_every_shard_has_a_later_list`. The first used to add a rule and wait until it was saved. That is now put off, so it raises one, and then tries to add one.

**Cost.** Only in a cluster whose directory has been recovered, or whose map has had 500,000 versions, and there for good, since the map does not record that every shard has been heard from:

- A change that shortens an age needs every shard to have a leader. Raises and removals that shorten nothing go through as before.
- By reading, a restore cannot be finished if the directory is recovered in the middle of it and has lost the backup's rules. It must be begun again in a new cluster.
- Each change of rules costs the directory a survey, and each node looks through its replicas once a second.
- A shard that is later rescued from a copy with a list from before that recovery undoes the shortenings since. That keeps records, and is logged.

A shard that holds back a list also waits for the raises in it, for a second or two if the directory is up. Leaders that run an earlier release hold nothing back. No format changed.

**What was not taken.** Refusing every change while a shard is away would keep an operator from raising the rule again, while the rescued shards expire records under the old one.
Dropping every rule at a recovery would fill disks. These were weighed only on paper.
