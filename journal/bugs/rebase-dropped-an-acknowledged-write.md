# A rebase dropped a write that the survivor had acknowledged

**Who found it.** An independent test.

**How it showed.** Node 3 synced and acknowledged a write, and was killed. It returned in a later term, far behind, and became log-only. The other two disks were lost during its refill. `recover` saved its new tail in a file, but that write was in neither the shard nor the file.

**The cause.** A rebase kept only the entries that the voter knew to be committed, or that the base's own leader had written. A voter learns of a commit only with the next append.

**The fix.** From format 8 on, the voter keeps the rest of its old log too, through restarts as well, until it has a state again. `recover` saves those writes, marked as not known to be committed. It never applies them, since a later leader may have replaced them.

**The same mistake.** A voter that was rebased a second time, with its first gap still open, let go of its whole first tail. It now keeps that in the same way, and notes which part is in the engine already.

**Not chosen.** Having the leader ask about the voter's last entry before a rebase. It does so already while it knows that entry's term, as my first story showed by passing in another way. But it forgets terms along with its WAL, and that is when a rebase is most likely.

**The test.** `a_voter_keeps_its_last_write_for_a_recovery_though_a_rebase_cannot_prove_it`, which reads the write from memory, from the WAL and from a checkpoint, and `a_voter_that_is_rebased_twice_keeps_its_first_tail_for_a_recovery`.

**The cost.** Those entries stay in memory and in each checkpoint of the replica until it is refilled.
