//! One client's HTTP/2 connection. No call starts until it has shown its credentials and found room.

use std::io;
use std::sync::Arc;

use flotilla_http2::{Incoming, Limits};
use flotilla_multiraft::admission::Share;
use flotilla_proto::{metadata, status_from_error};
use flotilla_security::{Need, Pass, Role, Stream};
use flotilla_types::Error;
use hyper::service::Service;
use hyper::{Request, Response};
use hyper_util::service::TowerToHyperService;
use tokio_util::task::AbortOnDropHandle;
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
        let this = Arc::new(self);
        // A task of its own, so that a call wakes none of the futures that may end the connection.
        let serving = AbortOnDropHandle::new(tokio::spawn(this.clone().serve_calls(stream)));
        let lapsed = async { Some(this.caller.as_ref()?.lapsed().await) };
        tokio::select! {
            ended = serving => ended?,
            Some(why) = lapsed => Err(why),
        }
    }

    async fn serve_calls(self: Arc<Self>, stream: Stream) -> io::Result<()> {
        let limits = Limits {
            calls: self.usher.stream_limit(),
            call_window_bytes: 2 << 20,
            connection_window_bytes: 4 << 20,
        };
        let (socket, closing) = (Rationed::new(stream, self.usher.clone()), &self.usher.closing);
        flotilla_http2::serve(socket, limits, |request| self.call(request), closing.cancelled())
            .await
    }

    fn call(
        &self,
        mut request: Request<Incoming>,
    ) -> impl Future<Output = Response<Leaving<Revocable<Body>, Option<Place>>>> + use<> {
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
                    let Ok(response) = response.await;
                    (response, Some(place))
                }
                Err(error) => (status_from_error(error).into_http::<Body>(), None),
            };
            allowance.send(response.map(|body| Revocable { body, pass }), cargo, place)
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
