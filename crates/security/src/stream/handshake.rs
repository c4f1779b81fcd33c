//! Drives rustls through a handshake, and takes the keys from it.
//!
//! rustls is shown one record at a time. So it reads none that follows the handshake, and those are left for [`Records`].

use std::io::{self, ErrorKind};
use std::ops::{Deref, RangeInclusive};
use std::sync::Arc;

use futures::FutureExt;
use rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::unbuffered::{
    ConnectionState, EncodeError, UnbufferedConnectionCommon, UnbufferedStatus,
};
use rustls::{ClientConfig, Error, InvalidMessage, PeerIncompatible};
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::TcpStream;

use super::records::{MOST_MESSAGE_BYTES, Records, Schedule, known_length};
use super::{Session, Tls};
use crate::NODE_NAME;
use crate::tls::Acceptor;

const READ_BYTES: usize = 2 << 10;
/// A server that speaks no TLS is found out by its first byte, and not waited for.
const KINDS_OF_RECORD: RangeInclusive<u8> = 20..=23;

/// One end of a handshake. rustls has no common type for the two.
trait End: Deref<Target = UnbufferedConnectionCommon<Self::Data>> {
    type Data;

    fn process<'c, 'i>(&'c mut self, bytes: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Self::Data>;

    fn into_records(self) -> Result<Records, Error>;
}

impl End for UnbufferedClientConnection {
    type Data = ClientConnectionData;

    fn process<'c, 'i>(&'c mut self, bytes: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Self::Data> {
        self.process_tls_records(bytes)
    }

    fn into_records(self) -> Result<Records, Error> {
        let (secrets, schedule) = self.dangerous_into_kernel_connection()?;
        Records::new(secrets, Schedule::Client(schedule))
    }
}

impl End for UnbufferedServerConnection {
    type Data = ServerConnectionData;

    fn process<'c, 'i>(&'c mut self, bytes: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Self::Data> {
        self.process_tls_records(bytes)
    }

    fn into_records(self) -> Result<Records, Error> {
        let (secrets, schedule) = self.dangerous_into_kernel_connection()?;
        Records::new(secrets, Schedule::Server(schedule))
    }
}

impl Tls {
    pub(crate) async fn accept(socket: TcpStream, acceptor: Acceptor) -> io::Result<Box<Tls>> {
        let end = Box::new(UnbufferedServerConnection::new(acceptor.usual).map_err(invalid)?);
        let second_choice = || UnbufferedServerConnection::new(acceptor.with_every_group);
        shake_hands(socket, end, Some(Box::new(second_choice))).await
    }

    pub(crate) async fn connect(
        socket: TcpStream,
        config: Arc<ClientConfig>,
        protocol: &[u8],
    ) -> io::Result<Box<Tls>> {
        let name = NODE_NAME.try_into().expect("it is a DNS name");
        let end = UnbufferedClientConnection::new_with_alpn(config, name, vec![protocol.into()]);
        shake_hands(socket, Box::new(end.map_err(invalid)?), None).await
    }
}

#[derive(Default)]
struct Buffers {
    incoming: Vec<u8>,
    /// So much of `incoming` is whole records that rustls has been shown, and still needs.
    shown: usize,
    outgoing: Vec<u8>,
}

/// Makes the end that begins again with the same hello, if the first has no group in common with that.
type SecondChoice<E> = Box<dyn FnOnce() -> Result<E, Error> + Send>;

async fn shake_hands<E: End>(
    mut socket: TcpStream,
    mut end: Box<E>,
    second_choice: Option<SecondChoice<E>>,
) -> io::Result<Box<Tls>> {
    let mut buffers = Buffers::default();
    // With all that has been read. It lapses once anything has been sent.
    let mut second_choice = second_choice.map(|make| (make, Vec::new()));
    loop {
        let progress = buffers.advance(&mut *end);
        if progress == Err(PeerIncompatible::NoKxGroupsInCommon.into())
            && let Some((make, incoming)) = second_choice.take()
        {
            (*end, buffers) =
                (make().map_err(invalid)?, Buffers { incoming, ..Buffers::default() });
            continue;
        }
        second_choice.take_if(|_| !buffers.outgoing.is_empty());
        // After a failure it is the alert that says why.
        let sent = socket.write_all(&std::mem::take(&mut buffers.outgoing)).await;
        if progress.map_err(invalid).and_then(|is_done| sent.map(|()| is_done))? {
            break;
        }
        buffers.incoming.reserve(READ_BYTES);
        let start = buffers.incoming.len();
        let is_at_end = socket.read_buf(&mut buffers.incoming).await? == 0;
        // A client that has hung up before any answer can never finish, and the answer is the costly step.
        if is_at_end || second_choice.is_some() && has_hung_up(&socket) {
            return Err(io::Error::new(ErrorKind::UnexpectedEof, "closed in the TLS handshake"));
        }
        second_choice.iter_mut().for_each(|(_, read)| read.extend(&buffers.incoming[start..]));
    }
    let certificates = end.peer_certificates().unwrap_or_default().to_vec();
    let protocol = end.alpn_protocol().unwrap_or_default().to_vec();
    let (mut records, mut unread) = (end.into_records().map_err(invalid)?, Vec::new());
    records.open(&mut buffers.incoming, |data| unread.extend_from_slice(data));
    let session = Session { records, unread: unread.into(), unsent: Vec::new() };
    Ok(Box::new(Tls { socket, session, has_sealed_end: false, certificates, protocol }))
}

fn has_hung_up(socket: &TcpStream) -> bool {
    matches!(socket.ready(Interest::READABLE).now_or_never(), Some(Ok(it)) if it.is_read_closed())
}

impl Buffers {
    /// Returns whether the handshake is done. If not, it needs more from the other end.
    fn advance(&mut self, end: &mut impl End) -> Result<bool, Error> {
        loop {
            if let Err(failure) = self.process(end) {
                while end.wants_write() && self.step(end).is_ok() {}
                return Err(failure);
            }
            if !end.is_handshaking() {
                return if self.shown == 0 { Ok(true) } else { Err(Error::HandshakeNotComplete) };
            }
            let rest = &self.incoming[self.shown..];
            let length = known_length(rest);
            if rest.first().is_some_and(|kind| !KINDS_OF_RECORD.contains(kind)) {
                return Err(InvalidMessage::InvalidContentType.into());
            } else if self.shown + length > MOST_MESSAGE_BYTES {
                return Err(InvalidMessage::HandshakePayloadTooLarge.into());
            } else if length > rest.len() {
                return Ok(false);
            }
            self.shown += length;
        }
    }

    /// Until rustls has nothing more to do with what it has been shown.
    fn process(&mut self, end: &mut impl End) -> Result<(), Error> {
        while self.step(end)? {}
        Ok(())
    }

    /// Returns whether there may be another.
    fn step(&mut self, end: &mut impl End) -> Result<bool, Error> {
        let UnbufferedStatus { discard, state } = end.process(&mut self.incoming[..self.shown]);
        let outcome = state.and_then(|state| match state {
            ConnectionState::EncodeTlsData(mut record) => {
                let start = self.outgoing.len();
                while let Err(EncodeError::InsufficientSize(needed)) =
                    record.encode(&mut self.outgoing[start..])
                {
                    self.outgoing.resize(start + needed.required_size, 0);
                }
                Ok(true)
            }
            // It is sent before anything more is read.
            ConnectionState::TransmitTlsData(flight) => {
                flight.done();
                Ok(true)
            }
            ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => Ok(false),
            _ => Err(Error::HandshakeNotComplete),
        });
        self.incoming.drain(..discard);
        self.shown -= discard;
        outcome
    }
}

fn invalid(error: Error) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, error)
}
