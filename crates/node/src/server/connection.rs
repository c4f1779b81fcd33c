//! One client's HTTP/2 connection. No call starts until it has shown its credentials and found room.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use flotilla_http2::{Incoming, Limits};
use flotilla_multiraft::admission::{Account, Admission, Permit};
use flotilla_proto::{metadata, status_from_error};
use flotilla_security::{FROM_NODE, Need, Pass, Role, Stream};
use flotilla_types::Error;
use futures::FutureExt;
use futures::future::BoxFuture;
use http_body_util::Full;
use hyper::service::Service;
use hyper::{Request, Response, StatusCode};
use hyper_util::service::TowerToHyperService;
use tonic::Status;
use tonic::body::Body;
use tonic::metadata::MetadataMap;
use tonic::service::Routes;
use tonic::transport::server::TcpConnectInfo;

use crate::api::grpc::framing::Messages;
use crate::api::grpc::methods::{self, Method};
use crate::api::rows::Terms;
use crate::api::{DEFAULT_TIMEOUT, FINGERPRINT, Front, Origin, Shown, parse_timeout};
use crate::audit::AuditedCall;
use crate::server::auth::{Caller, RELAYED_FOR, Revocable};
use crate::server::client::Client;
use crate::server::grpc_rules;
use crate::server::limits::buffers::{Buffers, ConnectionBuffers, Leaving, Sheddable};
use crate::server::limits::by_pass::ByPass;
use crate::server::limits::read_limit::ReadLimit;
use crate::server::limits::slot::ConnectionSlot;
use crate::server::rounds::{Http2, Rounds, Served};
use crate::server::wire::Wire;

pub const STREAM: &str = "/flotilla.v1.Store/Stream";
const ROUTES: &str = "/flotilla.v1.Store/Routes";
const FOLLOW: &str = "/flotilla.v1.Store/Follow";
const SUBSCRIBE: &str = "/flotilla.v1.Subscriptions/Subscribe";
const CHANGES: &str = "/flotilla.v1.Feed/Changes";
const LED_CHANGES: &str = "/flotilla.v1.Feed/LedChanges";
const CONSUME: &str = "/flotilla.v1.Groups/Consume";
/// Its calls judge names by rules of their own.
const CONTROL: &str = "/flotilla.internal.v1.Control/";
const ADMIN: &str = "/flotilla.v1.Admin/";
/// Only a node is believed in these. One that is not secured takes anybody's word for it.
const NODES_HEADERS: [&str; 4] = [RELAYED_FOR, metadata::CREDENTIAL, FROM_NODE, FINGERPRINT];

pub struct Connection {
    pub front: Arc<Front>,
    pub routes: TowerToHyperService<Routes>,
    pub slot: Arc<ConnectionSlot>,
    pub admission: Arc<Admission>,
    /// For the calls that are no user's.
    pub account: Arc<Account>,
    /// For each user who calls on it, or whom another node calls for, as if it had a connection of its own.
    pub users_accounts: ByPass<Arc<Account>>,
    pub buffers: ConnectionBuffers,
    /// A share apart, so that followers that are not read leave room for the connection's other calls.
    pub follow_buffers: ConnectionBuffers,
    pub addresses: TcpConnectInfo,
    /// If the node is secured.
    pub caller: Option<Caller>,
    pub has_carried_data: AtomicBool,
}

pub type Answer = Leaving<Revocable<Body>, Option<Permit>>;

/// What a call's headers come to.
pub struct Checked {
    pub origin: Origin,
    pub sheddable: Sheddable,
    /// The call's own room.
    pub permit: Result<Permit, Refusal>,
}

pub enum Refusal {
    Http(StatusCode),
    Grpc(Error),
    Misdirected(Status),
}

impl Refusal {
    pub fn into_response(self) -> Response<Body> {
        match self {
            Refusal::Http(status) => {
                Response::builder().status(status).body(Body::empty()).expect("it has no headers")
            }
            Refusal::Grpc(error) => status_from_error(error).into_http(),
            Refusal::Misdirected(status) => status.into_http(),
        }
    }
}

impl Origin {
    /// For a call that has been given no room.
    pub fn refuse(
        &self,
        refusal: Response<Body>,
        sheddable: Sheddable,
    ) -> BoxFuture<'static, Response<Answer>> {
        let refusal = refusal.map(|body| Revocable { body, pass: self.pass.clone() });
        std::future::ready(self.buffers.clone().send(refusal, sheddable, None)).boxed()
    }
}

impl Connection {
    pub async fn serve(self, stream: Stream, rounds: &Rounds) -> io::Result<()> {
        let this = Arc::new(self);
        match this.caller.as_ref().map(Caller::pass_for_data) {
            Some(None) => {}
            pass => this.slot.welcome(pass.flatten().as_ref()),
        }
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
        let lapsed = async { Some(this.caller.as_ref()?.lapsed().await) };
        tokio::select! {
            ended = rounds.serve(this.clone().open(stream)?) => ended,
            Some(why) = lapsed => Err(why),
            why = renamed => Err(why),
        }
    }

    fn open(self: Arc<Self>, stream: Stream) -> io::Result<Box<Served>> {
        let limits = Limits {
            calls: self.slot.stream_limit(),
            call_window_bytes: 2 << 20,
            connection_window_bytes: 4 << 20,
        };
        let wire = Wire::new(stream, ReadLimit::new(self.slot.clone()))?;
        let closing = self.slot.closing.clone().cancelled_owned();
        Ok(Box::new(Served { wire, http2: Http2::new(limits, Client::new(self), closing) }))
    }

    /// For a call that is not a row.
    pub fn call(
        self: &Arc<Self>,
        mut request: Request<Incoming>,
    ) -> BoxFuture<'static, Response<Answer>> {
        let Checked { origin, sheddable, permit } = self.check(&mut request);
        let permit = match permit {
            Ok(permit) => permit,
            Err(refusal) => return origin.refuse(refusal.into_response(), sheddable),
        };
        let this = self.clone();
        // The rest waits for the first poll, which a call that is cancelled at once never gets.
        Box::pin(async move {
            let (buffers, pass) = (origin.buffers.clone(), origin.pass.clone());
            let (head, body) = request.into_parts();
            let path = head.uri.path();
            let is_stream = matches!(path, SUBSCRIBE | LED_CHANGES | CONSUME);
            let body = buffers.receive(body, is_stream, grpc_rules::most_bytes(path));
            let mut body = Revocable { body, pass: pass.clone() };
            let timeout = head.headers.get("grpc-timeout").and_then(|it| it.to_str().ok());
            let patience = timeout.and_then(parse_timeout).unwrap_or(DEFAULT_TIMEOUT) / 2;
            let response = match this.front.errands.admit(path, &origin, &mut body, patience).await
            {
                Ok(turn) => {
                    let body = match &turn {
                        Some((_, request)) => Body::new(Full::new(request.clone())),
                        None => Body::new(body),
                    };
                    this.dispatch(Request::from_parts(head, body), origin).await
                }
                Err(refusal) => refusal.into_http(),
            };
            buffers.send(response.map(|body| Revocable { body, pass }), sheddable, Some(permit))
        })
    }

    /// Takes out of the request whatever nothing behind this may see.
    pub fn check<B>(&self, request: &mut Request<B>) -> Checked {
        if !self.may_be_node() {
            NODES_HEADERS.iter().for_each(|&name| _ = request.headers_mut().remove(name));
        }
        let header = |name| request.headers().get(name).map(|it| it.as_bytes());
        let shown = header(metadata::CREDENTIAL).map(Shown::Credential);
        let user =
            shown.or(header(RELAYED_FOR).map(Shown::Name)).map_or(Ok(None), |it| self.judge(it));
        let is_grpc = grpc_rules::check_is_grpc(request);
        // It only says how a message would be compressed. One that is, is refused as it arrives.
        request.headers_mut().remove("grpc-encoding");
        // Before the credentials, which another cluster would refuse for good.
        let is_for_us = self.front.check_addressee(request.headers()).map_err(Refusal::Misdirected);
        let is_known = self.check_name(request);
        // Even what is not gRPC counts against the connection's limits.
        let admitted = self.admit(request, user);
        let pass = admitted.as_ref().ok().and_then(|(pass, _)| pass.clone());
        let is_for_us = is_known.map_err(|it| self.refuse_name(it, pass.is_some())).and(is_for_us);
        let path = request.uri().path();
        let shares = if matches!(path, FOLLOW | SUBSCRIBE | CHANGES | LED_CHANGES | CONSUME) {
            &self.follow_buffers
        } else {
            &self.buffers
        };
        let buffers = shares.of(pass.as_ref());
        let sheddable = Sheddable::of(path, pass.as_deref());
        let admitted =
            is_grpc.map_err(Refusal::Http).and(is_for_us).and(admitted.map_err(Refusal::Grpc));
        let origin =
            Origin { account: self.account_of(pass.as_ref()), buffers, pass, from: self.from() };
        Checked { origin, sheddable, permit: admitted.map(|(_, permit)| permit) }
    }

    /// For a call whose headers are those of one that has passed [the checks](Self::check).
    pub fn admit_again(
        &self,
        Terms { context, is_forwarded, .. }: &Terms,
    ) -> Result<Permit, BoxFuture<'static, Response<Answer>>> {
        let permit = match is_forwarded {
            true => self.slot.admit_relayed(context.pass.as_ref()),
            false => self.slot.admit_another(context.pass.as_ref()),
        };
        permit.map_err(|error| {
            let crate::api::Context { account, buffers, pass, from, .. } = context.clone();
            let refusal = Refusal::Grpc(error).into_response();
            Origin { account, buffers, pass, from }.refuse(refusal, Sheddable::Yes)
        })
    }

    /// What a user's calls are charged to.
    pub fn room_of(&self, pass: Option<&Arc<Pass>>) -> (Arc<Account>, Buffers) {
        (self.account_of(pass), self.buffers.of(pass))
    }

    fn from(&self) -> Option<IpAddr> {
        self.addresses.remote_addr().map(|it| it.ip())
    }

    pub fn may_be_node(&self) -> bool {
        self.caller.as_ref().is_none_or(Caller::is_node)
    }

    /// The pass of the user for whom the node at the other end makes a call. `None` if it is for no user.
    pub fn judge(&self, shown: Shown) -> Result<Option<Arc<Pass>>, Error> {
        let security = self.caller.as_ref().and_then(Caller::judge);
        security.map_or(Ok(None), |security| self.front.judge(security, shown))
    }

    fn check_name<B>(&self, request: &Request<B>) -> Result<(), Error> {
        let path = request.uri().path();
        if path.starts_with(CONTROL) {
            return Ok(());
        }
        if !path.starts_with(ADMIN) && !self.has_carried_data.load(SeqCst) {
            self.has_carried_data.store(true, SeqCst);
        }
        self.front.check_name(request.headers())?;
        // An operator must be able to see which history a node is of.
        if path.starts_with(ADMIN) || path == ROUTES {
            return Ok(());
        }
        self.front.check_doubts(request.headers())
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
        mut request: Request<Body>,
        origin: Origin,
    ) -> impl Future<Output = Response<Body>> {
        let Some(method) = Method::at(request.uri().path()) else {
            let audited =
                AuditedCall::of(request.uri().path(), origin.pass.as_deref(), origin.from);
            request.extensions_mut().insert(origin);
            request.extensions_mut().insert(self.addresses.clone());
            let request = request.map(|body| match &audited {
                Some(call) => call.watch(body),
                None => body,
            });
            let answer = self.routes.call(request).map(|Ok(response)| match audited {
                Some(call) => call.finish(response),
                None => response,
            });
            return answer.left_future();
        };
        let (head, body) = request.into_parts();
        let context = self.front.context_of(&MetadataMap::from_headers(head.headers), origin);
        let body = Messages::new(axum::body::Body::new(body));
        self.front.answer(method, context, body).map(methods::respond).right_future()
    }

    /// A monitor, which has no data, must not make the node count as shared.
    fn account_of(&self, payer: Option<&Arc<Pass>>) -> Arc<Account> {
        match payer.filter(|it| it.covers_data(Role::Read)).zip(self.caller.as_ref()) {
            Some((payer, caller)) => self.users_accounts.get_or_make(payer, || {
                self.admission.open_account_of(&payer.user, caller.share_of(payer))
            }),
            None => self.account.clone(),
        }
    }

    pub fn is_forwarded<B>(&self, request: &Request<B>) -> bool {
        request.headers().contains_key(RELAYED_FOR) && request.uri().path() != FOLLOW
    }

    /// `user` is whom another node has made the call for. If there is one, the pass is that one's.
    fn admit<B>(
        &self,
        request: &mut Request<B>,
        user: Result<Option<Arc<Pass>>, Error>,
    ) -> Result<(Option<Arc<Pass>>, Permit), Error> {
        let need = Need::of_grpc(request.uri().path());
        let pass = self.caller.as_ref().map_or(Ok(None), |caller| caller.admit_call(need, request));
        let is_unauthenticated = match &pass {
            Ok(Some(pass)) => !pass.covers_data(Role::Read),
            Ok(None) => need == Need::Nothing,
            Err(_) => true,
        };
        if !is_unauthenticated {
            let caller = pass?;
            let pass = user?.or_else(|| caller.clone());
            let permit = match self.is_forwarded(request) {
                true => self.slot.admit_forwarded(caller.as_ref(), pass.as_ref())?,
                false => self.slot.admit(request.uri().path(), pass.as_ref())?,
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
