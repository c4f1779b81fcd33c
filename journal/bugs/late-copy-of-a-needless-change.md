# A late copy of a change that changed nothing undid a later change

**Found by** an independent test.

**How it showed.** `user set chat --role write` was run for a user who had that role. Its first attempt was 6 s late, and its second succeeded. `user set chat --role read` then succeeded too, and seconds later the user could write again.

**Cause.** The directory stored a change's id only together with a delta. `resume`, `drain`, `racks` and `release --abandon` took the same path.

**Fix.** The controller stores the id of every change that it accepts. With no delta it writes the head again, unchanged, so that a commit which has read the earlier ids fails its guard and cannot put them back. A commit that fails its guard now decides again, where it used to fail its callers.

An empty delta would have been shorter to write. But every repeated command would then send a new map to all nodes.

**Test.** `a_late_copy_of_a_change_that_changed_nothing_does_not_undo_a_later_one`.

**Cost.** One small write to the directory for each such command, which also takes one of the 256 places for ids.

**Not covered.** The id of a change that was *refused* is not stored, so a late copy is judged afresh. We only read that, and did not show it.
