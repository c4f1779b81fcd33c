//! Connections that have been accepted, and on which nothing has been spent yet.
//!
//! The kernel's queue is strictly in order, and keeps dials that their clients gave up long ago. So a crowd waits
//! here instead, where a connection is dropped unread once its client has hung up, and a peer's link passes the rest.
//! One that waits takes a file, and no memory for its bytes, which stay in the kernel.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use mio::net::TcpStream;
use mio::{Events, Interest, Token};
use tokio::io::unix::AsyncFd;

use super::rounds::watch;
use crate::transport;

const EVENTS_AT_ONCE: usize = 512;
/// A peer's first message is shorter.
const GLANCE_BYTES: usize = 2 << 10;

pub struct Visitor {
    socket: TcpStream,
    pub from: SocketAddr,
    /// Its first bytes ask for a link. Anyone can send those, so it must still show what it is.
    pub wants_link: bool,
}

impl Visitor {
    pub fn into_socket(self) -> std::net::TcpStream {
        self.socket.into()
    }
}

pub struct Lobby {
    /// A socket's token is its number in the order of arrival.
    sockets: AsyncFd<mio::Poll>,
    events: Events,
    arrivals: usize,
    clients: BTreeMap<usize, Visitor>,
    links: BTreeMap<usize, Visitor>,
}

impl Lobby {
    pub fn new() -> io::Result<Lobby> {
        Ok(Lobby {
            sockets: watch(mio::Poll::new()?)?,
            events: Events::with_capacity(EVENTS_AT_ONCE),
            arrivals: 0,
            clients: BTreeMap::new(),
            links: BTreeMap::new(),
        })
    }

    pub fn count(&self) -> usize {
        self.clients.len() + self.links.len()
    }

    pub fn add(&mut self, socket: tokio::net::TcpStream, from: SocketAddr) -> io::Result<()> {
        let mut socket = TcpStream::from_std(socket.into_std()?);
        self.arrivals += 1;
        let registry = self.sockets.get_ref().registry();
        registry.register(&mut socket, Token(self.arrivals), Interest::READABLE)?;
        self.clients.insert(self.arrivals, Visitor { socket, from, wants_link: false });
        Ok(())
    }

    /// Returns when there may be something to [look at](Self::look_round).
    pub async fn stirs(&self) {
        if let Ok(mut readiness) = self.sockets.readable().await {
            readiness.clear_ready();
        }
    }

    /// Drops those whose clients have hung up, and picks out the links.
    pub fn look_round(&mut self) {
        while self.sockets.get_mut().poll(&mut self.events, Some(Duration::ZERO)).is_ok() {
            for event in &self.events {
                let Token(number) = event.token();
                if event.is_read_closed() || event.is_error() {
                    self.clients.remove(&number);
                    self.links.remove(&number);
                } else if self.clients.get(&number).is_some_and(|it| asks_for_link(&it.socket))
                    && let Some(visitor) = self.clients.remove(&number)
                {
                    self.links.insert(number, Visitor { wants_link: true, ..visitor });
                }
            }
            if self.events.iter().count() < EVENTS_AT_ONCE {
                return;
            }
        }
    }

    pub fn take_link(&mut self) -> Option<Visitor> {
        self.links.pop_first().map(|(_, visitor)| self.let_go(visitor))
    }

    pub fn take_oldest(&mut self) -> Option<Visitor> {
        self.clients.pop_first().map(|(_, visitor)| self.let_go(visitor))
    }

    pub fn take_newest(&mut self) -> Option<Visitor> {
        self.clients.pop_last().map(|(_, visitor)| self.let_go(visitor))
    }

    fn let_go(&self, mut visitor: Visitor) -> Visitor {
        // It can only fail for a socket that is not watched.
        _ = self.sockets.get_ref().registry().deregister(&mut visitor.socket);
        visitor
    }
}

fn asks_for_link(socket: &TcpStream) -> bool {
    let mut start = [0; GLANCE_BYTES];
    socket.peek(&mut start).is_ok_and(|count| {
        let start = &start[..count];
        start.starts_with(&transport::MAGIC[..]) || flotilla_security::asks_for_link(start)
    })
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_dial_that_is_given_up_is_dropped_and_a_link_that_speaks_late_passes_the_rest() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (mut lobby, mut dials) = (Lobby::new().unwrap(), Vec::new());
        for _ in 0..5 {
            let address = listener.local_addr().unwrap();
            dials.push(tokio::net::TcpStream::connect(address).await.unwrap());
            let (socket, from) = listener.accept().await.unwrap();
            lobby.add(socket, from).unwrap();
        }
        let addresses = Vec::from_iter(dials.iter().map(|it| it.local_addr().unwrap()));
        lobby.look_round();
        assert!(lobby.take_link().is_none());

        for (number, dial) in dials.iter_mut().enumerate() {
            let first: &[u8] = if number == 2 { &transport::MAGIC[..] } else { b"PRI * HTTP/2.0" };
            dial.write_all(first).await.unwrap();
        }
        dials.remove(0);
        while lobby.count() > 4 || lobby.links.is_empty() {
            lobby.stirs().await;
            lobby.look_round();
        }
        let taken = [lobby.take_link(), lobby.take_newest(), lobby.take_oldest()];
        assert_eq!(
            taken.map(|it| it.map(|it| (it.from, it.wants_link))),
            [(2, true), (4, false), (1, false)].map(|(at, is_link)| Some((addresses[at], is_link)))
        );
    }
}
