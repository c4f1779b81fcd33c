//! Calls that come one at a time, from clients that need not know where the leaders are.

use flotilla_control::Membership;
use flotilla_multiraft::Reply;
use flotilla_multiraft::admission::{Load, OVERHEAD_BYTES, Share};
use flotilla_proto::v1::call;
use flotilla_proto::{Request, Response};
use flotilla_types::{Answer, Error, Limit};
use prost::Message;
use tonic::Status;

use super::forward::Hop;
use super::{Context, Front};
use crate::host::{Call, Mailbox, authorise};
use crate::refusals::refuse;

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
        let there = |hop| self.call_peer(hop, &context.share, request.clone());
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
        if !context.share.gate().admit(call.operation.cost()) {
            return Err(refuse(Limit::Requests));
        }
        match self
            .host
            .call(
                call,
                context.deadline,
                Mailbox::for_call(context.share.clone(), &context.allowance),
            )
            .await?
        {
            Reply::Written(written) => Ok(Response::Written(written)),
            Reply::Answer(answer) => Ok(Response::Answer(answer)),
            _ => unreachable!("only a watch gets other replies"),
        }
    }

    async fn call_peer(
        &self,
        mut hop: Hop,
        share: &Share,
        request: Request,
    ) -> Result<Response, Status> {
        let query = match request {
            Request::Read(query) => query,
            Request::Write(write) => {
                let batch = flotilla_proto::v1::BatchRequest::from(write);
                let _held = self.hold(share, batch.encoded_len())?;
                let reply = hop.client.batch(hop.headers.on(batch)).await?;
                return Ok(Response::Written(reply.into_inner().into()));
            }
        };
        let _held = self.hold(share, 0)?;
        let Hop { mut client, headers } = hop;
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

    /// Admits a call that is on its way to another node, since it takes memory here too.
    fn hold<'a>(&self, share: &'a Share, bytes: usize) -> Result<Held<'a>, Status> {
        let cost = OVERHEAD_BYTES + bytes;
        if !share.gate().admit(cost) {
            return Err(flotilla_proto::status_from_error(refuse(Limit::Requests)));
        }
        Ok(Held { share, cost })
    }
}

struct Held<'a> {
    share: &'a Share,
    cost: usize,
}

impl Drop for Held<'_> {
    fn drop(&mut self) {
        self.share.release(Load::one(self.cost));
    }
}
