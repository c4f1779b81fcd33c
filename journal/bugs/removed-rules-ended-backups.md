# Rules for maximum ages ended all backups, and filled a node's memory

**How it showed.** A user with one prefix changed their rules 30 times, within the limits, and removed them all. Every later backup
failed with "a chunk is too large to restore". And on a node with 40,000 shards and 512 MiB, 33 rules took all the memory.

**Cause.** What has expired must stay so. A shard therefore keeps each rule that was raised or removed, with the rules that won over it,
and all of those went into a snapshot's first chunk. Every shard also had a copy of its own of the list, and of each such rule.

**Fix.** The first chunk takes 128 of them, and the rest follow as ordinary entries, so a pile of any size can be backed up, restored and
sent to a replica. A process keeps one copy of each list and of each removed rule's names. A removed rule then takes 24 bytes in a shard.

**What was left.** The pile itself had no bound, and each shard stores it in full: up to 230 KB for one change. One limit for the whole cluster was
rejected on paper. Raising or removing a rule is what adds to the pile, and nothing but a shorter rule takes from it, so one user could
then keep all others from saving their records, for good. Shards must first be able to fold old rules into the states of their logs.

**Tests.** `a_shard_with_many_removed_rules_is_copied_and_restored_with_all_that_they_expired` and `shards_share_one_copy_of_their_rules`,
in `shard`. **Cost.** Chunks have a new kind of entry, in format 4.

## A limit for each user

**Fix.** The node that takes a change works out, from one of its own shards, what the caller's rules would then take, past and present. Beyond
32 KiB it refuses. The caller can still remove a rule, double its age or give single logs their own, and so can save records. Users with other
prefixes are not charged, but one whose prefixes include the caller's is. An admin has a far higher limit, and so can make a change for a user who is over theirs. No shard's state or format changes.

**Tests.** `a_users_removed_rules_are_limited_and_keep_nobody_else_from_setting_any` in the cluster's `security`,
`past_rules_are_charged_to_the_user_whose_changes_left_them` in `shard`, and `over_its_limit_a_user_can_still_save_records` in `control`.

**A false refusal.** The check went by the node's own map, which can be a change behind. A caller that removed 40 rules through one node, and set
40 through another, was told that there were too many, in three tries of eight. A node now fetches the map from the directory's nodes before it refuses.
Test: `a_users_change_of_rules_is_not_refused_for_those_that_it_has_just_removed`.

**A way round it.** A user who was over the limit could remove a rule through one node, and set it again through another that still had it, and so saw no
change. The pile grew by 86 KB a second. Beyond the limit, a change that sets anything is now submitted with the version of the list that it was checked
against, and is checked again if that has moved on. After eight tries it is `ABORTED`. Test: `a_user_who_is_over_the_limit_cannot_set_a_rule_again_through_a_node_that_is_behind`.

**Cost.** A user who sets and removes a rule for each room is refused after about a thousand, unless a wider rule catches up with them.

## A limit for admins

**Fix.** A change by an admin, or on an unsecured cluster, passes the same check, with all rules counted, against `max_age_history`: 1 MiB. Beyond it a rule can still be removed or doubled,
and a log given its own age, so nothing keeps anyone from saving records. The only other thing that takes from the pile is a shorter rule, which deletes records. So the limit is a setting, and can be raised.

**Tests.** `past_rules_are_limited_even_for_an_admin_until_the_limit_is_raised` and `a_cluster_with_a_large_pile_of_past_rules_is_backed_up_and_restored`, in the cluster's `max_ages`.

**Cost.** A cluster that already has a larger pile takes no new rule from an admin until the setting is raised. Users' rules count towards it, so many users together can bring that about.

**What is left.** The check is only as recent as that node's shard: changes that
are sent together can pass it together, and a node with no replica does not make it. Folding old rules into the states of their logs
would end the pile. That takes a new kind of command which walks every log of a shard, and so a new format, and was not tried.
