//! How calls reach the host, and the checks that they pass on the way.

use std::sync::Arc;

use flotilla_multiraft::Operation;
use flotilla_multiraft::admission::{Gate, Load, OVERHEAD_BYTES, Reservation, Share};
use flotilla_proto::{PlainMessage, Request, v1};
use flotilla_security::{Pass, Role};
use flotilla_shard::Command;
use flotilla_types::{Error, Limit, Moment, ShardId, TokenMap};

use super::mailbox::Mailbox;
use crate::refusals::refuse;

/// At least one call.
pub struct Submission {
    pub calls: Calls,
    pub deadline: Moment,
    pub reply_to: Arc<Mailbox>,
}

impl Submission {
    pub fn of(call: Call, deadline: Moment, reply_to: Arc<Mailbox>) -> Submission {
        Submission { calls: Calls::Admitted(vec![call]), deadline, reply_to }
    }
}

pub enum Calls {
    Admitted(Vec<Call>),
    /// To be parsed on the host's thread, which then makes and frees all of their objects itself.
    Plain {
        message: PlainMessage,
        client: Arc<Client>,
        tokens: TokenMap,
        reservation: Reservation,
    },
}

/// A call's tag, and why it goes no further.
pub type Refusal = (u64, Error);

impl Calls {
    /// `None` unless `client` has room for the whole message.
    pub fn plain(message: PlainMessage, client: &Arc<Client>, tokens: TokenMap) -> Option<Calls> {
        let requests = message.call_count();
        let bytes = message.byte_count() + requests * OVERHEAD_BYTES;
        let reservation = client.share.reserve(Load { requests, bytes })?;
        Some(Calls::Plain { message, client: client.clone(), tokens, reservation })
    }

    pub(super) fn for_each(self, mut take: impl FnMut(Result<Call, Refusal>)) {
        match self {
            Calls::Admitted(calls) => calls.into_iter().map(Ok).for_each(take),
            Calls::Plain { message, client, tokens, reservation } => {
                let mut gate = client.share.redeem(reservation);
                message.calls().for_each(|call| take(client.admit(call, &tokens, &mut gate)));
            }
        }
    }
}

/// One request. Its reply carries the same tag.
pub struct Call {
    pub tag: u64,
    pub shard: ShardId,
    pub operation: Operation,
}

impl Call {
    pub fn new(tag: u64, request: Request, tokens: &TokenMap) -> Call {
        let shard = tokens.shard_of(request.partition());
        let operation = match request {
            Request::Write(write) => Operation::Write(Command::write(&write)),
            Request::Read(query) => Operation::Read(query),
        };
        Call { tag, shard, operation }
    }
}

/// The sender of a stream's calls.
pub struct Client {
    pub share: Arc<Share>,
    /// `None` on a node that is not secured.
    pub pass: Option<Arc<Pass>>,
}

impl Client {
    /// Every call on a stream comes through here, whichever parser read it. The request that is
    /// authorised is the very value that becomes the call, so no other partition can be used.
    pub fn admit(
        &self,
        call: v1::Call,
        tokens: &TokenMap,
        gate: &mut Gate,
    ) -> Result<Call, Refusal> {
        let tag = call.tag;
        let overloaded = || (tag, refuse(Limit::Requests));
        if gate.is_full() {
            return Err(overloaded());
        }
        let request = Request::try_from(call).map_err(|error| (tag, error))?;
        authorise(self.pass.as_deref(), &request).map_err(|error| (tag, error))?;
        let call = Call::new(tag, request, tokens);
        if gate.admit(call.operation.cost()) { Ok(call) } else { Err(overloaded()) }
    }
}

pub fn authorise(pass: Option<&Pass>, request: &Request) -> Result<(), Error> {
    let role = if matches!(request, Request::Write(_)) { Role::Write } else { Role::Read };
    pass.map_or(Ok(()), |pass| pass.check(role, request.partition()))
}
