//! Makes and accepts connections on the async runtime, so that the first loop only ever sees
//! sockets that have passed the handshake.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use flotilla_multiraft::Channel;
use flotilla_placement::{ClusterMap, NodeInfo, NodeState};
use flotilla_security::{Dialer, Stream, names};
use flotilla_types::{FormatVersion, NodeId};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::handshake::{self, Formats, Greeting, HandshakeError, Member};
use crate::server::limits::handshakes::Handshakes;

const FIRST_PAUSE: Duration = Duration::from_millis(10);
/// About the longest that a restarted or healed peer waits for the next attempt.
const LONGEST_PAUSE: Duration = Duration::from_millis(250);
/// For one attempt to connect, and again for its handshake. An idle path can take seconds to wake.
pub const PATIENCE: Duration = Duration::from_secs(4);
/// The longest round trip of a link.
const LONGEST_PATIENCE: Duration = Duration::from_secs(30);

/// A non-blocking socket whose next byte starts a frame.
pub struct Established {
    pub socket: std::net::TcpStream,
    pub tls: Option<Box<flotilla_security::Session>>,
    pub theirs: Greeting,
    pub we_dialled: bool,
    /// How long the handshake took.
    pub round_trip: Duration,
    /// Shortly before the peer's certificate ends. A later step of the wall clock does not move it.
    pub expiry: Option<Instant>,
}

impl Established {
    fn new(
        stream: Stream,
        theirs: Greeting,
        we_dialled: bool,
        began: Instant,
    ) -> io::Result<Established> {
        let expiry = flotilla_security::expiry(&stream).and_then(|end| {
            let left = end.duration_since(SystemTime::now()).unwrap_or_default();
            // Nodes' certificates end together, and every shard would hold an election if all links did.
            Instant::now().checked_add(left.mul_f64(rand::random_range(0.99..1.0)))
        });
        let (socket, tls) = flotilla_security::into_parts(stream)?;
        Ok(Established { socket, tls, theirs, we_dialled, round_trip: began.elapsed(), expiry })
    }
}

/// Keeps trying until it succeeds or is dropped.
pub type Dial = AbortOnDropHandle<()>;

pub struct Connector {
    /// But for its epoch and name, which may have moved on.
    pub us: Member,
    /// The newest.
    pub map: Box<dyn Fn() -> Option<Arc<ClusterMap>> + Send + Sync>,
    pub dialer: Dialer,
    pub runtime: Handle,
    /// Looks a node up in the newest map.
    pub seat_of: Box<dyn Fn(NodeId) -> Option<NodeInfo> + Send + Sync>,
    /// Is told where each peer is dialled, so that its own dials do not wait behind strangers.
    pub handshakes: Arc<Handshakes>,
    pub deliver: Box<dyn Fn(Established) + Send + Sync>,
}

impl Connector {
    pub(super) fn formats(&self) -> Formats {
        let oldest = (self.map)().map(|map| map.format()).unwrap_or_default();
        Formats { oldest, newest: FormatVersion::newest() }
    }

    /// Both by one map, since the formats say whether the name is sent.
    fn introduction(&self) -> (Member, Formats) {
        let Some(map) = (self.map)() else { return (self.us, self.formats()) };
        let us = Member { epoch: map.epoch_start(), name: map.name(), ..self.us };
        (us, Formats { oldest: map.format(), newest: FormatVersion::newest() })
    }

    /// A node that our map does not show yet is welcome, unless it is in an earlier epoch: its own map is newer.
    fn is_shut_out(&self, theirs: &Greeting) -> bool {
        let node = theirs.from.node;
        (self.seat_of)(node).is_some_and(|seat| seat.state == NodeState::Removed)
            || (self.map)().is_some_and(|map| map.disowns(node, theirs.from.epoch))
    }

    fn greeting(&self, to: NodeId, channel: Channel, session: u64) -> Greeting {
        Greeting { formats: self.formats(), from: self.us, to, channel, session }
    }

    /// On a secured node, the other end must have shown a node's certificate.
    pub async fn accept(&self, mut stream: Stream) -> Result<(), HandshakeError> {
        let is_shut_out = |theirs: &Greeting| self.is_shut_out(theirs);
        let began = Instant::now();
        let (us, formats) = self.introduction();
        let answer = handshake::answer(&mut stream, us, formats, PATIENCE, is_shut_out);
        let answered = timeout(LONGEST_PATIENCE, answer).await;
        let theirs = answered.map_err(io::Error::from)??;
        (self.deliver)(Established::new(stream, theirs, false, began)?);
        Ok(())
    }

    pub(super) fn dial(self: &Arc<Self>, to: NodeId, channel: Channel, session: u64) -> Dial {
        let connector = self.clone();
        let ours = self.greeting(to, channel, session);
        Dial::new(self.runtime.spawn(async move {
            let established = tokio::select! {
                it = connector.keep_trying(ours) => it,
                it = connector.keep_trying_patiently(ours) => it,
            };
            (connector.deliver)(established)
        }))
    }

    /// Whether dialling our own address reaches another process that claims our seat.
    pub async fn finds_a_double(&self) -> bool {
        let ours = self.greeting(self.us.node, Channel::Live, 0);
        let tried = self.try_once(ours, PATIENCE, LONGEST_PAUSE).await;
        tried.is_ok_and(|found| found.theirs.from.process != self.us.process)
    }

    async fn keep_trying(&self, ours: Greeting) -> Established {
        let (mut pause, mut warned) = (FIRST_PAUSE, false);
        loop {
            // Pausing first, and at random, keeps two nodes from dialling each other in step.
            sleep(pause.mul_f64(rand::random_range(0.1..1.0))).await;
            match self.try_once(ours, PATIENCE, LONGEST_PAUSE).await {
                Ok(established) => return established,
                // Invalid data is how TLS reports a certificate that either side distrusts.
                Err(HandshakeError::Io(error)) if error.kind() != io::ErrorKind::InvalidData => {
                    tracing::debug!(peer = %ours.to, %error, "no link")
                }
                Err(_) if warned => {}
                Err(error) => {
                    tracing::warn!(peer = %ours.to, %error, "link refused");
                    warned = true;
                }
            }
            pause = (pause * 2).min(LONGEST_PAUSE);
        }
    }

    /// For a peer that is too far away for the other attempts. Those find one that has returned sooner.
    async fn keep_trying_patiently(&self, ours: Greeting) -> Established {
        loop {
            sleep(PATIENCE).await;
            if let Ok(established) = self.try_once(ours, LONGEST_PATIENCE, PATIENCE).await {
                return established;
            }
        }
    }

    async fn try_once(
        &self,
        ours: Greeting,
        patience: Duration,
        stagger: Duration,
    ) -> Result<Established, HandshakeError> {
        let seat = (self.seat_of)(ours.to).ok_or(io::Error::other("not in the map"))?;
        let socket = self.connect(&seat.addr, patience, stagger).await?;
        let opened = timeout(patience, self.dialer.open_link(socket)).await;
        let mut stream = opened.map_err(io::Error::from)??;
        let began = Instant::now();
        let (from, formats) = self.introduction();
        let ours = Greeting { formats, from, ..ours };
        let offer = handshake::offer(&mut stream, ours, |theirs| self.is_shut_out(theirs));
        let offered = timeout(patience, offer).await;
        let theirs = offered.map_err(io::Error::from)??;
        Ok(Established::new(stream, theirs, true, began)?)
    }

    /// Overlaps attempts, since the kernel would wait a second or more before repeating a lost one.
    /// Each looks the name up again, so that a peer is not waited for at an address that it has left.
    async fn connect(
        &self,
        address: &str,
        patience: Duration,
        stagger: Duration,
    ) -> io::Result<TcpStream> {
        let attempt = async || {
            let targets = names::resolve(address).await?;
            targets.iter().for_each(|target| self.handshakes.note_known(target.ip()));
            names::first_to_answer(targets, |target| self.dialer.connect_tcp(target)).await
        };
        let mut attempts = FuturesUnordered::new();
        loop {
            attempts.push(timeout(patience, attempt()));
            if let Ok(Some(outcome)) = timeout(stagger, attempts.next()).await {
                return outcome?;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use flotilla_placement::Delta;
    use flotilla_types::{ClusterId, Epoch, EpochStart, Incarnation};

    use super::*;

    #[tokio::test]
    async fn a_node_gets_no_link_if_it_was_removed_or_release_0_3_gave_its_disk_up() {
        let (cluster, incarnation) = (ClusterId(1), Incarnation(1));
        let seat = |id, state| NodeInfo {
            id: NodeId(id),
            addr: format!("node-{id}"),
            rack: String::new(),
            incarnation,
            state,
        };
        let shut_out = |map: &ClusterMap| {
            let (map, seats, epoch) = (Arc::new(map.clone()), map.clone(), EpochStart::default());
            let us =
                Member { cluster, node: NodeId(1), incarnation, process: 0, epoch, name: None };
            let connector = Connector {
                us,
                map: Box::new(move || Some(map.clone())),
                dialer: Dialer::default(),
                runtime: Handle::current(),
                seat_of: Box::new(move |node| seats.node(node).cloned()),
                handshakes: Arc::default(),
                deliver: Box::new(drop),
            };
            let mut theirs = connector.greeting(us.node, Channel::Live, 0);
            [2, 3, 4, 5].map(|id| {
                theirs.from.node = NodeId(id);
                connector.is_shut_out(&theirs)
            })
        };
        let seats = (1..=4).map(|id| seat(id, NodeState::Active)).collect();
        let map = flotilla_placement::found(cluster, seats, 1, 16).unwrap();
        let mut map = map.with_format(FormatVersion::V6);
        assert_eq!(shut_out(&map), [false; 4]);

        // Node 2 has since been in a later epoch, node 4 is removed, and the recovery never knew of node 5.
        let (epoch, reached) = (EpochStart::drawn(Epoch(1), 9), [(NodeId(2), Epoch(1))].into());
        let nodes = vec![seat(4, NodeState::Removed)];
        map.apply(&Delta { epoch, reached, nodes, ..map.next_delta() }).unwrap();
        assert_eq!(shut_out(&map), [true, false, true, true]);
    }
}
