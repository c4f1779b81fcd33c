# The writes that a false vouch had lost could go without a word

**Who found it.** An independent test showed the first two ways. The third had been [listed as an exception](split-shard-stayed-down.md#what-it-does-not-do), and I found the fourth while looking for the same mistake.

**How it showed.** Nodes A and B acknowledged writes while C was away. A stopped, and an image of B was vouched for. When A returned, its copy was replaced or deleted, nothing was logged, and `status` was healthy:

1. If the lost write was its shard's last.
2. If the shard had been rebuilt on another node meanwhile.
3. If the append that asked A about the leap was lost, and the snapshot or the rebase was not.
4. If the shard had left A's node and was coming back, or the node had begun a new incarnation. The snapshot was then for a successor, and the old replica was asked nothing.

**The cause.** A split was noticed only in an append or a request for a vote, and only at an index that both sides knew to be committed. A replica logs a commit only with later entries, so it took its last write for an ordinary uncommitted tail.
And the comparison was a message of its own, which had nothing to do with what destroyed the copy.

**The fix.** The replica compares at the moment that its log would be replaced, with evidence that comes with the replacement.
A snapshot's state already had the leaps. The questions before a rebase now share its frame. From format 8 on, the word that a replica has been removed carries them too, and one that has committed something else stays in quarantine.

A replica whose *uncommitted* entries are contradicted across a leap cannot tell whether they were acknowledged. Its node writes them to `given-up/`, and syncs that before the batch that cuts them. It logs a warning, and the replica carries on.

**Not chosen.**

- Putting that replica in quarantine too. After a true vouch a returning leader often has such a tail, and its shard may need it for a majority at once.
- Logging each commit. The node may be killed between its reply and that record, so it could still not tell.
- Asking a removed replica with appends, which needs no new message. It answers them, each answer is told again that it has been removed, and that never ends.
- Letting a purge delete the saved writes. They may be the only copy, so the purge waits, as it does for `set-aside/`.

**What it does not do.** A replica that has announced a split is still refilled if its shard needs that node. The shard's state has only the last 16 leaps. Before format 8 is in force, a removal carries none.

**The tests.** The stories in `false_vouches.rs`, one for each way in which a log is replaced, and one for a true vouch. On real processes, `the_last_write_before_a_false_vouch_is_saved_and_announced_when_its_node_returns`.
The planted bug in which a leader did not ask about a leap that the follower seemed to have matched now does no harm, so one that passes over a snapshot's leaps has taken its place.

**The cost.** A true vouch can leave a warning and a file on the node that was away, and no purge ends there until an operator has deleted it.
A copy that stays in quarantine also holds up purges, and keeps its node unproved after a reboot, until the node is emptied.
