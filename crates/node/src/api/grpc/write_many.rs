//! `WriteMany`: each write is authorised, forwarded and retried as a unary call is.
//!
//! Those whose shards have a replica here go to the loops together, so that they queue where the wait limit sees them.
//! Only a write that must go elsewhere gets a search of its own, which costs far more.

use std::sync::Arc;

use flotilla_control::Membership;
use flotilla_multiraft::admission::{Admitted, Load, Permit};
use flotilla_multiraft::{Operation, Reply};
use flotilla_proto::{Request, Response, v1};
use flotilla_types::limits::{MANY_MUTATIONS, MANY_WRITES};
use flotilla_types::{Error, NodeId};
use futures::stream::{FuturesUnordered, StreamExt};
use prost::Message;
use tokio::time::sleep;

use crate::api::forward::{after_doubt, may_lead_elsewhere};
use crate::api::{Context, Front};
use crate::driver::{Call, Mailbox, confine};
use crate::os::clock;
use crate::server::limits::buffers::grow;
use crate::server::limits::refusals::refuse;

/// A write that has been authorised and let in.
struct Taken {
    /// Its place in the request.
    index: usize,
    request: Request,
    /// As it was at its first attempt, if it has had one.
    fingerprint: Option<u32>,
    _counted: Permit,
}

impl Front {
    pub(crate) async fn write_many(
        &self,
        context: &Context,
        membership: &Membership,
        v1::WriteManyRequest { calls }: v1::WriteManyRequest,
    ) -> Result<v1::WriteManyReply, Error> {
        check_count(calls.len(), MANY_WRITES, "writes")?;
        let mut permit = context.buffers.permit();
        grow(
            &mut permit,
            calls.iter().map(|it| size_of::<(Taken, v1::Reply)>() + it.encoded_len()).sum(),
        )?;
        let unanswered = |call: &v1::Call| v1::Reply::new(call.tag, Error::Interrupted);
        let mut replies = Vec::from_iter(calls.iter().map(unanswered));
        let requests = Vec::from_iter(calls.into_iter().map(Request::try_from));
        let mutations = requests.iter().map(|request| match request {
            Ok(Request::Write(write)) => write.mutations.len(),
            _ => 0,
        });
        check_count(mutations.sum(), MANY_MUTATIONS, "mutations")?;

        let (mut searches, mut room) = (FuturesUnordered::new(), context.buffers.permit());
        let search = |(write, earlier): (Taken, Option<(NodeId, Error)>)| async move {
            let Taken { index, request, fingerprint, _counted } = write;
            let context = Context { earlier, fingerprint, ..context.clone() };
            (index, self.run_at_leader(&context, membership, request).await)
        };
        let (mut here, mut elsewhere, mut calls) = (Vec::new(), Vec::new(), Vec::new());
        let mut admitted = context.account.admit(Load::default()).expect("nothing always fits");
        for (index, request) in requests.into_iter().enumerate() {
            let taken = request.and_then(|it| take(index, it, context)).and_then(|mut write| {
                let call =
                    self.first_call(here.len(), &mut write, &mut admitted, context, membership);
                Ok((call?, write))
            });
            match taken {
                Ok((Some(call), write)) => {
                    calls.push(call);
                    here.push(Some(write));
                }
                Ok((None, write)) => elsewhere.push((write, None)),
                Err(error) => replies[index].result = Some(error.into()),
            }
        }
        let (mailbox, mut awaited) = (Arc::new(Mailbox::for_call(&context.buffers)), calls.len());
        self.host.submit(calls, admitted, context.deadline, &mailbox);

        let mut overdue = std::pin::pin!(sleep(clock::until(context.deadline)));
        loop {
            // A search lasts until the deadline if its shard has no leader.
            room.resize(Load::bytes(searches.len() * size_of_result(&search)));
            for (write, earlier) in elsewhere.drain(..) {
                match grow(&mut room, size_of_result(&search)) {
                    Ok(()) => searches.push(search((write, earlier))),
                    Err(error) => {
                        let is_in_doubt = earlier.is_some_and(|it| it.1.is_outcome_unknown());
                        let error = if is_in_doubt { after_doubt(error) } else { error };
                        replies[write.index].result = Some(error.into());
                    }
                }
            }
            tokio::select! {
                biased;
                collected = mailbox.collect(), if awaited > 0 => for (place, reply) in collected {
                    let write = here[place as usize].take().expect("each gets one reply");
                    awaited -= 1;
                    match reply {
                        Reply::Written(written) => replies[write.index].result = Some(written.into()),
                        Reply::Failed(error) if context.may_forward && may_lead_elsewhere(&error) => {
                            elsewhere.push((write, Some((membership.node, error))));
                        }
                        Reply::Failed(error) => replies[write.index].result = Some(error.into()),
                        Reply::Answer(_) | Reply::Page(_) => {}
                    }
                },
                Some((index, outcome)) = searches.next() => match outcome {
                    Ok(Response::Written(written)) => replies[index].result = Some(written.into()),
                    Ok(Response::Answer(_)) => {}
                    Err(error) => replies[index].result = Some(error.into()),
                },
                () = &mut overdue, if awaited > 0 => awaited = 0,
                else => return Ok(v1::WriteManyReply { replies }),
            }
        }
    }

    /// The write's first attempt, which is added to `admitted`. `None` if that is not to be made here.
    fn first_call(
        &self,
        tag: usize,
        write: &mut Taken,
        admitted: &mut Admitted,
        context: &Context,
        Membership { node: us, map }: &Membership,
    ) -> Result<Option<Call>, Error> {
        let shard = map.tokens().shard_at(write.request.token());
        context.name.check_shard(shard)?;
        let is_here = map.possible_voters(shard).any(|it| it == *us);
        if !is_here || !self.may_count_here(context, shard) || self.host.check_running().is_err() {
            return Ok(None);
        }
        let call = Call::new(tag as u64, write.request.clone(), map.tokens());
        if let Operation::Write(command) = &call.operation {
            write.fingerprint = Some(command.fingerprint().into());
        }
        admitted.add(call.operation.cost()).map(|()| Some(call)).map_err(refuse)
    }
}

fn take(index: usize, request: Request, context: &Context) -> Result<Taken, Error> {
    if let Request::Read(_) = request {
        return Err(Error::Invalid("a read is no write".into()));
    }
    let request = confine(context.pass.as_deref(), request)?;
    let _counted = context.account.count_unary_write();
    crate::audit::note_write(context, &request);
    Ok(Taken { index, request, fingerprint: None, _counted })
}

pub(super) fn size_of_result<A, R>(_: &impl Fn(A) -> R) -> usize {
    size_of::<R>()
}

fn check_count(count: usize, most: usize, what: &str) -> Result<(), Error> {
    let too_many = || Error::Invalid(format!("{count} {what} are over the limit of {most}"));
    (count <= most).then_some(()).ok_or_else(too_many)
}
