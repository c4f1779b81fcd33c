//! Everything that stops a node, and the one place where it does.
//!
//! A node never limps on. After a write or sync has failed, what is on disk is unknown, so the
//! process ends before it can acknowledge anything more, and the next start trusts only the disk.
//! If it is the disk that cannot be trusted, the node starts a new incarnation instead.
//!
//! A shard's state that cannot be read stops only that replica: see [`survive_read`].

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use flotilla_control::ControlError;
use flotilla_multiraft::{Conviction, Input, JobError, ReadFailure, RecoveryError};
use flotilla_shard::EngineError;
use flotilla_types::{BatchNo, Moment, ShardId};
use flotilla_wal::{Damage, OpenError, ReadError};
use parking_lot::Mutex;

use crate::lifecycle::data_dir::{DataDirError, Doubt};
use crate::lifecycle::rebirth;
use crate::lifecycle::safeguards::SafeguardError;
use crate::os::{clock, process};

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("cannot use the data directory {}: {}", .0.display(), .1)]
    DataDir(PathBuf, DataDirError),
    #[error("cannot listen on {0}: {1}")]
    Listen(String, io::Error),
    #[error(
        "anyone who can reach {0} could read and change all data. Secure the node with --certs \
         (see `flotilla cert`), listen on loopback, or pass --insecure"
    )]
    Exposed(SocketAddr),
    #[error("cannot use {0}")]
    Certificates(#[from] flotilla_security::SetupError),
    #[error("other nodes cannot dial {0}. Say where they can reach this one, with --advertise")]
    Unreachable(SocketAddr),
    #[error(transparent)]
    Control(#[from] ControlError),
    #[error("cannot open the state engine: {0}")]
    OpenEngine(EngineError),
    #[error(transparent)]
    OpenLog(#[from] OpenError),
    #[error("{0}, and every shard here is held by other nodes")]
    DispensableLog(OpenError),
    #[error("cannot recover: {0}")]
    Recovery(#[from] RecoveryError),
    #[error(transparent)]
    WriteLog(#[from] flotilla_wal::WriteError),
    #[error("a read from the state engine failed: {0}")]
    Lookup(EngineError),
    #[error("a checkpoint or other disk job failed: {0}")]
    Job(#[from] JobError),
    #[error("the state engine is damaged, and every shard here is complete on other nodes")]
    RefillDue,
    #[error(transparent)]
    Safeguard(#[from] SafeguardError),
    #[error("cannot delete a void record of `disk_never_restored`: {0}")]
    Declaration(io::Error),
    #[error("cannot write a stamp file: {0}")]
    Stamp(io::Error),
    #[error(
        "the disk cannot read a page of {0} in `stamp_dir`, and shards may need this node. Start it again. \
         If the error lasts, delete that file, and the next start counts as a reboot without it"
    )]
    UnreadableStamp(String),
    #[error(
        "this machine has been loaded from a snapshot, so the node starts again as after a reboot"
    )]
    Reverted,
    #[error(transparent)]
    Convicted(#[from] Conviction),
    #[error(
        "another process is already this node, at the advertised address. A copy cannot join as a second node"
    )]
    Duplicate,
    #[error("the operating system refused a thread, socket or signal handler: {0}")]
    System(#[from] io::Error),
}

impl Failure {
    /// Whether a start has found `wal/` or `state/` intact, but not the one that goes with the rest of
    /// the directory, whose stamp says `stamped`. The right one may then still exist.
    pub fn is_of_a_wrong_folder(&self, stamped: BatchNo) -> bool {
        match self {
            Failure::Recovery(RecoveryError::OldEngine { .. } | RecoveryError::ForeignEngine)
            | Failure::OpenLog(OpenError::Foreign) => true,
            Failure::OpenLog(OpenError::Damaged(Damage::Lacks(batch))) => *batch <= stamped,
            _ => false,
        }
    }

    /// `None` unless the disk has lost or altered what it once held. An I/O error or a full disk may
    /// pass with the data intact, so neither counts. Nor does what passes its checksum and cannot be
    /// decoded: that is a bug, which the other replicas may meet too.
    fn doubt(&self) -> Option<Doubt> {
        match self {
            // The next incarnation would meet these again and again, if it took the engine over.
            Failure::RefillDue
            | Failure::Job(JobError::Engine(EngineError::Damaged(_)))
            | Failure::Recovery(RecoveryError::ForeignEngine) => Some(Doubt::Engine),
            // It finds out for itself whether the engine loads.
            Failure::OpenEngine(EngineError::Damaged(_))
            | Failure::Recovery(
                RecoveryError::Engine(EngineError::Damaged(_))
                | RecoveryError::Mismatch(_)
                | RecoveryError::OldEngine { .. },
            )
            | Failure::Convicted(_)
            | Failure::DispensableLog(_)
            | Failure::Control(ControlError::Damaged(_))
            | Failure::OpenLog(OpenError::Damaged(_) | OpenError::Foreign)
            | Failure::Job(JobError::Log(ReadError::Damaged(_))) => Some(Doubt::Log),
            _ => None,
        }
    }
}

/// May be called on any thread.
pub fn stop(failure: impl Into<Failure>) -> ! {
    let failure = failure.into();
    process::log_last_words(&failure);
    if let Some(doubt) = failure.doubt() {
        let Err(obstacle) = rebirth::begin(doubt);
        stop(obstacle);
    } else if let Failure::Reverted = failure {
        let Err(obstacle) = rebirth::restart();
        stop(obstacle);
    }
    process::exit(1)
}

/// What the host must be told of a failed read of `shard`. Stops the node after an I/O error.
pub fn survive_read(shard: ShardId, error: EngineError) -> Input {
    let failure = ReadFailure::new(Some(shard), error);
    let failure = failure.unwrap_or_else(|error| stop(Failure::Lookup(error)));
    log_failed_read(&failure);
    Input::ReadFailed(failure)
}

/// One bad file can fail thousands of reads at once, so at most one a second is logged.
pub fn log_failed_read(ReadFailure { shard, error, .. }: &ReadFailure) {
    static NEXT_AT: Mutex<Moment> = Mutex::new(Moment(0));
    let (now, mut next_at) = (clock::moment(), NEXT_AT.lock());
    if now >= *next_at {
        *next_at = now + Duration::from_secs(1);
        tracing::error!(shard = shard.map(|shard| shard.0), "a read failed: {error}");
    }
}

/// Starts a thread that the node cannot do without.
pub fn spawn(name: &str, body: impl FnOnce() + Send + 'static) -> std::thread::Thread {
    let spawned = std::thread::Builder::new().name(name.into()).spawn(|| {
        crate::os::make_this_thread_ordinary();
        body()
    });
    spawned.unwrap_or_else(|error| stop(error)).thread().clone()
}

#[cfg(test)]
mod tests {
    use flotilla_wal::WriteError;

    use super::*;

    #[test]
    fn an_error_of_the_log_says_once_what_failed() {
        let cause = || io::Error::other("the cause");
        let failures: [Failure; 3] = [
            OpenError::Io(cause()).into(),
            OpenError::Damaged(Damage::Missing("the cause".into())).into(),
            WriteError(cause()).into(),
        ];
        for message in failures.map(|it| it.to_string()) {
            let counts = ["the shared log", "the cause"].map(|it| message.matches(it).count());
            assert_eq!(counts, [1, 1], "{message}");
        }
    }
}
