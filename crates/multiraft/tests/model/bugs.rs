//! Departures from the design. A run has at most one.

macro_rules! bugs {
    ($($list:ident { $($(#[$doc:meta])* $name:ident,)* })*) => {
        #[derive(Clone, Copy, Debug, PartialEq)]
        pub enum Bug { $($($(#[$doc])* $name,)*)* }
        $(pub const $list: &[Bug] = &[$(Bug::$name),*];)*
    };
}

bugs! {
    // The checks must catch each of these.
    HARMFUL {
        // A number stands for Raft's replies to that multi-append, and no others.
        AckIsCumulative,
        AckIgnoresExceptions,
        ConfirmationIsCumulative,
        ConfirmationIgnoresExceptions,
        // The follower's check.
        CheckIgnoresReplica,
        CheckAllowsOlderTerm,
        CheckAllowsNewerTerm,
        CheckIgnoresSenderAndRejoin,
        CheckIgnoresPreviousTerm,
        CheckCutsTail,
        CheckLogsDuplicate,
        ReadCheckIgnoresTerm,
        ExceptionIsLogged,
        ExceptionRaisesCommit,
        ExceptionIsDropped,
        ExceptionsGoFirst,
        UnconfirmedReadIsForgotten,
        // One home for each fact, and one WAL.
        ReplyIgnoresFastRecords,
        OwnCopyCountsBeforeSync,
        OwnSyncDoesNotCommit,
        SnapshotMissesFastApply,
        FastRecordsAreLoggedLast,
        FastRecordOmitsCommit,
        FastPathAppliesMembership,
        CheckpointKeepsOldAsOf,
        CheckpointSkipsShard,
        CheckpointSavesBetweenPaths,
        // One encoding, for every follower and every log.
        AckCoversPassedOver,
        PassedOverIsLogged,
        ReplayTakesSkipped,
        ScanTakesSkipped,
        // Entries stay in their multi-appends.
        OrdinaryAppendDoesNotGather,
        CheckpointMissesLooseEntries,
        EvictionTakesUnappliedEntries,
        LooseEntriesDieWithSession,
        // Large values.
        PieceIsAcknowledged,
        PieceIgnoresNumber,
        PieceIgnoresPlace,
        PiecesOutliveSession,
        AppendOvertakesOwnShard,
        // Rule 1.
        FastPathBeforeOwnTermApplied,
        FastPathWithFourVoters,
        FastPathWhileJoint,
        // Rule 3.
        AckBeforeSync,
        // Rule 4.
        AckIgnoresTerm,
        AckOfLearnerCounts,
        AckCommitsOlderTerm,
        AckCommitsWhileJoint,
        // Rule 5.
        ReadJoinsEarlierRequest,
        ReadIsSentToLearner,
        WriteIsAnsweredBeforeApplying,
        // Rule 6.
        SentListOutlivesSession,
        ReadListOutlivesSession,
        AckOutlivesSession,
        AcceptedListOutlivesSession,
        SettledOutlivesSession,
        InputOutlivesSession,
        CatchUpOutlivesSession,
        AssumedCommitOutlivesSession,
        // Rule 7.
        FollowerCommitsException,
        LearnerIsMarked,
        FollowerCommitsBeforeOwnSync,
        SettledBeforeSync,
        CommitIsAssumedWithoutMark,
        // Catching up.
        CatchUpSharesNumbers,
        CatchUpFromDeposedLeader,
        CatchUpSendsReplacedEntry,
        CatchUpIsMarked,
    }
    // Each of these drops a clause that the others make redundant, so the checks must still pass.
    REDUNDANT {
        /// A term has one leader.
        CheckIgnoresSender,
        /// A replica that is still asking follows nobody, and one that has asked knows the term.
        CheckIgnoresRejoin,
        /// A successor follows only a leader that has committed something since the replica was lost.
        ReadCheckIgnoresReplica,
        /// What a replica acknowledged comes before the committed entry that added its successor.
        AckIgnoresReplica,
        /// A change takes effect when applied, and its joint step still needs the old majority.
        FastPathWhileChangeIsPending,
        /// Nothing relies on a lease. The clause lets the transfer finish.
        FastPathWhileTransferring,
        /// Rule 2 only saves exceptions.
        AppendGoesToEveryFollower,
        /// Rule 1 held when it was sent, and the state has only moved on since.
        ConfirmedReadAlwaysRuns,
        /// The rest of rule 7 proves the entry committed, so nothing replaces it.
        FollowerCommitIgnoresLog,
        /// They are ordinary messages, which may come at any time, and are numbered as they leave.
        UnsentPiecesOutliveSession,
    }
}
