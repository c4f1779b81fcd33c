//! What two nodes tell each other before the first frame.
//!
//! The dialler sends a greeting, the other side answers with its own, and the dialler confirms
//! with one byte. Each judges the other's greeting, so both can say what was wrong. Without the
//! confirmation, a node waking from a pause would adopt connections that were given up long ago.
//!
//! ```text
//! | "FLOTILLA" | oldest: 2 | newest: 2 | channel: 1 | cluster: 8 | from: 4 | incarnation: 8 | process: 8 |
//! | to: 4 | session: 8 | CRC-32: 4 | where the sender's epoch starts: 8 | CRC-32: 4 |
//! and then, if `oldest` is 7 or more:    | the name of its history, padded with zeros: 16 | CRC-32: 4 |
//! ```
//!
//! Integers are little-endian. Each side names the formats that it speaks, from the one in force to its
//! binary's newest, and the link has the newest that both do. No later format may change any of
//! these fields. Between secured nodes, all of this and the frames are inside TLS.

use std::io;
use std::time::Duration;

use bytes::{Buf, BufMut};
use flotilla_multiraft::Channel;
use flotilla_types::{ClusterId, EpochStart, FormatVersion, HistoryName, Incarnation, NodeId};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;

/// Neither HTTP/2 nor TLS starts with its first byte, so one port can serve them all.
pub const MAGIC: &[u8; 8] = b"FLOTILLA";
const PREFIX_BYTES: usize = MAGIC.len() + 2;
/// A listener that has no format in common with the dialler sends only so much.
const RANGE_BYTES: usize = PREFIX_BYTES + 2;
const GREETING_BYTES: usize = RANGE_BYTES + 45;
const EPOCH_BYTES: usize = 12;
const NAME_BYTES: usize = 16;
const CONFIRMED: u8 = 1;

/// Who a node says that it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Member {
    pub cluster: ClusterId,
    pub node: NodeId,
    pub incarnation: Incarnation,
    /// Drawn at each start. It tells a node from a copy of it.
    pub process: u64,
    /// That of its map.
    pub epoch: EpochStart,
    /// Likewise. Nodes link only under one name.
    pub name: Option<HistoryName>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Formats {
    pub oldest: FormatVersion,
    pub newest: FormatVersion,
}

impl Formats {
    /// The newest that both speak.
    pub fn agree(self, theirs: Formats) -> Result<FormatVersion, HandshakeError> {
        if theirs.oldest > self.newest {
            return Err(HandshakeError::Newer { theirs: theirs.oldest, ours: self.newest });
        }
        if theirs.newest < self.oldest {
            return Err(HandshakeError::Older { theirs: theirs.newest, ours: self.oldest });
        }
        Ok(self.newest.min(theirs.newest))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Greeting {
    pub formats: Formats,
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
    #[error("the other node needs format {theirs}, and this binary speaks only up to {ours}")]
    Newer { theirs: FormatVersion, ours: FormatVersion },
    #[error("the other node's binary speaks only up to format {theirs}, and {ours} is in force")]
    Older { theirs: FormatVersion, ours: FormatVersion },
    #[error(
        "the other node has format {0} in force, which this binary no longer speaks. Give every node this \
         binary at once, or finalize the upgrade to release 0.3 first"
    )]
    Retired(FormatVersion),
    #[error("the other node belongs to cluster {0}; check its address and data directory")]
    Cluster(ClusterId),
    #[error("node {found} is at the address of node {expected}; check --advertise and --data-dir")]
    WrongNode { expected: NodeId, found: NodeId },
    #[error(
        "node {0} has been removed from the cluster, or its disk is of a history that was given up"
    )]
    Removed(NodeId),
    #[error(
        "node {0} has been through another recovery than this one. Empty the data directory of whichever \
         holds the history that was given up"
    )]
    Forked(NodeId),
    #[error(
        "node {0} has another name than this one. Unless one of them is about to hear of a recovery, empty the \
         data directory of whichever holds the history that was given up"
    )]
    OtherName(NodeId),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// The dialler's side. Returns the other side's greeting.
pub async fn offer(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ours: Greeting,
    is_shut_out: impl FnOnce(&Greeting) -> bool,
) -> Result<Greeting, HandshakeError> {
    send(stream, &ours.encode()).await?;
    let theirs = Greeting::read(stream, ours.formats).await?;
    check(ours.from, &theirs, ours.to, theirs.from.node)?;
    if is_shut_out(&theirs) {
        return Err(HandshakeError::Removed(theirs.from.node));
    }
    send(stream, &[CONFIRMED]).await?;
    Ok(theirs)
}

/// The listener's side. Returns the dialler's greeting, which takes no round trip and must come within `patience`.
pub async fn answer(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    us: Member,
    formats: Formats,
    patience: Duration,
    is_shut_out: impl FnOnce(&Greeting) -> bool,
) -> Result<Greeting, HandshakeError> {
    let greeting = timeout(patience, Greeting::read(stream, formats)).await;
    let theirs = match greeting.map_err(io::Error::from)? {
        Ok(theirs) => theirs,
        Err(
            error @ (HandshakeError::Newer { .. }
            | HandshakeError::Older { .. }
            | HandshakeError::Retired(_)),
        ) => {
            send(stream, &range(formats)).await?;
            return Err(error);
        }
        Err(error) => return Err(error),
    };
    if theirs.from.cluster == us.cluster && is_shut_out(&theirs) {
        return Err(HandshakeError::Removed(theirs.from.node));
    }
    send(stream, &Greeting { formats, from: us, to: theirs.from.node, ..theirs }.encode()).await?;
    check(us, &theirs, theirs.to, us.node)?;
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
    us: Member,
    theirs: &Greeting,
    expected: NodeId,
    found: NodeId,
) -> Result<(), HandshakeError> {
    if theirs.from.cluster != us.cluster {
        return Err(HandshakeError::Cluster(theirs.from.cluster));
    }
    if expected != found {
        return Err(HandshakeError::WrongNode { expected, found });
    }
    if theirs.from.name != us.name {
        return Err(HandshakeError::OtherName(theirs.from.node));
    }
    if theirs.from.epoch.epoch() == us.epoch.epoch() && theirs.from.epoch != us.epoch {
        return Err(HandshakeError::Forked(theirs.from.node));
    }
    Ok(())
}

fn range(Formats { oldest, newest }: Formats) -> Vec<u8> {
    [&MAGIC[..], &(oldest.0 as u16).to_le_bytes(), &(newest.0 as u16).to_le_bytes()].concat()
}

/// Returns what comes before the checksum.
fn checked(bytes: &[u8]) -> Result<&[u8], HandshakeError> {
    let (body, mut checksum) = bytes.split_at(bytes.len() - 4);
    (checksum.get_u32_le() == crc32fast::hash(body)).then_some(body).ok_or(HandshakeError::Garbage)
}

async fn read_name(
    stream: &mut (impl AsyncRead + Unpin),
) -> Result<Option<HistoryName>, HandshakeError> {
    let mut bytes = [0; NAME_BYTES + 4];
    stream.read_exact(&mut bytes).await?;
    match str::from_utf8(checked(&bytes)?).map(|text| text.trim_end_matches('\0')) {
        Ok("") => Ok(None),
        text => text.ok().and_then(|it| it.parse().ok()).map(Some).ok_or(HandshakeError::Garbage),
    }
}

impl Greeting {
    fn encode(&self) -> Vec<u8> {
        let mut bytes = range(self.formats);
        bytes.put_u8(u8::from(self.channel == Channel::Bulk));
        bytes.put_u64_le(self.from.cluster.0);
        bytes.put_u32_le(self.from.node.0);
        bytes.put_u64_le(self.from.incarnation.0);
        bytes.put_u64_le(self.from.process);
        bytes.put_u32_le(self.to.0);
        bytes.put_u64_le(self.session);
        bytes.put_u32_le(crc32fast::hash(&bytes));
        let EpochStart(start) = self.from.epoch;
        bytes.put_u64_le(start);
        bytes.put_u32_le(crc32fast::hash(&start.to_le_bytes()));
        if self.formats.oldest >= FormatVersion::V7 {
            let mut name = HistoryName::to_field(self.from.name).into_bytes();
            name.resize(NAME_BYTES, 0);
            bytes.put_slice(&name);
            bytes.put_u32_le(crc32fast::hash(&name));
        }
        bytes
    }

    async fn read(
        stream: &mut (impl AsyncRead + Unpin),
        ours: Formats,
    ) -> Result<Greeting, HandshakeError> {
        let mut bytes = [0; GREETING_BYTES];
        stream.read_exact(&mut bytes[..PREFIX_BYTES]).await?;
        let oldest = bytes.strip_prefix(MAGIC).ok_or(HandshakeError::Garbage)?.get_u16_le();
        let oldest = FormatVersion(oldest.into());
        if oldest < FormatVersion::OLDEST {
            return Err(HandshakeError::Retired(oldest));
        }
        stream.read_exact(&mut bytes[PREFIX_BYTES..RANGE_BYTES]).await?;
        let newest = FormatVersion((&bytes[PREFIX_BYTES..]).get_u16_le().into());
        let formats = Formats { oldest, newest };
        ours.agree(formats)?;
        stream.read_exact(&mut bytes[RANGE_BYTES..]).await?;
        let (mut fields, mut epoch) = (&checked(&bytes)?[RANGE_BYTES..], [0; EPOCH_BYTES]);
        stream.read_exact(&mut epoch).await?;
        let epoch = EpochStart(checked(&epoch)?.get_u64_le());
        let name = if oldest >= FormatVersion::V7 { read_name(stream).await? } else { None };
        Ok(Greeting {
            formats,
            channel: if fields.get_u8() == 0 { Channel::Live } else { Channel::Bulk },
            from: Member {
                cluster: ClusterId(fields.get_u64_le()),
                node: NodeId(fields.get_u32_le()),
                incarnation: Incarnation(fields.get_u64_le()),
                process: fields.get_u64_le(),
                epoch,
                name,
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

    const ONE: Member = Member {
        cluster: ClusterId(7),
        node: NodeId(1),
        incarnation: Incarnation(11),
        process: 1,
        epoch: EpochStart(0),
        name: None,
    };
    const TWO: Member = Member {
        cluster: ClusterId(7),
        node: NodeId(2),
        incarnation: Incarnation(22),
        process: 2,
        epoch: EpochStart(0),
        name: None,
    };
    const SIX: Formats = formats(6, 6);
    const HELLO: Greeting =
        Greeting { formats: SIX, from: ONE, to: TWO.node, channel: Channel::Bulk, session: 9 };

    const fn formats(oldest: u32, newest: u32) -> Formats {
        Formats { oldest: FormatVersion(oldest), newest: FormatVersion(newest) }
    }

    async fn one_dials(listener: Member) -> (Outcome, Outcome) {
        let (mut near, mut far) = tokio::io::duplex(256);
        tokio::join!(
            offer(&mut near, HELLO, |_| false),
            answer(&mut far, listener, SIX, Duration::MAX, |_| false)
        )
    }

    async fn two_hears(bytes: &[u8]) -> Outcome {
        answer(&mut tokio::io::join(bytes, Vec::new()), TWO, SIX, Duration::MAX, |theirs| {
            theirs.from.node == NodeId(3)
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
    async fn both_sides_refuse_another_recovery_into_the_same_epoch() {
        let (mut near, mut far) = tokio::io::duplex(256);
        let [from, two] = [(ONE, 5), (TWO, 6)].map(|(member, random)| Member {
            epoch: EpochStart::drawn(flotilla_types::Epoch(1), random),
            ..member
        });
        let outcomes = tokio::join!(
            offer(&mut near, Greeting { formats: formats(6, 6), from, ..HELLO }, |_| false),
            answer(&mut far, two, formats(6, 6), Duration::MAX, |_| false)
        );
        assert!(matches!(
            outcomes,
            (Err(HandshakeError::Forked(_)), Err(HandshakeError::Forked(_)))
        ));
    }

    #[tokio::test]
    async fn nodes_link_only_under_one_name() {
        let [a, b] = [1, 2].map(|random| Some(HistoryName::drawn(random)));
        for (ours, theirs) in [(a, a), (a, b), (a, None), (None, a)] {
            let (mut near, mut far) = tokio::io::duplex(256);
            let speaks = |name: Option<_>| formats(if name.is_some() { 7 } else { 6 }, 7);
            let (from, two) = (Member { name: ours, ..ONE }, Member { name: theirs, ..TWO });
            let (dialler, listener) = tokio::join!(
                offer(&mut near, Greeting { formats: speaks(ours), from, ..HELLO }, |_| false),
                answer(&mut far, two, speaks(theirs), Duration::MAX, |_| false)
            );
            for outcome in [dialler, listener] {
                match ours == theirs {
                    true => assert_eq!(outcome.unwrap().from.name, ours),
                    false => assert!(matches!(outcome, Err(HandshakeError::OtherName(_)))),
                }
            }
        }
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
        let frame = super::super::frame::header(&[], false);
        let hex = format!("{greeting:x}\n{frame:x}\n");
        assert_eq!(hex, include_str!("../../tests/fixtures/v6/link.hex"));
    }

    #[tokio::test]
    async fn a_greeting_of_format_5_is_refused() {
        let hex = include_str!("../../tests/fixtures/v5/link.hex").lines().next().unwrap();
        let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap();
        let heard = two_hears(&Vec::from_iter((0..hex.len()).step_by(2).map(byte))).await;
        assert!(matches!(heard, Err(HandshakeError::Retired(FormatVersion(5)))));
    }

    #[tokio::test]
    async fn another_version_is_named() {
        for (greeting, complaint) in [
            (&b"FLOTILLA\x09\0\x0a\0"[..], "needs format 9, and this binary speaks only up to 6"),
            (b"FLOTILLA\x04\0", "has format 4 in force, which this binary no longer speaks"),
            (b"FLOTILLA\x05\0\x06\0", "has format 5 in force, which this binary no longer speaks"),
        ] {
            assert!(two_hears(greeting).await.unwrap_err().to_string().contains(complaint));
        }
    }

    #[tokio::test]
    async fn both_sides_agree_on_the_newest_format_that_they_share_or_know_which_is_behind() {
        let meet = async |ours: Formats, theirs: Formats| {
            let (mut near, mut far) = tokio::io::duplex(256);
            let (dialler, listener) = tokio::join!(
                offer(&mut near, Greeting { formats: ours, ..HELLO }, |_| false),
                answer(&mut far, TWO, theirs, Duration::MAX, |_| false)
            );
            [(ours, dialler), (theirs, listener)].map(|(own, heard)| own.agree(heard?.formats))
        };
        for (ours, theirs, agreed) in
            [(formats(6, 7), SIX, 6), (SIX, formats(6, 7), 6), (formats(6, 7), formats(7, 8), 7)]
        {
            assert_eq!(meet(ours, theirs).await.map(|it| it.unwrap().0), [agreed; 2]);
        }
        use HandshakeError::{Newer, Older};
        assert!(matches!(meet(SIX, formats(7, 7)).await, [Err(Newer { .. }), Err(Older { .. })]));
        assert!(matches!(meet(formats(7, 7), SIX).await, [Err(Older { .. }), Err(Newer { .. })]));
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
