# After a set of snapshots, records expired under a rule that no map showed

**Found by** an independent test.

**How it showed.** One shard shared no node with the directory. The directory's nodes were copied, a rule was set, and then the shard's nodes were copied. `recover --snapshots` failed once for each such change, and then succeeded. `max-age` showed no rule, yet a new record expired.

**Cause.** Nothing proved the directory's disks old, so it kept its majority and was not rescued. It then committed other contents under versions that the shard's nodes held already. When it had passed them they took its map, but its list of rules had a lower version than the shard's, and a shard takes only a later list.

**Fix.** The directory is rescued, and so leaps past every known version, whenever the operator says that the disks have gone back. It is also rescued without that word, if any node has a map or a list beyond the directory's head. The head is read by submitting an empty change, since a new leader's own map may lag.

Comparing versions alone was our first idea. It is not enough, since a restored directory makes changes of its own, and may reach the same version before `recover` runs. That case still needs `--snapshots` or `--went-back`, as the manual says.

**Test.** `a_directory_whose_snapshots_lack_a_rule_is_recovered_though_it_has_a_majority`, with the flag and without.

**Cost.** After `--snapshots` or `--went-back` the rules must always be confirmed, and the directory runs on one copy until it is refilled.
