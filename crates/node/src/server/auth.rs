//! Where a secured node checks its callers: in front of every gRPC service and HTTP route at once,
//! so that none can be added unguarded.
//!
//! Rights are not checked just once. No part of a request or an answer passes after its pass is
//! revoked, and a connection ends, with all that it holds, once any credential that it showed lapses.

use std::io;
use std::net::IpAddr;
use std::path::Path;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, sync_channel};
use std::task::{Context, Poll};
use std::thread;
use std::time::{Duration, SystemTime};

use axum::Router;
use axum::http::{Request, StatusCode, header};
use axum::response::IntoResponse;
use bytes::Bytes;
use flotilla_multiraft::admission::Admission;
pub use flotilla_proto::metadata::RELAYED_FOR;
use flotilla_security::{
    Need, Pass, Peer, Port, Role, Security, SetupError, Stream, expiry, is_bad_certificate,
};
use flotilla_types::{Error, Share};
use hyper::body::{Body, Frame, Incoming};
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout};
use tonic::Status;

use crate::audit;
use crate::lifecycle::failure::Failure;
use crate::server::limits::handshakes::Handshake;
use crate::server::listener::OPENING;

/// Polling works wherever the files come from, even when a whole directory is swapped.
const RELOAD_EVERY: Duration = Duration::from_secs(1);
const RIGHTS_CHANGED: &str = "the caller's rights have changed";

/// Loads the certificate directory, and keeps up with changes to it.
pub fn start(dir: &Path) -> Result<Arc<Security>, Failure> {
    let security = Arc::new(Security::open(dir)?);
    let (mut hang_ups, (hurry, hurried)) = (signal(SignalKind::hangup())?, sync_channel(1));
    tokio::spawn(async move {
        while hang_ups.recv().await.is_some() {
            _ = hurry.try_send(());
        }
    });
    let reloaded = security.clone();
    thread::Builder::new()
        .name("reload".into())
        .spawn(move || keep_reloading(&reloaded, hurried))?;
    Ok(security)
}

/// It has a thread to itself, since any that is shared may be waiting for a data disk that hangs.
/// The two reloads are apart, so that a broken certificate cannot hold up a revocation.
fn keep_reloading(security: &Security, hurried: Receiver<()>) {
    crate::os::make_this_thread_ordinary();
    let (mut certificates, mut users) = (None, None);
    while hurried.recv_timeout(RELOAD_EVERY) != Err(RecvTimeoutError::Disconnected) {
        let outcomes = (security.reload_users(), security.reload_certificates());
        report("users", outcomes.0, &mut users);
        report("certificates", outcomes.1, &mut certificates);
    }
}

/// Gives the users' accounts any new weights and ceilings.
pub async fn keep_shares_current(security: Arc<Security>, admission: Arc<Admission>) {
    loop {
        sleep(RELOAD_EVERY).await;
        admission.revise_users(|user| security.share_of(user));
    }
}

fn report(what: &str, outcome: Result<bool, SetupError>, last_error: &mut Option<SetupError>) {
    match &outcome {
        Ok(true) => tracing::info!("reloaded the {what}"),
        Err(error) if last_error.as_ref() != Some(error) => {
            tracing::warn!(%error, "keeping the old {what}")
        }
        _ => {}
    }
    *last_error = outcome.err();
}

/// Plaintext is let through as such, so that it can check health and be told what it lacks.
pub async fn accept(
    security: &Security,
    socket: TcpStream,
    port: Port,
    handshake: &Handshake,
) -> io::Result<(Stream, Peer)> {
    let from = socket.peer_addr().ok().map(|it| it.ip());
    let note_refusal = |error: &io::Error| {
        if is_bad_certificate(error) {
            audit::note_refusal("certificate", &Error::Unauthenticated, None, from);
        }
    };
    match Security::wants_tls(&socket).await? {
        true => handshake.run(security.accept(socket, port)).await.inspect_err(note_refusal),
        false => Ok((Stream::Left(socket), Peer::Plaintext)),
    }
}

/// The other end of a connection to a secured node.
pub struct Caller {
    security: Arc<Security>,
    peer: Peer,
    from: Option<IpAddr>,
    certificate_expiry: Option<SystemTime>,
    /// Each that a call on this connection has been given.
    passes: Mutex<Vec<Arc<Pass>>>,
}

impl Caller {
    pub fn new(
        security: Arc<Security>,
        peer: Peer,
        stream: &Stream,
        from: Option<IpAddr>,
    ) -> Caller {
        Caller {
            security,
            peer,
            from,
            certificate_expiry: expiry(stream),
            passes: Mutex::default(),
        }
    }

    /// Returns once the caller's certificate has expired, or a pass that it used has been revoked.
    /// Only hanging up then frees the answers that HTTP/2 holds for a client that does not read.
    pub async fn lapsed(&self) -> io::Error {
        loop {
            sleep(RELOAD_EVERY).await;
            if self.certificate_expiry.is_some_and(|expiry| expiry < SystemTime::now()) {
                return io::Error::other("the caller's certificate has expired");
            }
            if self.passes.lock().iter().any(|pass| pass.is_revoked()) {
                return io::Error::other(RIGHTS_CHANGED);
            }
        }
    }

    /// As [`Self::admit`], for a gRPC call. A refusal goes into the audit log.
    pub fn admit_call<B>(
        &self,
        need: Need,
        request: &mut Request<B>,
    ) -> Result<Option<Arc<Pass>>, Error> {
        self.admit(need, request)
            .inspect_err(|it| self.note_refusal(request.uri().path(), request, it))
    }

    fn note_refusal<B>(&self, action: &str, request: &Request<B>, error: &Error) {
        let pass = self.security.admit(&self.peer, request.headers(), Need::Role(Role::Read));
        audit::note_refusal(action, error, pass.ok().flatten().as_deref(), self.from);
    }

    /// Gives the request its pass, or refuses it before its body is read. Takes the token out of
    /// the request, so that nothing behind this can log it or pass it on.
    fn admit<B>(&self, need: Need, request: &mut Request<B>) -> Result<Option<Arc<Pass>>, Error> {
        let pass = self.security.admit(&self.peer, request.headers(), need)?;
        request.headers_mut().remove(header::AUTHORIZATION);
        if let Some(pass) = &pass {
            request.extensions_mut().insert(pass.clone());
            let mut passes = self.passes.lock();
            if !passes.iter().any(|known| Arc::ptr_eq(known, pass)) {
                passes.push(pass.clone());
            }
        }
        Ok(pass)
    }

    /// That of a client's certificate, if it covers any data.
    pub fn pass_for_data(&self) -> Option<Arc<Pass>> {
        let pass = self.admit(Need::Role(Role::Read), &mut Request::new(())).ok()??;
        (!self.is_node() && pass.covers_data(Role::Read)).then_some(pass)
    }

    pub fn is_node(&self) -> bool {
        self.peer == Peer::Node
    }

    pub fn share_of(&self, user: &Pass) -> Share {
        self.security.share_of(&user.user)
    }

    /// If it is a node, whose word for its own callers is then judged by this.
    pub fn judge(&self) -> Option<&Security> {
        self.is_node().then_some(&self.security)
    }
}

pub fn rights_changed() -> Status {
    Status::unavailable(RIGHTS_CHANGED)
}

/// A request's or an answer's body, which fails as soon as it is read after its pass is revoked.
pub struct Revocable<B> {
    pub body: B,
    /// `None` if the call needs no credentials.
    pub pass: Option<Arc<Pass>>,
}

impl<B: Body<Data = Bytes, Error = Status> + Unpin> Body for Revocable<B> {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        if self.pass.as_deref().is_some_and(Pass::is_revoked) {
            return Poll::Ready(Some(Err(rights_changed())));
        }
        Pin::new(&mut self.body).poll_frame(context)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }
}

/// Serves HTTPS, and on the same port the health checks in plain HTTP.
pub async fn serve_http(
    socket: TcpStream,
    router: Router,
    security: Arc<Security>,
    handshake: &Handshake,
) -> io::Result<()> {
    let from = socket.peer_addr().ok().map(|it| it.ip());
    let own = socket.local_addr()?.ip();
    let is_local = from.is_some_and(|it| it == own || it.to_canonical().is_loopback());
    let (stream, peer) =
        timeout(OPENING, accept(&security, socket, Port::Http, handshake)).await??;
    let (caller, router) =
        (&Caller::new(security, peer, &stream, from), &TowerToHyperService::new(router));
    let service = service_fn(|mut request: Request<Incoming>| async move {
        match caller
            .admit(Need::of_http(request.method(), request.uri().path(), is_local), &mut request)
        {
            Ok(pass) => {
                if pass.as_ref().is_some_and(|pass| pass.covers_data(Role::Read)) {
                    handshake.vouch();
                }
                audit::note_http_call(&request, pass.as_deref(), from);
                router.call(request).await
            }
            Err(error) => {
                caller.note_refusal("http", &request, &error);
                Ok(refusal(&caller.peer, error))
            }
        }
    });
    let connection = crate::api::http::server().serve_connection(TokioIo::new(stream), service);
    tokio::select! {
        ended = connection => ended.map_err(io::Error::other),
        why = caller.lapsed() => Err(why),
    }
}

fn refusal(peer: &Peer, error: Error) -> axum::response::Response {
    match (peer, error) {
        // A challenge here would have a browser send its token in the clear.
        (Peer::Plaintext, _) => (StatusCode::FORBIDDEN, "use https\n").into_response(),
        (_, Error::Unauthenticated) => {
            let challenge = [(header::WWW_AUTHENTICATE, "Basic realm=\"Flotilla\"")];
            let advice = "give a token, as a bearer token or as the password\n";
            (StatusCode::UNAUTHORIZED, challenge, advice).into_response()
        }
        (_, Error::NotLeader { .. }) => {
            (StatusCode::SERVICE_UNAVAILABLE, "the node is starting, or is not in a cluster yet\n")
                .into_response()
        }
        _ => (StatusCode::FORBIDDEN, "permission denied\n").into_response(),
    }
}
