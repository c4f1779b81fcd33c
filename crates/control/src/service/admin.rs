//! The public administration service.

use std::sync::Arc;
use std::time::Duration;

use flotilla_proto::{status_from_error, v1};
use flotilla_security::{Pass, Role};
use flotilla_types::limits;
use prost::Message;
use tonic::{Request, Response, Status};

use super::Reply;
use crate::max_ages::HistoryLimit;
use crate::wire::change::Kind;
use crate::{Control, LocalNode, controller, hold, max_ages, racks, rebalance, survey, upgrade};

/// Enough to remove every rule, and set as many others.
const MAX_AGES_REQUEST_BYTES: usize = 4 * limits::MAX_AGE_RULE_BYTES;
/// Each makes a TLS handshake with every node of the directory, even if its caller hangs up at once.
const RULE_CHANGE_COST: Duration = Duration::from_millis(25);

#[tonic::async_trait]
impl<L: LocalNode> v1::admin_server::Admin for Control<L> {
    async fn status(&self, request: Request<v1::StatusRequest>) -> Reply<v1::ClusterStatus> {
        self.admit(&request)?;
        Ok(Response::new(survey::shared(&self.0).await.status.clone()))
    }

    async fn locate(&self, request: Request<v1::LocateRequest>) -> Reply<v1::Location> {
        let map = self.admit(&request)?.map;
        let shard = map.tokens().shard_of(&request.into_inner().partition);
        self.0.locate_limiter.acquire(survey::LOCATE_COST).await;
        Ok(Response::new(survey::locate(&self.0.settings.dialer, &map, shard).await))
    }

    async fn purge(&self, request: Request<v1::PurgeRequest>) -> Reply<v1::PurgeReply> {
        let (map, dialer) = (self.admit(&request)?.map, &self.0.settings.dialer);
        let tickets = request.get_ref().tickets.clone();
        let mut reply = crate::purge::ask_all(dialer, &map, tickets, false).await;
        if reply.done {
            // A node may have joined since.
            let map = self.admit(&request)?.map;
            reply = crate::purge::ask_all(dialer, &map, reply.tickets, true).await;
        }
        Ok(Response::new(reply))
    }

    async fn give_up_damage(
        &self,
        request: Request<v1::GiveUpDamageRequest>,
    ) -> Reply<v1::GiveUpDamageReply> {
        if survey::present(&self.admit(&request)?.map).count() > 1 {
            return Err(Status::failed_precondition(
                "a damaged replica is refilled from the others, so only a cluster of one node gives \
                 data up. Bring back any node that is down, and `flotilla status` shows the repair",
            ));
        }
        self.0.local.give_up_damage(request.into_inner()).await.map(Response::new)
    }

    async fn top(&self, request: Request<v1::TopRequest>) -> Reply<v1::TopReply> {
        self.admit(&request)?;
        let pass = request.extensions().get::<Arc<Pass>>().cloned();
        let reply = self.busiest(request.into_inner(), pass.as_deref()).await;
        reply.map(Response::new).ok_or_else(|| Status::unavailable("the node has been removed"))
    }

    async fn finalize_upgrade(
        &self,
        request: Request<v1::FinalizeUpgradeRequest>,
    ) -> Reply<v1::FinalizeUpgradeReply> {
        self.admit_change(&request)?;
        Ok(Response::new(v1::FinalizeUpgradeReply { format: upgrade::finalize(&self.0).await?.0 }))
    }

    async fn change_nodes(
        &self,
        request: Request<v1::ChangeNodesRequest>,
    ) -> Reply<v1::ChangeNodesReply> {
        self.admit_change(&request)?;
        let map_version = controller::submit(&self.0, Kind::Operator(request.into_inner())).await?;
        Ok(Response::new(v1::ChangeNodesReply { map_version }))
    }

    async fn hold(&self, request: Request<v1::HoldRequest>) -> Reply<v1::HoldReply> {
        self.admit_change(&request)?;
        controller::submit(&self.0, Kind::Hold(request.into_inner())).await?;
        hold::reply(&self.0.member().map).map(Response::new)
    }

    async fn release(&self, request: Request<v1::ReleaseRequest>) -> Reply<v1::ReleaseReply> {
        self.admit_change(&request)?;
        controller::submit(&self.0, Kind::Release(request.into_inner())).await?;
        Ok(Response::new(v1::ReleaseReply {}))
    }

    async fn rebalance(&self, request: Request<v1::RebalanceRequest>) -> Reply<v1::RebalanceReply> {
        self.admit_change(&request)?;
        rebalance::watch::on_request(&self.0, request.get_ref().dry_run).await.map(Response::new)
    }

    async fn set_racks(
        &self,
        request: Request<v1::SetRacksRequest>,
    ) -> Reply<v1::ChangeNodesReply> {
        self.admit_change(&request)?;
        racks::check_names(request.get_ref())?;
        let map_version = controller::submit(&self.0, Kind::Racks(request.into_inner())).await?;
        Ok(Response::new(v1::ChangeNodesReply { map_version }))
    }

    async fn set_max_ages(
        &self,
        request: Request<v1::SetMaxAgesRequest>,
    ) -> Reply<v1::SetMaxAgesReply> {
        self.admit_change(&request)?;
        let pass = request.extensions().get::<Arc<Pass>>();
        if let Some(pass) = pass {
            let mut prefixes = request.get_ref().rules.iter().map(|rule| &rule.prefix);
            prefixes.try_for_each(|it| pass.check(Role::Write, it)).map_err(status_from_error)?;
        }
        check_size(request.get_ref())?;
        if pass.is_some_and(|pass| !pass.covers_data(Role::Admin)) {
            self.0.rules_limiter.acquire(RULE_CHANGE_COST).await;
        }
        let map_version = if let Some(history) = self.0.local.max_age_history().await {
            let user = pass.filter(|pass| !pass.covers_data(Role::Admin));
            let limit = match user {
                Some(_) => HistoryLimit::User,
                None => HistoryLimit::Cluster(self.0.settings.max_age_history_bytes),
            };
            let is_theirs = |prefix: &[u8]| user.is_none_or(|it| it.allows(Role::Write, prefix));
            let bytes_with = |list: &_| history.bytes_with(list, is_theirs);
            max_ages::submit_limited(&self.0, request.get_ref().clone(), limit, bytes_with).await?
        } else {
            controller::submit(&self.0, Kind::MaxAges(request.into_inner())).await?
        };
        Ok(Response::new(v1::SetMaxAgesReply { map_version }))
    }

    async fn confirm_max_ages(
        &self,
        request: Request<v1::SetMaxAgesRequest>,
    ) -> Reply<v1::SetMaxAgesReply> {
        self.admit_change(&request)?;
        check_size(request.get_ref())?;
        let change = Kind::ConfirmedMaxAges(request.into_inner());
        let map_version = controller::submit(&self.0, change).await?;
        Ok(Response::new(v1::SetMaxAgesReply { map_version }))
    }

    async fn max_ages(&self, request: Request<v1::MaxAgesRequest>) -> Reply<v1::MaxAgesReply> {
        self.admit(&request)?;
        let mut reply = max_ages::report(&self.0).await?;
        if let Some(pass) = request.extensions().get::<Arc<Pass>>() {
            reply.rules.retain(|rule| pass.overlaps(&rule.prefix));
            reply.proposed.retain(|rule| pass.overlaps(&rule.prefix));
        }
        Ok(Response::new(reply))
    }
}

/// So that a request which could never be granted takes no room in the controller's queue.
pub(super) fn check_size(request: &v1::SetMaxAgesRequest) -> Result<(), Status> {
    if request.encoded_len() > MAX_AGES_REQUEST_BYTES {
        return Err(Status::invalid_argument("there are too many rules, or they are too long"));
    }
    Ok(())
}
