//! The `Changes` call: serves a feed whoever leads its shards, by being a client of the cluster.

use std::sync::Arc;
use std::task::{Poll, ready};

use flotilla_client::{ChangeBatch, FeedOptions};
use flotilla_control::Membership;
use flotilla_multiraft::admission::Permit;
use flotilla_proto::{status_from_error, v1};
use flotilla_types::feed::Change;
use flotilla_types::{Error, Limit, Slice};
use futures::{Stream, stream};
use tonic::Status;

use super::{PAGE_BYTES, admit, room_in};
use crate::api::{Context, Front};
use crate::server::limits::buffers::FREE_BYTES;
use crate::server::limits::connections::Class;
use crate::server::limits::refusals::refuse;

/// What a shard takes of this node's memory, with its part of the cursor.
pub const SHARD_BYTES: usize = 128;

impl Front {
    pub(crate) async fn changes(
        self: &Arc<Self>,
        context: &Context,
        membership: &Membership,
        request: v1::ChangesRequest,
    ) -> Result<impl Stream<Item = Result<(Vec<Change>, v1::ChangesReply), Status>> + use<>, Error>
    {
        context.name.check_all_shards()?;
        let request_bytes = prost::Message::encoded_len(&request);
        let v1::ChangesRequest { cursor, prefix, slice, slices, awaits_expiry } = request;
        let (cursor, map) = (cursor.unwrap_or_default(), &membership.map);
        let slice = Slice::new(slice as usize, slices.max(1) as usize);
        let slice = slice.ok_or_else(|| Error::Invalid("`slice` must be below `slices`".into()))?;
        // Before any forwarding, since a leader of an earlier release takes this node's word.
        admit(context.pass.as_deref(), &cursor, &prefix, map)?;
        let shards = (map.shard_count() as usize).div_ceil(slice.count());
        // Each leader may have one reply on its way.
        let bytes =
            request_bytes + shards * SHARD_BYTES + shards.min(map.nodes().len()) * PAGE_BYTES;
        let permit = self.connections.acquire(Class::subscription(bytes), context.pass.as_ref());
        let held = (permit.map_err(refuse)?, self.own_client.get(membership).await?);
        let wanted = FeedOptions { cursor: Some(cursor), prefix, slice, awaits_expiry };
        let mut feed = held.1.changes(wanted).for_forwarding(context.user());
        let (buffers, front) = (context.buffers.permit(), self.clone());
        Ok(stream::poll_fn(move |task| {
            let _held = &held;
            let batch = ready!(feed.poll_next(task)).map_err(status_from_error)?;
            let ChangeBatch { changes, moved, shards_behind } = batch;
            check_room(&changes, &buffers).map_err(status_from_error)?;
            let cursor = Some(feed.cursor().with_shards(moved));
            let (routes_version, epoch) = front.routes_version_and_epoch();
            let rest = v1::ChangesReply {
                changes: Vec::new(),
                cursor,
                shards_behind,
                routes_version,
                epoch,
                lacks_a_leader: feed.lacks_a_leader(),
            };
            Poll::Ready(Some(Ok((changes, rest))))
        }))
    }
}

/// Whether a reply with these changes may wait here for its consumer.
pub fn check_room(changes: &[Change], buffers: &Permit) -> Result<(), Error> {
    let fits =
        changes.iter().map(|it| it.bytes()).sum::<usize>() <= room_in(buffers).max(FREE_BYTES);
    if fits { Ok(()) } else { Err(refuse(Limit::Buffers)) }
}
