//! The calling end of every connection: from a client, from a command, or from another node.
//!
//! A dialer checks that it has reached *a node of the cluster*, by [`NODE_NAME`](crate::NODE_NAME), and not which
//! one. Nodes trust each other fully, so the host's name would add nothing but a way to fail.

use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::{fmt, io};

use flotilla_types::{HistoryName, NodeId};
use hyper_util::rt::TokioIo;
use parking_lot::RwLock;
use rustls::ClientConfig;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio_util::io::InspectReader;
use tonic::body::Body;
use tonic::codegen::http::{HeaderMap, HeaderName, HeaderValue, Request, Uri, header};
use tonic::codegen::{BoxFuture, Service, StdError};
use tonic::transport::{self, Endpoint};

use crate::files::{File, SetupError};
use crate::{Stream, Tls, Token, names, source, tls};

const NAME_HEADER: HeaderName = HeaderName::from_static("flotilla-name");
/// In it a node gives its own id, when it calls another on behalf of its callers.
pub const FROM_NODE: &str = "flotilla-from-node";

/// By default it speaks plaintext and proves nothing. A token only ever travels under TLS.
#[derive(Clone, Default)]
pub struct Dialer {
    /// Shared by all clones, so that a reload reaches them.
    tls: Option<Arc<RwLock<Arc<ClientConfig>>>>,
    authorization: Option<HeaderValue>,
    name: Option<HistoryName>,
    node: Option<NodeId>,
    source: Option<IpAddr>,
    received: Option<Arc<AtomicU64>>,
    shortcut: Option<(Arc<str>, SocketAddr)>,
}

impl Dialer {
    /// Trusts the nodes that `ca` has signed, and shows them `token`.
    pub fn with_token(ca: &Path, token: &Token) -> Result<Dialer, SetupError> {
        Ok(Dialer { authorization: Some(token.header()), ..Dialer::anonymous(ca)? })
    }

    /// Trusts the nodes that `ca` has signed, and shows them `certificate`.
    pub fn with_certificate(
        ca: &Path,
        certificate: &Path,
        key: &Path,
    ) -> Result<Dialer, SetupError> {
        let identity = (&File::read(certificate)?, &File::read(key)?);
        tls::check_not_expired(identity.0)?;
        tls::client_config(&File::read(ca)?, Some(identity)).map(Dialer::new)
    }

    /// Enough for health checks.
    pub fn anonymous(ca: &Path) -> Result<Dialer, SetupError> {
        tls::client_config(&File::read(ca)?, None).map(Dialer::new)
    }

    pub(crate) fn new(config: ClientConfig) -> Dialer {
        Dialer { tls: Some(Arc::new(RwLock::new(config.into()))), ..Dialer::default() }
    }

    pub(crate) fn replace(&self, config: ClientConfig) {
        *self.tls.as_ref().expect("only TLS is reloaded").write() = config.into();
    }

    /// Makes every gRPC call on its connections carry `name`, from the address `NAME@HOST:PORT`.
    pub fn naming(self, name: Option<HistoryName>) -> Dialer {
        Dialer { name, ..self }
    }

    /// Makes every gRPC call on its connections say that it comes from `node`.
    pub fn as_node(self, node: NodeId) -> Dialer {
        Dialer { node: Some(node), ..self }
    }

    pub fn is_secure(&self) -> bool {
        self.tls.is_some()
    }

    pub fn name(&self) -> Option<HistoryName> {
        self.name
    }

    /// Makes its connections come from `source`, so that a firewall can tell nodes apart.
    pub fn bound_to(self, source: Option<IpAddr>) -> Dialer {
        Dialer { source, ..self }
    }

    /// Makes its connections for `host_and_port` go to `target`.
    pub fn with_shortcut(self, host_and_port: &str, target: SocketAddr) -> Dialer {
        Dialer { shortcut: Some((host_and_port.into(), target)), ..self }
    }

    /// Makes its gRPC connections add the bytes that they read to `received`, so that a slow link can
    /// be told from a silent one before a whole message has come.
    pub fn counting(self, received: Arc<AtomicU64>) -> Dialer {
        Dialer { received: Some(received), ..self }
    }

    /// `endpoint` is `http://HOST:PORT`, with TLS or without. If the host has several addresses, the
    /// connection is to the first at which a server speaks: a frozen one still accepts connections.
    pub async fn connect(&self, endpoint: Endpoint) -> io::Result<Channel> {
        let targets = self.resolve(&host_and_port(endpoint.uri())).await?;
        Ok(match targets[..] {
            [only] => self.connect_to(&endpoint, only).await?.0,
            _ => names::first_to_answer(targets, |it| self.hear_from(&endpoint, it)).await?.0,
        })
    }

    /// Like [`connect`](Dialer::connect), but always waits until the server has spoken.
    pub async fn connect_watched(&self, endpoint: Endpoint) -> io::Result<(Channel, Liveness)> {
        let targets = self.resolve(&host_and_port(endpoint.uri())).await?;
        names::first_to_answer(targets, |target| self.hear_from(&endpoint, target)).await
    }

    pub fn connect_lazy(&self, endpoint: Endpoint) -> Channel {
        self.channel(endpoint.connect_with_connector_lazy(Connector(self.clone(), None)))
    }

    /// What every gRPC call must carry, for a caller that speaks HTTP/2 itself.
    pub fn headers(&self) -> HeaderMap {
        let token = self.authorization.clone().map(|token| (header::AUTHORIZATION, token));
        let name = self.name_header().map(|name| (NAME_HEADER, name));
        let node = self.node.map(|node| (HeaderName::from_static(FROM_NODE), node.0.into()));
        [token, name, node].into_iter().flatten().collect()
    }

    fn name_header(&self) -> Option<HeaderValue> {
        self.name.map(|it| it.as_str().parse().expect("a name is a valid header"))
    }

    fn channel(&self, inner: transport::Channel) -> Channel {
        Channel {
            inner,
            is_secured: self.tls.is_some(),
            authorization: self.authorization.clone(),
            name: self.name_header(),
            node: self.node.map(|node| node.0.into()),
        }
    }

    /// The addresses of `HOST:PORT`.
    pub async fn resolve(&self, host_and_port: &str) -> io::Result<Vec<SocketAddr>> {
        match &self.shortcut {
            Some((name, target)) if **name == *host_and_port => Ok(vec![*target]),
            _ => names::resolve(host_and_port).await,
        }
    }

    /// A host name stands for all of its addresses, which may be of different nodes. Returns each as `HOST:PORT`, or
    /// just `seed` unless it has several. Keep them for one operation only, since nodes move.
    pub async fn expand(&self, seed: &str) -> Vec<String> {
        let mut targets = self.resolve(seed).await.unwrap_or_default();
        targets.sort_unstable();
        targets.dedup();
        match targets.len() {
            0 | 1 => vec![seed.into()],
            _ => targets.iter().map(SocketAddr::to_string).collect(),
        }
    }

    async fn hear_from(
        &self,
        endpoint: &Endpoint,
        target: SocketAddr,
    ) -> io::Result<(Channel, Liveness)> {
        let (channel, mut liveness) = self.connect_to(endpoint, target).await?;
        let heard = liveness.0.wait_for(|&has_spoken| has_spoken).await.map(drop);
        heard.map_err(|_| io::Error::other("the connection ended with no answer"))?;
        Ok((channel, liveness))
    }

    async fn connect_to(
        &self,
        endpoint: &Endpoint,
        target: SocketAddr,
    ) -> io::Result<(Channel, Liveness)> {
        let (has_spoken, liveness) = watch::channel(false);
        let connector = Connector(self.clone(), Some((target, has_spoken)));
        let inner = endpoint.connect_with_connector(connector).await.map_err(io::Error::other)?;
        Ok((self.channel(inner), Liveness(liveness)))
    }

    /// A bare connection to any address of `HOST:PORT`.
    pub async fn connect_by_name(&self, host_and_port: &str) -> io::Result<TcpStream> {
        let targets = self.resolve(host_and_port).await?;
        names::first_to_answer(targets, |target| self.connect_tcp(target)).await
    }

    /// A bare connection, for [`open_link`](Dialer::open_link).
    pub async fn connect_tcp(&self, target: SocketAddr) -> io::Result<TcpStream> {
        source::connect(self.source, target).await
    }

    /// Starts a link from one node to another.
    pub async fn open_link(&self, socket: TcpStream) -> io::Result<Stream> {
        self.open(socket, tls::LINK).await
    }

    /// Starts a connection to a node's HTTP port. Its requests need [`Dialer::authorization`].
    pub async fn open_http(&self, socket: TcpStream) -> io::Result<Stream> {
        self.open(socket, b"http/1.1").await
    }

    /// Starts a connection for a caller that speaks HTTP/2 itself. Its calls need [`Dialer::authorization`].
    pub async fn open_grpc(&self, socket: TcpStream) -> io::Result<Stream> {
        self.open(socket, tls::GRPC).await
    }

    /// The value of the header of that name.
    pub fn authorization(&self) -> Option<&str> {
        self.authorization.as_ref()?.to_str().ok()
    }

    async fn open(&self, socket: TcpStream, protocol: &[u8]) -> io::Result<Stream> {
        let Some(config) = &self.tls else { return Ok(Stream::Left(socket)) };
        let config = config.read().clone();
        Tls::connect(socket, config, protocol).await.map(Stream::Right)
    }
}

impl fmt::Debug for Dialer {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Dialer").field("tls", &self.tls.is_some()).finish_non_exhaustive()
    }
}

fn host_and_port(uri: &Uri) -> String {
    format!("{}:{}", uri.host().unwrap_or_default(), uri.port_u16().unwrap_or(80))
}

/// Of a channel's first connection.
pub struct Liveness(watch::Receiver<bool>);

impl Liveness {
    /// Returns once the connection has been closed, by either end.
    pub async fn ended(mut self) {
        while self.0.changed().await.is_ok() {}
    }
}

/// May be given the target of its first connection, and whom to tell of it. Others go by the name.
struct Connector(Dialer, Option<(SocketAddr, watch::Sender<bool>)>);

impl Service<Uri> for Connector {
    type Response = TokioIo<InspectReader<Stream, Box<dyn FnMut(&[u8]) + Send>>>;
    type Error = StdError;
    type Future = BoxFuture<Self::Response, StdError>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<Result<(), StdError>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let (dialer, first) = (self.0.clone(), self.1.take());
        Box::pin(async move {
            let socket = match &first {
                Some((target, _)) => dialer.connect_tcp(*target).await?,
                None => dialer.connect_by_name(&host_and_port(&uri)).await?,
            };
            let mut is_unheard = true;
            let stream = dialer.open(socket, tls::GRPC).await?;
            let count = move |bytes: &[u8]| {
                if is_unheard
                    && !bytes.is_empty()
                    && let Some((_, has_spoken)) = &first
                {
                    is_unheard = false;
                    has_spoken.send_replace(true);
                }
                if let Some(received) = &dialer.received {
                    received.fetch_add(bytes.len() as u64, Relaxed);
                }
            };
            Ok(TokioIo::new(InspectReader::new(stream, Box::new(count) as _)))
        })
    }
}

/// A gRPC channel that adds its dialer's token and name to every call.
#[derive(Clone, Debug)]
pub struct Channel {
    inner: transport::Channel,
    is_secured: bool,
    authorization: Option<HeaderValue>,
    name: Option<HeaderValue>,
    node: Option<HeaderValue>,
}

impl Channel {
    /// The same connection, for another's calls. Its dialer must be one that speaks TLS.
    pub fn showing(self, token: &Token) -> Channel {
        assert!(self.is_secured, "a token only ever travels under TLS");
        Channel { authorization: Some(token.header()), ..self }
    }
}

impl Service<Request<Body>> for Channel {
    type Response = <transport::Channel as Service<Request<Body>>>::Response;
    type Error = transport::Error;
    type Future = transport::channel::ResponseFuture;

    fn poll_ready(&mut self, context: &mut Context) -> Poll<Result<(), Self::Error>> {
        self.inner.poll_ready(context)
    }

    fn call(&mut self, mut request: Request<Body>) -> Self::Future {
        if let Some(authorization) = &self.authorization {
            request.headers_mut().insert(header::AUTHORIZATION, authorization.clone());
        }
        if let Some(name) = &self.name {
            request.headers_mut().entry(NAME_HEADER).or_insert_with(|| name.clone());
        }
        if let Some(node) = &self.node {
            request.headers_mut().insert(FROM_NODE, node.clone());
        }
        self.inner.call(request)
    }
}

/// Why a connection failed. The outer errors say no more than "transport error".
pub fn root_cause(error: &dyn std::error::Error) -> String {
    error.source().map_or_else(|| error.to_string(), root_cause)
}
