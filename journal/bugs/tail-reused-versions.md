# A write that only the survivor had logged took another's version

*Superseded in format 7, by [leaps and skips](../decisions/leaps-and-skips.md).*

**Found by** an independent test (N1).

**How it showed.** A leader was cut off with Bob's write in its log. The others gave the same version to Ann's, and were lost. `recover` committed Bob's, and Ann's guard overwrote it.

**Cause.** A rescue commits the whole log, and only then begins the epoch.

**Fix.** In format 6 the rescue's own record ends with a *renewal* of each key that an uncommitted entry puts or increments. That is a new mutation, which keeps the value and the expiry, and takes a version in the new epoch.

**Tests.** `recovery_limits::a_write_that_only_the_survivor_logged_gets_no_version_that_another_was_given`, and the shard's `renewals`.

**Cost.** A follower hears of a commit late, so a key's last acknowledged write may be renewed too. A guard on its version then fails once, and watchers are told of the same value again.

**It renewed too much.** A run of `restore-all` failed: a write that was acknowledged just before all three disks were copied came back with a second version. No disk had yet recorded its commit, though each held it.
`recover` now names the last entry that a majority of the surviving replicas took in its own term, or that one knows to be committed, and nothing up to there is renewed.
Tests: `recovery_limits::a_write_that_two_surviving_disks_hold_keeps_its_version`, and `an_entry_is_shown_committed_only_by_a_majority_that_took_it_in_its_term`.
A lone survivor still renews. The judge of the fault runs allows no second version, so it would report that too.

## Other options

- **Dropping the tail** loses acknowledged writes in nearly every recovery.
- **Beginning the epoch before the tail** makes the tail's own guards fail, and moves acknowledged records, so readers get them twice and edits miss them.
- **Refusing the tail's numbers** also refuses a client that has only just read one, since a bare number does not say when it was read.

## What remains

Records have no fix. In one run Bob's record reached the others, and was acknowledged at position 7. In the other it did not, and Ann's was. The survivor's disk is the same.
A reader then asks for what follows 7. In the first run it has Bob's record, which must stay at 7 and must not come again. In the second it lacks it. Only a refusal suits both, and that stops every reader that pages past 7, for good.

A shard that keeps its majority through a rollback commits such a tail by an ordinary election, before any `recover`, so its keys are not renewed.
Renewing them with [the skip](rollback-reused-versions.md) would do so after every power loss too, where the tail holds acknowledged writes, whose versions must stand. Remembering those keys until a `recover` would mend it. Every replica would have to store them, through restarts and snapshots, since any may lead by then. There was no time to build that.
