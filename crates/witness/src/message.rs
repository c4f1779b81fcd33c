//! What the rollback checks of two nodes say to each other, on the live channel.
//!
//! ```text
//! greeting   0, boot: 8 bytes, stamp, check, then to the end: (witness, stamp)*
//! stamped    1, the sender's own stamp, then the host's frame
//! honoured   2, check
//! query      3, check, node, life: 8 bytes, boot: 8 bytes
//! reply      4, check, node, stamp, other process: 1 byte
//! ```

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{Life, NodeId};

use crate::{BootId, Stamp};

const GREETING: u8 = 0;
const STAMPED: u8 = 1;
const HONOURED: u8 = 2;
const QUERY: u8 = 3;
const REPLY: u8 = 4;

/// Numbers one node's cross-checks of one peer, from 1, so that a late answer is not taken for new.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct CheckNo(pub(crate) u64);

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
    /// The sender's stamp of the receiver.
    pub stamp: Stamp,
    /// Set once the receiver has passed the sender's cross-check.
    pub passed: Option<CheckNo>,
    /// The stamps of the receiver that other witnesses hold.
    pub relayed: Vec<(NodeId, Stamp)>,
}

/// "A process with this boot says that it is `node`. What do you know of that node?"
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Query {
    pub check: CheckNo,
    pub node: NodeId,
    pub life: Life,
    pub boot: BootId,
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

/// All that travels on the live channel.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LiveFrame<'a> {
    Check(Message),
    Stamped(Stamp, &'a [u8]),
}

impl LiveFrame<'_> {
    pub fn decode(frame: &[u8]) -> Result<LiveFrame<'_>, Malformed> {
        let input = &mut Decoder(frame);
        let message = match input.byte()? {
            STAMPED => return Ok(LiveFrame::Stamped(Stamp::decode(input)?, input.0)),
            GREETING => Message::Greeting(Greeting::decode(input)?),
            HONOURED => Message::Honoured(optional_check(input)?),
            QUERY => Message::Query(Query {
                check: CheckNo(input.varint()?),
                node: NodeId(input.varint32()?),
                life: Life(input.fixed()?),
                boot: BootId(input.fixed()?),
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

impl Message {
    pub(crate) fn encode(&self) -> Bytes {
        let mut out = Vec::with_capacity(32);
        match self {
            Message::Greeting(Greeting { boot, stamp, passed, relayed }) => {
                out.push(GREETING);
                out.fixed(boot.0);
                stamp.encode(&mut out);
                out.varint(passed.unwrap_or_default().0);
                for (witness, stamp) in relayed {
                    out.varint(witness.0.into());
                    stamp.encode(&mut out);
                }
            }
            Message::Honoured(check) => {
                out.push(HONOURED);
                out.varint(check.unwrap_or_default().0);
            }
            Message::Query(Query { check, node, life, boot }) => {
                out.push(QUERY);
                out.varint(check.0);
                out.varint(node.0.into());
                out.fixed(life.0);
                out.fixed(boot.0);
            }
            Message::Reply(Reply { check, node, stamp, other }) => {
                out.push(REPLY);
                out.varint(check.0);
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
        let (boot, stamp) = (BootId(input.fixed()?), Stamp::decode(input)?);
        let passed = optional_check(input)?;
        let mut relayed = Vec::new();
        while !input.is_empty() {
            relayed.push((NodeId(input.varint32()?), Stamp::decode(input)?));
        }
        Ok(Greeting { boot, stamp, passed, relayed })
    }
}

impl Reply {
    fn decode(input: &mut Decoder) -> Result<Reply, Malformed> {
        const OTHERS: [OtherProcess; 3] =
            [OtherProcess::None, OtherProcess::Waiting, OtherProcess::Passed];
        Ok(Reply {
            check: CheckNo(input.varint()?),
            node: NodeId(input.varint32()?),
            stamp: Stamp::decode(input)?,
            other: *OTHERS.get(usize::from(input.byte()?)).ok_or(Malformed("bad reply"))?,
        })
    }
}

fn optional_check(input: &mut Decoder) -> Result<Option<CheckNo>, Malformed> {
    Ok(Some(CheckNo(input.varint()?)).filter(|check| check.0 > 0))
}
