//! One client's HTTP/2 connection. No call starts until it has shown its credentials and found room.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use flotilla_proto::status_from_error;
use flotilla_security::{Need, Stream};
use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper::service::{Service, service_fn};
use hyper::{HeaderMap, Request, Response};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tonic::body::Body;
use tonic::service::Routes;
use tonic::transport::server::TcpConnectInfo;

use crate::admission::Share;
use crate::occupancy::Place;
use crate::ration::Rationed;
use crate::security::{Caller, until_revoked};
use crate::transit::{Allowance, Cargo, Leaving};
use crate::usher::Usher;

pub struct Connection {
    pub routes: TowerToHyperService<Routes>,
    pub usher: Arc<Usher>,
    pub share: Arc<Share>,
    pub allowance: Arc<Allowance>,
    pub addresses: TcpConnectInfo,
    /// If the node is secured.
    pub caller: Option<Caller>,
}

impl Connection {
    pub async fn serve(self, stream: Stream) -> hyper::Result<()> {
        let service = service_fn(|request| self.call(request));
        let connection = http2::Builder::new(TokioExecutor::new())
            .timer(TokioTimer::new())
            .auto_date_header(false)
            .keep_alive_interval(Duration::from_secs(60))
            .initial_connection_window_size(4 << 20)
            .initial_stream_window_size(2 << 20)
            .max_frame_size(256 << 10)
            // Each follower is a stream.
            .max_concurrent_streams(8192)
            .max_pending_accept_reset_streams(8192)
            .max_send_buf_size(128 << 10)
            .serve_connection(TokioIo::new(Rationed::new(stream, self.usher.clone())), service);
        let mut connection = std::pin::pin!(connection);
        if let Some(ended) = self.usher.closing.run_until_cancelled(connection.as_mut()).await {
            return ended;
        }
        connection.as_mut().graceful_shutdown();
        connection.await
    }

    fn call(
        &self,
        mut request: Request<Incoming>,
    ) -> impl Future<Output = Result<Response<Leaving<Option<Place>>>, Infallible>> + use<> {
        let (need, cargo) = (Need::of_grpc(request.uri().path()), Cargo::of(request.uri().path()));
        let pass = self.caller.as_ref().map_or(Ok(None), |caller| caller.admit(need, &mut request));
        if need == Need::Nothing || pass.is_err() {
            self.usher.note_stranger();
            // A health check can be kept open, and its headers would take more than it is charged.
            *request.headers_mut() = HeaderMap::new();
        }
        let call = pass.and_then(|pass| {
            let place = self.usher.admit(request.uri().path())?;
            request.extensions_mut().insert(self.share.clone());
            request.extensions_mut().insert(self.allowance.clone());
            request.extensions_mut().insert(self.addresses.clone());
            Ok((self.routes.call(request.map(|body| self.allowance.receive(body))), pass, place))
        });
        let allowance = self.allowance.clone();
        async move {
            let (response, place) = match call {
                Ok((response, pass, place)) => {
                    (response.await?.map(|body| until_revoked(body, pass)), Some(place))
                }
                Err(error) => (status_from_error(error).into_http::<Body>(), None),
            };
            Ok(allowance.send(response, cargo, place))
        }
    }
}
