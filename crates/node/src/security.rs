//! Where a secured node checks its callers: in front of every gRPC service and HTTP route at once,
//! so that none can be added unguarded.

use std::io;
use std::path::Path;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::Router;
use axum::http::{Request, StatusCode, header};
use axum::response::IntoResponse;
use bytes::Bytes;
use flotilla_security::{Need, Pass, Peer, Port, Security, SetupError};
use flotilla_types::Error;
use hyper::body::{Frame, Incoming};
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpStream;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::timeout;
use tonic::Status;
use tonic::body::Body;

use crate::failure::Failure;
use crate::listener::OPENING;

/// Polling works wherever the files come from, even when a whole directory is swapped.
const RELOAD_EVERY: Duration = Duration::from_secs(1);

/// Loads the certificate directory, and keeps up with changes to it.
pub fn start(dir: &Path) -> Result<Arc<Security>, Failure> {
    let security = Arc::new(Security::open(dir)?);
    tokio::spawn(keep_reloading(security.clone(), signal(SignalKind::hangup())?));
    Ok(security)
}

/// The two reloads are apart, so that a broken certificate cannot hold up a revocation.
async fn keep_reloading(security: Arc<Security>, mut hang_up: Signal) {
    let (mut certificates, mut users) = (None, None);
    loop {
        _ = timeout(RELOAD_EVERY, hang_up.recv()).await;
        let security = security.clone();
        let reload = move || (security.reload_certificates(), security.reload_users());
        let Ok(outcomes) = tokio::task::spawn_blocking(reload).await else { return };
        report("certificates", outcomes.0, &mut certificates);
        report("users", outcomes.1, &mut users);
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

/// The other end of a connection to a secured node.
pub struct Caller {
    pub security: Arc<Security>,
    pub peer: Peer,
}

impl Caller {
    /// Gives the request its pass, or refuses it before its body is read. Takes the token out of
    /// the request, so that nothing behind this can log it or pass it on.
    pub fn admit<B>(
        &self,
        need: Need,
        request: &mut Request<B>,
    ) -> Result<Option<Arc<Pass>>, Error> {
        let pass = self.security.admit(&self.peer, request.headers(), need)?;
        request.headers_mut().remove(header::AUTHORIZATION);
        if let Some(pass) = &pass {
            request.extensions_mut().insert(pass.clone());
        }
        Ok(pass)
    }
}

/// Makes `body` end when `pass` is revoked.
pub fn until_revoked(body: Body, pass: Option<Arc<Pass>>) -> Body {
    match pass {
        Some(pass) => Body::new(Revocable { body, pass }),
        None => body,
    }
}

/// Breaks a stream off when its pass is revoked. It needs no waking: a stream only takes calls or
/// sends records as its body is polled.
struct Revocable {
    body: Body,
    pass: Arc<Pass>,
}

impl hyper::body::Body for Revocable {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        if self.pass.is_revoked() {
            return Poll::Ready(Some(Err(Status::unavailable("the caller's rights have changed"))));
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
) -> io::Result<()> {
    let (stream, peer) = timeout(OPENING, security.accept(socket, Port::Http)).await??;
    let (caller, router) = (&Caller { security, peer }, &TowerToHyperService::new(router));
    let service = service_fn(|mut request: Request<Incoming>| async move {
        match caller.admit(Need::of_http(request.method(), request.uri().path()), &mut request) {
            Ok(_) => router.call(request).await,
            Err(error) => Ok(refusal(&caller.peer, error)),
        }
    });
    let connection = crate::http::server().serve_connection(TokioIo::new(stream), service);
    connection.await.map_err(io::Error::other)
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
        _ => (StatusCode::FORBIDDEN, "permission denied\n").into_response(),
    }
}
