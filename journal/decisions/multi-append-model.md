# The model of multi-appends

The design study found that the obvious way to batch Raft by node pair loses writes. It repaired it with 44 rules, an in-sync state,
offers and notices, and planted 58 bugs in a model to show why. [Our design](../../docs/internals/replication.md) has seven rules and no such state.
A simpler design is only better if it survives the same faults, so `crates/multiraft/tests/model/` models it under the study's faults
and checks. Keeping the study's model unchanged would have tested a protocol that we do not run.

The new model adds replica ids, learners that come and go, groups of four voters, an emptied disk, followers that find several frames
in one turn, and the host's order of work within a turn. A bug is caught by any committed entry that is at risk, where the study waited
until a client had been shown it.

## The long run (measured)

```sh
FLOTILLA_MODEL_RUNS=1000000 FLOTILLA_MODEL_THREADS=6 cargo test --release -p flotilla-multiraft --test model -- --nocapture --test-threads 1 design
```

No check failed in 1,000,000 runs of 254 million actions, nor in 100,000 runs without each of the nine redundant clauses. It took 169 s.
The study ran ten times as many. `cargo test` makes 20,000 runs and catches all 55 planted bugs, the rarest at seed 12,057, in 11 s on four threads.

| Reached | Times | Reached | Times |
|---|---|---|---|
| Writes answered | 10,775,705 | Exceptions | 13,568,840 |
| Commits by the fast path | 7,074,610 | Acknowledgements handed to Raft | 2,021,955 |
| Commits by a follower, under rule 7 | 11,288,663 | Snapshots installed | 85,228 |
| Reads confirmed by number | 5,753,283 | Replicas replaced on a node | 120,653 |
| Catch-up appends accepted | 5,077,529 | Changes of membership applied | 3,445,976 |
| ... of an older term | 3,185,254 | Strict rejoins | 40,275 |
| ... with a change of membership | 168,481 | Recoveries checked | 249,363 |

## What it taught

- **The leader's own sync must pick its path once.** The first model asked rule 1 before the fast steps, and again before the ordinary
  path. Applying in between made it true, so neither path counted the sync, and a write that a majority held was stuck.
- **Exceptions must queue behind the turn's ordinary messages.** If they go first or are dropped, a follower that takes several frames
  in a turn never returns to the fast path.
- **A commit that the leader assumes a follower will learn dies with the session,** or an idle follower never applies it.
- **Rule 4's test of the term looked redundant,** and 200,000 runs passed without it. It is needed, for a late acknowledgement of
  catch-up. It took a story of Raft's Figure 8 to show that. So a clause counts as redundant only with an argument, given in `bugs.rs`.

Nine clauses are redundant for safety, each taken alone: that the follower follows the sender; that it is not rejoining (but not both
of these); the replica's id in a read's check, and in an acknowledgement; no pending change; no transfer; rule 2; that rule 1 still holds
when a confirmed read runs; and that the log still holds an entry under rule 7.

## The study's 58 bugs

| In the study | Here |
|---|---|
| VoteKeepsSync, OfferIgnoresCurrentTerm | `CheckAllowsOlderTerm`, `ReadCheckIgnoresTerm` |
| GapIgnored, BodyDroppedWithoutGap, SyncCoversEarlier, SpillKeepsSync, OfferDuringScan | `AckIsCumulative`, `ConfirmationIsCumulative`. Otherwise a number says nothing of what was lost or skipped |
| RefusedOfferIsSilent, StreamAckRaisesMatched | `AckIgnoresExceptions`, `ConfirmationIgnoresExceptions` |
| SyncOutlivesSession, RewindKeepsSync | `SentListOutlivesSession`, `ReadListOutlivesSession`, `AckOutlivesSession` |
| OldSessionInputIsUsed | `InputOutlivesSession`, `CatchUpOutlivesSession` |
| FollowerListOutlivesSession | `AcceptedListOutlivesSession`, `SettledOutlivesSession` |
| RefusedEntryIsLogged | `ExceptionIsLogged` |
| AckBeforeSync | `AckBeforeSync` |
| ReadUsesEarlier | `ReadJoinsEarlierRequest` |
| InSyncWhileJoint | `FastPathWhileJoint`, `AckCommitsWhileJoint` |
| ReadBeforeOwnTermApplied | `FastPathBeforeOwnTermApplied` |
| OfferIgnoresLastTerm, LiveIgnoresPreviousTerm, StreamIgnoresPreviousTerm | `CheckIgnoresPreviousTerm` |
| OfferSkipsRejoin | `CheckIgnoresSenderAndRejoin` |
| OfferToLearner | `AckOfLearnerCounts`, `LearnerIsMarked`, `ReadIsSentToLearner` |
| CommittedThroughNumber, OutOfSyncCommitsByNumber | `FollowerCommitsException`, `LearnerIsMarked`, `SettledBeforeSync` |
| ReplyIgnoresMultiAppendBatch | `ReplyIgnoresFastRecords` |
| WriteBackCountsOwnTail | `OwnCopyCountsBeforeSync` |
| SnapshotUsesRaftsApplied | `SnapshotMissesFastApply` |
| MultiAppendsLoggedLast | `FastRecordsAreLoggedLast` |
| CheckpointKeepsOldAsOf, CheckpointSkipsShard | The same names, and `CheckpointSavesBetweenPaths` |
| StreamSharesNumbers | `CatchUpSharesNumbers` |
| StreamCutsTail | `CheckCutsTail` |
| DuplicateIsLogged | `CheckLogsDuplicate` |
| StreamIgnoresNewTerm | `CheckAllowsNewerTerm` |
| ReplacedEntryIsStreamed | `CatchUpSendsReplacedEntry` |
| DeposedSenderKeepsTermStarts | `CatchUpFromDeposedLeader` |
| MembersAreStreamed | `FastRecordOmitsCommit`, `FastPathAppliesMembership` |
| OlderTermCommitsOnTwoDisks, ListNamesOlderEntry | `CatchUpIsMarked`, `AckCommitsOlderTerm` |
| MarkCountsOnRefusedEntry | `ExceptionRaisesCommit` |
| OfferWaitsForMatch, OldNoticeCounts, LeavingSetsMatchedToLast, ListReusesNumber, RowsRaiseMatched, UnlistedShardIsForgotten | Ruled out: there is no state to enter or leave, and no offer, notice or list. `ExceptionsGoFirst` is our way never to return |
| NumbersBeforeNotices | Ruled out: exceptions travel inside the acknowledgement |
| UnloggedAckSkipsSync | Ruled out: every accepted append logs something, and a number says nothing about any other |
| HeldReadOutlivesTerm | Ruled out: a read runs after its confirmation, so no answer is held |
| NewTermIsNotLogged | Ruled out: only the ordinary path changes a term |
| OpenIsNotSealed, MultiAppendsLoggedFirst | Ruled out: an entry is logged as it is appended, and the fast path runs first in a turn |
| OrdinaryAckIsNotShared, RowMissesSnapshot, SnapshotMissesRow | Ruled out while each fact has one home. The model assumes that, so only tests of the real code can show it |
| LogOnlyAckCountsAsComplete, ListIgnoresLogOnly | Not modelled: log-only voters are not built |

## Its bugs in the real code (measured)

Of the model's 55 bugs, 47 are planted in `faults/planted` and caught: 29 by the simulator's seeds, 9 by its stories, and 9 by unit tests.
The code's structure rules out the other 8. The code had `AssumedCommitOutlivesSession` before anyone planted it. No seed showed that,
since every run ends with a write to each shard.

This is `make planted` on `26f36a6`. Seeds run from 0, and each number is the first that failed.

| Bugs | The verdict, or what else caught them |
|---|---|
| `ConfirmationIsCumulative` 4, `ConfirmationIgnoresExceptions` 11, `ReadJoinsEarlierRequest` 18 | "a deposed leader's answer" |
| `FastPathBeforeOwnTermApplied` 23 | "a stale answer" |
| `CheckCutsTail` 144, `ExceptionRaisesCommit` 1, `ReplyIgnoresFastRecords` 0, `AckBeforeSync` 0 | "acknowledged entries that it had not synced" |
| `SettledBeforeSync` 1 | "called an entry settled that it had not synced" |
| `CheckIgnoresReplica` 18, `CheckAllowsOlderTerm` 1, `ReadCheckIgnoresTerm` 1 | "confirmed a read for a term or a replica that it had left" |
| `AckCommitsOlderTerm` 100 | "counted the copies of an earlier term's entry" |
| `ExceptionIsDropped` 20, `AcceptedListOutlivesSession` 32 | "a replica lags" |
| `FastPathAppliesMembership` 8 | "leaders propose only valid steps" |
| `CatchUpIsMarked` 1 | "marked and of an earlier term" |
| `CheckpointSavesBetweenPaths` 0 | "must reflect all of its records" |
| `CheckIgnoresPreviousTerm` 1 | "only `raft` may cut or overlap a log" |
| `CheckpointSkipsShard` 25 | "restarted without what it had synced" |
| `AckIsCumulative` 16, `AckIgnoresExceptions` 16, `OwnCopyCountsBeforeSync` 0, `FastRecordOmitsCommit` 75, `AckOfLearnerCounts` 109, `SettledOutlivesSession` 4, `FollowerCommitsException` 39, `LearnerIsMarked` 109, `FollowerCommitsBeforeOwnSync` 9 | "committed an entry that no majority had synced" |
| `CheckIgnoresSenderAndRejoin`, `ExceptionsGoFirst`, `UnconfirmedReadIsForgotten`, `OwnSyncDoesNotCommit`, `ReadIsSentToLearner`, `SentListOutlivesSession`, `ReadListOutlivesSession`, `AssumedCommitOutlivesSession`, `CatchUpSendsReplacedEntry` | A story each |
| `CheckAllowsNewerTerm`, `FastPathWithFourVoters`, `FastPathWhileJoint`, `AckIgnoresTerm`, `AckCommitsWhileJoint`, `InputOutlivesSession`, `CatchUpOutlivesSession`, `CommitIsAssumedWithoutMark`, `CatchUpSharesNumbers` | A unit test each |

The simulator does not reliably show the nine that have a unit test. They need a coincidence of a few milliseconds, or another clause
hides them. On `910b0ab`, `CheckAllowsNewerTerm` and `AckIgnoresTerm` escape all of 3,000 seeds.

A wrong guess: `CommitIsAssumedWithoutMark` had escaped too, and was argued to be harmless. Once the seeds were dealt anew, seed 2,870 left a
replica behind because of it, and seed 2,037 caught `AckCommitsWhileJoint`. So no bug is excused as harmless: each has a test.

| Ruled out | Why |
|---|---|
| `ExceptionIsLogged`, `CheckLogsDuplicate`, `FastRecordsAreLoggedLast`, `CheckpointKeepsOldAsOf` | One function logs for both paths. It logs only what the row holds, into one buffer, and notes the batch. The patch for `ReplyIgnoresFastRecords` takes that note out |
| `SnapshotMissesFastApply` | There is one applied index |
| `WriteIsAnsweredBeforeApplying` | The answer is the outcome of applying |
| `AckOutlivesSession` | Held replies are in the link, which is dropped with its session |
| `CatchUpFromDeposedLeader` | What a follower lacks is kept in the leadership, and ends with it |

`Consensus::load` and `store` have 23 more patches, one for each fact that they could forget. Seeds catch 15, and tests the other 8.

The guess that few seeds start the batching timer was wrong: 15,167 of 20,000 do. The ordinary path is not starved either. It confirms
reads in 17,178 of them, and takes exceptions in 12,386.

A patch can apply and plant nothing. `CheckpointSavesBetweenPaths` lost its place when the turn was rearranged, and `patch` put it
somewhere harmless. Now all of a patch's context must match.

## What it does not check

- The real code, or the `raft` crate. It has a small Raft of its own, without pre-votes, and one shard.
- Groups of one or two voters, unsafe recovery, and the witnesses' stamps. A stopped or quarantined replica is only one that refuses
  appends for a while, and a transfer only turns the fast path off.
- A restored disk together with changes of membership, two bad disks, or recovery of speed after a bad disk.
- A session that the two ends change at different moments, except by power loss.
