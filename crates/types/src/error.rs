//! Why a request did not succeed.

use crate::{HistoryName, Limit, NodeId, WallTime};

/// Each error says that this attempt was not applied, or that its outcome is unknown.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("not applied: this node does not lead the shard")]
    NotLeader { leader: Option<NodeId> },
    #[error("not applied: no majority of the shard's replicas can be reached")]
    NoQuorum,
    /// A case of `NoQuorum`, which lasts until `peer` returns with its disk or an operator vouches for `node`.
    #[error("not applied: node {node} has rebooted or been restored, and {}", peer.advice())]
    Unconfirmed { node: NodeId, peer: AwaitedPeer },
    #[error("not applied: overloaded, at the {0}; retry after a pause")]
    Overloaded(Limit),
    #[error("not applied: the disk is nearly full; delete or trim data, or add space")]
    DiskFull,
    #[error("not applied: the deadline passed before the request could run")]
    DeadlinePassed,
    #[error("not applied: the request id is from the future; check the client's clock")]
    FutureRequestId,
    #[error("not applied: {0}")]
    Invalid(String),
    /// A cursor or a trim that could pass over records which its sender has never seen. Its reader must forget
    /// what it has from `resume_from` on, and read again from there.
    #[error(
        "not applied: the position is not from this shard's history, which has been through a recovery, \
         a restore or a restart of all its nodes; read again from position {resume_from}"
    )]
    ForeignPosition { resume_from: u64 },
    /// `guard` counts from 0. `version` is the key's, or the position of the log's last record.
    #[error("not applied: guard {guard} failed")]
    GuardFailed { guard: u32, version: Option<u64> },
    #[error("not applied: the key's value is not a 64-bit decimal integer")]
    NotACounter,
    #[error("not applied: the counter would overflow")]
    CounterOverflow,
    #[error("not applied: the log has no record at that position")]
    NoSuchRecord,
    #[error(
        "not applied: the record's time is before that of the log's last one, or in the future"
    )]
    TimeOutOfOrder,
    #[error("not applied: the cluster needs TLS, and a token or client certificate that it knows")]
    Unauthenticated,
    #[error("not applied: permission denied; the user's role or prefixes do not allow this")]
    Denied,
    /// The node's history has never had the caller's name. `name` is its own, if it has one and says so.
    #[error(
        "not applied: this node{} has never had the name in the caller's address; check the address \
         against the one that `flotilla init` or `flotilla recover` last printed",
        aside(*name)
    )]
    UnknownName { name: Option<HistoryName> },
    /// The shard was rescued or moved, and the caller has no name or one from before that. `name` is the node's.
    #[error(
        "not applied: the shard has been recovered or moved, and may have lost writes, so it takes only the \
         cluster's new address, which `flotilla status` prints; if that was meant, put `{name}@` before the nodes' addresses"
    )]
    Renamed { name: HistoryName },
    #[error("outcome unknown: the write was interrupted; retry with the same request id")]
    Interrupted,
    #[error("outcome unknown: the request id is too old for the shard to remember")]
    ExpiredRequestId,
    /// One of the two refusals of a request id's date, with a date that the shard would take. Only nodes and
    /// the client's own code see it.
    #[doc(hidden)]
    #[error("{}", self.clone().undated())]
    Misdated { is_expired: bool, usable: WallTime },
    /// A batch of several steps has failed at this one, counted from its first guard. Only nodes and the client's
    /// own code see it.
    #[doc(hidden)]
    #[error("{cause}")]
    AtStep { step: u32, cause: StepFailure },
    /// Made only by a client. `tried` gives each address, and what went wrong there.
    #[error("{}: cannot reach {tried}", if *in_doubt { "outcome unknown" } else { "not applied" })]
    Unreachable { tried: Box<str>, in_doubt: bool },
}

fn aside(name: Option<HistoryName>) -> String {
    name.map(|name| format!(", of `{name}`,")).unwrap_or_default()
}

/// A node that a rebooted one needs to confirm its disk, and why it does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum AwaitedPeer {
    /// It is down or cut off, or its disk has hung.
    Absent(NodeId),
    /// It has come back with an empty disk, or has given up one that was old or damaged.
    Emptied(NodeId),
    /// There is none, since this, the rebooted node, is the shard's only voter. It needs an operator's word.
    Vouch(NodeId),
    /// Likewise, but it knows that its disk is old.
    Recovery(NodeId),
}

impl AwaitedPeer {
    pub fn node(self) -> NodeId {
        use AwaitedPeer::*;
        let (Absent(node) | Emptied(node) | Vouch(node) | Recovery(node)) = self;
        node
    }

    pub fn is_emptied(self) -> bool {
        matches!(self, AwaitedPeer::Emptied(_))
    }

    fn advice(self) -> String {
        match self {
            AwaitedPeer::Absent(peer) => format!(
                "waits for node {peer} to confirm its disk; bring node {peer} back, or see `flotilla vouch`"
            ),
            AwaitedPeer::Emptied(peer) => {
                format!(
                    "node {peer}, which was emptied, cannot confirm its disk; see `flotilla vouch`"
                )
            }
            AwaitedPeer::Vouch(_) => "has no peer to confirm its disk; see `flotilla vouch`".into(),
            AwaitedPeer::Recovery(_) => {
                "its disk is old; start any nodes that have joined since, or see `flotilla recover`"
                    .into()
            }
        }
    }
}

/// Why a step of a batch fails, if not as a guard that does not hold.
#[doc(hidden)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}", Error::from(*self))]
pub enum StepFailure {
    NotACounter,
    CounterOverflow,
    NoSuchRecord,
    TimeOutOfOrder,
}

impl StepFailure {
    const ALL: [StepFailure; 4] =
        [Self::NotACounter, Self::CounterOverflow, Self::NoSuchRecord, Self::TimeOutOfOrder];
}

impl From<StepFailure> for Error {
    fn from(cause: StepFailure) -> Error {
        match cause {
            StepFailure::NotACounter => Error::NotACounter,
            StepFailure::CounterOverflow => Error::CounterOverflow,
            StepFailure::NoSuchRecord => Error::NoSuchRecord,
            StepFailure::TimeOutOfOrder => Error::TimeOutOfOrder,
        }
    }
}

impl Error {
    /// For a write whose id a shard remembers as that of a different one.
    pub fn reused_request_id() -> Error {
        let why = "the request id was already used for a different write in this partition, and \
                   that first write stands; give this one a new id";
        Error::Invalid(why.into())
    }

    /// For a position of which nothing is known but that it is not this history's.
    pub fn from_another_history() -> Error {
        Error::ForeignPosition { resume_from: 0 }
    }

    /// For an append to the log of a gateway's stream.
    pub fn closed_stream() -> Error {
        Error::Invalid(
            "the log is a closed stream; DELETE that at a gateway to use its name".into(),
        )
    }

    /// Without any offer of a date for a new id, which is safe only if no other attempt can take effect.
    #[doc(hidden)]
    pub fn undated(self) -> Error {
        match self {
            Error::Misdated { is_expired: true, .. } => Error::ExpiredRequestId,
            Error::Misdated { is_expired: false, .. } => Error::FutureRequestId,
            other => other,
        }
    }

    /// As callers see it, without what only nodes and the client's own code need.
    #[doc(hidden)]
    pub fn plain(self) -> Error {
        if let Error::AtStep { cause, .. } = self { cause.into() } else { self.undated() }
    }

    /// With the step of a batch at which it came, if it is a failure that does not say so itself.
    #[doc(hidden)]
    pub fn at_step(self, step: u32) -> Error {
        let cause = StepFailure::ALL.into_iter().find(|&it| self == it.into());
        cause.map_or(self, |cause| Error::AtStep { step, cause })
    }

    /// Whether the write may have taken effect.
    pub fn is_outcome_unknown(&self) -> bool {
        use Error::*;
        matches!(
            self,
            Interrupted
                | ExpiredRequestId
                | Misdated { is_expired: true, .. }
                | Unreachable { in_doubt: true, .. }
        )
    }

    /// Whether it is the outcome of the request id, and so of every attempt that was made with it.
    pub fn is_recorded(&self) -> bool {
        use Error::*;
        matches!(
            self,
            GuardFailed { .. }
                | NotACounter
                | CounterOverflow
                | NoSuchRecord
                | TimeOutOfOrder
                | AtStep { .. }
        )
    }

    /// Whether it refuses the name in the caller's address. A node of another history may take that name.
    pub fn is_about_the_name(&self) -> bool {
        matches!(self, Error::UnknownName { .. } | Error::Renamed { .. })
    }

    /// Whether the same request, sent again soon or elsewhere, may get a different answer.
    pub fn is_retryable(&self) -> bool {
        use Error::*;
        matches!(
            self,
            NotLeader { .. }
                | NoQuorum
                | Unconfirmed { .. }
                | Overloaded(_)
                | DeadlinePassed
                | Interrupted
                | Unreachable { .. }
        )
    }
}
