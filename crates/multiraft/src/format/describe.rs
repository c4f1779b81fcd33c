//! Frames as text, for traces.

use flotilla_types::NodeId;
use flotilla_types::codec::{Decoder, Malformed};
use flotilla_witness::LiveFrame;

use super::frame::{
    LiveHeader, PROBE, SNAPSHOT_BEGIN, SNAPSHOT_CHUNK, SNAPSHOT_END, SnapshotHeader,
};
use super::message::{Body, Message};
use super::multi_append::{
    ACKNOWLEDGED, APPENDS, Address, Append, CATCH_UP_ACKNOWLEDGED, CONFIRMED, ListReply, READS,
    decode_appends, decode_reads,
};
use super::piece::{PIECE, Piece};
use super::{is_workers, sections};
use crate::Channel;

/// One line for each thing that a frame says. A plain heartbeat says nothing.
pub fn describe_frame(channel: Channel, payload: &[u8]) -> Result<Vec<String>, Malformed> {
    let mut input = Decoder(payload);
    let mut lines = Vec::new();
    if channel == Channel::Live {
        input = match LiveFrame::decode(payload)? {
            LiveFrame::Check(message) => return Ok(vec![format!("{message:?}")]),
            LiveFrame::Stamped(_, _, frame) => Decoder(frame),
        };
        let header = LiveHeader::decode(&mut input)?;
        let health = header.heartbeat.health;
        lines.extend((!header.hears_you).then(|| "does not hear you".into()));
        lines.extend(header.resync.then(|| "asks for a resync".into()));
        lines.extend((!health.is_willing()).then(|| format!("{health:?}")));
        lines.extend(header.want.map(|want| format!("{want:?}")));
        lines.extend(header.grant.map(|grant| format!("{grant:?}")));
    } else {
        let (_stream, number) = (input.fixed()?, input.varint()?);
        if number == PROBE {
            return Ok(vec![format!("a probe after bulk frame {}", input.varint()?)]);
        }
        lines.push(format!("bulk frame {number}"));
    }
    for (tag, section) in sections(input.0)? {
        match tag {
            SNAPSHOT_BEGIN => {
                let SnapshotHeader { shard, from, to, term, applied, .. } =
                    SnapshotHeader::decode(section)?;
                let (from, to) = (from.serial, to.serial);
                lines.push(format!(
                    "s{shard} #{from} to #{to} in term {term}: Snapshot at {applied:?}"
                ));
            }
            SNAPSHOT_CHUNK => lines.push(format!("{} bytes of the snapshot", section.len())),
            SNAPSHOT_END => lines.push("the end of the snapshot".into()),
            APPENDS => describe_appends(section, &mut lines)?,
            PIECE => {
                let Piece { number, length, offset, bytes, .. } =
                    Piece::decode(&section.to_vec().into())?;
                lines.push(format!(
                    "bytes {offset} to {} of {length} of message {number}",
                    offset + bytes.len()
                ));
                if bytes.len() == length {
                    describe_messages(&bytes, &mut lines)?;
                }
            }
            READS => {
                let (number, reads) = decode_reads(section)?;
                lines.extend(reads.iter().map(|&it| format!("list {number}: {}: Read", to(it))));
            }
            ACKNOWLEDGED => lines.push(describe_reply("acknowledges", section)?),
            CATCH_UP_ACKNOWLEDGED => lines.push(describe_reply("acknowledges catch-up", section)?),
            CONFIRMED => lines.push(describe_reply("confirms", section)?),
            _ if is_workers(tag) => describe_messages(section, &mut lines)?,
            _ => lines.push(format!("section {tag}, {} bytes", section.len())),
        }
    }
    Ok(lines)
}

fn to(Address { shard, leader_serial, follower_serial, term }: Address) -> String {
    format!("s{shard} #{leader_serial} to #{follower_serial} in term {term}")
}

fn describe_appends(section: &[u8], lines: &mut Vec<String>) -> Result<(), Malformed> {
    let (number, appends) = decode_appends(section)?;
    for Append { address, previous, commit, marked, entries, .. } in appends {
        let (count, mark) = (entries.len(), if marked { ", marked" } else { "" });
        let append = format!("Append {count} after {previous:?}, commit {commit}{mark}");
        lines.push(format!("list {number}: {}: {append}", to(address)));
    }
    Ok(())
}

fn describe_reply(verb: &str, section: &[u8]) -> Result<String, Malformed> {
    let ListReply { number, exceptions } = ListReply::decode(section)?;
    Ok(match exceptions.is_empty() {
        true => format!("{verb} list {number}"),
        false => format!("{verb} list {number}, except {exceptions:?}"),
    })
}

fn describe_messages(section: &[u8], lines: &mut Vec<String>) -> Result<(), Malformed> {
    let section = bytes::Bytes::copy_from_slice(section);
    let mut input = Decoder(&section);
    while !input.is_empty() {
        let (shard, Message { from, to, term, body }) =
            Message::decode(&mut input, &section, NodeId(0), NodeId(0))?;
        let body = match body {
            Body::Append { previous, commit, entries, .. } => {
                format!("Append {} after {previous:?}, commit {commit}", entries.as_slice().len())
            }
            Body::Rejoin(message) => format!("{message:?}"),
            Body::Scrub(message) => format!("{message:?}"),
            Body::LogOnly(message) => format!("{message:?}"),
            Body::Loan(message) => format!("{message:?}"),
            Body::Survey(message) => format!("{message:?}"),
            other => format!("{other:?}"),
        };
        lines.push(format!("s{shard} #{} to #{} in term {term}: {body}", from.serial, to.serial));
    }
    Ok(())
}
