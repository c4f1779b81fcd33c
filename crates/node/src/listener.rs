//! The `--listen` port, which serves both gRPC and links from other nodes.
//!
//! A connection that finds the node full stays for a few seconds as a guest. That is enough for a
//! link to show what it is, or for a health check. A guest's calls for data are refused.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::serve::Listener as _;
use flotilla_proto::status_from_error;
use flotilla_security::{Need, Peer, Port, Security, Stream, is_link};
use flotilla_types::Error;
use futures::TryFutureExt;
use futures::future::{self, Either};
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tonic::service::Routes;
use tonic::transport::server::{Connected, TcpConnectInfo};

use crate::admission::{Admission, Share};
use crate::link::{self, Connector, HandshakeError};
use crate::occupancy::{Guests, Occupancy, Occupant, Place};
use crate::process;
use crate::security::Caller;
use crate::transit::{Allowance, Cargo, Transit};

/// How long a new connection may take to show what it is.
pub const OPENING: Duration = Duration::from_secs(10);
/// Room for all of a large cluster's nodes or clients to connect at once.
const BACKLOG: u32 = 4096;

/// A listening socket that never takes the last of the process's files. Without one for its next
/// checkpoint the node would stop, and connecting needs no credentials.
pub struct Door(TcpListener);

impl axum::serve::Listener for Door {
    type Io = TcpStream;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (TcpStream, SocketAddr) {
        loop {
            match self.0.accept().await {
                Ok((stream, from)) if process::can_spare(&stream) => return (stream, from),
                Ok((_, from)) => {
                    tracing::warn!(%from, "hanging up: too near the limit on open files")
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(Duration::from_millis(200)).await;
                }
            }
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }
}

pub fn bind(address: SocketAddr) -> io::Result<Door> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG).map(Door)
}

pub struct Listener {
    pub routes: Routes,
    pub admission: Arc<Admission>,
    pub transit: Arc<Transit>,
    pub occupancy: Arc<Occupancy>,
    pub guests: Guests,
    /// Empty until the host runs. Other nodes are hung up on meanwhile, and dial again.
    pub connector: Arc<OnceLock<Arc<Connector>>>,
    /// Asks clients to finish their calls and go.
    pub closing: CancellationToken,
    pub clients: TaskTracker,
    pub security: Option<Arc<Security>>,
}

enum Arrival {
    /// With a caller whose every request is checked, if the node is secured.
    Client(Stream, Option<Caller>),
    Node(Stream),
}

/// Finds places for one connection's calls.
struct Usher {
    occupancy: Arc<Occupancy>,
    is_guest: bool,
    /// Has room for the one call that comes with the connection.
    own_place: Arc<Occupancy>,
}

impl Usher {
    fn admit(&self, path: &str) -> Option<Place> {
        let is_for_data =
            path.starts_with("/flotilla.v1.Store/") || path.starts_with("/flotilla.v1.Backup/");
        let is_for_anyone = Need::of_grpc(path) == Need::Nothing;
        let call = if is_for_anyone { Occupant::HealthCheck } else { Occupant::Call };
        match path {
            _ if self.is_guest && is_for_data => None,
            "/flotilla.v1.Store/Follow" => self.occupancy.enter(Occupant::Follower),
            _ => self.own_place.enter(Occupant::Call).or_else(|| self.occupancy.enter(call)),
        }
    }
}

impl Listener {
    pub async fn run(self, mut door: Door) {
        let listener = Arc::new(self);
        while let Some((stream, from)) = listener.closing.run_until_cancelled(door.accept()).await {
            let listener = listener.clone();
            tokio::spawn(async move {
                if let Err(error) = listener.serve(stream).await {
                    tracing::debug!(%from, %error, "connection ended");
                }
            });
        }
    }

    async fn serve(&self, stream: TcpStream) -> Result<(), HandshakeError> {
        stream.set_nodelay(true)?;
        let link = match self.occupancy.enter(Occupant::Connection) {
            Some(_place) => self.receive(stream, false).await?,
            None => match self.guests.host(timeout(OPENING, self.receive(stream, true))).await {
                Some(Ok(received)) => received?,
                _ => None,
            },
        };
        match (link, self.connector.get()) {
            (Some(link), Some(connector)) => connector.accept(link).await,
            _ => Ok(()),
        }
    }

    /// Serves a client until it leaves, or returns a link.
    async fn receive(&self, stream: TcpStream, is_guest: bool) -> io::Result<Option<Stream>> {
        let addresses = stream.connect_info();
        match timeout(OPENING, self.sort(stream)).await?? {
            Arrival::Client(stream, caller) => {
                let serving = Box::pin(self.serve_client(stream, addresses, caller, is_guest));
                self.clients.track_future(serving).await.map_err(io::Error::other)?;
                Ok(None)
            }
            Arrival::Node(stream) => Ok(Some(stream)),
        }
    }

    async fn sort(&self, socket: TcpStream) -> io::Result<Arrival> {
        let Some(security) = self.security.clone() else {
            let mut first = [0];
            socket.peek(&mut first).await?;
            return Ok(match first[0] == link::MAGIC[0] {
                true => Arrival::Node(Stream::Left(socket)),
                false => Arrival::Client(Stream::Left(socket), None),
            });
        };
        let (stream, peer) = security.accept(socket, Port::Main).await?;
        match (is_link(&stream), peer) {
            (true, Peer::Node) => Ok(Arrival::Node(stream)),
            (true, _) => Err(io::Error::other("a link needs a node's certificate")),
            (false, peer) => Ok(Arrival::Client(stream, Some(Caller { security, peer }))),
        }
    }

    async fn serve_client(
        &self,
        stream: Stream,
        addresses: TcpConnectInfo,
        caller: Option<Caller>,
        is_guest: bool,
    ) -> hyper::Result<()> {
        let share = Arc::new(Share::new(self.admission.clone()));
        let routes = TowerToHyperService::new(self.routes.clone());
        let allowance = Allowance::new(self.transit.clone());
        let usher = Usher {
            occupancy: self.occupancy.clone(),
            is_guest,
            own_place: Arc::new(Occupancy::for_one_call()),
        };
        let service = service_fn(move |request: Request<Incoming>| {
            let mut request = request.map(|body| allowance.receive(body));
            let path = request.uri().path();
            let (place, cargo) = (usher.admit(path), Cargo::of(path));
            request.extensions_mut().insert(share.clone());
            request.extensions_mut().insert(allowance.clone());
            request.extensions_mut().insert(addresses.clone());
            let response = match (&place, &caller) {
                (None, _) => {
                    Either::Left(future::ok(status_from_error(Error::Overloaded).into_http()))
                }
                (_, None) => Either::Right(Either::Left(routes.call(request))),
                (_, Some(caller)) => Either::Right(Either::Right(caller.grpc(request, &routes))),
            };
            let allowance = allowance.clone();
            response.map_ok(move |response| allowance.send(response, cargo, place))
        });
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
            .serve_connection(TokioIo::new(stream), service);
        let mut connection = std::pin::pin!(connection);
        if let Some(ended) = self.closing.run_until_cancelled(connection.as_mut()).await {
            return ended;
        }
        connection.as_mut().graceful_shutdown();
        connection.await
    }
}
