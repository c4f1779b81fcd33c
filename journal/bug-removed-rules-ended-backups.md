# Rules for maximum ages ended all backups, and filled a node's memory

**How it showed.** A user with one prefix changed their rules 30 times, within the limits, and removed them all. Every later backup
failed with "a chunk is too large to restore". And on a node with 40,000 shards and 512 MiB, 33 rules took all the memory.

**Cause.** What has expired must stay so. A shard therefore keeps each rule that was raised or removed, with the rules that won over it,
and all of those went into a snapshot's first chunk. Every shard also had a copy of its own of the list, and of each such rule.

**Fix.** The first chunk takes 128 of them, and the rest follow as ordinary entries, so a pile of any size can be backed up, restored and
sent to a replica. A process keeps one copy of each list and of each removed rule's names. A removed rule then takes 24 bytes in a shard.

**What is left.** The pile itself has no bound, and each shard stores it in full: up to 230 KB for one change. A limit in the directory was
rejected on paper. Raising or removing a rule is what adds to the pile, and nothing but a shorter rule takes from it, so one user could
then keep all others from saving their records, for good. Shards must first be able to fold old rules into the states of their logs.

**Tests.** `a_shard_with_many_removed_rules_is_copied_and_restored_with_all_that_they_expired` and `shards_share_one_copy_of_their_rules`,
in `shard`. **Cost.** Chunks have a new kind of entry, in format 4.
