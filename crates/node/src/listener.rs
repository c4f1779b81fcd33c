//! The `--listen` port, which serves both gRPC and links from other nodes.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::serve::Listener as _;
use flotilla_security::{Peer, Port, Security, Stream, is_link};
use futures::TryFutureExt;
use futures::future::Either;
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tonic::service::Routes;
use tonic::transport::server::{Connected, TcpConnectInfo};

use crate::admission::{Admission, Share};
use crate::link::{self, Connector, HandshakeError};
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

impl Listener {
    pub async fn run(self, mut door: Door) {
        let listener = Arc::new(self);
        while let Some((stream, from)) = listener.closing.run_until_cancelled(door.accept()).await {
            let listener = listener.clone();
            if flotilla_types::tune!("SHARDED", 0) > 0 {
                static RT: std::sync::LazyLock<Vec<tokio::runtime::Runtime>> =
                    std::sync::LazyLock::new(|| {
                        (0..flotilla_types::tune!("SHARDED", 0))
                            .map(|_| {
                                tokio::runtime::Builder::new_multi_thread()
                                    .worker_threads(1)
                                    .thread_name("front")
                                    .enable_all()
                                    .build()
                                    .unwrap()
                            })
                            .collect()
                    });
                static N: std::sync::atomic::AtomicUsize = std::sync::atomic::AtomicUsize::new(0);
                let s = stream.into_std().unwrap();
                RT[N.fetch_add(1, std::sync::atomic::Ordering::Relaxed) % RT.len()].spawn(
                    async move {
                        _ = listener.serve(TcpStream::from_std(s).unwrap()).await;
                    },
                );
                continue;
            }
            tokio::spawn(async move {
                if let Err(error) = listener.serve(stream).await {
                    tracing::debug!(%from, %error, "connection ended");
                }
            });
        }
    }

    async fn serve(&self, stream: TcpStream) -> Result<(), HandshakeError> {
        stream.set_nodelay(true)?;
        let addresses = stream.connect_info();
        let arrival = tokio::time::timeout(OPENING, self.sort(stream)).await;
        match arrival.map_err(io::Error::from)?? {
            Arrival::Client(stream, caller) => {
                let serving = self.serve_client(stream, addresses, caller);
                let served = self.clients.track_future(serving).await;
                served.map_err(|error| io::Error::other(error).into())
            }
            Arrival::Node(stream) => match self.connector.get() {
                Some(connector) => connector.accept(stream).await,
                None => Ok(()),
            },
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
    ) -> hyper::Result<()> {
        let share = Arc::new(Share::new(self.admission.clone()));
        let routes = TowerToHyperService::new(self.routes.clone());
        let allowance = Allowance::new(self.transit.clone());
        let service = service_fn(move |request: Request<Incoming>| {
            let mut request = request.map(|body| allowance.receive(body));
            let leaving = Cargo::of(request.uri().path()).map(|cargo| (allowance.clone(), cargo));
            request.extensions_mut().insert(allowance.clone());
            request.extensions_mut().insert(share.clone());
            request.extensions_mut().insert(addresses.clone());
            let response = match &caller {
                None => Either::Left(routes.call(request)),
                Some(caller) => Either::Right(caller.grpc(request, &routes)),
            };
            response.map_ok(|response| match leaving {
                Some((allowance, cargo)) => allowance.send(response, cargo),
                None => response,
            })
        });
        let connection = http2::Builder::new(TokioExecutor::new())
            .timer(TokioTimer::new())
            .auto_date_header(false)
            .keep_alive_interval(Duration::from_secs(60))
            .initial_connection_window_size(4 << 20)
            .initial_stream_window_size(2 << 20)
            .max_frame_size(256 << 10)
            // Each follower is a stream, and one that stops reading keeps its buffer full.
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
