# `recover` could not use a diverged copy, nor do without one

**How it showed.** The scrub found a replica to differ, and a disk was lost before it had been replaced. If it was the last copy, `recover`
chose it, and it never led. If a sound copy was left too, that one led and committed nothing, and `recover` saw nothing to do.

**Cause.** A diverged replica may not lead, and is sent no entries. Neither `recover` nor a leader's own test for a majority knew that.

**Fix.** It counts toward neither. `recover` prefers any sound copy, and otherwise says that some data is wrong. The rescue takes the mark off.

**Tests.** `recover::a_diverged_copy_is_used_if_it_is_the_last` and `a_sound_copy_is_preferred_to_one_that_has_diverged`, among the
simulator's stories. **Cost.** One more field in a shard's report.

## What `recover` still cannot use

**A copy that holds its own removal.** A removal commits only after the group has replaced that voter, so it is a fourth copy, and the
replica is deleted as soon as it applies the entry. A rescue that comes in between does nothing, and the next run chooses another copy.
To use it, nodes would have to keep every replica that they have ever given away.

**`set-aside/`.** [A refill](bug-refill-gave-up-the-only-readable-copy.md) no longer puts the last readable copy there. What still goes
there could not be read: an engine that does not load, or a WAL from its first bad batch on. A record does not name the entry before it,
and the lost batch may have replaced entries, so later records cannot be proved to follow on. Using them could serve a write that was never
committed. It matters only once both other disks are lost too, and is a known issue.
