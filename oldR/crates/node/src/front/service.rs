//! The gRPC services: each method of `Store`, health and reflection.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{Request as Call, State};
use axum::routing::any;
use bytes::Bytes;
use flotilla_control::ABOUT_INIT;
use flotilla_proto::v1::backup_server::BackupServer;
use flotilla_proto::v1::store_server::{Store, StoreServer};
use flotilla_proto::{
    self as proto, DESCRIPTOR_SET, MAX_MESSAGE_BYTES, error_from_status, status_from_error, v1,
};
use flotilla_types::{Answer, Error, Query, Write};
use futures::stream::{BoxStream, StreamExt, TryStreamExt};
use tonic::server::NamedService;
use tonic::service::Routes;
use tonic::{Request, Response, Status, Streaming};
use tonic_health::ServingStatus;
use tonic_health::server::HealthReporter;

use super::Front;
use super::backup::BackupService;
use super::framing::{Messages, encode, respond};
use super::stream::Exchange;

type Outcome<T> = Result<Response<T>, Status>;
type Replies<T> = BoxStream<'static, Result<T, Status>>;

/// Also starts the task that keeps the health service up to date, and closes idle forwarding.
pub fn services(front: Arc<Front>) -> Routes {
    let (reporter, health) = tonic_health::server::health_reporter();
    tokio::spawn(tend(front.clone(), reporter));
    let reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(DESCRIPTOR_SET)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let reflection_v1 = reflection().build_v1().expect("the descriptors were built with us");
    let reflection_v1alpha = reflection().build_v1alpha().expect("so were these");
    let backup = BackupServer::new(BackupService::new(front.clone()));
    let lasting = Router::new()
        .route(
            "/flotilla.v1.Store/Follow",
            any(async |front, call| respond(follow(front, call).await)),
        )
        .route("/flotilla.v1.Store/Stream", any(async |front, call| respond(stream(front, call))))
        .with_state(front.clone());
    let store = StoreServer::new(StoreService(front)).max_decoding_message_size(MAX_MESSAGE_BYTES);
    Routes::from(Routes::new(store).into_axum_router().merge(lasting))
        .add_service(backup.max_decoding_message_size(MAX_MESSAGE_BYTES))
        // Anyone at all may call it.
        .add_service(health.max_decoding_message_size(1 << 10))
        // Each answer repeats its question.
        .add_service(reflection_v1.max_decoding_message_size(1 << 10))
        .add_service(reflection_v1alpha.max_decoding_message_size(1 << 10))
}

async fn tend(front: Arc<Front>, health: HealthReporter) {
    let mut reported = None;
    loop {
        let status =
            front.readiness().map_or(ServingStatus::NotServing, |()| ServingStatus::Serving);
        if reported != Some(status) {
            reported = Some(status);
            health.set_service_status("", status).await;
            health.set_service_status(StoreServer::<StoreService>::NAME, status).await;
        }
        front.forwarder.close_idle();
        front.relay.close_idle();
        front.relays.end_unread();
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

async fn follow(State(front): State<Arc<Front>>, call: Call) -> Result<Replies<Bytes>, Status> {
    let call = Request::from_http(call);
    let (context, membership) = front.context(&call).map_err(status_from_error)?;
    let wanted = Messages::new(call.into_inner()).next().await?;
    let wanted = wanted.ok_or_else(|| Status::internal("the request has no message"))?;
    let wanted = proto::decode(wanted)?;
    let replies = front.follow(&context, &membership, wanted).await.map_err(status_from_error);
    let count_refusal = move |status: &Status| {
        if matches!(error_from_status(status), Some(Error::Overloaded(_))) {
            front.metrics.follows_refused.inc();
        }
    };
    let replies = replies.inspect_err(&count_refusal)?.inspect_err(count_refusal);
    Ok(replies.map_ok(|reply| encode(&reply)).boxed())
}

fn stream(State(front): State<Arc<Front>>, call: Call) -> Result<Exchange, Status> {
    let call = Request::from_http(call);
    let (context, _) = front.context_in_any_epoch(&call).map_err(status_from_error)?;
    Ok(front.stream(context, Messages::new(call.into_inner())))
}

struct StoreService(Arc<Front>);

impl StoreService {
    async fn write<R>(&self, request: Request<R>) -> Outcome<v1::WriteReply>
    where
        Write: TryFrom<R, Error = Error>,
    {
        match self.unary(request, proto::Request::Write).await? {
            proto::Response::Written(written) => Ok(Response::new(written.into())),
            proto::Response::Answer(_) => unreachable!("a write got a read's answer"),
        }
    }

    async fn query<R>(&self, request: Request<R>) -> Result<Answer, Status>
    where
        Query: TryFrom<R, Error = Error>,
    {
        match self.unary(request, proto::Request::Read).await? {
            proto::Response::Answer(answer) => Ok(answer),
            proto::Response::Written(_) => unreachable!("a read got a write's answer"),
        }
    }

    async fn unary<R, T: TryFrom<R, Error = Error>>(
        &self,
        request: Request<R>,
        wrap: fn(T) -> proto::Request,
    ) -> Result<proto::Response, Status> {
        let (context, membership) = self.0.context(&request).map_err(status_from_error)?;
        let request = wrap(T::try_from(request.into_inner()).map_err(status_from_error)?);
        self.0.unary(&context, &membership, request).await.map_err(status_from_error)
    }
}

#[tonic::async_trait]
impl Store for StoreService {
    type FollowStream = Replies<v1::FollowReply>;
    type StreamStream = Replies<v1::StreamReply>;

    async fn get(&self, request: Request<v1::GetRequest>) -> Outcome<v1::GetReply> {
        let Answer::Item(item) = self.query(request).await? else { unreachable!("not an item") };
        Ok(Response::new(item.into()))
    }

    async fn scan(&self, request: Request<v1::ScanRequest>) -> Outcome<v1::ScanReply> {
        let Answer::Scan(page) = self.query(request).await? else { unreachable!("not a scan") };
        Ok(Response::new(page.into()))
    }

    async fn read(&self, request: Request<v1::ReadRequest>) -> Outcome<v1::ReadReply> {
        let Answer::Log(page) = self.query(request).await? else { unreachable!("not a log") };
        Ok(Response::new(page.into()))
    }

    async fn put(&self, request: Request<v1::PutRequest>) -> Outcome<v1::WriteReply> {
        self.write(request).await
    }

    async fn delete(&self, request: Request<v1::DeleteRequest>) -> Outcome<v1::WriteReply> {
        self.write(request).await
    }

    async fn increment(&self, request: Request<v1::IncrementRequest>) -> Outcome<v1::WriteReply> {
        self.write(request).await
    }

    async fn append(&self, request: Request<v1::AppendRequest>) -> Outcome<v1::WriteReply> {
        self.write(request).await
    }

    async fn trim(&self, request: Request<v1::TrimRequest>) -> Outcome<v1::WriteReply> {
        self.write(request).await
    }

    async fn set_max_age(&self, request: Request<v1::SetMaxAgeRequest>) -> Outcome<v1::WriteReply> {
        self.write(request).await
    }

    async fn batch(&self, request: Request<v1::BatchRequest>) -> Outcome<v1::WriteReply> {
        self.write(request).await
    }

    async fn follow(&self, _: Request<v1::FollowRequest>) -> Outcome<Self::FollowStream> {
        unreachable!("it has a route of its own")
    }

    async fn stream(
        &self,
        _: Request<Streaming<v1::StreamRequest>>,
    ) -> Outcome<Self::StreamStream> {
        unreachable!("it has a route of its own")
    }

    async fn routes(&self, request: Request<v1::RoutesRequest>) -> Outcome<v1::RoutesReply> {
        let routes =
            self.0.control.routes(request.get_ref().since_version).await.ok_or_else(|| {
                Status::unavailable(format!("this node is not part of a cluster yet. {ABOUT_INIT}"))
            })?;
        self.0.context(&request).map_err(status_from_error)?;
        Ok(Response::new(routes))
    }
}
