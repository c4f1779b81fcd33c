//! One client's HTTP/2 connection. No call starts until it has shown its credentials and found room.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use flotilla_multiraft::admission::Share;
use flotilla_proto::{metadata, status_from_error};
use flotilla_security::{Need, Pass, Role, Stream};
use flotilla_types::Error;
use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper::service::{Service, service_fn};
use hyper::{Request, Response};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tonic::body::Body;
use tonic::service::Routes;
use tonic::transport::server::TcpConnectInfo;

use crate::occupancy::Place;
use crate::ration::Rationed;
use crate::security::{Caller, Revocable};
use crate::transit::{Allowances, Cargo, Leaving};
use crate::usher::Usher;

const STREAM: &str = "/flotilla.v1.Store/Stream";

pub struct Connection {
    pub routes: TowerToHyperService<Routes>,
    pub usher: Arc<Usher>,
    pub share: Arc<Share>,
    pub allowances: Allowances,
    pub addresses: TcpConnectInfo,
    /// If the node is secured.
    pub caller: Option<Caller>,
}

impl Connection {
    pub async fn serve(self, stream: Stream) -> io::Result<()> {
        let lapsed = async { Some(self.caller.as_ref()?.lapsed().await) };
        tokio::select! {
            ended = self.serve_calls(stream) => ended.map_err(io::Error::other),
            Some(why) = lapsed => Err(why),
        }
    }

    async fn serve_calls(&self, stream: Stream) -> hyper::Result<()> {
        let service = service_fn(|request| self.call(request));
        let connection = http2::Builder::new(TokioExecutor::new())
            .timer(TokioTimer::new())
            .auto_date_header(false)
            .keep_alive_interval(Duration::from_secs(60))
            .initial_connection_window_size(4 << 20)
            .initial_stream_window_size(2 << 20)
            .max_frame_size(256 << 10)
            .max_concurrent_streams(self.usher.stream_limit())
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
        let admitted = self.admit(&mut request);
        let pass = admitted.as_ref().ok().and_then(|(pass, _)| pass.clone());
        let (path, allowance) = (request.uri().path(), self.allowances.of(pass.as_ref()));
        let (cargo, is_stream) = (Cargo::of(path, pass.as_deref()), path == STREAM);
        let call = admitted.map(|(_, place)| {
            request.extensions_mut().insert(self.share.clone());
            request.extensions_mut().insert(allowance.clone());
            request.extensions_mut().insert(self.addresses.clone());
            let guard =
                |body| Revocable { body: allowance.receive(body, is_stream), pass: pass.clone() };
            (self.routes.call(request.map(guard)), place)
        });
        async move {
            let (response, place) = match call {
                Ok((response, place)) => {
                    (response.await?.map(|body| Body::new(Revocable { body, pass })), Some(place))
                }
                Err(error) => (status_from_error(error).into_http::<Body>(), None),
            };
            Ok(allowance.send(response, cargo, place))
        }
    }

    fn admit(&self, request: &mut Request<Incoming>) -> Result<(Option<Arc<Pass>>, Place), Error> {
        let need = Need::of_grpc(request.uri().path());
        let pass = self.caller.as_ref().map_or(Ok(None), |caller| caller.admit(need, request));
        let is_stranger = match &pass {
            Ok(Some(pass)) => !pass.covers_data(Role::Read),
            Ok(None) => need == Need::Nothing,
            Err(_) => true,
        };
        if !is_stranger {
            return Ok((pass?, self.usher.admit(request.uri().path())?));
        }
        self.usher.note_stranger();
        // Its call can be kept open, and its headers would take more than it is charged.
        let headers = std::mem::take(request.headers_mut());
        if let Some(pin) = headers.get(metadata::CLUSTER_ID) {
            request.headers_mut().insert(metadata::CLUSTER_ID, pin.clone());
        }
        Ok((pass?, self.usher.admit_stranger()?))
    }
}
