//! How calls reach a worker, and the checks that they pass on the way.

use std::sync::{Arc, Weak};

use flotilla_multiraft::Operation;
use flotilla_multiraft::admission::Admitted;
use flotilla_proto::{PlainCall, PlainMessage, Request, v1};
use flotilla_security::{Pass, Role};
use flotilla_shard::Command;
use flotilla_types::{Error, Moment, Query, ShardId, Token, TokenMap, common_prefixes};

use super::mailbox::Mailbox;

/// At least one call, all for the same worker.
pub enum Submission {
    Checked(Vec<Call>, Requester),
    /// To be parsed by the worker's loop, which then makes and frees all of their objects itself.
    Plain {
        message: PlainMessage,
        tokens: TokenMap,
        /// In the order of their calls.
        parts: Vec<Part>,
    },
}

/// A run of plain calls that one caller has made.
pub struct Part {
    pub count: usize,
    pub pass: Option<Arc<Pass>>,
    pub requester: Requester,
}

/// Who waits for some calls.
pub struct Requester {
    pub admitted: Admitted,
    pub deadline: Moment,
    /// It is gone once the caller has left.
    pub reply_to: Weak<Mailbox>,
}

/// A call's tag, and why it goes no further.
pub type Refusal = (u64, Error);

/// One request. Its reply carries the same tag.
pub struct Call {
    pub tag: u64,
    pub shard: ShardId,
    pub operation: Operation,
}

impl Call {
    pub fn new(tag: u64, request: Request, tokens: &TokenMap) -> Call {
        let shard = tokens.shard_at(request.token());
        let operation = match request {
            Request::Write(write) => Operation::Write(Command::write(&write)),
            Request::Read(query) => Operation::Read(query),
        };
        Call { tag, shard, operation }
    }

    /// As [`Call::check`], with a short way for plain writes.
    #[inline]
    pub(super) fn check_plain(
        call: PlainCall,
        pass: Option<&Pass>,
        tokens: &TokenMap,
    ) -> Result<Call, Refusal> {
        let (tag, write) = match call {
            PlainCall::Write(tag, write) => (tag, write),
            PlainCall::Other(call) => return Call::check(call, pass, tokens),
        };
        pass.map_or(Ok(()), |pass| pass.check_write(write.partition))
            .map_err(|error| (tag, error))?;
        let shard = tokens.shard_at(Token::of(write.partition));
        Ok(Call { tag, shard, operation: Operation::Write(Command::plain(write)) })
    }

    /// Every other call on a stream comes through here, whichever parser read it. The request that is
    /// authorised is the very value that becomes the call, so no other partition can be used.
    pub fn check(call: v1::Call, pass: Option<&Pass>, tokens: &TokenMap) -> Result<Call, Refusal> {
        Call::check_and_show(call, pass, tokens, |_| ())
    }

    /// The same, where `witness` sees the request once it has been authorised.
    #[inline]
    pub fn check_and_show(
        call: v1::Call,
        pass: Option<&Pass>,
        tokens: &TokenMap,
        witness: impl FnOnce(&Request),
    ) -> Result<Call, Refusal> {
        let tag = call.tag;
        let request = Request::try_from(call).map_err(|error| (tag, error))?;
        let request = confine(pass, request).map_err(|error| (tag, error))?;
        witness(&request);
        Ok(Call::new(tag, request, tokens))
    }
}

/// Authorises a request. A listing of partitions is first narrowed to the caller's own prefixes.
#[inline]
pub fn confine(pass: Option<&Pass>, mut request: Request) -> Result<Request, Error> {
    match (pass, &mut request) {
        (Some(pass), Request::Read(Query::ListPartitions { prefixes, .. })) => {
            let own = common_prefixes(prefixes, pass.prefixes());
            // Its role, and whether it has been revoked, are the same for all of them. With none, this denies the
            // call, and tells the audit log what was asked for.
            pass.check(Role::Read, own.first().or(prefixes.first()).map_or(&[], |it| it))?;
            *prefixes = Some(own).filter(|it| !it.is_empty()).ok_or(Error::Denied)?;
        }
        (Some(pass), request) => authorise(pass, request)?,
        (None, _) => {}
    }
    Ok(request)
}

fn authorise(pass: &Pass, request: &Request) -> Result<(), Error> {
    match request {
        // It chooses positions, and moves the numbers of a shard that others share.
        Request::Write(write) if write.restores() => pass.check(Role::Admin, &write.partition),
        Request::Write(write) => pass.check_write(&write.partition),
        Request::Read(_) => pass.check(Role::Read, request.partition()),
    }
}
