# `recover` could not use a diverged copy, nor do without one

**How it showed.** The scrub found a replica to differ, and a disk was lost before it had been replaced. If it was the last copy, `recover`
chose it, and it never led. If a sound copy was left too, that one led and committed nothing, and `recover` saw nothing to do.

**Cause.** A diverged replica may not lead, and is sent no entries. Neither `recover` nor a leader's own test for a majority knew that.

**Fix.** It counts toward neither. `recover` prefers any sound copy, and otherwise says that some data is wrong. The rescue takes the mark off.

**Tests.** `recover::a_diverged_copy_is_used_if_it_is_the_last` and `a_sound_copy_is_preferred_to_one_that_has_diverged`, among the
simulator's stories. **Cost.** One more field in a shard's report.

Two other kinds of copy were of no use to `recover` either: [one that held its own removal](last-copy-removed-itself.md), and
[what went to `set-aside/`](one-bad-batch-cost-every-shard.md).
