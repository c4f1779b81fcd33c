//! `WriteMany`: each write goes the way of a unary call, so it is authorised, forwarded and retried as one is.

use flotilla_control::Membership;
use flotilla_multiraft::admission::OVERHEAD_BYTES;
use flotilla_proto::{Request, Response, v1};
use flotilla_types::limits::{MANY_MUTATIONS, MANY_WRITES};
use flotilla_types::{Error, Write};
use futures::future::join_all;
use prost::Message;

use crate::api::rows::admission::admit_in_time;
use crate::api::{Context, Front};
use crate::os::clock;
use crate::server::limits::buffers::grow;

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
            calls.iter().map(|it| size_of::<(Request, v1::Reply)>() + it.encoded_len()).sum(),
        )?;
        let writes = Vec::from_iter(calls.into_iter().map(|call| {
            let tag = call.tag;
            let write = Request::try_from(call).and_then(|request| match request {
                Request::Write(write) => Ok(write),
                Request::Read(_) => Err(Error::Invalid("a read is no write".into())),
            });
            (tag, write)
        }));
        let mutations = writes.iter().flat_map(|it| &it.1).map(|it| it.mutations.len()).sum();
        check_count(mutations, MANY_MUTATIONS, "mutations")?;

        let (count, timeout) = (writes.len(), clock::until(context.deadline));
        let outcome = |(tag, write): (u64, Result<Write, Error>)| async move {
            let written = async {
                let write = write?;
                let _counted = admit_in_time(&context.account, timeout, || Some(write.id))?;
                self.unary(context, membership, Request::Write(write)).await
            };
            match written.await {
                Ok(Response::Written(written)) => v1::Reply::new(tag, written),
                Ok(_) => v1::Reply::new(tag, Error::Interrupted),
                Err(error) => v1::Reply::new(tag, error),
            }
        };
        // Each has a search of its own, which lasts until the deadline if its shard has no leader.
        grow(&mut permit, count * (size_of_result(&outcome) + OVERHEAD_BYTES))?;
        // All at once, or those that wait for one shard's leader would hold up the rest.
        Ok(v1::WriteManyReply { replies: join_all(writes.into_iter().map(outcome)).await })
    }
}

pub(super) fn size_of_result<A, R>(_: &impl Fn(A) -> R) -> usize {
    size_of::<R>()
}

fn check_count(count: usize, most: usize, what: &str) -> Result<(), Error> {
    let too_many = || Error::Invalid(format!("{count} {what} are over the limit of {most}"));
    (count <= most).then_some(()).ok_or_else(too_many)
}
