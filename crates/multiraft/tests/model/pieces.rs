//! An append with a large value travels in pieces, as an ordinary message, and multi-appends pass it.
//!
//! The value is modelled as several entries, one in each piece, so that a follower which joins the
//! wrong pieces holds a log that the checks can tell from its leader's.

use crate::bugs::Bug;
use crate::checks::{Count, Env};
use crate::link::{Append, Body, Header, Link, Message, Number};
use crate::log::NodeId;
use crate::node::Node;

pub const PIECES: usize = 4;

#[derive(Clone)]
pub struct Piece {
    number: Number,
    place: usize,
    count: usize,
    header: Header,
    /// The append, with only this piece's entries.
    part: Append,
}

/// The pieces that have come so far, joined. They are only in memory.
#[derive(Clone)]
pub struct Partial {
    number: Number,
    next_place: usize,
    joined: Append,
}

impl Link {
    /// A shard's appends stay in order.
    pub fn has_pieces_ahead(&self, env: &Env) -> bool {
        !self.unsent_pieces.is_empty() && !env.has(Bug::AppendOvertakesOwnShard)
    }

    /// An append without a large value, which only has to keep its place behind one, is a single piece.
    /// Any other message passes, and one of a later term withdraws what waits.
    pub fn send(&mut self, (header, body): Message, has_large_value: bool, env: &Env) {
        self.unsent_pieces.retain(|it| it.header.term >= header.term);
        let whole = match body {
            Body::Append(whole) if has_large_value || self.has_pieces_ahead(env) => whole,
            _ => return self.next_frame.messages.push((header, body)),
        };
        let count = if has_large_value { whole.entries.len() } else { 1 };
        self.unsent_pieces.extend((0..count).map(|place| {
            let entries =
                if has_large_value { &whole.entries[place..=place] } else { &whole.entries };
            let part = Append { entries: entries.to_vec(), ..whole };
            Piece { number: 0, place, count, header, part }
        }));
    }

    /// Each frame takes one piece of a large value, and the small appends that waited for it.
    pub fn send_pieces(&mut self) {
        if let Some(piece) = self.unsent_pieces.pop_front() {
            self.last_cut += Number::from(piece.place == 0);
            self.next_frame.pieces.push(Piece { number: self.last_cut, ..piece });
        }
        while let Some(small) = self.unsent_pieces.pop_front_if(|it| it.count == 1) {
            self.next_frame.pieces.push(small);
        }
    }
}

impl Node {
    /// Nothing is checked, logged or answered until the append is whole.
    pub fn receive_piece(&mut self, from: NodeId, piece: Piece, env: &mut Env) -> Option<Message> {
        let (Piece { number, place, count, header, mut part }, batch) =
            (piece, self.current_batch());
        let link = &mut self.links[from];
        let continues = |it: &Partial| {
            (it.number == number || env.has(Bug::PieceIgnoresNumber))
                && (it.next_place == place || env.has(Bug::PieceIgnoresPlace))
        };
        let joined = match link.partial.take().filter(continues) {
            _ if place == 0 => part,
            Some(Partial { mut joined, .. }) => {
                joined.entries.append(&mut part.entries);
                joined
            }
            // A lost piece loses the whole, as a lost frame would.
            None => return None,
        };
        if place + 1 < count {
            if env.has(Bug::PieceIsAcknowledged) {
                let reply = Header { from: header.to, to: header.from, ..header };
                let body = Body::Appended { index: joined.previous.1 + count, commit: 0 };
                link.messages_after_sync.push_back((batch, (reply, body)));
            }
            link.partial = Some(Partial { number, next_place: place + 1, joined });
            return None;
        }
        if count > 1 {
            env.count(Count::PiecesJoined);
        }
        Some((header, Body::Append(joined)))
    }
}
