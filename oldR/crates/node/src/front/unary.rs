//! Calls that come one at a time, from clients that need not know where the leaders are.

use flotilla_control::Membership;
use flotilla_multiraft::Reply;
use flotilla_multiraft::admission::{Account, OVERHEAD_BYTES, Permit};
use flotilla_proto::v1::call;
use flotilla_proto::{Request, Response};
use flotilla_types::{Answer, Error, NodeId};
use prost::Message;
use tonic::Status;

use super::forward::Hop;
use super::{Context, Front};
use crate::host::{Call, Mailbox, authorise};
use crate::limits::refusals::refuse;

impl Front {
    pub(super) async fn unary(
        &self,
        context: &Context,
        membership: &Membership,
        request: Request,
    ) -> Result<Response, Error> {
        // Before any forwarding, since the leader then sees only this node's certificate.
        authorise(context.pass.as_deref(), &request)?;
        let tokens = membership.map.tokens();
        let here = || self.call_host(context, Call::new(0, request.clone(), tokens));
        let there = |hop| self.call_peer(hop, &context.account, request.clone());
        let shard = tokens.shard_of(request.partition());
        match self.at_leader(&self.forwarder, context, membership, shard, here, there).await {
            Err(Error::Interrupted) if matches!(request, Request::Read(_)) => {
                Err(Error::DeadlinePassed)
            }
            result => result,
        }
    }

    pub(super) async fn call_host(&self, context: &Context, call: Call) -> Result<Response, Error> {
        self.host.check_running()?;
        let admitted = context.account.admit(call.operation.cost()).map_err(refuse)?;
        let mailbox = Mailbox::for_call(&context.buffers);
        match self.host.call(call, admitted, context.deadline, mailbox).await? {
            Reply::Written(written) => Ok(Response::Written(written)),
            Reply::Answer(answer) => Ok(Response::Answer(answer)),
            _ => unreachable!("only a watch gets other replies"),
        }
    }

    async fn call_peer(
        &self,
        mut hop: Hop,
        account: &Account,
        request: Request,
    ) -> Result<Response, Status> {
        let query = match request {
            Request::Read(query) => query,
            Request::Write(write) => {
                let batch = flotilla_proto::v1::BatchRequest::from(write);
                let _held = hold(account, hop.node, batch.encoded_len())?;
                let reply = hop.client.batch(hop.headers.on(batch)).await?;
                return Ok(Response::Written(reply.into_inner().into()));
            }
        };
        let _held = hold(account, hop.node, 0)?;
        let Hop { mut client, headers, .. } = hop;
        Ok(Response::Answer(match query.into() {
            call::Request::Get(get) => {
                Answer::Item(client.get(headers.on(get)).await?.into_inner().into())
            }
            call::Request::Scan(scan) => {
                Answer::Scan(client.scan(headers.on(scan)).await?.into_inner().into())
            }
            call::Request::Read(read) => {
                Answer::Log(client.read(headers.on(read)).await?.into_inner().into())
            }
            _ => unreachable!("a query is a get, a scan or a read"),
        }))
    }
}

/// Admits a call that is on its way to another node, since it takes memory here too.
fn hold(account: &Account, leader: NodeId, bytes: usize) -> Result<[Permit; 2], Status> {
    let admitted = account.forward(leader, OVERHEAD_BYTES + bytes);
    admitted.map_err(|limit| flotilla_proto::status_from_error(refuse(limit)))
}
