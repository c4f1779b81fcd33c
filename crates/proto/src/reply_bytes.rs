//! Successful replies, straight to their bytes and back.
//!
//! Invariant: both ways give just what prost and [the conversions](crate::reply) would.

use bytes::Bytes;
use flotilla_types::{Answer, Effect, EncodedPage, Error, Item, LogPage, Record, Written};
use prost::encoding::encoded_len_varint;
use prost::{DecodeError, Message};

use crate::reply::kind_and_target;
use crate::wire::Value::{Blob, Varint};
use crate::wire::{Fields, Sink, Tagged, field, parse};
use crate::{Response, v1};

/// Fields of `Reply`.
const WRITE: u8 = 2;
const GET: u8 = 3;
const SCAN: u8 = 4;
const READ: u8 = 5;
const LIST: u8 = 7;

impl Response {
    /// As a `Reply`.
    #[inline]
    pub fn tagged(&self, tag: u64) -> Tagged<'_, Response> {
        let kind = match self {
            Response::Written(_) => WRITE,
            Response::Answer(Answer::Item(_)) => GET,
            Response::Answer(Answer::Scan(_)) => SCAN,
            Response::Answer(Answer::Log(_)) => READ,
            Response::Answer(Answer::Names(_)) => LIST,
        };
        Tagged { tag, kind, message: self }
    }
}

/// Adds the `Reply` to a read of a log, as this `field`.
#[inline]
pub fn put_page(out: &mut Vec<u8>, field: u8, tag: u64, page: &EncodedPage) {
    let (page_bytes, tag_bytes) =
        (page.byte_count(), if tag == 0 { 0 } else { 1 + encoded_len_varint(tag) });
    out.begin(field, tag_bytes + 1 + encoded_len_varint(page_bytes as u64) + page_bytes);
    out.number(1, tag);
    out.begin(READ, page_bytes);
    page.write_to(out);
}

/// As the reply to a unary call.
impl Fields for Response {
    fn put(&self, out: &mut impl Sink) {
        match self {
            Response::Written(Written { effects, shard, term, leader }) => {
                effects.last().inspect(|last| last.put(out));
                if effects.len() > 1 {
                    effects.iter().for_each(|effect| out.message(3, effect));
                }
                out.number(4, shard.0.into());
                out.number(5, *term);
                out.number(6, leader.0.into());
            }
            Response::Answer(Answer::Item(None)) => {}
            Response::Answer(Answer::Item(Some(item))) => {
                out.number(1, true.into());
                out.blob(2, &item.value);
                out.number(3, item.version);
            }
            Response::Answer(Answer::Scan(page)) => {
                page.items.iter().for_each(|item| out.message(1, item));
                out.optional_blob(2, page.next.as_deref());
            }
            Response::Answer(Answer::Log(page)) => {
                page.records.iter().for_each(|record| out.message(1, record));
                out.number(2, page.trimmed_before.unwrap_or(0));
                out.number(3, page.more.into());
                out.optional(4, page.end);
            }
            Response::Answer(Answer::Names(page)) => {
                page.names.iter().for_each(|name| out.optional_blob(1, Some(name)));
                out.optional_blob(2, page.next.as_deref());
            }
        }
    }
}

impl Fields for Effect {
    #[inline]
    fn put(&self, out: &mut impl Sink) {
        out.number(1, self.version);
        out.optional(2, self.counter.map(|it| (it << 1 ^ it >> 63) as u64));
    }
}

impl Fields for Item {
    #[inline]
    fn put(&self, out: &mut impl Sink) {
        out.blob(1, &self.key);
        out.blob(2, &self.value);
        out.number(3, self.version);
    }
}

impl Fields for Record {
    #[inline]
    fn put(&self, out: &mut impl Sink) {
        let (kind, target) = kind_and_target(self.kind);
        out.number(1, self.position);
        out.blob(2, &self.value);
        out.number(3, self.time.0);
        out.number(4, kind as u64);
        out.number(5, target);
    }
}

/// A call's tag, and how it ended.
pub type Outcome = (u64, Result<Response, Error>);

impl From<v1::Reply> for Outcome {
    fn from(reply: v1::Reply) -> Outcome {
        (reply.tag, reply.result.map_or(Err(Error::Interrupted), Response::try_from))
    }
}

/// A `StreamReply`, in our own types.
#[derive(Debug, Default, PartialEq)]
pub struct Replies {
    pub outcomes: Vec<Outcome>,
    pub routes_version: u64,
    pub epoch: u32,
    pub gather_micros: u32,
}

impl From<v1::StreamReply> for Replies {
    fn from(reply: v1::StreamReply) -> Replies {
        let v1::StreamReply { replies, routes_version, epoch, gather_micros } = reply;
        let outcomes = replies.into_iter().map(Into::into).collect();
        Replies { outcomes, routes_version, epoch, gather_micros }
    }
}

impl Replies {
    /// Its values are slices of `message`.
    pub fn decode(message: Bytes) -> Result<Replies, DecodeError> {
        Replies::parse(&message)
            .map_or_else(|| v1::StreamReply::decode(message).map(Into::into), Ok)
    }

    fn parse(message: &Bytes) -> Option<Replies> {
        let mut uncounted = &message[..];
        let mut outcomes = Vec::with_capacity(std::iter::from_fn(|| field(&mut uncounted)).count());
        let rest = parse!(field(message) as it: Replies {
            (1, Blob(reply)) => outcomes.push(match parse_common(reply, message) {
                Some(outcome) => outcome,
                None => v1::Reply::decode(message.slice_ref(reply)).ok()?.into(),
            }),
            (2, Varint(version)) => it.routes_version = version,
            (3, Varint(epoch)) => it.epoch = epoch as u32,
            (4, Varint(micros)) => it.gather_micros = micros as u32,
        });
        Some(Replies { outcomes, ..rest })
    }
}

/// The success of a single write, of a get or of a read.
#[inline]
fn parse_common(mut reply: &[u8], message: &Bytes) -> Option<Outcome> {
    let ((1, Varint(tag)), (kind, Blob(body)), []) =
        (field(&mut reply)?, field(&mut reply)?, reply)
    else {
        return None;
    };
    let response = match kind {
        WRITE => Response::Written(Written::from(parse!(field(body) as it: v1::WriteReply {
            (1, Varint(version)) => it.version = version,
            (4, Varint(shard)) => it.shard = shard as u32,
            (5, Varint(term)) => it.term = term,
            (6, Varint(leader)) => it.leader = leader as u32,
        }))),
        GET => Response::Answer(Answer::Item(From::from(parse!(field(body) as it: v1::GetReply {
            (1, Varint(found)) => it.found = found != 0,
            (2, Blob(value)) => it.value = message.slice_ref(value),
            (3, Varint(version)) => it.version = version,
        })))),
        READ => Response::Answer(Answer::Log(parse_page(body, message)?)),
        _ => return None,
    };
    Some((tag, Ok(response)))
}

fn parse_page(body: &[u8], message: &Bytes) -> Option<LogPage> {
    let mut uncounted = body;
    let mut records = Vec::with_capacity(std::iter::from_fn(|| field(&mut uncounted)).count());
    let rest = parse!(field(body) as it: v1::ReadReply {
        (1, Blob(body)) => records.push(Record::from(parse!(field(body) as record: v1::Record {
            (1, Varint(position)) => record.position = position,
            (2, Blob(value)) => record.value = message.slice_ref(value),
            (3, Varint(time)) => record.time_ms = time,
        }))),
        (2, Varint(position)) => it.trimmed_before = position,
        (3, Varint(more)) => it.more = more != 0,
        (4, Varint(end)) => it.end = Some(end),
    });
    Some(LogPage { records, ..rest.into() })
}

#[cfg(test)]
mod tests {
    use flotilla_types::{NamePage, NodeId, RecordKind, ScanPage, ShardId, WallTime};

    use super::*;

    /// Every kind, with `number` and `bytes` in every field.
    fn responses(number: u64, bytes: Bytes) -> Vec<Response> {
        let effects =
            [None, Some(number as i64)].map(|counter| Effect { version: number, counter });
        let written = [&effects[..1], &effects[1..], &effects].map(|effects| Written {
            effects: effects.into(),
            shard: ShardId(number as u32 / 2),
            term: number / 3,
            leader: NodeId(number as u32),
        });
        let item = Item::new(bytes.slice(bytes.len() / 2..), bytes.clone(), number);
        let record = |kind| Record {
            position: number,
            time: WallTime(number / 2),
            kind,
            value: bytes.clone(),
        };
        let (erasure, replacement) = (RecordKind::Erasure(number), RecordKind::Replacement(number));
        let page = |kinds: &[RecordKind]| LogPage {
            records: kinds.iter().copied().map(record).collect(),
            trimmed_before: Some(number / 5),
            more: number > 1,
            end: Some(number),
        };
        let next = Some(bytes.clone());
        let answers = [
            Answer::Item(None),
            Answer::Item(Some(item.clone())),
            Answer::Log(LogPage::default()),
            Answer::Log(page(&[RecordKind::Data; 2])),
            Answer::Log(page(&[RecordKind::Erased, erasure, replacement])),
            Answer::Scan(ScanPage { items: vec![], next: None }),
            Answer::Scan(ScanPage { items: vec![item; 2], next: next.clone() }),
            Answer::Names(NamePage { names: vec![bytes.clone(); 2], next }),
        ];
        written.map(Response::Written).into_iter().chain(answers.map(Response::Answer)).collect()
    }

    fn by_prost(tag: u64, response: Response) -> v1::Reply {
        match response {
            Response::Written(written) => v1::Reply::new(tag, written),
            Response::Answer(answer) => v1::Reply::new(tag, answer),
        }
    }

    #[test]
    fn every_reply_has_the_bytes_that_prost_gives_it() {
        for (number, bytes) in [(0, 0), (1, 1), (127, 128), (300, 20_000), (u64::MAX, 127)] {
            for response in responses(number, vec![7; bytes].into()) {
                let mut ours = Vec::new();
                response.tagged(number).put(&mut ours);
                assert_eq!(ours.len(), response.tagged(number).encoded_bytes());
                assert_eq!(ours, by_prost(number, response).encode_to_vec());
            }
        }
    }

    #[test]
    fn an_encoded_page_has_the_bytes_that_prost_gives_it_in_either_order_of_reading() {
        for (number, bytes) in [(0, 0), (1, 1), (127, 128), (300, 20_000), (u64::MAX, 127)] {
            for response in responses(number, vec![7; bytes].into()) {
                let Response::Answer(Answer::Log(page)) = response else { continue };
                let replies = vec![v1::Reply::new(number, Answer::Log(page.clone()))];
                let expected = v1::StreamReply { replies, ..Default::default() }.encode_to_vec();
                for is_newest_first in [false, true] {
                    let (mut encoded, mut ours) = (EncodedPage::new(is_newest_first), Vec::new());
                    let mut records = page.records.clone();
                    if is_newest_first {
                        records.reverse();
                    }
                    for Record { position, time, kind, value } in records {
                        assert_eq!(encoded.push(position, time, kind, &value), value);
                    }
                    (encoded.trimmed_before, encoded.more) = (page.trimmed_before, page.more);
                    encoded.end = page.end;
                    put_page(&mut ours, 1, number, &encoded);
                    assert_eq!(ours, expected);
                    assert_eq!(encoded.decode(), page);
                }
            }
        }
    }

    #[test]
    fn replies_are_read_as_prost_reads_them_whichever_byte_is_damaged() {
        let compare = |message: Vec<u8>| {
            let expected = v1::StreamReply::decode(&message[..]).map(Replies::from);
            assert_eq!(Replies::decode(message.into()).ok(), expected.ok());
        };
        for response in [0, 300, u64::MAX].into_iter().flat_map(|it| responses(it, "ahoy".into())) {
            let replies = vec![by_prost(9, response), v1::Reply::new(10, Error::NoQuorum)];
            let message =
                v1::StreamReply { replies, routes_version: 7, epoch: 2, gather_micros: 900 }
                    .encode_to_vec();
            assert!(Replies::parse(&message.clone().into()).is_some());
            for at in 0..message.len() {
                compare(message[..at].into());
                for byte in 0..=u8::MAX {
                    compare([&message[..at], &[byte], &message[at + 1..]].concat());
                }
            }
        }
    }
}
