//! The `--listen` port, which serves both gRPC and links from other nodes.
//!
//! Every connection is provisional at first, so a newer one may evict it. That leaves time enough for
//! a link to show what it is, for a health check, or for a client to earn room of its own with a call.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use flotilla_multiraft::admission::Admission;
use flotilla_security::{Peer, Port, Security, Stream, is_link};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tonic::service::Routes;
use tonic::transport::server::Connected;

use crate::api::Front;
use crate::os::process;
use crate::os::runtime::Pause;
use crate::server::auth::{self, Caller};
use crate::server::connection::Connection;
use crate::server::entrance::Entrance;
use crate::server::limits::buffers::{BufferBudget, ConnectionBuffers};
use crate::server::limits::connections::ConnectionBudget;
use crate::server::limits::handshakes::{Handshake, Handshakes};
use crate::server::limits::slot::ConnectionSlot;
use crate::server::rounds::Rounds;
use crate::server::threads::Threads;
use crate::telemetry::metrics::Metrics;
use crate::transport::{self, Connector, HandshakeError};

/// How long a new connection may take to show what it is.
pub const OPENING: Duration = Duration::from_secs(10);
/// How long a new connection waits for evicted ones to close, which their own threads must do.
const SHEDDING: Duration = Duration::from_secs(1);
/// Room for all of a large cluster's nodes or clients to connect at once.
const BACKLOG: u32 = 4096;

/// A listening socket that never takes the last of the process's files. Without one for its next
/// checkpoint the node would stop, and connecting needs no credentials.
pub struct Door(TcpListener);

impl Door {
    #[cfg(test)]
    pub fn address(&self) -> SocketAddr {
        self.0.local_addr().expect("it is bound")
    }

    pub async fn accept(&mut self, connections: &ConnectionBudget) -> (TcpStream, SocketAddr) {
        loop {
            match self.0.accept().await {
                Ok((stream, from)) if process::can_spare(&stream) => return (stream, from),
                Ok((stream, from)) => match make_room(stream, connections).await {
                    Some(stream) => return (stream, from),
                    None => tracing::warn!(%from, "hanging up: too near the limit on open files"),
                },
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(Duration::from_millis(200)).await;
                }
            }
        }
    }
}

/// Sheds provisional connections, and moves `stream` to a file that one of them has given up.
async fn make_room(stream: TcpStream, connections: &ConnectionBudget) -> Option<TcpStream> {
    if !connections.shed_provisional() {
        return None;
    }
    let (stream, began) = (stream.into_std().ok()?, Instant::now());
    while began.elapsed() < SHEDDING {
        tokio::time::sleep(Duration::from_millis(1)).await;
        if let Some(moved) = stream.try_clone().ok().filter(process::can_spare) {
            return TcpStream::from_std(moved).ok();
        }
    }
    None
}

pub fn bind(address: SocketAddr) -> io::Result<Door> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG).map(Door)
}

pub struct Listener {
    pub front: Arc<Front>,
    pub routes: Routes,
    pub admission: Arc<Admission>,
    pub buffers: Arc<BufferBudget>,
    pub connections: Arc<ConnectionBudget>,
    pub handshakes: Arc<Handshakes>,
    pub metrics: Arc<Metrics>,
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
    pub async fn run(self, door: Door, pause: Arc<Pause>) {
        let mut threads = Threads::new(self.front.clone(), pause);
        let listener = Arc::new(self);
        let mut entrance = Entrance::new(door, listener.connections.clone())
            .expect("a node that starts has a file to spare");
        while let Some((visitor, newcomer)) =
            listener.closing.run_until_cancelled(entrance.next(threads.is_any_late())).await
        {
            let (thread, from) = (threads.choose(), visitor.from);
            let handshake = match visitor.wants_link {
                true => listener.handshakes.begin_link(from.ip()),
                false => listener.handshakes.begin(from.ip()),
            };
            // Here, or earlier connections whose thread is late would push this one out.
            let slot = Arc::new(ConnectionSlot::new(
                listener.connections.clone(),
                handshake,
                newcomer,
                listener.metrics.clone(),
                &listener.closing,
            ));
            let (listener, stream) = (listener.clone(), visitor.into_socket());
            thread.runtime.clone().spawn(async move {
                let serve = async {
                    listener.serve(TcpStream::from_std(stream)?, slot, &thread.rounds).await
                };
                if let Err(error) = serve.await {
                    tracing::debug!(%from, %error, "connection ended");
                }
            });
        }
    }

    async fn serve(
        &self,
        stream: TcpStream,
        slot: Arc<ConnectionSlot>,
        rounds: &Rounds,
    ) -> Result<(), HandshakeError> {
        stream.set_nodelay(true)?;
        let link =
            slot.provisional.run(self.receive(stream, &slot, rounds)).await.transpose()?.flatten();
        drop(slot);
        match (link, self.connector.get()) {
            (Some(link), Some(connector)) => connector.accept(link).await,
            _ => Ok(()),
        }
    }

    /// Serves a client until it leaves, or returns a link.
    async fn receive(
        &self,
        stream: TcpStream,
        slot: &Arc<ConnectionSlot>,
        rounds: &Rounds,
    ) -> io::Result<Option<Stream>> {
        let addresses = stream.connect_info();
        match timeout(OPENING, self.sort(stream, &slot.handshake)).await?? {
            Arrival::Client(stream, caller) => {
                let client = Connection {
                    front: self.front.clone(),
                    routes: TowerToHyperService::new(self.routes.clone()),
                    slot: slot.clone(),
                    admission: self.admission.clone(),
                    account: self.admission.open_account(),
                    users_accounts: Default::default(),
                    buffers: ConnectionBuffers::new(self.buffers.clone()),
                    follow_buffers: ConnectionBuffers::new(self.buffers.clone()),
                    addresses,
                    caller,
                    has_carried_data: false.into(),
                };
                self.clients.track_future(client.serve(stream, rounds)).await?;
                Ok(None)
            }
            Arrival::Node(stream) => Ok(Some(stream)),
        }
    }

    async fn sort(&self, socket: TcpStream, handshake: &Handshake) -> io::Result<Arrival> {
        let Some(security) = self.security.clone() else {
            let mut first = [0];
            socket.peek(&mut first).await?;
            return Ok(match first[0] == transport::MAGIC[0] {
                true => Arrival::Node(Stream::Left(socket)),
                false => Arrival::Client(Stream::Left(socket), None),
            });
        };
        let from = socket.peer_addr().ok().map(|it| it.ip());
        let (stream, peer) = auth::accept(&security, socket, Port::Main, handshake).await?;
        if peer == Peer::Node {
            handshake.vouch();
        }
        match (is_link(&stream), peer) {
            (true, Peer::Node) => Ok(Arrival::Node(stream)),
            (true, _) => Err(io::Error::other("a link needs a node's certificate")),
            (false, peer) => {
                let caller = Caller::new(security, peer, &stream, from);
                Ok(Arrival::Client(stream, Some(caller)))
            }
        }
    }
}
