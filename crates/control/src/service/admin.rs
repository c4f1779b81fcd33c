//! The public administration service.

use flotilla_proto::v1;
use flotilla_types::ShardId;
use tonic::{Request, Response};

use super::Reply;
use crate::survey::{self, Survey};
use crate::wire::change::Kind;
use crate::{Control, LocalNode, controller};

#[tonic::async_trait]
impl<L: LocalNode> v1::admin_server::Admin for Control<L> {
    async fn status(&self, request: Request<v1::StatusRequest>) -> Reply<v1::ClusterStatus> {
        let map = self.admit(&request)?.map;
        Ok(Response::new(Survey::take(&self.0.settings.dialer, &map).await.status(&map)))
    }

    async fn locate(&self, request: Request<v1::LocateRequest>) -> Reply<v1::Location> {
        let map = self.admit(&request)?.map;
        let shard = ShardId::of(&request.get_ref().partition, map.shard_count());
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
