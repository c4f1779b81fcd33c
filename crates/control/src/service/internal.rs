//! The service that nodes, and `init`, call.

use flotilla_placement::ClusterMap;
use flotilla_types::{ClusterId, NodeId, ShardId};
use tonic::{Request, Response, Status};

use super::Reply;
use crate::wire::introduction::Allegiance;
use crate::wire::{self, Empty};
use crate::{Control, LocalNode, Membership, blocking, controller, join, spread, survey};

#[tonic::async_trait]
impl<L: LocalNode> wire::control_server::Control for Control<L> {
    async fn probe(&self, _: Request<Empty>) -> Reply<wire::Introduction> {
        let seat = self.0.seat.clone();
        let promised = blocking(move || seat.promised()).await.map(Allegiance::Promised);
        let member = self.0.seat.membership().map(|Membership { map, .. }| {
            Allegiance::Member(wire::Founded {
                cluster: map.cluster().0,
                shards: map.shard_count(),
            })
        });
        Ok(Response::new(wire::Introduction {
            node: Some(self.0.describe()),
            join: self.0.settings.join.clone(),
            waiting: self.0.waiting.lock().iter().cloned().collect(),
            allegiance: member.or(promised),
        }))
    }

    async fn promise(&self, request: Request<wire::Proposal>) -> Reply<Empty> {
        let wire::Proposal { round, map } = request.into_inner();
        self.0.change_seat(move |seat| seat.promise(round, ClusterMap::decode(&map)?)).await?;
        Ok(Response::new(Empty {}))
    }

    async fn found(&self, request: Request<wire::Ballot>) -> Reply<Empty> {
        let cluster = ClusterId(request.get_ref().cluster);
        self.0.change_seat(move |seat| seat.found(cluster)).await?;
        Ok(Response::new(Empty {}))
    }

    async fn join(&self, request: Request<wire::Newcomer>) -> Reply<wire::MapUpdate> {
        join::welcome(&self.0, request.into_inner()).await.map(Response::new)
    }

    async fn invite(&self, request: Request<wire::Invitation>) -> Reply<Empty> {
        join::invited(&self.0, request.into_inner().addr);
        Ok(Response::new(Empty {}))
    }

    async fn fetch_map(&self, request: Request<wire::MapVersion>) -> Reply<wire::MapUpdate> {
        let map = self.admit(&request)?.map;
        Ok(Response::new(spread::update(&self.0.seat, &map, request.get_ref().version)))
    }

    async fn report(&self, request: Request<Empty>) -> Reply<wire::NodeReport> {
        let me = self.admit(&request)?.node;
        Ok(Response::new(survey::own_report(&self.0.local, me).await))
    }

    async fn report_shard(&self, request: Request<wire::Shard>) -> Reply<wire::ShardReport> {
        self.admit(&request)?;
        let ids = |nodes: &[NodeId]| nodes.iter().map(|node| node.0).collect();
        let report = self.0.local.shard_report(ShardId(request.get_ref().id)).await;
        Ok(Response::new(report.map_or_else(Default::default, |report| wire::ShardReport {
            leader: report.leader.unwrap_or_default().0,
            term: report.term,
            voters: ids(&report.voters),
            learners: ids(&report.learners),
        })))
    }

    async fn submit(&self, request: Request<wire::Change>) -> Reply<wire::MapVersion> {
        self.admit(&request)?;
        let change =
            request.into_inner().kind.ok_or(Status::invalid_argument("the change is empty"))?;
        Ok(Response::new(wire::MapVersion { version: controller::accept(&self.0, change).await? }))
    }
}
