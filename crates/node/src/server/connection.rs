//! One client's HTTP/2 connection. No call starts until it has shown its credentials and found room.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use flotilla_http2::{Incoming, Limits};
use flotilla_multiraft::admission::{Account, Admission, Permit};
use flotilla_proto::{metadata, status_from_error};
use flotilla_security::{Need, Pass, Role, Stream};
use flotilla_types::Error;
use futures::FutureExt;
use hyper::service::Service;
use hyper::{Request, Response, StatusCode};
use hyper_util::service::TowerToHyperService;
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;
use tonic::body::Body;
use tonic::metadata::MetadataMap;
use tonic::service::Routes;
use tonic::transport::server::TcpConnectInfo;

use crate::api::grpc::framing::Messages;
use crate::api::grpc::methods::{self, Method};
use crate::api::{FINGERPRINT, Front, Origin};
use crate::server::auth::{Caller, RELAYED_FOR, Revocable};
use crate::server::grpc_rules;
use crate::server::limits::buffers::{Arriving, ConnectionBuffers, Leaving, Sheddable};
use crate::server::limits::by_pass::ByPass;
use crate::server::limits::read_limit::ReadLimited;
use crate::server::limits::screen::Screened;
use crate::server::limits::slot::ConnectionSlot;
use crate::server::limits::unary_writes;

const STREAM: &str = "/flotilla.v1.Store/Stream";
const FOLLOW: &str = "/flotilla.v1.Store/Follow";
const SUBSCRIBE: &str = "/flotilla.v1.Subscriptions/Subscribe";
const CHANGES: &str = "/flotilla.v1.Feed/Changes";
const LED_CHANGES: &str = "/flotilla.v1.Feed/LedChanges";
/// Its calls judge names by rules of their own.
const CONTROL: &str = "/flotilla.internal.v1.Control/";
const ADMIN: &str = "/flotilla.v1.Admin/";
/// Only a node is believed in these. One that is not secured takes anybody's word for it.
const NODES_HEADERS: [&str; 2] = [RELAYED_FOR, FINGERPRINT];

pub struct Connection {
    pub front: Arc<Front>,
    pub routes: TowerToHyperService<Routes>,
    pub slot: Arc<ConnectionSlot>,
    pub admission: Arc<Admission>,
    pub account: Arc<Account>,
    /// For each user that another node calls for, as if it had a connection of its own.
    pub relayed_accounts: ByPass<Arc<Account>>,
    pub buffers: ConnectionBuffers,
    /// A share apart, so that followers that are not read leave room for the connection's other calls.
    pub follow_buffers: ConnectionBuffers,
    pub addresses: TcpConnectInfo,
    /// If the node is secured.
    pub caller: Option<Caller>,
    pub has_carried_data: AtomicBool,
}

enum Refusal {
    Http(StatusCode),
    Grpc(Error),
    Misdirected(Status),
}

impl Refusal {
    fn into_response(self) -> Response<Body> {
        match self {
            Refusal::Http(status) => {
                Response::builder().status(status).body(Body::empty()).expect("it has no headers")
            }
            Refusal::Grpc(error) => status_from_error(error).into_http(),
            Refusal::Misdirected(status) => status.into_http(),
        }
    }
}

impl Connection {
    pub async fn serve(self, stream: Stream) -> io::Result<()> {
        let this = Arc::new(self);
        let mut renamed = Box::pin(this.front.renamed.notified());
        let renamed = async {
            loop {
                renamed.as_mut().await;
                renamed.set(this.front.renamed.notified());
                if this.has_carried_data.load(SeqCst) {
                    return io::Error::other("the cluster has a new name");
                }
            }
        };
        // A task of its own, so that a call wakes none of the futures that may end the connection.
        let serving = AbortOnDropHandle::new(tokio::spawn(this.clone().serve_calls(stream)));
        let lapsed = async { Some(this.caller.as_ref()?.lapsed().await) };
        tokio::select! {
            ended = serving => ended?,
            Some(why) = lapsed => Err(why),
            why = renamed => Err(why),
        }
    }

    async fn serve_calls(self: Arc<Self>, stream: Stream) -> io::Result<()> {
        let limits = Limits {
            calls: self.slot.stream_limit(),
            call_window_bytes: 2 << 20,
            connection_window_bytes: 4 << 20,
        };
        let (socket, closing) = (ReadLimited::new(stream, self.slot.clone()), &self.slot.closing);
        let service = Screened::new(|request| self.call(request), &self.slot, &self.account);
        flotilla_http2::serve(socket, limits, service, closing.cancelled()).await
    }

    fn call(
        self: &Arc<Self>,
        mut request: Request<Incoming>,
    ) -> impl Future<Output = Response<Leaving<Revocable<Body>, Option<Permit>>>> + use<> {
        if self.caller.as_ref().is_some_and(|caller| !caller.is_node()) {
            NODES_HEADERS.iter().for_each(|&name| _ = request.headers_mut().remove(name));
        }
        let user = self.caller.as_ref().and_then(|caller| caller.relayed_for(&request));
        let is_grpc = grpc_rules::check_is_grpc(&request);
        // It only says how a message would be compressed. One that is, is refused as it arrives.
        request.headers_mut().remove("grpc-encoding");
        // Before the credentials, which another cluster would refuse for good.
        let is_for_us = self.front.check_addressee(request.headers()).map_err(Refusal::Misdirected);
        let is_known = self.check_name(&request);
        // Even what is not gRPC counts against the connection's limits.
        let admitted = self.admit(&mut request, user.as_ref());
        let pass = admitted.as_ref().ok().and_then(|(pass, _)| pass.clone());
        let is_for_us = is_known.map_err(|it| self.refuse_name(it, pass.is_some())).and(is_for_us);
        let path = request.uri().path();
        let shares = if matches!(path, FOLLOW | SUBSCRIBE | CHANGES | LED_CHANGES) {
            &self.follow_buffers
        } else {
            &self.buffers
        };
        let payer = user.clone().or(pass.clone());
        let buffers = shares.of(payer.as_ref());
        let (sheddable, is_stream) = (
            Sheddable::of(path, pass.as_deref()),
            matches!(path, STREAM | SUBSCRIBE | LED_CHANGES),
        );
        let most_bytes = grpc_rules::most_bytes(path);
        let admitted =
            is_grpc.map_err(Refusal::Http).and(is_for_us).and(admitted.map_err(Refusal::Grpc));
        let admitted = admitted.map(|(_, permit)| (self.account_of(user.as_ref()), permit));
        let this = self.clone();
        // The rest waits for the first poll, which a call that is cancelled at once never gets.
        async move {
            let (account, permit) = match admitted {
                Ok(admitted) => admitted,
                Err(refusal) => {
                    drop(request);
                    let response = refusal.into_response().map(|body| Revocable { body, pass });
                    return buffers.send(response, sheddable, None);
                }
            };
            let _counted =
                match unary_writes::admit(&request, &account, this.is_forwarded(&request)).await {
                    Ok(counted) => counted,
                    Err(no_room) => {
                        drop(request);
                        let response = no_room.respond().await.map(|body| Revocable { body, pass });
                        return buffers.send(response, sheddable, Some(permit));
                    }
                };
            let origin = Origin { account, buffers: buffers.clone(), pass: pass.clone(), payer };
            let guard = |body| Revocable {
                body: buffers.receive(body, is_stream, most_bytes),
                pass: pass.clone(),
            };
            let response = this.dispatch(request.map(guard), origin).await;
            buffers.send(response.map(|body| Revocable { body, pass }), sheddable, Some(permit))
        }
    }

    fn check_name(&self, request: &Request<Incoming>) -> Result<(), Error> {
        let path = request.uri().path();
        if path.starts_with(CONTROL) {
            return Ok(());
        }
        if !path.starts_with(ADMIN) && !self.has_carried_data.load(SeqCst) {
            self.has_carried_data.store(true, SeqCst);
        }
        self.front.check_name(request.headers())
    }

    /// A secured node tells its name only to those whom it knows.
    fn refuse_name(&self, error: Error, has_pass: bool) -> Refusal {
        let Error::UnknownName { name } = error else { return Refusal::Grpc(error) };
        let name = name.filter(|_| has_pass || self.caller.is_none());
        let mut status = status_from_error(Error::UnknownName { name });
        status.metadata_mut().insert(metadata::MISDIRECTED, 1.into());
        Refusal::Misdirected(status)
    }

    fn dispatch(
        &self,
        mut request: Request<Revocable<Arriving<Incoming>>>,
        origin: Origin,
    ) -> impl Future<Output = Response<Body>> {
        let Some(method) = Method::at(request.uri().path()) else {
            request.extensions_mut().insert(origin);
            request.extensions_mut().insert(self.addresses.clone());
            return self.routes.call(request).map(|Ok(response)| response).left_future();
        };
        let (head, body) = request.into_parts();
        let context = self.front.context_of(&MetadataMap::from_headers(head.headers), origin);
        let body = Messages::new(axum::body::Body::new(body));
        self.front.answer(method, context, body).map(methods::respond).right_future()
    }

    fn account_of(&self, user: Option<&Arc<Pass>>) -> Arc<Account> {
        match user {
            Some(user) => self.relayed_accounts.get_or_make(user, || self.admission.open_account()),
            None => self.account.clone(),
        }
    }

    fn is_forwarded(&self, request: &Request<Incoming>) -> bool {
        request.headers().contains_key(RELAYED_FOR) && request.uri().path() != FOLLOW
    }

    /// `user` is whom another node has made the call for.
    fn admit(
        &self,
        request: &mut Request<Incoming>,
        user: Option<&Arc<Pass>>,
    ) -> Result<(Option<Arc<Pass>>, Permit), Error> {
        let need = Need::of_grpc(request.uri().path());
        let pass = self.caller.as_ref().map_or(Ok(None), |caller| caller.admit(need, request));
        let is_unauthenticated = match &pass {
            Ok(Some(pass)) => !pass.covers_data(Role::Read),
            Ok(None) => need == Need::Nothing,
            Err(_) => true,
        };
        if !is_unauthenticated {
            let pass = pass?;
            let payer = user.or(pass.as_ref());
            let permit = match self.is_forwarded(request) {
                true => self.slot.admit_forwarded(pass.as_ref(), payer)?,
                false => self.slot.admit(request.uri().path(), payer)?,
            };
            return Ok((pass, permit));
        }
        self.slot.note_unauthenticated();
        // Its call can be kept open, and its headers would take more than it is charged.
        let headers = std::mem::take(request.headers_mut());
        if let Some(pin) = headers.get(metadata::CLUSTER_ID) {
            request.headers_mut().insert(metadata::CLUSTER_ID, pin.clone());
        }
        Ok((pass?, self.slot.admit_unauthenticated(request.uri().path())?))
    }
}
