//! The public service for what the nodes have recorded of their callers.

use flotilla_proto::v1;
use tonic::{Request, Response};

use super::Reply;
use crate::{Control, LocalNode, oversight};

#[tonic::async_trait]
impl<L: LocalNode> v1::oversight_server::Oversight for Control<L> {
    async fn audit(&self, request: Request<v1::AuditRequest>) -> Reply<v1::AuditReply> {
        let map = self.admit(&request)?.map;
        oversight::audit(&self.0, &map, request.into_inner()).await.map(Response::new)
    }
}
