# What `recover` keeps when two of three disks are gone

Two known issues said that `recover` lost writes: `damaged-last-copy` and `log-only-drops-entries`. Between them they had three tests.
One showed a bug. The other two asked for something that no store with three copies can give.

## The promise

`recover` keeps the longest unbroken history that a surviving disk holds, can read, and does not know to be replaced. It says where that ends.

## The bug: a failed read was never tried again

A log-only voter stores the committed entries that it had not applied before its rebase, and reads them back to apply them. If that read failed,
it gave them up until its next restart. So a rescue went on without them two minutes after the sector could be read again.

The voter now reads them again whenever it takes up its gap again, which it already did once its whole state had been read without an error.

| Option | Verdict |
|---|---|
| Try again on a timer, and have a rescue wait for the next try | A sector that stays bad would hold up the rescue for up to a whole pause at each run. Not built |
| Try again each time that the gap is taken up | Chosen. A rescue waits only while a read is under way |
| The same, with no pause that grows | Each failure is followed by a read of the whole state, so a bad sector would keep the disk busy for good. The pause doubles from 1 s to a minute |
| The same, also while there is a leader | Each failure drops the gap that the leader is sending, and a stopped leader has no snapshot to send in its place. So the voter tries again only with no leader |

Tests: `recover::a_log_only_voter_tries_again_to_read_back_what_it_had`, which failed before, and
`recover::a_rescue_goes_on_without_entries_that_a_log_only_voter_can_never_read_back`.

## The limits

**Two disks destroyed, and the third damaged.** Entries past a bad batch cannot be applied without it:
[two histories with the same readable bytes need different answers](../bugs/one-bad-batch-cost-every-shard.md#what-stays-open).
Its test demanded the write past the hole, and passed only when a checkpoint happened to come first. It now rules checkpoints out, and demands
the write before the damage, nothing from past it, and both announcements.

**Both disks that hold a committed entry destroyed.** A rebase drops entries that the voter does not know to be committed, because its leader's log
may have replaced them. From then on that disk does not hold them, just as if they had never reached it, and the write is on the other two. It takes the
loss of both to lose it. [A trial](../bugs/log-only-voter-fell-back-at-a-restart.md#trials) stored such entries apart, for 80 lines, a new format and no bound on memory.
It would save at most the last round trip's writes, in a case that also loses everything that the voter skipped. Its test now demands what was known to be
committed, and that the end which `recover` announces is exactly there.

**Removing log-only voters** would end that case, but without them a shard beside a dead node waits 8 to 15 s for each GB that its other follower lacks.
That trades a common stall for a loss that needs two destroyed disks.
