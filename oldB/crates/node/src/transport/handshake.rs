//! What two nodes tell each other before the first frame.
//!
//! The dialler sends a greeting, the other side answers with its own, and the dialler confirms
//! with one byte. Each judges the other's greeting, so both can say what was wrong. Without the
//! confirmation, a node waking from a pause would adopt connections that were given up long ago.
//!
//! ```text
//! | "FLOTILLA" | version: 2 | channel: 1 | cluster: 8 | from: 4 | incarnation: 8 | process: 8 | to: 4 |
//! | session: 8 | CRC-32: 4 |
//! ```
//!
//! Integers are little-endian. Every version starts with the same two fields. Between secured
//! nodes, all of this and the frames that follow are inside TLS.

use std::io;
use std::time::Duration;

use bytes::{Buf, BufMut};
use flotilla_multiraft::Channel;
use flotilla_types::{ClusterId, Incarnation, NodeId};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;

/// Neither HTTP/2 nor TLS starts with its first byte, so one port can serve them all.
pub const MAGIC: &[u8; 8] = b"FLOTILLA";
const VERSION: u16 = 5;
const PREFIX_BYTES: usize = MAGIC.len() + 2;
const GREETING_BYTES: usize = PREFIX_BYTES + 45;
const CONFIRMED: u8 = 1;

/// Who a node says that it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Member {
    pub cluster: ClusterId,
    pub node: NodeId,
    pub incarnation: Incarnation,
    /// Drawn at each start. It tells a node from a copy of it.
    pub process: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Greeting {
    pub from: Member,
    pub to: NodeId,
    pub channel: Channel,
    /// Drawn by whoever dials a Live connection. Bulk connections quote it.
    pub session: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum HandshakeError {
    #[error("the other side does not speak Flotilla's link protocol")]
    Garbage,
    #[error("the other node speaks version {0} of the link protocol, and this one {VERSION}")]
    Version(u16),
    #[error("the other node belongs to cluster {0}; check its address and data directory")]
    Cluster(ClusterId),
    #[error("node {found} is at the address of node {expected}; check --advertise and --data-dir")]
    WrongNode { expected: NodeId, found: NodeId },
    #[error("node {0} has been removed from the cluster")]
    Removed(NodeId),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// The dialler's side. Returns the other side's greeting.
pub async fn offer(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ours: Greeting,
) -> Result<Greeting, HandshakeError> {
    send(stream, &ours.encode()).await?;
    let theirs = Greeting::read(stream).await?;
    check(ours.from.cluster, &theirs, ours.to, theirs.from.node)?;
    send(stream, &[CONFIRMED]).await?;
    Ok(theirs)
}

/// The listener's side. Returns the dialler's greeting, which takes no round trip and must come within `patience`.
pub async fn answer(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    us: Member,
    patience: Duration,
    is_removed: impl FnOnce(NodeId) -> bool,
) -> Result<Greeting, HandshakeError> {
    let theirs = match timeout(patience, Greeting::read(stream)).await.map_err(io::Error::from)? {
        Ok(theirs) => theirs,
        Err(error @ HandshakeError::Version(_)) => {
            send(stream, &prefix()).await?;
            return Err(error);
        }
        Err(error) => return Err(error),
    };
    if theirs.from.cluster == us.cluster && is_removed(theirs.from.node) {
        return Err(HandshakeError::Removed(theirs.from.node));
    }
    send(stream, &Greeting { from: us, to: theirs.from.node, ..theirs }.encode()).await?;
    check(us.cluster, &theirs, theirs.to, us.node)?;
    if theirs.from.node == us.node || stream.read_u8().await? != CONFIRMED {
        return Err(HandshakeError::Garbage);
    }
    Ok(theirs)
}

async fn send(stream: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
    stream.write_all(bytes).await?;
    stream.flush().await
}

/// `expected` is whom the dialler wanted, and `found` is who listens.
fn check(
    cluster: ClusterId,
    theirs: &Greeting,
    expected: NodeId,
    found: NodeId,
) -> Result<(), HandshakeError> {
    if theirs.from.cluster != cluster {
        return Err(HandshakeError::Cluster(theirs.from.cluster));
    }
    if expected != found {
        return Err(HandshakeError::WrongNode { expected, found });
    }
    Ok(())
}

fn prefix() -> Vec<u8> {
    [&MAGIC[..], &VERSION.to_le_bytes()].concat()
}

impl Greeting {
    fn encode(&self) -> Vec<u8> {
        let mut bytes = prefix();
        bytes.put_u8(u8::from(self.channel == Channel::Bulk));
        bytes.put_u64_le(self.from.cluster.0);
        bytes.put_u32_le(self.from.node.0);
        bytes.put_u64_le(self.from.incarnation.0);
        bytes.put_u64_le(self.from.process);
        bytes.put_u32_le(self.to.0);
        bytes.put_u64_le(self.session);
        bytes.put_u32_le(crc32fast::hash(&bytes));
        bytes
    }

    async fn read(stream: &mut (impl AsyncRead + Unpin)) -> Result<Greeting, HandshakeError> {
        let mut bytes = [0; GREETING_BYTES];
        stream.read_exact(&mut bytes[..PREFIX_BYTES]).await?;
        let version = bytes.strip_prefix(MAGIC).ok_or(HandshakeError::Garbage)?.get_u16_le();
        if version != VERSION {
            return Err(HandshakeError::Version(version));
        }
        stream.read_exact(&mut bytes[PREFIX_BYTES..]).await?;
        let (body, mut checksum) = bytes.split_at(GREETING_BYTES - 4);
        if checksum.get_u32_le() != crc32fast::hash(body) {
            return Err(HandshakeError::Garbage);
        }
        let mut fields = &body[PREFIX_BYTES..];
        Ok(Greeting {
            channel: if fields.get_u8() == 0 { Channel::Live } else { Channel::Bulk },
            from: Member {
                cluster: ClusterId(fields.get_u64_le()),
                node: NodeId(fields.get_u32_le()),
                incarnation: Incarnation(fields.get_u64_le()),
                process: fields.get_u64_le(),
            },
            to: NodeId(fields.get_u32_le()),
            session: fields.get_u64_le(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Outcome = Result<Greeting, HandshakeError>;

    const ONE: Member =
        Member { cluster: ClusterId(7), node: NodeId(1), incarnation: Incarnation(11), process: 1 };
    const TWO: Member =
        Member { cluster: ClusterId(7), node: NodeId(2), incarnation: Incarnation(22), process: 2 };
    const HELLO: Greeting =
        Greeting { from: ONE, to: TWO.node, channel: Channel::Bulk, session: 9 };

    async fn one_dials(listener: Member) -> (Outcome, Outcome) {
        let (mut near, mut far) = tokio::io::duplex(256);
        tokio::join!(offer(&mut near, HELLO), answer(&mut far, listener, Duration::MAX, |_| false))
    }

    async fn two_hears(bytes: &[u8]) -> Outcome {
        answer(&mut tokio::io::join(bytes, Vec::new()), TWO, Duration::MAX, |node| {
            node == NodeId(3)
        })
        .await
    }

    #[tokio::test]
    async fn a_removed_node_is_refused() {
        let hello = Greeting { from: Member { node: NodeId(3), ..ONE }, ..HELLO };
        assert!(matches!(two_hears(&hello.encode()).await, Err(HandshakeError::Removed(_))));
    }

    #[tokio::test]
    async fn each_side_learns_the_incarnation_of_the_other() {
        let (dialler, listener) = one_dials(TWO).await;
        assert_eq!(dialler.unwrap().from, TWO);
        assert_eq!(listener.unwrap(), HELLO);
    }

    #[tokio::test]
    async fn both_sides_refuse_another_cluster() {
        let (dialler, listener) = one_dials(Member { cluster: ClusterId(8), ..TWO }).await;
        assert!(matches!(dialler, Err(HandshakeError::Cluster(ClusterId(8)))));
        assert!(matches!(listener, Err(HandshakeError::Cluster(ClusterId(7)))));
    }

    #[tokio::test]
    async fn both_sides_refuse_the_wrong_node() {
        let (dialler, listener) = one_dials(Member { node: NodeId(3), ..TWO }).await;
        assert!(matches!(dialler, Err(HandshakeError::WrongNode { .. })));
        assert!(matches!(listener, Err(HandshakeError::WrongNode { .. })));
    }

    #[test]
    fn a_greeting_and_a_frames_header_keep_their_bytes() {
        let greeting = bytes::Bytes::from(HELLO.encode());
        let frame = super::super::frame::header(&[]);
        let hex = format!("{greeting:x}\n{frame:x}\n");
        expect_test::expect_file!["../../tests/fixtures/v5/link.hex"].assert_eq(&hex);
    }

    #[tokio::test]
    async fn another_version_is_named() {
        assert!(matches!(two_hears(b"FLOTILLA\x09\0").await, Err(HandshakeError::Version(9))));
    }

    #[tokio::test]
    async fn a_damaged_or_abandoned_handshake_is_refused() {
        let whole = [HELLO.encode(), vec![CONFIRMED]].concat();
        assert!(two_hears(&whole).await.is_ok());
        for at in 0..whole.len() {
            assert!(two_hears(&whole[..at]).await.is_err());
            let mut damaged = whole.clone();
            damaged[at] ^= 4;
            assert!(two_hears(&damaged).await.is_err());
        }
    }
}
