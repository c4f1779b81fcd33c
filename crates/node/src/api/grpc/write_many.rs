//! `WriteMany`: each write goes the way of a unary call, so it is authorised, forwarded and retried as one is.

use flotilla_control::Membership;
use flotilla_proto::{Request, Response, v1};
use flotilla_types::Error;
use flotilla_types::limits::{MANY_MUTATIONS, MANY_WRITES};
use futures::future::join_all;
use prost::Message;

use crate::api::{Context, Front};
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

        let outcomes = writes.into_iter().map(|(tag, write)| async move {
            let written = async { self.unary(context, membership, Request::Write(write?)).await };
            match written.await {
                Ok(Response::Written(written)) => v1::Reply::new(tag, written),
                Ok(_) => v1::Reply::new(tag, Error::Interrupted),
                Err(error) => v1::Reply::new(tag, error),
            }
        });
        // All at once, or those that wait for one shard's leader would hold up the rest.
        Ok(v1::WriteManyReply { replies: join_all(outcomes).await })
    }
}

fn check_count(count: usize, most: usize, what: &str) -> Result<(), Error> {
    let too_many = || Error::Invalid(format!("{count} {what} are over the limit of {most}"));
    (count <= most).then_some(()).ok_or_else(too_many)
}
