//! Consumer groups. The node that serves a member's call is a client of the cluster on its behalf: it keeps the
//! member's lease, reads the feed of its slices, and saves their cursors.
//!
//! There is no coordinator. Members agree only through guarded writes to the group's [partition](store), and
//! `docs/internals/groups.md` says why that gives each slice one owner.

mod member;
pub mod metrics;
mod roster;
mod store;
mod surroundings;

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use flotilla_client::Client;
use flotilla_control::Membership;
use flotilla_proto::{status_from_error, v1};
use flotilla_security::Role;
use flotilla_types::feed::Change;
use flotilla_types::{Error, FormatVersion};
use futures::{Stream, stream};
use tokio::sync::mpsc;
use tokio::time::timeout;
use tonic::Status;

use self::store::Store;
use crate::api::grpc::framing::Messages;
use crate::api::{Context, Front};
use crate::server::limits::buffers::grow;

const HEARTBEAT: Duration = Duration::from_secs(1);
/// A worker that keeps to the protocol has at most a confirmation and a batch waiting, and then the call's end.
const MOST_WAITING_REPLIES: usize = 4;

type Reply = (Vec<Change>, v1::ConsumeReply);

/// One call of `Groups`.
pub struct Caller {
    front: Arc<Front>,
    pub context: Context,
    membership: Membership,
}

impl Caller {
    pub fn new(
        front: Arc<Front>,
        context: Context,
        membership: Membership,
    ) -> Result<Caller, Error> {
        context.name.check_all_shards()?;
        if membership.map.format() < FormatVersion::V7 {
            return Err(Error::Invalid(
                "consumer groups need a finalized upgrade to format 7".into(),
            ));
        }
        Ok(Caller { front, context, membership })
    }

    /// The member has a task of its own, so that it can still save its cursors once its worker has hung up.
    pub fn consume(self, requests: Messages) -> impl Stream<Item = Result<Reply, Status>> + use<> {
        let ((replies, queue), front) = (mpsc::channel(MOST_WAITING_REPLIES), self.front.clone());
        tokio::spawn(async move {
            let outcome = member::serve(&self, requests, &replies).await;
            _ = replies.try_send(Err(outcome.map_or_else(status_from_error, |()| Status::ok(""))));
        });
        stream::unfold((queue, front), async |(mut queue, front)| {
            let reply =
                timeout(HEARTBEAT, queue.recv()).await.unwrap_or(Some(Ok(Reply::default())))?;
            let (routes_version, epoch) = front.routes_version_and_epoch();
            let reply = reply.map(|it| (it.0, v1::ConsumeReply { routes_version, epoch, ..it.1 }));
            Some((reply, (queue, front)))
        })
    }

    pub async fn list(self, request: v1::ListGroupsRequest) -> Result<v1::ListGroupsReply, Error> {
        self.front.metrics.groups.look_again();
        let may_see = |partition: &[u8]| {
            self.context.pass.as_ref().is_none_or(|it| it.allows(Role::Read, partition))
        };
        if let Some(name) = request.group {
            let is_listed =
                check_name("group", &name).is_ok() && may_see(&store::partition_of(&name));
            let store = Store::new(self.client().await?, &name);
            let group = if is_listed { store.describe().await? } else { None };
            return Ok(v1::ListGroupsReply { groups: Vec::from_iter(group) });
        }
        let (mut groups, mut permit) = (Vec::new(), self.context.buffers.permit());
        let take = |group: v1::Group| {
            let room = grow(&mut permit, bytes_of(&group));
            groups.push(group);
            room.map_or_else(ControlFlow::Break, ControlFlow::Continue)
        };
        let refusal = store::list(&self.client().await?, may_see, take).await?.break_value();
        refusal.map_or(Ok(v1::ListGroupsReply { groups }), Err)
    }

    pub async fn reset(self, request: v1::ResetGroupRequest) -> Result<v1::ResetGroupReply, Error> {
        let store = self.store(&request.group).await?;
        store
            .reset(request.from_now, request.change_id, &self)
            .await
            .map(|()| v1::ResetGroupReply {})
    }

    pub async fn delete(
        self,
        request: v1::DeleteGroupRequest,
    ) -> Result<v1::DeleteGroupReply, Error> {
        let existed = self.store(&request.group).await?.delete(request.change_id, &self).await?;
        self.front.metrics.groups.look_again();
        Ok(v1::DeleteGroupReply { existed })
    }

    /// The other nodes see only this one's certificate, so the caller's rights are checked here.
    async fn store(&self, group: &str) -> Result<Store, Error> {
        check_name("group", group)?;
        self.check(Role::Write, &store::partition_of(group))?;
        Ok(Store::new(self.client().await?, group))
    }

    fn check(&self, role: Role, partition: &[u8]) -> Result<(), Error> {
        self.context.pass.as_ref().map_or(Ok(()), |pass| pass.check(role, partition))
    }

    async fn client(&self) -> Result<Arc<Client>, Error> {
        self.front.own_client.get(&self.membership).await
    }
}

/// In a listing, and again in its encoded reply.
fn bytes_of(group: &v1::Group) -> usize {
    let members = group.members.iter().map(|it| size_of_val(it) + size_of_val(&it.slices[..]));
    size_of_val(group) + members.sum::<usize>() + 2 * prost::Message::encoded_len(group)
}

/// So that it needs no escaping in a metric's label, or on a terminal.
fn check_name(what: &str, name: &str) -> Result<(), Error> {
    let is_plain = |it: u8| it.is_ascii_alphanumeric() || b"-_./:@".contains(&it);
    if (1..=128).contains(&name.len()) && name.bytes().all(is_plain) {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "a {what}'s name must be from 1 to 128 letters, digits and any of -_./:@"
    )))
}
