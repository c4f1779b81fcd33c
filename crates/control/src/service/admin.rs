//! The public administration service.

use std::time::Duration;

use flotilla_proto::v1;
use tonic::{Request, Response};

use super::Reply;
use crate::wire::change::Kind;
use crate::{Control, LocalNode, controller, survey};

/// Each call dials a shard's nodes, so a node answers at most 100 a second.
const LOCATE_COST: Duration = Duration::from_millis(10);

#[tonic::async_trait]
impl<L: LocalNode> v1::admin_server::Admin for Control<L> {
    async fn status(&self, request: Request<v1::StatusRequest>) -> Reply<v1::ClusterStatus> {
        self.admit(&request)?;
        Ok(Response::new(survey::shared(&self.0).await.status.clone()))
    }

    async fn locate(&self, request: Request<v1::LocateRequest>) -> Reply<v1::Location> {
        let map = self.admit(&request)?.map;
        let shard = map.tokens().shard_of(&request.into_inner().partition);
        self.0.locate_limiter.acquire(LOCATE_COST).await;
        Ok(Response::new(survey::locate(&self.0.settings.dialer, &map, shard).await))
    }

    async fn change_nodes(
        &self,
        request: Request<v1::ChangeNodesRequest>,
    ) -> Reply<v1::ChangeNodesReply> {
        self.admit(&request)?;
        let map_version = controller::submit(&self.0, Kind::Operator(request.into_inner())).await?;
        Ok(Response::new(v1::ChangeNodesReply { map_version }))
    }
}
