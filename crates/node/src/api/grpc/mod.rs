//! The gRPC services: each method of `Store`, health and reflection.

mod backup;
pub mod encoded_replies;
pub mod framing;
mod groups;
mod health;
mod listing;
pub mod methods;
mod read_many;
mod subscribing;
pub mod unary;
mod write_many;

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use axum::Router;
use axum::extract::Request;
use axum::response::IntoResponse;
use axum::routing::any;
use flotilla_proto::v1::backup_server::BackupServer;
use flotilla_proto::v1::store_server;
use flotilla_proto::{DESCRIPTOR_SET, MAX_MESSAGE_BYTES};
use futures::stream::BoxStream;
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use tonic::Status;
use tonic::service::Routes;
use tonic_health::ServingStatus;
use tonic_health::server::HealthReporter;

use self::backup::BackupService;
use self::framing::respond;
use super::Front;

type Replies<T> = BoxStream<'static, Result<T, Status>>;

/// All but the [rows](super::rows), and the other [unary methods](methods) of `Store`.
/// Also starts the task that keeps the health service up to date, and closes idle forwarding.
pub fn services(front: Arc<Front>) -> Routes {
    let reporter = HealthReporter::new();
    let health = health::service(reporter.clone());
    tokio::spawn(tend(front.clone(), reporter));
    tokio::spawn(crate::groups::metrics::keep_up_to_date(front.clone()));
    let backup = BackupServer::new(BackupService::new(front.clone()));
    let lasting = Router::new()
        .route(
            "/flotilla.v1.Store/Follow",
            any(async |front, call| respond(subscribing::follow(front, call).await)),
        )
        .route(
            "/flotilla.v1.Subscriptions/Subscribe",
            any(async |front, call| respond(subscribing::subscribe(front, call).await)),
        )
        .route(
            "/flotilla.v1.Feed/Changes",
            any(async |front, call| respond(subscribing::changes(front, call).await)),
        )
        .route(
            "/flotilla.v1.Feed/LedChanges",
            any(async |front, call| respond(subscribing::led_changes(front, call))),
        )
        .route("/grpc.reflection.v1.ServerReflection/{*method}", any(reflect))
        .route("/grpc.reflection.v1alpha.ServerReflection/{*method}", any(reflect))
        .merge(groups::routes())
        .with_state(front.clone());
    Routes::from(Routes::default().into_axum_router().merge(lasting))
        .add_service(backup.max_decoding_message_size(MAX_MESSAGE_BYTES))
        .add_service(health)
}

/// The descriptors are decoded at the first call, since that takes milliseconds of every start.
async fn reflect(call: Request) -> impl IntoResponse {
    static SERVICES: LazyLock<Routes> = LazyLock::new(|| {
        let reflection = || {
            tonic_reflection::server::Builder::configure()
                .register_encoded_file_descriptor_set(DESCRIPTOR_SET)
                .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
        };
        Routes::new(reflection().build_v1().expect("the descriptors were built with us"))
            .add_service(reflection().build_v1alpha().expect("so were these"))
    });
    TowerToHyperService::new(SERVICES.clone()).call(call).await
}

async fn tend(front: Arc<Front>, health: HealthReporter) {
    let mut reported = None;
    loop {
        let status =
            front.readiness().map_or(ServingStatus::NotServing, |()| ServingStatus::Serving);
        if reported != Some(status) {
            reported = Some(status);
            health.set_service_status("", status).await;
            health.set_service_status(store_server::SERVICE_NAME, status).await;
        }
        front.forwarder.close_idle();
        front.relay.close_idle();
        front.subscriber.close_idle();
        front.relays.end_unread();
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}
