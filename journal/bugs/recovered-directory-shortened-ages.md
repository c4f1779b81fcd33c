# A recovered directory put shorter ages back on every shard

*Superseded: see [Rules after a recovery](../decisions/rules-after-a-recovery.md) and [Histories without dates](../decisions/histories-without-dates.md).*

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

**Fix.** A recovery moves the map's version on by a million or more, so two lists' versions show whether one lies between them. A leader holds back a list from after a recovery that would shorten an age
in its shard's own list from before. It first applies what earlier leaders have left in the log, since the raise may be there. Its node confirms the shard's list by a read, and has the directory give each log the longer of its two ages.

A shard cannot tell such a list from one that was shortened on purpose. So the directory puts off a shortening until every shard has a leader and a list from after the recovery. The first request gives the unchanged list
a new version for that.

**Tests.** `max_ages::a_recovered_directory_learns_of_a_raised_rule_though_another_is_set_first`, `a_leader_holds_back_a_list_from_after_a_recovery_until_it_shortens_no_age` and
`after_a_recovery_an_age_is_shortened_only_once_every_shard_has_a_later_list`. The first used to add a rule and wait until it was saved. That is now put off, so it raises one, and then tries to add one.

**Cost.** Only in a cluster whose directory has been recovered, or whose map has had 500,000 versions, and there for good, since the map does not record that every shard has been heard from:

- A change that shortens an age needs every shard to have a leader. Raises and removals that shorten nothing go through as before.
- Each change of rules costs the directory a survey, and each node looks through its replicas once a second.
- The two bugs that [stay open](#what-stays-open). Neither loses a record.

Leaders that run an earlier release hold nothing back. No format changed.

**What was not taken.** Refusing every change while a shard is away would keep an operator from raising the rule again, while the rescued shards expire records under the old one.
Dropping every rule at a recovery would fill disks. These were weighed only on paper.

## A raise in the list that was held back

**How it showed.** One raise was lost in a recovery, and another was saved after it. The directory went down before the shards were back. They held back the whole list, and went on expiring records under the age that it raised.

**Fix.** A shard's time stands still while its leader holds back a list, as it does while one is queued. A new leader does not count the time for which the last may have done so.

**Tests.** `max_ages::a_shard_that_holds_back_a_raise_expires_nothing_meanwhile`, and `a_new_leader_does_not_count_the_time_for_which_a_list_may_have_been_held_back`.

**Cost.** In such a shard records, keys and request ids expire later, and writes leave the fast path. That lasts for a second or two, or until the directory is back.
Nothing caps the ids that pile up on its disks meanwhile, which is a known issue: `max_ages::a_shard_that_holds_back_a_raise_still_forgets_request_ids`. By reading, they then stay longer by the length of that wait, for up to two hours,
as after a clock's step forward. No fix was tried. Ids are forgotten by the same time as records, so it would take a second time in each stamp, or refusing writes.

## The reason for putting off a change was hidden

The command gave the last error that it had met. Changes are put off while nodes are down, so that was mostly a refused connection, and `a_recovered_directory_learns_of_a_raised_rule_though_another_is_set_first` had to try until it was lucky.
Now the directory's reason is kept, and that test asks for it.

## A recovery that forgets an earlier one

**How it showed.** The directory was recovered, and a rule raised. It was then recovered from a node that had missed all that. When the others returned, a shard that had lost nothing expired its record under the old rule.
Three nodes kept a map in which the last lost node was active, under the same version as the directory's. In two other runs a write found no majority for 10 s, though every shard had a leader.

**Cause.** Both recoveries leapt from the same version to the same. So the nodes applied the deltas of one history to the map of the other, and no leap showed between the two lists.

**Fix.** A leap also goes past a million versions for each second since 2026, by the clock of the command.

**Test.** `max_ages::a_second_recovery_from_a_node_that_missed_the_first_undoes_no_raise`.

**Cost.** A recovered map's version has 14 digits or more, and takes about four more bytes in a beat. No format changed.

**What failed.** At first the date was taken after the map had been read. A run that was suspended between the two then leapt past a whole later recovery, and put its old map back: the epoch fell from 20 to 1.
Now the date comes first (`max_ages::a_suspended_recovery_does_not_put_its_old_map_over_a_later_one`). It still happens if both runs read the map before either has leapt, and the slower has the later date.
No clock need be wrong for that, and no fix was tried. Test: `max_ages::a_later_recovery_that_read_the_same_map_does_not_put_it_over_a_newer_one`.

**What is left.** The second recovery knows nothing of the first but the date, so a wrong clock defeats this. What the nodes then do was only read, not run.
Test: `a_second_leap_from_the_same_map_passes_the_first_whatever_the_clocks_say`.

## What stays open

- A shard with a list from before a recovery cannot tell a shortening that it has missed from a raise that the directory has missed. So one that is rescued from an old copy undoes even an acknowledged shortening, once the map's list has a version from after the leap.
  To tell them apart the map would have to keep the version that its list had at each leap, which changes its format. Test: `max_ages::a_shard_that_is_rescued_from_an_old_copy_undoes_no_shortening`.
- A restore [cannot add the backup's rules again](restore-ended-under-old-rules.md#a-restore-and-a-recovery-that-wait-for-each-other) after the directory has lost them.
  Nor could one claim a shard that had been rescued from a copy that missed the first claim: it said to restore into a new cluster.
