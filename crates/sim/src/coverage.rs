//! Counts the rare paths that runs reach, to show that a clean run means something.

macro_rules! rare_paths {
    ($($name:ident: $description:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Rare { $(#[doc = $description] $name,)* }

        impl Rare {
            pub const ALL: &[(Rare, &str)] = &[$((Rare::$name, $description),)*];
        }
    };
}

rare_paths! {
    Fault: "a fault was injected",
    Election: "a leader was elected",
    Transfer: "leadership was handed over",
    FastWrite: "a write took the fast path",
    FastRead: "a read took the fast path",
    OrdinaryRead: "a read took the ordinary path",
    Exception: "a follower handed an append to the ordinary path",
    HeldFrames: "frames were held for a sync",
    StepsPutOff: "a turn left its steps for the next",
    OverlappingTurns: "a turn began while another loop was in one",
    Gathering: "a turn ended with the batching timer running",
    Checkpoint: "a checkpoint was published",
    Compacted: "a compaction ended",
    Sealed: "a job ended in an engine that had sealed records",
    SpaceGivenBack: "an engine gave space back",
    LogRecycled: "the oldest part of a log was recycled",
    CatchUp: "a node received catch-up traffic",
    SnapshotInstalled: "a snapshot was installed",
    Rebased: "a replica skipped to its leader's log",
    GapFilled: "a log-only voter was sent what it had skipped, and needed no snapshot",
    StruckWhileLogOnly: "a fault fell on a step of a log-only voter's life",
    LaggardChecked: "a shard whose only other replica was far behind took a write within 2 s",
    CrashDuringCatchUp: "a node crashed while it was catching up",
    CrashDuringCheckpoint: "a node crashed with a checkpoint under way",
    CrashDuringCommit: "a node crashed between two disk operations of a checkpoint",
    CrashDuringCompaction: "a node crashed between two disk operations of a background job",
    CrashDuringSync: "a node crashed with a sync under way",
    CrashDuringRecovery: "a node crashed while it recovered",
    UnsyncedBatchSurvived: "recovery found a batch that was never reported synced",
    UnsyncedBatchLost: "a crash lost a batch that the host had handed out",
    DiskError: "a disk error stopped a node",
    OutOfSpace: "a node stopped, or could not start, for want of space",
    StruckInMove: "a fault fell on a step of a move",
    StruckInCatchUp: "a fault fell on a step of a snapshot or a catch-up",
    StruckInElection: "a fault fell on a step of an election",
    ManyShards: "the cluster had a hundred shards or more",
    PageFull: "a page ended at its limit in bytes",
    ColdApply: "a write waited for the engine",
    ColdRead: "a read went to the engine",
    FrameDropped: "a frame was dropped",
    Joined: "a message came in pieces, or behind one that did",
    OldBulkFrame: "a Bulk frame outlived its session",
    SessionReplaced: "a session began before the last was seen to end",
    Interrupted: "a write's outcome was unknown",
    RetryAnswered: "a retry was given the first outcome",
    IdExpired: "an expired request id was refused",
    IdFromFuture: "a request id from the future was refused",
    Redated: "a write whose date was refused got a new id",
    GuardFailed: "a guard or an increment failed",
    NoQuorum: "a request was refused for want of a quorum",
    Overloaded: "a request was refused for overload",
    NotAdmitted: "a request was refused before it reached the host",
    DiskFull: "a write was refused for want of space",
    DeadlinePassed: "a request was dropped at its deadline",
    FollowResumed: "a follow stream resumed after a leader failed",
    SlowSubscriber: "a slow subscriber's events were discarded",
    ShardMoved: "a shard finished moving",
    MoveRedirected: "a moving shard was given another target",
    WipedNodeRebuilt: "a wiped node was rebuilt",
    Convicted: "a witness convicted an old disk",
    Cloned: "a clone of a node was started",
    DamageFound: "a node found that its files were damaged or behind its stamp file",
    Salvaged: "a node began a new incarnation with replicas in quarantine",
    Rescued: "an operator had a replica carry on alone",
    StartedAfresh: "an operator began a shard again, empty",
    EngineDamaged: "a bit was flipped in an engine's files, or one was cut short",
    ReadFailed: "a replica could not read its state",
    ReadFailedDuringRefill: "a replica could not read its state while a neighbour was refilled",
    RefilledForDamage: "a node with a damaged engine found itself stoppable, and was refilled",
    RejoinedStrictly: "a node finished a strict rejoin",
    Scrubbed: "a shard's replicas were compared",
    ScrubMismatch: "a scrub found replicas that differ",
    PromiseChecked: "a shard with a failed replica took a write within 5 s",
    OrdealChecked: "writes were timed while faults came and went",
    ReturnChecked: "a node returned without causing an election",
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Coverage([u64; Rare::ALL.len()]);

impl Default for Coverage {
    fn default() -> Coverage {
        Coverage([0; _])
    }
}

impl Coverage {
    pub fn count(&self, path: Rare) -> u64 {
        self.0[path as usize]
    }

    pub fn add(&mut self, path: Rare, times: u64) {
        self.0[path as usize] += times;
    }

    pub(crate) fn hit(&mut self, path: Rare) {
        self.add(path, 1);
    }

    pub(crate) fn hit_if(&mut self, reached: bool, path: Rare) {
        self.add(path, reached.into());
    }
}
