//! Chooses which new connection to the `--listen` port is served next, and when.
//!
//! The kernel's queue is kept empty, into the [`Lobby`]. From there a peer's link goes in at once, and a client when
//! the [`Rush`] allows. See journal/bugs/dead-dials-kept-a-cluster-down.md.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use futures::stream::{BoxStream, unfold};
use futures::{FutureExt, StreamExt};
use tokio::net::TcpStream;
use tokio::task::yield_now;
use tokio::time::{Duration, Instant};

use super::limits::connections::ConnectionBudget;
use super::limits::rush::{Newcomer, Rush};
use super::listener::Door;
use super::lobby::{Lobby, Visitor};

/// Connections that come this soon after each other are of one rush.
const IN_A_ROW: Duration = Duration::from_millis(100);

pub struct Entrance {
    /// A stream, since an `accept` that was dropped while it made room would lose its connection.
    arrivals: BoxStream<'static, (TcpStream, SocketAddr)>,
    lobby: Lobby,
    rush: Arc<Rush>,
    connections: Arc<ConnectionBudget>,
}

impl Entrance {
    pub fn new(door: Door, connections: Arc<ConnectionBudget>) -> io::Result<Entrance> {
        let arrivals = unfold((door, connections.clone()), |(mut door, connections)| async {
            Some((door.accept(&connections).await, (door, connections)))
        });
        let (arrivals, lobby) = (arrivals.boxed(), Lobby::new()?);
        Ok(Entrance { arrivals, lobby, rush: Arc::default(), connections })
    }

    /// While the node `is_late` for the connections that it has, only one goes in for each round of this thread.
    pub async fn next(&mut self, is_late: bool) -> (Visitor, Newcomer) {
        // Where the next could push the last out, that one has a first look too.
        if is_late || !self.rush.is_calm(self.connections.most_newcomers()) {
            yield_now().await;
        }
        let mut was_in_use = Instant::now();
        loop {
            self.empty_the_queue();
            self.lobby.look_round();
            let visitor = self.choose();
            self.connections.note_waiting(self.lobby.count());
            if let Some(visitor) = visitor {
                return (visitor, self.rush.arrive(was_in_use.elapsed() < IN_A_ROW));
            }
            let (has_space, is_in_use) = (self.has_space(), self.lobby.count() > 0);
            let arrival = tokio::select! {
                arrival = self.arrivals.next(), if has_space => arrival,
                () = self.rush.wait(|| self.connections.most_newcomers()), if is_in_use => None,
                () = self.lobby.stirs() => None,
            };
            arrival.into_iter().for_each(|it| self.add(it));
            if is_in_use {
                was_in_use = Instant::now();
            }
        }
    }

    /// The runtime's budget for a task ends it too, so a flood cannot keep the thread here.
    fn empty_the_queue(&mut self) {
        while self.has_space()
            && let Some(Some(arrival)) = self.arrivals.next().now_or_never()
        {
            self.add(arrival);
        }
    }

    fn has_space(&self) -> bool {
        self.lobby.count() < self.connections.most_waiting()
    }

    fn add(&mut self, (socket, from): (TcpStream, SocketAddr)) {
        if let Err(error) = self.lobby.add(socket, from) {
            tracing::warn!(%from, %error, "cannot watch a new connection");
        }
    }

    /// In a crowd the oldest would give up halfway through its handshake, and so would each one after it.
    fn choose(&mut self) -> Option<Visitor> {
        let link = self.lobby.take_link();
        if link.is_some() || self.lobby.count() == 0 {
            link
        } else if self.rush.is_held(self.connections.most_newcomers()) {
            None
        } else if self.rush.is_getting_through() {
            self.lobby.take_newest()
        } else {
            self.lobby.take_oldest()
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;
    use crate::server::listener::bind;
    use crate::transport::MAGIC;

    const CROWD: usize = 100;

    /// With a crowd at its door, of which each has sent its first bytes.
    async fn besieged() -> (Entrance, SocketAddr, Vec<TcpStream>) {
        let door = bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (address, mut crowd) = (door.address(), Vec::new());
        for _ in 0..CROWD {
            crowd.push(dial(address, b"PRI * HTTP/2.0").await);
        }
        (Entrance::new(door, Arc::new(ConnectionBudget::new(1 << 30))).unwrap(), address, crowd)
    }

    async fn dial(address: SocketAddr, first: &[u8]) -> TcpStream {
        let mut socket = TcpStream::connect(address).await.unwrap();
        socket.write_all(first).await.unwrap();
        socket
    }

    #[tokio::test]
    async fn a_peers_link_goes_in_before_a_crowd_that_came_first() {
        let (mut entrance, address, _crowd) = besieged().await;
        let link = dial(address, &MAGIC[..]).await;
        let mut under_way = Vec::new();
        loop {
            let (visitor, newcomer) = entrance.next(false).await;
            if visitor.from == link.local_addr().unwrap() {
                break;
            }
            under_way.push(newcomer);
        }
        assert!(under_way.len() < CROWD / 2, "the link waited for {} clients", under_way.len());
    }

    #[tokio::test]
    async fn a_node_that_is_late_serves_its_connections_between_one_newcomer_and_the_next() {
        let (mut entrance, _, _crowd) = besieged().await;
        entrance.next(false).await;
        let goes_in_at_once = |is_late| entrance.next(is_late).now_or_never().is_some();
        assert_eq!([false, true].map(goes_in_at_once), [true, false]);
    }

    #[tokio::test]
    async fn dials_that_were_given_up_are_never_let_in() {
        let (mut entrance, address, crowd) = besieged().await;
        drop(crowd);
        let living = dial(address, b"PRI * HTTP/2.0").await;
        assert_eq!(entrance.next(false).await.0.from, living.local_addr().unwrap());
    }
}
