//! The public service for the cluster's users.

use std::sync::Arc;

use flotilla_proto::v1;
use flotilla_security::Pass;
use tonic::{Request, Response};

use super::Reply;
use crate::{Control, LocalNode, users};

#[tonic::async_trait]
impl<L: LocalNode> v1::users_server::Users for Control<L> {
    async fn change_users(
        &self,
        request: Request<v1::ChangeUsersRequest>,
    ) -> Reply<v1::ChangeUsersReply> {
        self.admit_change(&request)?;
        let caller = request.extensions().get::<Arc<Pass>>().cloned();
        users::change(&self.0, request.into_inner(), caller.as_deref()).await.map(Response::new)
    }

    async fn list_users(
        &self,
        request: Request<v1::ListUsersRequest>,
    ) -> Reply<v1::ListUsersReply> {
        self.admit(&request)?;
        users::list(&self.0).await.map(Response::new)
    }
}
