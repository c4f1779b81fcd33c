//! The public service for what the nodes have recorded of their callers.

use std::sync::Arc;

use flotilla_proto::v1;
use flotilla_security::Pass;
use tonic::{Request, Response, Status};

use super::Reply;
use crate::{Control, LocalNode, oversight};

#[tonic::async_trait]
impl<L: LocalNode> v1::oversight_server::Oversight for Control<L> {
    async fn audit(&self, request: Request<v1::AuditRequest>) -> Reply<v1::AuditReply> {
        let map = self.admit(&request)?.map;
        oversight::audit(&self.0, &map, request.into_inner()).await.map(Response::new)
    }

    async fn list_slow(&self, request: Request<v1::ListSlowRequest>) -> Reply<v1::ListSlowReply> {
        self.admit(&request)?;
        let pass = request.extensions().get::<Arc<Pass>>().cloned();
        let reply = self.slow_requests(request.into_inner(), pass.as_deref()).await;
        reply.map(Response::new).ok_or_else(|| Status::unavailable("the node has been removed"))
    }
}
