//! What the rollback checks of two nodes say to each other, on the live channel.
//!
//! ```text
//! greeting   0, boot: 8 bytes, predecessor: 8 bytes, stamp, [check], then to the end: (witness, stamp)*
//! stamped    1, the sender's own stamp, then the host's frame
//! honoured   2, [check]
//! query      3, check, node, incarnation: 8 bytes, boot: 8 bytes, predecessor: 8 bytes
//! reply      4, check, node, stamp, other process: 1 byte
//! fenced     5, the sender's own stamp, heard, through, count, fence * count, then the host's frame. From version 8
//! check      session, restarts. In brackets: 0, or 1 and a check
//! ```

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{Incarnation, NodeId};

use crate::fences::{Fence, FenceNo};
use crate::{BootId, Stamp};

const GREETING: u8 = 0;
const STAMPED: u8 = 1;
const HONOURED: u8 = 2;
const QUERY: u8 = 3;
const REPLY: u8 = 4;
const FENCED: u8 = 5;

/// Names one cross-check of a peer, so that a late answer to another is not taken for new.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct CheckNo {
    pub(crate) session: u64,
    pub(crate) restarts: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Message {
    Greeting(Greeting),
    /// The sender's disk holds all that this greeting claimed of it.
    Honoured(Option<CheckNo>),
    Query(Query),
    Reply(Reply),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Greeting {
    /// The sender's.
    pub boot: BootId,
    /// A boot of the sender's own machine that is known to have ended, or the default.
    pub predecessor: BootId,
    /// The sender's stamp of the receiver.
    pub stamp: Stamp,
    /// Set once the receiver has passed the sender's cross-check.
    pub passed: Option<CheckNo>,
    /// The stamps of the receiver that other witnesses hold, and its fences.
    pub relayed: Vec<(NodeId, Stamp)>,
}

/// "A process with this boot says that it is `node`. What do you know of that node?"
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Query {
    pub check: CheckNo,
    pub node: NodeId,
    pub incarnation: Incarnation,
    pub boot: BootId,
    /// From its greeting. Frames of that boot that are still arriving are no sign of a second copy.
    pub predecessor: BootId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Reply {
    pub check: CheckNo,
    pub node: NodeId,
    pub stamp: Stamp,
    pub other: OtherProcess,
}

/// Whether a witness hears a different process under the same node id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum OtherProcess {
    None,
    /// It has not passed the witness's own cross-check.
    Waiting,
    Passed,
}

/// It goes with the host's frames, and not beside them, so that no frame arrives without its fences.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FenceNews {
    /// The sender has the receiver's fences up to this one. Zero says nothing.
    pub(crate) heard: FenceNo,
    /// With `fences`, the receiver has the sender's up to this one.
    pub(crate) through: FenceNo,
    pub(crate) fences: Vec<Fence>,
}

impl FenceNews {
    fn decode(input: &mut Decoder) -> Result<FenceNews, Malformed> {
        let (heard, through) = (FenceNo(input.varint()?), FenceNo(input.varint()?));
        let fences = (0..input.varint()?).map(|_| Fence::decode(input));
        Ok(FenceNews { heard, through, fences: fences.collect::<Result<_, _>>()? })
    }
}

/// All that travels on the live channel.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LiveFrame<'a> {
    Check(Message),
    Stamped(Stamp, FenceNews, &'a [u8]),
}

impl LiveFrame<'_> {
    pub fn decode(frame: &[u8]) -> Result<LiveFrame<'_>, Malformed> {
        let input = &mut Decoder(frame);
        let message = match input.byte()? {
            tag @ (STAMPED | FENCED) => {
                let stamp = Stamp::decode(input)?;
                let news = (tag == FENCED).then(|| FenceNews::decode(input)).transpose()?;
                return Ok(LiveFrame::Stamped(stamp, news.unwrap_or_default(), input.0));
            }
            GREETING => Message::Greeting(Greeting::decode(input)?),
            HONOURED => Message::Honoured(decode_optional(input)?),
            QUERY => Message::Query(Query {
                check: CheckNo::decode(input)?,
                node: NodeId(input.varint32()?),
                incarnation: Incarnation(input.fixed()?),
                boot: BootId(input.fixed()?),
                predecessor: BootId(input.fixed()?),
            }),
            REPLY => Message::Reply(Reply::decode(input)?),
            _ => return Err(Malformed("unknown kind of live frame")),
        };
        Ok(LiveFrame::Check(message))
    }
}

/// What goes before one of the host's frames.
pub(crate) fn stamped(stamp: Stamp) -> Bytes {
    let mut out = Vec::with_capacity(19);
    out.push(STAMPED);
    stamp.encode(&mut out);
    out.into()
}

/// In place of that.
pub(crate) fn fenced(stamp: Stamp, news: &FenceNews) -> Bytes {
    let mut out = vec![FENCED];
    stamp.encode(&mut out);
    out.varint(news.heard.0);
    out.varint(news.through.0);
    out.varint(news.fences.len() as u64);
    news.fences.iter().for_each(|fence| fence.encode(&mut out));
    out.into()
}

impl Message {
    pub(crate) fn encode(&self) -> Bytes {
        let mut out = Vec::with_capacity(32);
        match self {
            Message::Greeting(Greeting { boot, predecessor, stamp, passed, relayed }) => {
                out.push(GREETING);
                out.fixed(boot.0);
                out.fixed(predecessor.0);
                stamp.encode(&mut out);
                encode_optional(*passed, &mut out);
                for (witness, stamp) in relayed {
                    out.varint(witness.0.into());
                    stamp.encode(&mut out);
                }
            }
            Message::Honoured(check) => {
                out.push(HONOURED);
                encode_optional(*check, &mut out);
            }
            Message::Query(Query { check, node, incarnation, boot, predecessor }) => {
                out.push(QUERY);
                check.encode(&mut out);
                out.varint(node.0.into());
                out.fixed(incarnation.0);
                out.fixed(boot.0);
                out.fixed(predecessor.0);
            }
            Message::Reply(Reply { check, node, stamp, other }) => {
                out.push(REPLY);
                check.encode(&mut out);
                out.varint(node.0.into());
                stamp.encode(&mut out);
                out.push(*other as u8);
            }
        }
        out.into()
    }
}

impl Greeting {
    fn decode(input: &mut Decoder) -> Result<Greeting, Malformed> {
        let (boot, predecessor) = (BootId(input.fixed()?), BootId(input.fixed()?));
        let (stamp, passed) = (Stamp::decode(input)?, decode_optional(input)?);
        let mut relayed = Vec::new();
        while !input.is_empty() {
            relayed.push((NodeId(input.varint32()?), Stamp::decode(input)?));
        }
        Ok(Greeting { boot, predecessor, stamp, passed, relayed })
    }
}

impl Reply {
    fn decode(input: &mut Decoder) -> Result<Reply, Malformed> {
        const OTHERS: [OtherProcess; 3] =
            [OtherProcess::None, OtherProcess::Waiting, OtherProcess::Passed];
        Ok(Reply {
            check: CheckNo::decode(input)?,
            node: NodeId(input.varint32()?),
            stamp: Stamp::decode(input)?,
            other: *OTHERS.get(usize::from(input.byte()?)).ok_or(Malformed("bad reply"))?,
        })
    }
}

impl CheckNo {
    fn encode(self, out: &mut Vec<u8>) {
        out.varint(self.session);
        out.varint(self.restarts);
    }

    fn decode(input: &mut Decoder) -> Result<CheckNo, Malformed> {
        Ok(CheckNo { session: input.varint()?, restarts: input.varint()? })
    }
}

fn encode_optional(check: Option<CheckNo>, out: &mut Vec<u8>) {
    out.push(check.is_some().into());
    if let Some(check) = check {
        check.encode(out);
    }
}

fn decode_optional(input: &mut Decoder) -> Result<Option<CheckNo>, Malformed> {
    (input.byte()? != 0).then(|| CheckNo::decode(input)).transpose()
}

#[cfg(test)]
mod tests {
    use flotilla_types::BatchNo;

    use super::*;

    #[test]
    fn each_message_decodes_as_it_was_sent() {
        let (check, node, boot) = (CheckNo { session: 300, restarts: 1 }, NodeId(4), BootId(5));
        let (stamp, predecessor) = (Stamp { boot, batch: BatchNo(600) }, BootId(6));
        for message in [
            Message::Greeting(Greeting { boot, predecessor, stamp, passed: None, relayed: vec![] }),
            Message::Greeting(Greeting {
                boot,
                predecessor,
                stamp,
                passed: Some(check),
                relayed: vec![(node, stamp); 2],
            }),
            Message::Honoured(None),
            Message::Honoured(Some(check)),
            Message::Query(Query { check, node, incarnation: Incarnation(7), boot, predecessor }),
            Message::Reply(Reply { check, node, stamp, other: OtherProcess::Passed }),
        ] {
            assert_eq!(LiveFrame::decode(&message.encode()), Ok(LiveFrame::Check(message)));
        }
    }
}
