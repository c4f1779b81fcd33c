# A flipped bit beside a dead node stopped a shard

**Found by** a review, J28. It was `altered-entry-beside-dead`, and was seen only in the simulator.

**How it showed.** One node was dead, and a bit flipped in an entry that the leader had yet to pass on. No write was taken until the third returned.

**Cause.** The leader's log was the longest, so only it could win, and its follower rightly refused that entry each time. Nor may it drop the entry, which the dead node may have committed.

**Fix.** It still stops as damaged, but also reads the entry back from its WAL. It then passes its log on, hands over, and is refilled.

**Test.** `second_faults::writes_resume_beside_a_dead_node_though_the_only_copy_of_an_entry_is_altered`.

**Cost.** One search of the WAL for each such flip.

**What remains.** If the bit flips in the instant between sealing and logging, the WAL's copy is bad too. The shard then waits for the third, as in `damage-beside-dead`, since that may hold the only good copy.
The same holds if the WAL has let go of the entry, which the simulator can stage: the marked `open_outages::writes_resume_beside_a_dead_node_though_an_entry_is_altered_and_no_wal_has_a_good_copy`.
The last checkpoint may still have a good copy then, until the next one. Reading it from there was not tried.
