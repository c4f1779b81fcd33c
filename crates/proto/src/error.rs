//! Errors, as replies on the stream and as gRPC statuses.

use flotilla_types::{AwaitedPeer, Error, HistoryName, Limit, NodeId};
use prost::Message;
use tonic::metadata::MetadataValue;
use tonic::{Code, Status};

use crate::v1::error::{Outcome, Reason};
use crate::{metadata, v1};

/// Release 0.3 knows a foreign position only by this text.
const FOREIGN_POSITION: &str = "the position is not from this shard's history, which has been through a \
                                recovery or a restore; read the log again from its start";

/// Of the message in a status, which may quote the request. It is sent twice, in base64 and escaped to
/// as much as three times its size, and generated stubs take 8 KiB of trailers by default.
const MESSAGE_BYTES: usize = 1500;

impl From<Error> for v1::Error {
    fn from(error: Error) -> v1::Error {
        let mut wire = v1::Error::default();
        if !error.is_outcome_unknown() {
            wire.set_outcome(Outcome::NotApplied);
        }
        let reason = match error {
            Error::NotLeader { leader } => {
                wire.leader = leader.unwrap_or_default().0;
                Reason::NotLeader
            }
            Error::GuardFailed { guard, version } => {
                wire.guard = guard;
                wire.version = version.unwrap_or(0);
                Reason::GuardFailed
            }
            Error::Invalid(message) => {
                wire.message = message;
                Reason::Invalid
            }
            Error::ForeignPosition { resume_from } => {
                (wire.message, wire.resume_from) = (FOREIGN_POSITION.into(), Some(resume_from));
                Reason::Invalid
            }
            Error::AtStep { step, cause } => {
                return v1::Error { step: Some(step), ..Error::from(cause).into() };
            }
            Error::NoSuchRecord => Reason::NoSuchRecord,
            Error::TimeOutOfOrder => Reason::TimeOutOfOrder,
            Error::NoQuorum | Error::Unreachable { in_doubt: false, .. } => Reason::NoQuorum,
            Error::Unconfirmed { node, peer } => {
                wire.unconfirmed_node = node.0;
                match peer {
                    AwaitedPeer::Absent(peer) | AwaitedPeer::Vouch(peer) => {
                        wire.absent_node = peer.0
                    }
                    AwaitedPeer::Emptied(peer) | AwaitedPeer::Recovery(peer) => {
                        wire.emptied_node = peer.0
                    }
                }
                wire.message = explanation(&error);
                Reason::NoQuorum
            }
            Error::Overloaded(limit) => {
                wire.limit = limit as i32;
                Reason::Overloaded
            }
            Error::DiskFull => Reason::DiskFull,
            Error::DeadlinePassed => Reason::DeadlinePassed,
            Error::FutureRequestId => Reason::FutureRequestId,
            Error::NotACounter => Reason::NotACounter,
            Error::CounterOverflow => Reason::CounterOverflow,
            Error::Unauthenticated => Reason::Unauthenticated,
            Error::Denied => Reason::Denied,
            Error::UnknownName { name } => {
                (wire.name, wire.message) = (HistoryName::to_field(name), explanation(&error));
                Reason::UnknownName
            }
            Error::Renamed { name } => {
                (wire.name, wire.message) = (name.to_string(), explanation(&error));
                Reason::Renamed
            }
            Error::Interrupted | Error::Unreachable { in_doubt: true, .. } => Reason::Interrupted,
            Error::ExpiredRequestId => Reason::ExpiredRequestId,
            Error::Misdated { is_expired, usable } => {
                wire.usable_date_ms = usable.0;
                if is_expired { Reason::ExpiredRequestId } else { Reason::FutureRequestId }
            }
        };
        wire.set_reason(reason);
        wire
    }
}

/// Its text, less the outcome.
fn explanation(error: &Error) -> String {
    error.to_string().replacen("not applied: ", "", 1)
}

impl From<v1::Error> for Error {
    fn from(mut wire: v1::Error) -> Error {
        if let Some(step) = wire.step.take() {
            return Error::from(wire).at_step(step);
        }
        match wire.reason() {
            Reason::NotLeader => {
                Error::NotLeader { leader: (wire.leader != 0).then_some(NodeId(wire.leader)) }
            }
            Reason::GuardFailed => Error::GuardFailed {
                guard: wire.guard,
                version: (wire.version != 0).then_some(wire.version),
            },
            Reason::Invalid if wire.resume_from.is_some() || wire.message == FOREIGN_POSITION => {
                Error::ForeignPosition { resume_from: wire.resume_from() }
            }
            Reason::Invalid => Error::Invalid(wire.message),
            Reason::NoQuorum if wire.unconfirmed_node != 0 => Error::Unconfirmed {
                node: NodeId(wire.unconfirmed_node),
                // An only voter names itself.
                peer: match (wire.absent_node, wire.emptied_node) {
                    (own, 0) if own == wire.unconfirmed_node => AwaitedPeer::Vouch(NodeId(own)),
                    (_, own) if own == wire.unconfirmed_node => AwaitedPeer::Recovery(NodeId(own)),
                    (absent, 0) => AwaitedPeer::Absent(NodeId(absent)),
                    (_, emptied) => AwaitedPeer::Emptied(NodeId(emptied)),
                },
            },
            Reason::NoQuorum => Error::NoQuorum,
            Reason::Overloaded => Error::Overloaded(Limit::ALL[wire.limit() as usize]),
            Reason::DiskFull => Error::DiskFull,
            Reason::DeadlinePassed => Error::DeadlinePassed,
            reason @ (Reason::FutureRequestId | Reason::ExpiredRequestId)
                if wire.usable_date_ms != 0 =>
            {
                Error::Misdated {
                    is_expired: reason == Reason::ExpiredRequestId,
                    usable: flotilla_types::WallTime(wire.usable_date_ms),
                }
            }
            Reason::FutureRequestId => Error::FutureRequestId,
            Reason::NoSuchRecord => Error::NoSuchRecord,
            Reason::TimeOutOfOrder => Error::TimeOutOfOrder,
            Reason::NotACounter => Error::NotACounter,
            Reason::CounterOverflow => Error::CounterOverflow,
            Reason::Unauthenticated => Error::Unauthenticated,
            Reason::Denied => Error::Denied,
            Reason::UnknownName => Error::UnknownName { name: wire.name.parse().ok() },
            Reason::Renamed => match wire.name.parse() {
                Ok(name) => Error::Renamed { name },
                Err(_) => Error::Invalid(wire.message),
            },
            Reason::Interrupted => Error::Interrupted,
            Reason::ExpiredRequestId => Error::ExpiredRequestId,
            // A reason from a newer node: the outcome is all that can be relied on, and the call is tried again.
            Reason::Unspecified => match wire.outcome() {
                Outcome::NotApplied => {
                    let v1::Error { reason, message, .. } = wire;
                    let tried =
                        format!("a node that takes it; one gave reason {reason}. {message}");
                    Error::Unreachable { tried: tried.trim_end().into(), in_doubt: false }
                }
                Outcome::Unknown => Error::Interrupted,
            },
        }
    }
}

/// The status of a call that failed with `error`.
pub fn status_from_error(mut error: Error) -> Status {
    if let Error::Invalid(message) = &mut error {
        shorten(message);
    }
    let mut status = Status::new(code(&error), error.to_string());
    let trailers = status.metadata_mut();
    if let Error::Overloaded(limit) = error {
        trailers.insert(metadata::LIMIT, MetadataValue::from_static(limit.name()));
    }
    let wire = v1::Error::from(error);
    trailers.insert(metadata::OUTCOME, MetadataValue::from_static(wire.outcome().as_str_name()));
    trailers.insert(metadata::REASON, MetadataValue::from_static(wire.reason().as_str_name()));
    if wire.leader != 0 {
        trailers.insert(metadata::LEADER, wire.leader.into());
    }
    trailers.insert_bin(metadata::ERROR, MetadataValue::from_bytes(&wire.encode_to_vec()));
    status
}

/// Leaves out the middle, since a message begins with the cause and ends with what to do.
fn shorten(message: &mut String) {
    if message.len() > MESSAGE_BYTES {
        let from = message.floor_char_boundary(MESSAGE_BYTES / 2);
        let to = message.ceil_char_boundary(message.len() - MESSAGE_BYTES / 2);
        message.replace_range(from..to, " ... ");
    }
}

/// The error that a node put in `status`. `None` if the transport failed instead, which leaves the
/// outcome of a write unknown.
pub fn error_from_status(status: &Status) -> Option<Error> {
    let encoded = status.metadata().get_bin(metadata::ERROR)?.to_bytes().ok()?;
    Some(v1::Error::decode(encoded).ok()?.into())
}

fn code(error: &Error) -> Code {
    match error {
        Error::NotLeader { .. }
        | Error::NoQuorum
        | Error::Unconfirmed { .. }
        | Error::Interrupted
        | Error::Unreachable { .. } => Code::Unavailable,
        Error::Overloaded(_) | Error::DiskFull => Code::ResourceExhausted,
        Error::DeadlinePassed => Code::DeadlineExceeded,
        Error::NoSuchRecord => Code::NotFound,
        Error::Invalid(_) | Error::ForeignPosition { .. } | Error::FutureRequestId => {
            Code::InvalidArgument
        }
        Error::GuardFailed { .. } | Error::NotACounter | Error::TimeOutOfOrder => {
            Code::FailedPrecondition
        }
        Error::UnknownName { .. } | Error::Renamed { .. } => Code::FailedPrecondition,
        Error::CounterOverflow => Code::OutOfRange,
        Error::Unauthenticated => Code::Unauthenticated,
        Error::Denied => Code::PermissionDenied,
        Error::ExpiredRequestId => Code::Unknown,
        Error::Misdated { .. } | Error::AtStep { .. } => code(&error.clone().plain()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_limit_has_the_same_name_on_the_wire_and_a_newer_one_is_unknown() {
        for limit in Limit::ALL {
            let name = v1::Error::from(Error::Overloaded(limit)).limit().as_str_name();
            assert_eq!(name, format!("LIMIT_{}", limit.name().to_uppercase()));
        }
        let known = v1::Error::from(Error::Overloaded(Limit::Shard));
        let newer = v1::Error { limit: Limit::ALL.len() as i32, ..known };
        assert_eq!(Error::from(newer), Error::Overloaded(Limit::Unknown));
    }

    #[test]
    fn every_error_survives_a_status_and_names_its_outcome() {
        use Error::*;
        for error in [
            NotLeader { leader: Some(NodeId(7)) },
            NotLeader { leader: None },
            NoQuorum,
            Unconfirmed { node: NodeId(2), peer: AwaitedPeer::Absent(NodeId(3)) },
            Unconfirmed { node: NodeId(2), peer: AwaitedPeer::Emptied(NodeId(3)) },
            Unconfirmed { node: NodeId(2), peer: AwaitedPeer::Vouch(NodeId(2)) },
            Unconfirmed { node: NodeId(2), peer: AwaitedPeer::Recovery(NodeId(2)) },
            Overloaded(Limit::Copyset),
            DiskFull,
            DeadlinePassed,
            FutureRequestId,
            Invalid("why".into()),
            ForeignPosition { resume_from: 0 },
            ForeignPosition { resume_from: 7 },
            GuardFailed { guard: 2, version: Some(9) },
            GuardFailed { guard: 0, version: None },
            NotACounter,
            NoSuchRecord,
            TimeOutOfOrder,
            CounterOverflow,
            Unauthenticated,
            Denied,
            UnknownName { name: None },
            UnknownName { name: Some(HistoryName::drawn(7)) },
            Renamed { name: HistoryName::drawn(7) },
            Interrupted,
            ExpiredRequestId,
            NoSuchRecord.at_step(0),
            Misdated { is_expired: true, usable: flotilla_types::WallTime(7) },
            Misdated { is_expired: false, usable: flotilla_types::WallTime(7) },
        ] {
            let status = status_from_error(error.clone());
            let outcome = status.metadata().get(metadata::OUTCOME).unwrap();
            assert_eq!(outcome == "OUTCOME_UNKNOWN", error.is_outcome_unknown());
            assert_eq!(error_from_status(&status), Some(error));
        }
        assert_eq!(error_from_status(&Status::unavailable("connection reset")), None);
    }
}
